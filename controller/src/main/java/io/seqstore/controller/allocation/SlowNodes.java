package io.seqstore.controller.allocation;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the live nodes that their peers find slow, and moves primaries off them. A peer <em>reports</em> a node while its link to
 * it is impaired and that to another node is fast, or while a replica that it has removed from that node stays out of sync. Not thread-safe.
 */
public final class SlowNodes {
    /** One peer cannot tell a slow node from a bad link, or from its own fault. */
    private static final int MIN_REPORTER_COUNT = 2;

    private record RemovedCopy(ShardId shardId, InSyncCopy copy) {}

    private final Map<RemovedCopy, String> primaryNodesByRemoval = new HashMap<>();

    public void recordChanges(ClusterMetadata previous, MetadataDelta delta) {
        for (ShardMetadata shard : delta.changedShards()) {
            ShardMetadata before = previous.findShard(shard.shardId());
            String primaryNode = shard.primaryNode();
            if (before == null || primaryNode == null) {
                continue;
            }
            for (InSyncCopy copy : before.inSyncCopies()) {
                RemovedCopy removal = new RemovedCopy(shard.shardId(), copy);
                if (isUnexplained(removal, shard, previous)) {
                    primaryNodesByRemoval.put(removal, primaryNode);
                }
            }
        }
    }

    public void clearRemovals() {
        primaryNodesByRemoval.clear();
    }

    /**
     * Returns the nodes that several peers report. Peers that are themselves reported by several do not count, so there is no such
     * node if all are equally slow.
     */
    public Set<String> findSlowNodes(ClusterMetadata metadata, Map<String, Set<String>> outlierPeersByNode) {
        primaryNodesByRemoval.keySet().removeIf(removal -> {
            ShardMetadata shard = metadata.findShard(removal.shardId());
            return shard == null || !isUnexplained(removal, shard, metadata);
        });
        Map<String, Set<String>> reportersByNode = new HashMap<>();
        primaryNodesByRemoval.forEach((removal, primaryNode) -> reportersByNode
                .computeIfAbsent(removal.copy().nodeName(), _ -> new HashSet<>())
                .add(primaryNode));
        outlierPeersByNode.forEach((reporter, outlierPeers) -> outlierPeers.forEach(nodeName ->
                reportersByNode.computeIfAbsent(nodeName, _ -> new HashSet<>()).add(reporter)));
        reportersByNode.values().removeIf(reporters -> reporters.size() < MIN_REPORTER_COUNT);
        return reportersByNode.entrySet().stream()
                .filter(entry -> entry.getValue().stream()
                                .filter(reporter -> !reportersByNode.containsKey(reporter))
                                .count()
                        >= MIN_REPORTER_COUNT)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /**
     * Returns a handoff for each primary on {@code slowNodes} that has a started replica on a healthy node. None goes from one loaded
     * node to another, because the successor would also have to index the recent operations again.
     */
    public static List<Move> planHandoffs(ClusterMetadata metadata, Set<String> slowNodes, Predicate<String> isLoaded) {
        List<Move> moves = new ArrayList<>();
        Map<String, Integer> handoffCounts = new HashMap<>();
        for (ShardMetadata shard : slowNodes.isEmpty() ? List.<ShardMetadata>of() : metadata.getShards()) {
            String source = shard.primaryNode();
            if (source == null || !slowNodes.contains(source) || shard.handoffNode() != null) {
                continue;
            }
            shard.assignedCopies().stream()
                    .filter(copy -> isHealthy(copy, metadata.getNode(copy.nodeName()))
                            && !slowNodes.contains(copy.nodeName())
                            && !(isLoaded.test(source) && isLoaded.test(copy.nodeName()))
                            && metadata.isCopyStarted(shard, copy.nodeName()))
                    .min(Comparator.comparing(AssignedCopy::indexBehind)
                            .thenComparing(copy -> handoffCounts.getOrDefault(copy.nodeName(), 0)))
                    .ifPresent(target -> {
                        moves.add(new Move(Move.Kind.PRIMARY, shard.shardId(), source, target.nodeName()));
                        handoffCounts.merge(target.nodeName(), 1, Integer::sum);
                    });
        }
        return moves;
    }

    /** Returns whether the copy is out of sync, although its process still runs and the metadata shows no other cause. */
    private static boolean isUnexplained(RemovedCopy removal, ShardMetadata shard, ClusterMetadata metadata) {
        NodeMetadata node = metadata.findNode(removal.copy().nodeName());
        AssignedCopy copy = shard.findAssignedCopy(removal.copy().nodeName());
        return node != null
                && copy != null
                && copy.copyId() == removal.copy().copyId()
                && node.incarnation() == removal.copy().incarnation()
                && shard.findInSyncCopy(node.name()) == null
                && isHealthy(copy, node);
    }

    private static boolean isHealthy(AssignedCopy copy, NodeMetadata node) {
        return node.isLive() && !node.isAtFloodStage() && !copy.retiring() && !copy.failed();
    }
}
