package io.seqstore.controller.allocation;

import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node for a new copy. In order of priority: a disk that is not at the flood stage, a rack and a host without another copy of the shard, a disk
 * below the low watermark, and a low cost. The cost counts copies of the same index first, because the shards of one
 * index receive writes at the same time. Once a node has {@link #PEER_LIMIT} replication peers, a further peer costs
 * extra, so that later shards reuse its existing copysets.
 *
 * <p>New indices take the writes, so a node with few copies gets no more new shards than the others. The {@link Rebalancer}
 * fills it with existing copies.
 */
public final class NodeSelector {
    static final int PEER_LIMIT = 12;

    private static final double FLOOD_STAGE_COST = 1e11;
    private static final double RACK_CONFLICT_COST = 1e9;
    private static final double HOST_CONFLICT_COST = 1e7;
    private static final double LOW_WATERMARK_COST = 1e5;
    private static final double EXTRA_PEER_COST = 2;
    private static final double MEAN_COPY_COUNT_COST = 4;
    private static final double RECENT_INDEX_COST = 0.5;
    private static final double TIE_BREAK_COST = 1e-3;

    private NodeSelector() {}

    /**
     * Returns the best node for one more copy of {@code shard}, or null if no node is eligible.
     *
     * @param sourceNode the node whose copy the new one replaces, if any
     */
    public static @Nullable String selectNode(PlacementIndex index, ShardMetadata shard, @Nullable String sourceNode) {
        return selectNode(index, shard, sourceNode, node -> true);
    }

    static @Nullable String selectNode(
            PlacementIndex index, ShardMetadata shard, @Nullable String sourceNode, Predicate<NodeMetadata> filter) {
        List<NodePlacement> peers = listPeers(index, shard, sourceNode);
        Long indexId = shard.shardId().indexId();
        double copyCost = MEAN_COPY_COUNT_COST / (index.getMeanCopyCount() + MEAN_COPY_COUNT_COST + 1);
        boolean newShard = shard.primaryTerm() == 0;
        double minCopyCount = newShard ? index.getWeightedMeanCopyCount() : 0;
        Random tieBreaker = new Random((indexId << 20) + shard.shardId().shardNumber() * 31L + peers.size());
        String bestNode = null;
        double bestCost = Double.MAX_VALUE;
        for (NodePlacement candidate : index.getPlacements()) {
            double cost = candidate.copyCountsByIndex.getOrDefault(indexId, 0)
                    + Math.max(candidate.shardIds.size(), minCopyCount) * copyCost;
            cost += newShard ? RECENT_INDEX_COST / (1 + Math.abs(indexId - candidate.newestIndexId)) : 0;
            cost += cost < bestCost ? computePeerCost(candidate, peers) : 0;
            if (cost >= bestCost || findObstacle(candidate.node, shard) != null || !filter.test(candidate.node)) {
                continue;
            }
            cost += computeConflictCost(candidate.node, peers);
            cost += candidate.node.diskState() == DiskState.NORMAL ? 0 : LOW_WATERMARK_COST;
            cost += candidate.node.isAtFloodStage() ? FLOOD_STAGE_COST : 0;
            cost += cost < bestCost ? tieBreaker.nextDouble() * TIE_BREAK_COST : 0;
            if (cost < bestCost) {
                bestCost = cost;
                bestNode = candidate.node.name();
            }
        }
        return bestNode;
    }

    /** Returns why {@code node} cannot receive a copy of {@code shard}, or null if it can. */
    public static @Nullable String findObstacle(NodeMetadata node, ShardMetadata shard) {
        if (!node.descriptor().hasDataRole()) {
            return "the node does not have the data role";
        } else if (!node.isLive()) {
            return "the node is not live";
        } else if (node.draining()) {
            return "the node is draining";
        } else if (node.diskState() == DiskState.FAILED) {
            return "the node's disk has failed";
        } else if (node.linksImpaired()) {
            return "the node's links to its peers are slow or broken";
        } else if (shard.primaryTerm() > 0 && node.diskState().exceedsHighWatermark()) {
            return "the node's disk is above the high watermark";
        }
        return shard.findAssignedCopy(node.name()) == null ? null : "the node already has a copy of the shard";
    }

    /** Returns the nodes that hold a copy of {@code shard}, without {@code excludedNode}. */
    static List<NodePlacement> listPeers(PlacementIndex index, ShardMetadata shard, @Nullable String excludedNode) {
        return shard.assignedCopies().stream()
                .filter(copy -> !copy.nodeName().equals(excludedNode))
                .map(copy -> index.getPlacement(copy.nodeName()))
                .toList();
    }

    /** Returns 0 if {@code node} shares neither a rack nor a host with any of {@code peers}. */
    static double computeConflictCost(NodeMetadata node, List<NodePlacement> peers) {
        double cost = 0;
        for (NodePlacement peer : peers) {
            // An absent copy may return, but its rack is still better than that of a running one.
            double weight = peer.node.isReachable() ? 1 : 0.1;
            cost += node.rack().equals(peer.node.rack()) ? weight * RACK_CONFLICT_COST : 0;
            cost += node.descriptor().hostId().equals(peer.node.descriptor().hostId())
                    ? weight * HOST_CONFLICT_COST
                    : 0;
        }
        return cost;
    }

    private static double computePeerCost(NodePlacement candidate, List<NodePlacement> peers) {
        double cost = 0;
        for (NodePlacement peer : peers) {
            int peerCount = Math.max(candidate.sharedShardCountsByPeer.size(), peer.sharedShardCountsByPeer.size());
            if (peerCount >= PEER_LIMIT && !peer.sharedShardCountsByPeer.containsKey(candidate.node.name())) {
                cost += EXTRA_PEER_COST;
            }
        }
        return cost;
    }
}
