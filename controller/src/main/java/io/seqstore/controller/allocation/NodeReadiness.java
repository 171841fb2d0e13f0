package io.seqstore.controller.allocation;

import io.seqstore.common.UnreachablePeers;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps clients off a node that is busy with its catch-up, or too slow to finish it. That needs a copy out of sync, whose primary
 * is on a live node, and no primary on the node itself. So some node is always ready, and all are while health is green.
 */
public final class NodeReadiness {
    /** A node that refills a disk for longer is limited by the transfer, and has processor time for clients. */
    private static final long MAX_CATCH_UP_MILLIS = 30_000;

    private NodeReadiness() {}

    /** Returns why clients should use other nodes, or null. */
    public static @Nullable String findObstacle(ClusterMetadata metadata, String nodeName, long wallClockMillis) {
        NodeMetadata node = metadata.findNode(nodeName);
        if (node == null || node.isAtFloodStage() || node.diskState() == DiskState.FAILED) {
            return null;
        }
        if (metadata.streamShardsOfNode(nodeName)
                .anyMatch(shard -> nodeName.equals(shard.primaryNode()) && metadata.hasStartedPrimary(shard))) {
            return null;
        }
        boolean catchingUp = false;
        for (ShardMetadata shard : metadata.getShardsOfNode(nodeName)) {
            AssignedCopy copy = shard.findAssignedCopy(nodeName);
            if (copy != null && !catchingUp && isCatchingUp(metadata, shard, copy)) {
                long sinceMillis = Math.max(node.stateSinceMillis(), copy.outOfSyncSinceMillis());
                catchingUp = node.linksImpaired() || Math.abs(wallClockMillis - sinceMillis) < MAX_CATCH_UP_MILLIS;
            }
        }
        if (!catchingUp) {
            return null;
        }
        return node.linksImpaired() ? "its peers find it slow or unreachable" : "its copies are catching up";
    }

    /** As the other overload, on the node itself. If the node is ready despite {@code unreachablePeers}, their shards are red. */
    public static @Nullable String findObstacle(
            ClusterMetadata metadata, String nodeName, UnreachablePeers unreachablePeers, long wallClockMillis) {
        String obstacle = findObstacle(metadata, nodeName, wallClockMillis);
        NodeMetadata node = metadata.findNode(nodeName);
        if (obstacle == null
                && (unreachablePeers.cutOff() || (node != null && node.linksImpaired()))
                && unreachablePeers.nodeNames().stream().anyMatch(peer -> needsPeer(metadata, nodeName, peer))) {
            return "it cannot reach other data nodes";
        }
        return obstacle;
    }

    /** Returns whether some write through {@code nodeName} must reach {@code peerNode} from there. */
    private static boolean needsPeer(ClusterMetadata metadata, String nodeName, String peerNode) {
        return metadata.streamShardsOfNode(peerNode).anyMatch(shard -> {
            int minCopyCount =
                    metadata.getIndex(shard.shardId().indexId()).settings().getMinInSyncCopies();
            return peerNode.equals(shard.primaryNode())
                    || (nodeName.equals(shard.primaryNode())
                            && (shard.findInSyncCopy(peerNode) != null || !shard.permitsWrites(minCopyCount)));
        });
    }

    /** Returns whether {@code stoppedNodes} include every data node that is ready, although another would keep running. */
    public static boolean leavesOnlyUnreadyNodes(
            ClusterMetadata metadata, Set<String> stoppedNodes, long wallClockMillis) {
        List<String> remainingNodes = listRemainingNodes(metadata, stoppedNodes);
        return !remainingNodes.isEmpty()
                && remainingNodes.stream().allMatch(name -> findObstacle(metadata, name, wallClockMillis) != null);
    }

    /** Returns the live data nodes other than {@code stoppedNodes}. */
    public static List<String> listRemainingNodes(ClusterMetadata metadata, Set<String> stoppedNodes) {
        return metadata.getNodes().stream()
                .filter(node -> node.isLive() && node.descriptor().hasDataRole() && !stoppedNodes.contains(node.name()))
                .map(NodeMetadata::name)
                .toList();
    }

    /** Relocations and surplus copies do not count, since health is green with them. */
    private static boolean isCatchingUp(ClusterMetadata metadata, ShardMetadata shard, AssignedCopy copy) {
        String primaryNode = shard.primaryNode();
        return primaryNode != null
                && !metadata.isCopyStarted(shard, copy.nodeName())
                && !copy.failed()
                && metadata.hasStartedPrimary(shard)
                && metadata.getNode(primaryNode).isLive()
                && ClusterHealth.ofShard(metadata, shard).status() != ClusterHealth.Status.GREEN;
    }
}
