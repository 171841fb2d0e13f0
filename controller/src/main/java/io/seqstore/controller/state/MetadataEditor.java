package io.seqstore.controller.state;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.PlacementIndex;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Holds the planner's working copy of the state, keeps the placement index current, and collects the edits of a plan. */
final class MetadataEditor {
    private final PlacementIndex placement;
    private final Set<String> editedNodes = new TreeSet<>();
    private final Set<Long> editedIndices = new TreeSet<>();
    private final Set<ShardId> editedShards = new TreeSet<>();
    private final Set<EntryKey> editedEntries = new TreeSet<>();
    private final Map<String, StateTable<?, ?>> tablesByKind = new TreeMap<>();
    private final StateTable<String, Long> lastIds = createNumberTable("last_id", name -> name);
    private ClusterMetadata committed;
    private ClusterMetadata working;

    MetadataEditor(ClusterMetadata metadata) {
        committed = metadata;
        working = metadata;
        placement = PlacementIndex.of(metadata);
    }

    ClusterMetadata getMetadata() {
        return working;
    }

    PlacementIndex getPlacement() {
        return placement;
    }

    long getNextVersion() {
        return Math.max(working.getVersion(), committed.getVersion() + 1);
    }

    /** Declares unpublished state that survives a leader change. Call it in a constructor. {@code kind} is stored. */
    <K extends Comparable<K>, V> StateTable<K, V> createTable(
            String kind,
            Function<String, K> keyParser,
            Function<WireReader, V> decoder,
            BiConsumer<V, WireWriter> encoder) {
        var table = new StateTable<>(kind, keyParser, decoder, encoder);
        tablesByKind.put(kind, table);
        return table;
    }

    <K extends Comparable<K>> StateTable<K, Long> createNumberTable(String kind, Function<String, K> keyParser) {
        return createTable(kind, keyParser, WireReader::readVarLong, (number, writer) -> writer.writeVarLong(number));
    }

    /** Returns the last id that was assigned, or 0. */
    long getLastId(IdSequence sequence) {
        return lastIds.getReadOnlyView().getOrDefault(sequence.name(), 0L);
    }

    /** Returns the last of the next {@code count} ids. */
    long allocateIds(IdSequence sequence, long count) {
        lastIds.put(sequence.name(), getLastId(sequence) + count);
        return getLastId(sequence);
    }

    /** Follows a committed record of a table that this build knows. {@code value} is null if it was deleted. */
    void loadRecord(EntryKey key, byte @Nullable [] value) {
        StateTable<?, ?> table = tablesByKind.get(key.kind());
        if (table != null) {
            table.loadRecord(key.name(), value);
        }
    }

    /** Follows committed metadata. {@code delta} leads to it, and is null if the working metadata is equal to it. */
    void loadMetadata(ClusterMetadata metadata, @Nullable MetadataDelta delta) {
        if (delta != null) {
            placement.applyDelta(working, delta);
        }
        committed = metadata;
        working = metadata;
    }

    void collectAccessedRecords(List<StateRecord> present, List<EntryKey> absent) {
        tablesByKind.values().forEach(table -> table.collectAccessedRecords(present, absent));
    }

    /** Moves past every version and id that lost changes can have had, and records that under {@code key}. */
    void skipVersions(EntryKey key) {
        for (IdSequence sequence : IdSequence.values()) {
            allocateIds(sequence, Command.AcceptMetadataLoss.SKIPPED_COUNT);
        }
        long version = getNextVersion() + Command.AcceptMetadataLoss.SKIPPED_COUNT;
        applyEdit(new MetadataDelta(
                working.getVersion(),
                version,
                working.getClusterUuid(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(new MetadataEntry(key, version, "{}")),
                List.of()));
    }

    void setClusterUuid(String clusterUuid) {
        applyEdit(clusterUuid, List.of(), List.of(), List.of());
    }

    void putNode(NodeMetadata node) {
        applyEdit(working.getClusterUuid(), List.of(node), List.of(), List.of());
    }

    void deleteNode(String nodeName) {
        applyEdit(working.getClusterUuid(), List.of(), List.of(nodeName), List.of());
    }

    void putShard(ShardMetadata shard) {
        if (!shard.equals(working.findShard(shard.shardId()))) {
            applyEdit(working.getClusterUuid(), List.of(), List.of(), List.of(shard));
        }
    }

    /** Applies a delta from the working metadata to {@link #getNextVersion}. */
    void applyEdit(MetadataDelta edit) {
        placement.applyDelta(working, edit);
        working = working.applyDelta(edit);
        edit.changedNodes().forEach(node -> editedNodes.add(node.name()));
        editedNodes.addAll(edit.deletedNodes());
        edit.changedIndices().forEach(index -> editedIndices.add(index.indexId()));
        editedIndices.addAll(edit.deletedIndexIds());
        edit.changedShards().forEach(shard -> editedShards.add(shard.shardId()));
        edit.changedEntries().forEach(entry -> editedEntries.add(entry.key()));
        editedEntries.addAll(edit.deletedEntries());
    }

    private void applyEdit(
            String clusterUuid, List<NodeMetadata> nodes, List<String> deletedNodes, List<ShardMetadata> shards) {
        applyEdit(new MetadataDelta(
                working.getVersion(),
                getNextVersion(),
                clusterUuid,
                nodes,
                deletedNodes,
                List.of(),
                List.of(),
                shards,
                List.of(),
                List.of()));
    }

    boolean hasEditedNodes() {
        return !editedNodes.isEmpty();
    }

    /** Returns the shards that were edited, or whose node or index was, since the last commit. */
    Set<ShardId> collectAffectedShards() {
        Set<ShardId> shardIds = new TreeSet<>(editedShards);
        editedNodes.forEach(nodeName -> shardIds.addAll(placement.getShardIds(nodeName)));
        findPresent(editedIndices, working::findIndex).forEach(index -> shardIds.addAll(index.getShardIds()));
        return shardIds;
    }

    /** Returns the delta since the last commit, or null if nothing was edited. */
    @Nullable
    MetadataDelta commitEdits() {
        if (working.getVersion() == committed.getVersion()) {
            return null;
        }
        MetadataDelta delta = new MetadataDelta(
                committed.getVersion(),
                working.getVersion(),
                working.getClusterUuid(),
                findPresent(editedNodes, working::findNode),
                findAbsent(editedNodes, working::findNode),
                findPresent(editedIndices, working::findIndex),
                findAbsent(editedIndices, working::findIndex),
                findPresent(editedShards, working::findShard),
                findPresent(editedEntries, this::findEntry),
                findAbsent(editedEntries, this::findEntry),
                working.sharesMappings());
        committed = working;
        editedNodes.clear();
        editedIndices.clear();
        editedShards.clear();
        editedEntries.clear();
        return delta;
    }

    private @Nullable MetadataEntry findEntry(EntryKey key) {
        return working.findEntry(key.kind(), key.name());
    }

    private interface Lookup<K, V> {
        @Nullable
        V findValue(K key);
    }

    private static <K, V> List<V> findPresent(Set<K> keys, Lookup<K, V> lookup) {
        return keys.stream().map(lookup::findValue).filter(Objects::nonNull).toList();
    }

    private static <K, V> List<K> findAbsent(Set<K> keys, Lookup<K, V> lookup) {
        return keys.stream().filter(key -> lookup.findValue(key) == null).toList();
    }
}
