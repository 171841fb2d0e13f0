package io.seqstore.node.write;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.shard.health.NodePressure;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The data nodes that are shorter of processor time than most. The comparison is relative, because under a general overload moving
 * turns would only spread documents over more tails. See journal/927-steering-generated-ids.md.
 *
 * @param busyNodes their primaries should get no new turn
 * @param starvedNodes those of them that should lose their turns, and whose replicas should be avoided too
 */
record BusyNodes(Set<String> busyNodes, Set<String> starvedNodes) {
    static final BusyNodes NONE = new BusyNodes(Set.of(), Set.of());

    private static final double BUSY_FACTOR = 1.5;
    private static final double STARVED_FACTOR = 2.5;

    /** A node whose writes are paced counts as having this many more waiting threads per 100 processors. */
    private static final int PACED_WAITING_PERCENT = 150;

    // A primary indexes the documents, which is most of their cost.
    private static final int BUSY_PRIMARY_WEIGHT = 2;
    private static final int STARVED_REPLICA_WEIGHT = 1;
    private static final int STARVED_PRIMARY_WEIGHT = 6;

    static BusyNodes findIn(ClusterMetadata metadata, Function<String, NodePressure> pressures) {
        List<String> nodeNames = metadata.getNodes().stream()
                .filter(node -> node.isLive() && node.descriptor().hasDataRole())
                .map(NodeMetadata::name)
                .toList();
        if (nodeNames.isEmpty()) {
            return NONE;
        }
        int[] scores = nodeNames.stream()
                .map(pressures)
                .mapToInt(BusyNodes::computeScore)
                .toArray();
        int[] sortedScores = scores.clone();
        Arrays.sort(sortedScores);
        // Peers do not report a lower score.
        int medianScore = Math.max(NodePressure.ELEVATED_WAITING_PERCENT, sortedScores[(scores.length - 1) / 2]);
        Set<String> busyNodes = new HashSet<>();
        Set<String> starvedNodes = new HashSet<>();
        for (int index = 0; index < scores.length; index++) {
            if (scores[index] >= BUSY_FACTOR * medianScore) {
                busyNodes.add(nodeNames.get(index));
            }
            if (scores[index] >= STARVED_FACTOR * medianScore) {
                starvedNodes.add(nodeNames.get(index));
            }
        }
        return new BusyNodes(busyNodes, starvedNodes);
    }

    private static int computeScore(NodePressure pressure) {
        return pressure.waitingThreadPercent()
                + (pressure.backlogPercent() >= BacklogPacer.REFERENCE_PERCENT ? PACED_WAITING_PERCENT : 0);
    }

    boolean hasStarvedPrimary(ShardMetadata shard) {
        return shard.primaryNode() != null && starvedNodes.contains(shard.primaryNode());
    }

    /** Returns how much a write to the shard depends on these nodes, or 0. */
    int computeWeight(ShardMetadata shard) {
        int weight = 0;
        for (InSyncCopy copy : shard.inSyncCopies()) {
            boolean isPrimary = copy.nodeName().equals(shard.primaryNode());
            if (starvedNodes.contains(copy.nodeName())) {
                weight += isPrimary ? STARVED_PRIMARY_WEIGHT : STARVED_REPLICA_WEIGHT;
            } else if (isPrimary && busyNodes.contains(copy.nodeName())) {
                weight += BUSY_PRIMARY_WEIGHT;
            }
        }
        return weight;
    }
}
