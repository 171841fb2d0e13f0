package io.seqstore.controller.allocation;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The assignments of a {@link ClusterMetadata} by node. Derived state, updated incrementally. Not thread-safe. */
public final class PlacementIndex {
    private final Map<String, NodePlacement> placements = new TreeMap<>();
    private int copyCount;
    private long squaredCopyCountSum;

    private PlacementIndex() {}

    public static PlacementIndex of(ClusterMetadata metadata) {
        PlacementIndex index = new PlacementIndex();
        metadata.getNodes().forEach(index::putNode);
        metadata.getShards().forEach(shard -> index.countShard(shard, 1));
        return index;
    }

    /** Follows {@code delta}. The index must describe {@code base}. */
    public void applyDelta(ClusterMetadata base, MetadataDelta delta) {
        delta.changedNodes().forEach(this::putNode);
        for (long indexId : delta.deletedIndexIds()) {
            base.getShards(base.getIndex(indexId)).forEach(shard -> countShard(shard, -1));
        }
        delta.changedShards().forEach(shard -> replaceShard(base.findShard(shard.shardId()), shard));
        delta.deletedNodes().forEach(placements::remove);
    }

    public List<NodeMetadata> getNodes() {
        return placements.values().stream().map(placement -> placement.node).toList();
    }

    public Set<ShardId> getShardIds(String nodeName) {
        NodePlacement placement = placements.get(nodeName);
        return placement == null ? Set.of() : Collections.unmodifiableSet(placement.shardIds);
    }

    /** Orders node names by their primaries of one index, then by all their primaries. */
    public Comparator<String> createPrimaryCountOrder(long indexId) {
        return Comparator.comparing(
                this::getPlacement,
                Comparator.comparingInt(
                                (NodePlacement placement) -> placement.primaryCountsByIndex.getOrDefault(indexId, 0))
                        .thenComparingInt(placement -> placement.primaryCount));
    }

    void replaceShard(@Nullable ShardMetadata previous, ShardMetadata shard) {
        if (previous != null) {
            countShard(previous, -1);
        }
        countShard(shard, 1);
    }

    Collection<NodePlacement> getPlacements() {
        return placements.values();
    }

    NodePlacement getPlacement(String nodeName) {
        return requireNonNull(placements.get(nodeName), nodeName);
    }

    double getMeanCopyCount() {
        return (double) copyCount / Math.max(1, placements.size());
    }

    /** Returns the copy count of the node of an average copy. Unlike the mean, it does not fall when empty nodes join. */
    double getWeightedMeanCopyCount() {
        return (double) squaredCopyCountSum / Math.max(1, copyCount);
    }

    private void putNode(NodeMetadata node) {
        placements.computeIfAbsent(node.name(), ignored -> new NodePlacement(node)).node = node;
    }

    private void countShard(ShardMetadata shard, int increment) {
        Long indexId = shard.shardId().indexId();
        for (AssignedCopy copy : shard.assignedCopies()) {
            NodePlacement placement = getPlacement(copy.nodeName());
            copyCount += increment;
            squaredCopyCountSum += 2L * increment * placement.shardIds.size() + 1;
            if (increment > 0) {
                placement.shardIds.add(shard.shardId());
            } else {
                placement.shardIds.remove(shard.shardId());
            }
            placement.newestIndexId =
                    placement.shardIds.isEmpty() ? 0 : placement.shardIds.last().indexId();
            addCount(placement.copyCountsByIndex, indexId, increment);
            if (copy.nodeName().equals(shard.primaryNode())) {
                placement.primaryCount += increment;
                addCount(placement.primaryCountsByIndex, indexId, increment);
            }
            for (AssignedCopy peer : shard.assignedCopies()) {
                if (peer.copyId() != copy.copyId()) {
                    addCount(placement.sharedShardCountsByPeer, peer.nodeName(), increment);
                }
            }
        }
    }

    private static <K> void addCount(Map<K, Integer> counts, K key, int increment) {
        if (counts.merge(key, increment, Integer::sum) == 0) {
            counts.remove(key);
        }
    }
}
