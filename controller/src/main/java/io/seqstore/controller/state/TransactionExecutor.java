package io.seqstore.controller.state;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DeletedIndices;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Applies transactions atomically, and at most once among the most recent {@link #REMEMBERED_TRANSACTIONS}. */
final class TransactionExecutor {
    static final String TABLE_KIND = "transaction";

    private static final int REMEMBERED_TRANSACTIONS = 16_384;
    private static final int EVICTION_BATCH_SIZE = 1_024;
    private static final int MAX_MAPPING_HISTORY_CHARS = 16 << 20;

    /** An index has at most one such entry, so the limit on shards bounds them. */
    private static final String INDEX_FIELDS_KIND = "index_fields";

    private final MetadataEditor editor;
    private final StateTable<Long, Long> commitVersionsByTransactionId;

    TransactionExecutor(MetadataEditor editor) {
        this.editor = editor;
        commitVersionsByTransactionId = editor.createNumberTable(TABLE_KIND, Long::valueOf);
    }

    void executeTransaction(Command.Transaction transaction, long nowMillis) {
        executeOnce(transaction.transactionId(), () -> applyChanges(transaction, nowMillis));
    }

    private void applyChanges(Command.Transaction transaction, long nowMillis) {
        ClusterMetadata metadata = editor.getMetadata();
        List<MetadataDelta> edits = new ArrayList<>();
        String mappingJson = "{}";
        for (MetadataChange change : transaction.changes()) {
            if (change instanceof MetadataChange.PutMapping put) {
                mappingJson = put.mappingJson().isEmpty() ? mappingJson : put.mappingJson();
                change = put.withMappingJson(mappingJson);
            }
            edits.add(computeEdit(metadata, change, nowMillis));
            metadata = metadata.applyDelta(edits.getLast());
        }
        if (edits.stream().anyMatch(edit -> !edit.deletedIndexIds().isEmpty())) {
            for (EntryKey key : DeletedIndices.listExpiredEntries(editor.getMetadata())) {
                edits.add(computeEdit(
                        metadata,
                        new MetadataChange.DeleteEntry(key.kind(), key.name(), MetadataEntry.ANY_VERSION),
                        nowMillis));
                metadata = metadata.applyDelta(edits.getLast());
            }
        }
        MetadataSizeLimit.DEFAULT.checkTransaction(editor.getMetadata(), metadata, transaction.changes());
        edits.forEach(editor::applyEdit);
    }

    /** Runs {@code change} unless one with the same {@code id} has recently succeeded. */
    void executeOnce(long id, Runnable change) {
        if (commitVersionsByTransactionId.get(id) != null) {
            return;
        }
        change.run();
        commitVersionsByTransactionId.put(id, editor.getNextVersion());
        Map<Long, Long> commitVersions = commitVersionsByTransactionId.getReadOnlyView();
        if (commitVersions.size() >= REMEMBERED_TRANSACTIONS + EVICTION_BATCH_SIZE) {
            commitVersions.keySet().stream()
                    .sorted(Comparator.comparing(transactionId -> commitVersions.getOrDefault(transactionId, 0L)))
                    .limit(EVICTION_BATCH_SIZE)
                    .toList()
                    .forEach(commitVersionsByTransactionId::remove);
        }
    }

    private MetadataDelta computeEdit(ClusterMetadata metadata, MetadataChange change, long nowMillis) {
        List<IndexMetadata> indices = new ArrayList<>();
        List<Long> deletedIndexIds = new ArrayList<>();
        List<ShardMetadata> shards = new ArrayList<>();
        List<MetadataEntry> entries = new ArrayList<>();
        List<EntryKey> deletedEntries = new ArrayList<>();
        switch (change) {
            case MetadataChange.CreateIndex create -> {
                IndexMetadata index = createIndex(metadata, create, nowMillis);
                indices.add(index);
                index.getShardIds().forEach(shardId -> shards.add(ShardMetadata.createUnassigned(shardId)));
            }
            case MetadataChange.UpdateSettings update -> indices.add(updateSettings(metadata, update));
            case MetadataChange.PutMapping put -> indices.add(addMapping(metadata.getIndex(put.indexId()), put));
            case MetadataChange.DeleteIndex delete -> {
                IndexMetadata index = metadata.getIndex(delete.indexId());
                if (delete.expectedInSyncVersion() != MetadataEntry.ANY_VERSION) {
                    requireVersion(
                            "the in-sync state of index [" + index.name() + "]",
                            MetadataChange.DeleteIndex.sumInSyncVersions(metadata, index),
                            delete.expectedInSyncVersion());
                }
                deletedIndexIds.add(index.indexId());
                entries.add(DeletedIndices.createEntry(delete.indexId(), editor.getNextVersion()));
            }
            case MetadataChange.RequireIndexAbsent require -> requireIndexAbsent(metadata, require.name());
            case MetadataChange.PutEntry put -> {
                requireEntryVersion(metadata, put.kind(), put.name(), put.expectedVersion());
                requireEntryCapacity(metadata, put.kind(), put.name());
                entries.add(
                        new MetadataEntry(new EntryKey(put.kind(), put.name()), editor.getNextVersion(), put.json()));
            }
            case MetadataChange.DeleteEntry delete -> {
                requireEntryVersion(metadata, delete.kind(), delete.name(), delete.expectedVersion());
                deletedEntries.add(new EntryKey(delete.kind(), delete.name()));
            }
            case MetadataChange.RequireEntry require ->
                requireEntryVersion(metadata, require.kind(), require.name(), require.expectedVersion());
            case MetadataChange.RequireMaxCopyCount require -> ShardShare.checkCondition(metadata, require);
        }
        return new MetadataDelta(
                metadata.getVersion(),
                editor.getNextVersion(),
                metadata.getClusterUuid(),
                List.of(),
                List.of(),
                indices,
                deletedIndexIds,
                shards,
                entries,
                deletedEntries);
    }

    private IndexMetadata createIndex(ClusterMetadata metadata, MetadataChange.CreateIndex create, long nowMillis) {
        requireIndexAbsent(metadata, create.name());
        IndexSettings settings = IndexSettings.parse(create.settings()).requireFeatureLevel(metadata);
        long copyLimit = CapacityLimit.SHARDS.getMaximum(metadata);
        long copyCount = CapacityLimit.countAssignableCopies(
                metadata, settings.getShardCount(), (long) settings.getShardCount() * settings.getCopyCount());
        if (copyCount > copyLimit) {
            throw CapacityLimit.createError(
                    "index [" + create.name() + "] would raise the count of shard copies to " + copyCount
                            + ", above the limit of " + copyLimit + " (" + CapacityLimit.MAX_COPIES_PER_DATA_NODE
                            + " per data node); " + CapacityLimit.SHARDS.getRemedy());
        }
        return new IndexMetadata(
                editor.allocateIds(IdSequence.INDEX_ID, 1),
                create.name(),
                nowMillis,
                settings,
                List.of(MappingVersion.of(create.mappingJson(), settings)));
    }

    private static IndexMetadata updateSettings(ClusterMetadata metadata, MetadataChange.UpdateSettings update) {
        IndexMetadata index = metadata.getIndex(update.indexId());
        Map<String, String> values = new TreeMap<>(index.settings().getValues());
        update.removedKeys().forEach(key -> values.remove(IndexSettings.normalizeKey(key)));
        new TreeMap<>(update.values()).forEach((key, value) -> values.put(IndexSettings.normalizeKey(key), value));
        IndexSettings settings = IndexSettings.parse(values).requireFeatureLevel(metadata);
        if (settings.getShardCount() != index.getShardCount()) {
            throw StoreException.ofIllegalArgument(
                    "final setting [index.number_of_shards] of index [" + index.name() + "] cannot be updated");
        }
        if (index.settings().getArchive() != null && settings.getArchive() == null) {
            throw StoreException.ofIllegalArgument(
                    "index [" + index.name() + "] is archived, and has no copies to return to");
        }
        return updateIndex(index, settings, index.getMappingJson());
    }

    private static IndexMetadata addMapping(IndexMetadata index, MetadataChange.PutMapping put) {
        requireVersion(
                "the mapping of index [" + index.name() + "]", index.getMappingVersion(), put.expectedMappingVersion());
        return updateIndex(index, index.settings(), put.mappingJson());
    }

    private static IndexMetadata updateIndex(IndexMetadata index, IndexSettings settings, String mappingJson) {
        List<MappingVersion> mappings = new ArrayList<>(index.mappings());
        MappingVersion latest = MappingVersion.of(mappingJson, settings);
        if (!latest.equals(mappings.getLast())) {
            mappings.add(latest);
        }
        if (mappings.size() > 1
                && mappings.stream()
                                .mapToLong(version -> version.mappingJson().length())
                                .sum()
                        > MAX_MAPPING_HISTORY_CHARS) {
            throw StoreException.ofIllegalArgument("the mapping versions of index [" + index.name() + "] exceed "
                    + MAX_MAPPING_HISTORY_CHARS + " characters in total");
        }
        return new IndexMetadata(index.indexId(), index.name(), index.creationTimeMillis(), settings, mappings);
    }

    private static void requireIndexAbsent(ClusterMetadata metadata, String name) {
        if (metadata.findIndex(name) != null) {
            throw new StoreException(400, "resource_already_exists_exception", "index [" + name + "] already exists");
        }
    }

    private static void requireEntryVersion(ClusterMetadata metadata, String kind, String name, long expectedVersion) {
        MetadataEntry entry = metadata.findEntry(kind, name);
        if (expectedVersion != MetadataEntry.ANY_VERSION) {
            requireVersion(
                    kind + " [" + name + "]", entry == null ? MetadataEntry.ABSENT : entry.version(), expectedVersion);
        }
    }

    private static void requireEntryCapacity(ClusterMetadata metadata, String kind, String name) {
        if (!kind.equals(INDEX_FIELDS_KIND)
                && metadata.findEntry(kind, name) == null
                && metadata.getEntries(kind).size() >= CapacityLimit.MAX_ENTRIES_PER_KIND) {
            throw CapacityLimit.createError("the limit of " + CapacityLimit.MAX_ENTRIES_PER_KIND + " entries of kind ["
                    + kind + "] is reached");
        }
    }

    static void requireVersion(String subject, long version, long expectedVersion) {
        if (version != expectedVersion) {
            throw new StoreException(
                    409,
                    MetadataChange.CONFLICT_TYPE,
                    subject + " has version=" + version + ", expectedVersion=" + expectedVersion);
        }
    }
}
