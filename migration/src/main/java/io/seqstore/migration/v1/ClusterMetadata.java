package io.seqstore.migration.v1;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * One committed version of the cluster's metadata. Immutable. Versions share structure, so applying a delta costs
 * O(log n) per changed record.
 */
public final class ClusterMetadata {
    /** Version 0, with an empty cluster uuid. */
    public static final ClusterMetadata EMPTY = new ClusterMetadata();

    private final long version;
    private final String clusterUuid;
    private final TreePMap<String, NodeMetadata> nodes;
    private final TreePMap<Long, IndexMetadata> indicesById;
    private final TreePMap<String, IndexMetadata> indicesByName;
    private final TreePMap<ShardId, ShardMetadata> shards;
    private final TreePMap<EntryKey, MetadataEntry> entries;

    private ClusterMetadata() {
        version = 0;
        clusterUuid = "";
        nodes = TreePMap.empty();
        indicesById = TreePMap.empty();
        indicesByName = TreePMap.empty();
        shards = TreePMap.empty();
        entries = TreePMap.empty();
    }

    private ClusterMetadata(ClusterMetadata base, MetadataDelta delta) {
        List<IndexMetadata> deletedIndices = delta.deletedIndexIds().stream()
                .map(base.indicesById::get)
                .filter(Objects::nonNull)
                .toList();
        List<String> deletedNames =
                deletedIndices.stream().map(IndexMetadata::name).toList();
        List<ShardId> deletedShards = deletedIndices.stream()
                .flatMap(index -> index.getShardIds().stream())
                .toList();
        version = delta.version();
        clusterUuid = delta.clusterUuid();
        nodes = updateMap(base.nodes, delta.deletedNodes(), delta.changedNodes(), NodeMetadata::name);
        indicesById =
                updateMap(base.indicesById, delta.deletedIndexIds(), delta.changedIndices(), IndexMetadata::indexId);
        indicesByName = updateMap(base.indicesByName, deletedNames, delta.changedIndices(), IndexMetadata::name);
        shards = updateMap(base.shards, deletedShards, delta.changedShards(), ShardMetadata::shardId);
        entries = updateMap(base.entries, delta.deletedEntries(), delta.changedEntries(), MetadataEntry::key);
    }

    public long getVersion() {
        return version;
    }

    public String getClusterUuid() {
        return clusterUuid;
    }

    /** Returns all registered nodes, absent ones included, in name order. */
    public Collection<NodeMetadata> getNodes() {
        return nodes.values();
    }

    public @Nullable NodeMetadata findNode(String name) {
        return nodes.get(name);
    }

    /** Throws a status 404 error if the node is not registered. */
    public NodeMetadata getNode(String name) {
        NodeMetadata node = findNode(name);
        if (node == null) {
            throw new StoreException(404, "resource_not_found_exception", "no such node [" + name + "]");
        }
        return node;
    }

    public @Nullable IndexMetadata findIndex(String name) {
        return indicesByName.get(name);
    }

    public @Nullable IndexMetadata findIndex(long indexId) {
        return indicesById.get(indexId);
    }

    /** Throws a status 404 error if the index does not exist. */
    public IndexMetadata getIndex(String name) {
        return requireFound(findIndex(name), name);
    }

    /** Throws a status 404 error if the index does not exist. */
    public IndexMetadata getIndex(long indexId) {
        return requireFound(findIndex(indexId), indexId);
    }

    public Collection<ShardMetadata> getShards() {
        return shards.values();
    }

    /** Returns the shards of {@code index} by shard number. */
    public List<ShardMetadata> getShards(IndexMetadata index) {
        return index.getShardIds().stream().map(this::getShard).toList();
    }

    public @Nullable ShardMetadata findShard(ShardId shardId) {
        return shards.get(shardId);
    }

    /** Throws a status 404 error if the shard does not exist. */
    public ShardMetadata getShard(ShardId shardId) {
        return requireFound(findShard(shardId), shardId);
    }

    public @Nullable MetadataEntry findEntry(String kind, String name) {
        return entries.get(new EntryKey(kind, name));
    }

    /** Returns the entries of {@code kind} in name order. */
    public Collection<MetadataEntry> getEntries(String kind) {
        return entries.subMap(new EntryKey(kind, ""), new EntryKey(kind + '\0', ""))
                .values();
    }

    /** Returns whether the node is reachable and its copy is in sync in its present incarnation and has not failed. */
    public boolean isCopyStarted(ShardMetadata shard, String nodeName) {
        return isCopyStarted(shard, findNode(nodeName));
    }

    public static boolean isCopyStarted(ShardMetadata shard, @Nullable NodeMetadata node) {
        if (node == null || !node.isReachable() || !shard.isInSync(node.name(), node.incarnation())) {
            return false;
        }
        AssignedCopy copy = shard.findAssignedCopy(node.name());
        return copy != null && !copy.failed();
    }

    /** Returns whether the shard has a primary for which {@link #isCopyStarted} holds. */
    public boolean hasStartedPrimary(ShardMetadata shard) {
        return shard.primaryNode() != null && isCopyStarted(shard, shard.primaryNode());
    }

    /** Returns whether the copy is in the in-sync set, has not failed, and was admitted on its node's present disk. */
    public boolean isCopyPromotable(ShardMetadata shard, AssignedCopy copy) {
        InSyncCopy member = shard.findInSyncCopy(copy.nodeName());
        return member != null
                && !copy.failed()
                && member.incarnation() >= getNode(copy.nodeName()).oldestTrustedIncarnation();
    }

    /** Returns text such as {@code shard [logs][3]}, for messages. */
    public String describeShard(ShardId shardId) {
        return "shard [" + getIndex(shardId.indexId()).name() + "][" + shardId.shardNumber() + "]";
    }

    public ClusterMetadata applyDelta(MetadataDelta delta) {
        if (delta.baseVersion() != version) {
            throw new IllegalArgumentException(
                    "delta with baseVersion=" + delta.baseVersion() + " does not apply to version=" + version);
        }
        return new ClusterMetadata(this, delta);
    }

    MetadataDelta computeDeltaFromEmpty() {
        return new MetadataDelta(
                0,
                version,
                clusterUuid,
                List.copyOf(nodes.values()),
                List.of(),
                List.copyOf(indicesById.values()),
                List.of(),
                List.copyOf(shards.values()),
                List.copyOf(entries.values()),
                List.of());
    }

    private static <T> T requireFound(@Nullable T value, Object key) {
        if (value == null) {
            throw StoreException.ofIndexNotFound(key.toString());
        }
        return value;
    }

    private static <K, V> TreePMap<K, V> updateMap(
            TreePMap<K, V> base, List<K> deletedKeys, List<V> changedValues, Function<V, K> keyFunction) {
        TreePMap<K, V> map = base.minusAll(deletedKeys);
        for (V value : changedValues) {
            map = map.plus(keyFunction.apply(value), value);
        }
        return map;
    }
}
