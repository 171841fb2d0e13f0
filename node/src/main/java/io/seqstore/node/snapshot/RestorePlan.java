package io.seqstore.node.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.node.catalog.IndexGroup;
import io.seqstore.node.catalog.IndexNames;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.LifecyclePolicy;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.RolloverService;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The metadata that a restore creates.
 *
 * @param targetNames the name of each index to restore, by its name in the snapshot
 */
public record RestorePlan(
        Snapshot snapshot, Map<String, String> targetNames, boolean includeAliases, boolean includeGlobalState) {
    /** Half of what a controller accepts, which leaves room for groups and global state. */
    private static final int MAX_TRANSACTION_BYTES = 2 << 20;

    /** For the name and settings of an index. */
    private static final int INDEX_OVERHEAD_BYTES = 1024;

    public RestorePlan {
        if (snapshot.outcome().state() != Snapshot.State.SUCCESS) {
            throw createError("snapshot [" + snapshot.name() + "] has state="
                    + snapshot.outcome().state());
        }
        if (new HashSet<>(targetNames.values()).size() < targetNames.size()) {
            throw createError("several indices would get the same name: " + targetNames);
        }
    }

    /** Returns the indices to restore, by target name. */
    Map<String, Snapshot.Index> selectIndices() {
        Map<String, Snapshot.Index> indices = new TreeMap<>();
        for (Snapshot.Index index : snapshot.indices()) {
            Optional.ofNullable(targetNames.get(index.name())).ifPresent(targetName -> indices.put(targetName, index));
        }
        return indices;
    }

    /** Returns the aliases that the restore creates or extends. */
    public List<String> listAliasNames() {
        return snapshot.groups().entrySet().stream()
                .filter(entry -> includeAliases
                        && !entry.getValue().isDataStream()
                        && !selectMembers(entry.getValue()).isEmpty())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** @param source a value of {@link IndexSettings#RESTORE_SOURCE_KEY} */
    static String parseSnapshotUuid(String source) {
        return source.substring(0, source.indexOf('/'));
    }

    /**
     * Plans the indices that do not exist yet, as far as their mappings fit one transaction. Returns true if that is all of
     * them, in which case it also plans the aliases, data streams and global state.
     */
    boolean addChanges(IndexPlanner planner) {
        Map<String, Snapshot.Index> missingIndices = selectIndices();
        missingIndices.entrySet().removeIf(entry -> isCreated(planner.getMetadata(), entry.getKey(), entry.getValue()));
        long plannedBytes = 0;
        for (Map.Entry<String, Snapshot.Index> entry : missingIndices.entrySet()) {
            int indexBytes =
                    INDEX_OVERHEAD_BYTES + entry.getValue().mappingJson().getBytes(UTF_8).length;
            if (plannedBytes > 0 && plannedBytes + indexBytes > MAX_TRANSACTION_BYTES) {
                return false;
            }
            plannedBytes += indexBytes;
            addIndex(planner, entry.getKey(), entry.getValue());
        }
        snapshot.groups().forEach((name, group) -> addGroup(planner, name, group));
        if (includeGlobalState) {
            snapshot.globalEntries()
                    .forEach((kind, entries) -> entries.forEach((name, json) -> planner.addChange(
                            new MetadataChange.PutEntry(kind, name, json, MetadataEntry.ANY_VERSION))));
        }
        return true;
    }

    private String getSource(Snapshot.Index index) {
        return snapshot.uuid() + "/" + index.name();
    }

    /** Throws status 400 if something other than this restore uses {@code targetName}. */
    private boolean isCreated(ClusterMetadata metadata, String targetName, Snapshot.Index index) {
        IndexMetadata existing = metadata.findIndex(targetName);
        if (existing != null && getSource(index).equals(RestoreBlock.findSource(existing))) {
            return true;
        }
        if (IndexNames.isInUse(metadata, targetName)) {
            throw createError("[" + targetName
                    + "] already exists; delete it, or restore with rename_pattern and rename_replacement");
        }
        return false;
    }

    private void addIndex(IndexPlanner planner, String targetName, Snapshot.Index index) {
        Map<String, String> settings = new TreeMap<>(index.settings());
        settings.put(IndexSettings.RESTORE_SOURCE_KEY, getSource(index));
        // The index id in this setting can belong to an unrelated index of this cluster.
        settings.remove(RolloverService.SOURCE_INDEX_ID_KEY);
        settings.putAll(planner.createDateSettings(LifecyclePolicy.START_DATE));
        if (IndexGroup.isDataStream(planner.getMetadata(), IndexNames.getResourceName(targetName))) {
            // The stream has another write index, and a policy deletes only an index that has rolled over.
            planner.createDateSettings(LifecyclePolicy.ROLLOVER_DATE).forEach(settings::putIfAbsent);
        }
        if (!targetName.equals(index.name())) {
            IndexNames.validateName(targetName, false);
            settings.remove(IndexSettings.HIDDEN.key());
            // A rollover would derive the next name from the original one.
            settings.remove(IndexPlanner.PROVIDED_NAME_KEY);
        }
        planner.addChange(
                new MetadataChange.RequireEntry(IndexGroup.ENTRIES.getKind(), targetName, MetadataEntry.ABSENT));
        planner.addChange(new MetadataChange.CreateIndex(targetName, settings, index.mappingJson()));
    }

    /** A renamed index joins no group, where it would duplicate the documents of the original. */
    private List<IndexGroup.Member> selectMembers(IndexGroup group) {
        return group.members().stream()
                .filter(member -> member.indexName().equals(targetNames.get(member.indexName())))
                .toList();
    }

    private void addGroup(IndexPlanner planner, String name, IndexGroup group) {
        List<IndexGroup.Member> members = new ArrayList<>(selectMembers(group));
        if (!group.isDataStream() && includeAliases) {
            members.forEach(member -> planner.addAlias(name, member.indexName(), member.toOptions()));
        } else if (group.isDataStream() && !members.isEmpty()) {
            IndexGroup existing = IndexGroup.ENTRIES.findValue(planner.getMetadata(), name);
            if (existing != null) {
                if (!existing.isDataStream()) {
                    throw createError("an alias has the name of data stream [" + name + "]");
                }
                members.removeAll(existing.members());
                members.addAll(existing.members());
            }
            planner.addChange(new MetadataChange.RequireIndexAbsent(name));
            planner.addChange(
                    IndexGroup.ENTRIES.createChange(planner.getMetadata(), name, new IndexGroup(true, members)));
        }
    }

    private static StoreException createError(String reason) {
        return new StoreException(400, "snapshot_restore_exception", reason);
    }
}
