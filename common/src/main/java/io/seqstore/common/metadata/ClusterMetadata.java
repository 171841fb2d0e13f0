package io.seqstore.common.metadata;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * One committed version of the cluster's metadata. Immutable. Versions share structure, so applying a delta costs
 * O(log n) per changed record, and O(nodes) if it changes a node.
 */
public final class ClusterMetadata {
    /** Version 0, with an empty cluster uuid. */
    public static final ClusterMetadata EMPTY = new ClusterMetadata();

    private final long version;
    private final String clusterUuid;
    private final long recordChecksum;
    private final long recordBytes;
    private final TreePMap<String, NodeMetadata> nodes;

    /** A write looks up about ten nodes. The map is rebuilt when a node changes, which is rare. */
    private final Map<String, NodeMetadata> nodesByName;

    private final IndexTable indices;
    private final TreePMap<ShardId, ShardMetadata> shards;
    private final ShardCache shardCache = new ShardCache();
    private final AssignmentTable assignments;
    private final TreePMap<EntryKey, MetadataEntry> entries;
    private final TreePMap<String, Long> jsonLengthsByKind;

    /** From feature level 3 on, the checksum of an index has those of its mappings, so a repetition costs constant time. */
    private final boolean digestsMappings;

    private ClusterMetadata() {
        version = 0;
        clusterUuid = "";
        recordChecksum = 0;
        recordBytes = 0;
        nodes = TreePMap.empty();
        nodesByName = new HashMap<>();
        indices = IndexTable.EMPTY;
        shards = TreePMap.empty();
        assignments = AssignmentTable.EMPTY;
        entries = TreePMap.empty();
        jsonLengthsByKind = TreePMap.empty();
        digestsMappings = false;
    }

    private ClusterMetadata(ClusterMetadata base, MetadataDelta delta) {
        List<ShardId> deletedShards = delta.deletedIndexIds().stream()
                .map(base.indices.byId()::get)
                .filter(Objects::nonNull)
                .flatMap(index -> index.getShardIds().stream())
                .toList();
        version = delta.version();
        clusterUuid = delta.clusterUuid();
        var checksum = new RecordChecksum(base.recordChecksum);
        nodes = updateMap(
                base.nodes,
                delta.deletedNodes(),
                delta.changedNodes(),
                NodeMetadata::name,
                NodeMetadata::writeTo,
                checksum);
        nodesByName = delta.changedNodes().isEmpty() && delta.deletedNodes().isEmpty()
                ? base.nodesByName
                : new HashMap<>(nodes);
        shards = updateMap(
                base.shards,
                deletedShards,
                delta.changedShards(),
                ShardMetadata::shardId,
                ShardMetadata::writeTo,
                checksum);
        assignments = base.assignments.applyChanges(
                Stream.concat(
                                deletedShards.stream(),
                                delta.changedShards().stream().map(ShardMetadata::shardId))
                        .toList(),
                base.shards::get,
                shards::get);
        entries = updateMap(
                base.entries,
                delta.deletedEntries(),
                delta.changedEntries(),
                MetadataEntry::key,
                MetadataEntry::writeTo,
                checksum);
        jsonLengthsByKind = updateJsonLengths(base, delta);
        indices = base.indices.applyDelta(delta);
        digestsMappings = FeatureLevels.getClusterLevel(entries) >= Release.FEATURE_LEVEL_0_4_0;
        var baseEncoder = base.indices.getEncoder(base.digestsMappings);
        var encoder = indices.getEncoder(digestsMappings);
        List<Long> changedIds = IndexTable.listChangedIds(delta);
        boolean hasSameEncoding = digestsMappings == base.digestsMappings;
        for (long indexId : hasSameEncoding ? changedIds : base.indices.byId().keySet()) {
            checksum.replaceRecord(base.indices.byId().get(indexId), null, baseEncoder);
        }
        for (long indexId : hasSameEncoding ? changedIds : indices.byId().keySet()) {
            checksum.replaceRecord(null, indices.byId().get(indexId), encoder);
        }
        recordChecksum = checksum.getValue();
        recordBytes = base.recordBytes + checksum.getAddedBytes();
    }

    public long getVersion() {
        return version;
    }

    /**
     * Returns the checksum of the version, the cluster uuid and every record as this build encodes it. A build that has
     * dropped a field of a record therefore has another checksum than the build that wrote it.
     */
    public long getChecksum() {
        return recordChecksum + (version << 32) + clusterUuid.hashCode();
    }

    /** Returns the encoded size of all records. From feature level 2 on, it has each distinct mapping once. */
    public long getEncodedBytes() {
        return digestsMappings
                ? recordBytes + indices.mappings().distinctBytes()
                : recordBytes - getRepeatedMappingBytes();
    }

    /** Returns the size of the repeated mappings that the encoding omits but the checksum reads, which is 0 except at feature level 2. */
    public long getRepeatedMappingBytes() {
        return sharesMappings() && !digestsMappings ? indices.mappings().repeatedBytes() : 0;
    }

    /** Returns a capacity for the encoding of the whole metadata. A buffer that grows needs three times its size. */
    public int estimateEncodedBytes() {
        return Math.toIntExact(getEncodedBytes() * 17 / 16);
    }

    /** Returns {@link MetadataDelta#sharesMappings} for a delta that leads to this version. */
    public boolean sharesMappings() {
        return FeatureLevels.getClusterLevel(this) >= Release.FEATURE_LEVEL_0_3_0;
    }

    public String getClusterUuid() {
        return clusterUuid;
    }

    /** Returns all registered nodes, absent ones included, in name order. */
    public Collection<NodeMetadata> getNodes() {
        return nodes.values();
    }

    public @Nullable NodeMetadata findNode(String name) {
        return nodesByName.get(name);
    }

    /** Throws a status 404 error if the node is not registered. */
    public NodeMetadata getNode(String name) {
        NodeMetadata node = findNode(name);
        if (node == null) {
            throw new StoreException(404, "resource_not_found_exception", "no such node [" + name + "]");
        }
        return node;
    }

    /** Returns all indices in name order. */
    public Collection<IndexMetadata> getIndices() {
        return indices.byName().values();
    }

    /** Returns, in name order, the indices from {@code firstName} up to but excluding {@code endName}. */
    public Collection<IndexMetadata> getIndices(String firstName, String endName) {
        return indices.byName().subMap(firstName, endName).values();
    }

    /** Returns the indices with {@link IndexSettings#ROLLOVER_SOURCE_ID_KEY} in name order. */
    public Collection<IndexMetadata> getPendingSuccessors() {
        return indices.pendingSuccessors().values();
    }

    /** Returns the number of primaries and replicas that the settings of all indices ask for. */
    public long getCopyCount() {
        return indices.copyCount();
    }

    public @Nullable IndexMetadata findIndex(String name) {
        return indices.byName().get(name);
    }

    public @Nullable IndexMetadata findIndex(long indexId) {
        return indices.byId().get(indexId);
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

    /** Returns the shards that have an assigned copy on the node, in id order. */
    public List<ShardMetadata> getShardsOfNode(String nodeName) {
        return streamShardsOfNode(nodeName).toList();
    }

    /** As {@link #getShardsOfNode}, for a caller that may need only the first ones. */
    public Stream<ShardMetadata> streamShardsOfNode(String nodeName) {
        return assignments.getShardIds(nodeName).stream().map(this::getShard);
    }

    /** Returns the shards of {@code index} by shard number. */
    public List<ShardMetadata> getShards(IndexMetadata index) {
        return index.getShardIds().stream().map(this::getShard).toList();
    }

    public @Nullable ShardMetadata findShard(ShardId shardId) {
        return shardCache.findShard(shardId, shards);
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

    /** Returns, in name order, the entries of {@code kind} from {@code firstName} up to but excluding {@code endName}. */
    public Collection<MetadataEntry> getEntries(String kind, String firstName, String endName) {
        return entries.subMap(new EntryKey(kind, firstName), new EntryKey(kind, endName))
                .values();
    }

    /** Returns the total length of the JSON of the entries of {@code kind}. */
    public long getJsonLength(String kind) {
        return jsonLengthsByKind.getOrDefault(kind, 0L);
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

    /** Returns whether the copy is started and its search index has caught up. A shard may have no such copy. */
    public boolean isCopySearchReady(ShardMetadata shard, String nodeName) {
        AssignedCopy copy = shard.findAssignedCopy(nodeName);
        return copy != null && !copy.indexBehind() && isCopyStarted(shard, nodeName);
    }

    /** Returns whether the shard has a primary for which {@link #isCopyStarted} holds. */
    public boolean hasStartedPrimary(ShardMetadata shard) {
        return shard.primaryNode() != null && isCopyStarted(shard, shard.primaryNode());
    }

    /** Returns whether the copy is in sync or eligible, has not failed, and is not on a disk known to be old. */
    public boolean isCopyPromotable(ShardMetadata shard, AssignedCopy copy) {
        return !copy.failed() && isDiskTrusted(shard, copy);
    }

    /** Returns whether the copy is in sync or eligible, and its node has not returned with an empty or detectably old disk. */
    public boolean isDiskTrusted(ShardMetadata shard, AssignedCopy copy) {
        InSyncCopy member = shard.findCandidate(copy.nodeName());
        return member != null
                && member.incarnation() >= getNode(copy.nodeName()).oldestTrustedIncarnation();
    }

    /** Returns whether the copy is promotable, and every start of its node since its admission had evidence of a current disk. */
    public boolean isCopyProven(ShardMetadata shard, AssignedCopy copy) {
        InSyncCopy member = shard.findCandidate(copy.nodeName());
        return member != null
                && isCopyPromotable(shard, copy)
                && member.incarnation() >= getNode(copy.nodeName()).oldestProvenIncarnation();
    }

    /** Returns whether the copy is the only candidate, and every start of its node since its admission is {@linkplain DiskConfirmation confirmed}. */
    public boolean isConfirmedSoleCandidate(ShardMetadata shard, String nodeName) {
        InSyncCopy member = shard.findCandidate(nodeName);
        return member != null
                && shard.inSyncCopies().size() + shard.eligibleCopies().size() == 1
                && getNode(nodeName).diskConfirmation().isCompleteFor(member);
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

    /** Compares every record. The delta from {@link #EMPTY} is the serialized form of the whole metadata. */
    public MetadataDelta computeDeltaFrom(ClusterMetadata base) {
        return new MetadataDelta(
                base.version,
                version,
                clusterUuid,
                findChanged(base.nodes, nodes),
                findDeleted(base.nodes, nodes),
                findChanged(base.indices.byId(), indices.byId()),
                findDeleted(base.indices.byId(), indices.byId()),
                findChanged(base.shards, shards),
                findChanged(base.entries, entries),
                findDeleted(base.entries, entries),
                sharesMappings());
    }

    private static <T> T requireFound(@Nullable T value, Object key) {
        if (value == null) {
            throw StoreException.ofIndexNotFound(key.toString());
        }
        return value;
    }

    private TreePMap<String, Long> updateJsonLengths(ClusterMetadata base, MetadataDelta delta) {
        Set<EntryKey> changedKeys = new HashSet<>(delta.deletedEntries());
        delta.changedEntries().forEach(entry -> changedKeys.add(entry.key()));
        TreePMap<String, Long> lengths = base.jsonLengthsByKind;
        for (EntryKey key : changedKeys) {
            long growth = getLength(entries.get(key)) - getLength(base.entries.get(key));
            lengths = lengths.plus(key.kind(), lengths.getOrDefault(key.kind(), 0L) + growth);
        }
        return lengths;
    }

    private static long getLength(@Nullable MetadataEntry entry) {
        return entry == null ? 0 : entry.json().length();
    }

    private static <K, V> TreePMap<K, V> updateMap(
            TreePMap<K, V> base,
            List<K> deletedKeys,
            List<V> changedValues,
            Function<V, K> keyFunction,
            BiConsumer<V, WireWriter> encoder,
            RecordChecksum checksum) {
        TreePMap<K, V> map = base;
        for (K key : deletedKeys) {
            checksum.replaceRecord(map.get(key), null, encoder);
            map = map.minus(key);
        }
        for (V value : changedValues) {
            K key = keyFunction.apply(value);
            checksum.replaceRecord(map.get(key), value, encoder);
            map = map.plus(key, value);
        }
        return map;
    }

    private static <K, V> List<V> findChanged(Map<K, V> base, Map<K, V> current) {
        return current.entrySet().stream()
                .filter(entry -> !entry.getValue().equals(base.get(entry.getKey())))
                .map(Map.Entry::getValue)
                .toList();
    }

    private static <K, V> List<K> findDeleted(Map<K, V> base, Map<K, V> current) {
        return base.keySet().stream().filter(key -> !current.containsKey(key)).toList();
    }
}
