package io.seqstore.replication.primary;

import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.health.HealthVerdict;
import io.seqstore.replication.health.PeerHealth;
import io.seqstore.replication.message.SyncTimes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges in-sync copies by the metadata and by the primary's own observations. */
final class RemovalPolicy {
    private RemovalPolicy() {}

    /**
     * Why a copy should leave the in-sync set.
     *
     * @param permanent the copy is not expected to answer again in this session, so it is removed even below the minimum, which lets
     *     reads continue
     */
    record Cause(String description, boolean permanent) {}

    static @Nullable Cause findRemovalCause(CopyContext copy, ReplicationGroup group, Peer peer, PeerHealth health) {
        NodeMetadata node = copy.getHost().getMetadata().findNode(peer.identity.nodeName());
        AssignedCopy assigned = copy.getShard().findAssignedCopy(peer.identity.nodeName());
        if (node == null || assigned == null) {
            return new Cause("the copy is no longer assigned", true);
        } else if (node.incarnation() != peer.identity.incarnation()) {
            return new Cause("the node restarted", true);
        } else if (health.getFailure() != null) {
            return new Cause(health.getFailure(), true);
        } else if (assigned.failed()) {
            return new Cause("the copy reported itself unusable", true);
        } else if (health.isStalled(Timeouts.WRITE_MILLIS)) {
            // Writes time out with this copy, and only its removal lets health and allocation see that.
            return new Cause("no progress for stallMillis=" + health.getStallMillis(), true);
        } else if (health.isOverdue() && hasBrokenLink(copy, peer, node, health)) {
            return new Cause("its link is broken", true);
        } else if (!node.isReachable()) {
            // The controller's verdict alone can come from load, or from a partition that does not affect this shard.
            return new Cause(
                    "the node is absent",
                    health.isDisconnected() || health.getStallMillis() >= Timeouts.ABSENT_STALL_MILLIS);
        } else if (!node.isLive()) {
            return new Cause("the node is stopping", false);
        } else if (assigned.retiring()) {
            return new Cause("the copy is retiring", false);
        } else if (node.isAtFloodStage()) {
            return new Cause("its disk is at the flood stage", false);
        } else if (health.isDisconnected()) {
            return new Cause("the connection closed", false);
        } else if (health.isOverdue() && isSlowerThanAnotherReplica(group, peer, health)) {
            SyncTimes syncTimes = copy.getHost().getSyncHistory().getSyncTimes(node.name());
            return new Cause("too slow, with stallMillis=" + health.getStallMillis() + " and " + syncTimes, false);
        } else if (hasOutlierLink(copy, peer)) {
            return new Cause("its link is impaired", false);
        }
        return null;
    }

    /** A node that can open no connection answers pings and sends no keep-alive, so only the controllers know of its links. */
    private static boolean hasBrokenLink(CopyContext copy, Peer peer, NodeMetadata node, PeerHealth health) {
        return copy.getHost().isUnreachable(node.name())
                || ((hasImpairedLink(copy, peer) || node.linksImpaired())
                        && health.getSilenceMillis(copy.getNowMillis()) >= Timeouts.STALL_MILLIS);
    }

    /** Lag that all replicas share is no fault of one, and its removal would make no write faster. A sole replica has no such excuse. */
    private static boolean isSlowerThanAnotherReplica(ReplicationGroup group, Peer peer, PeerHealth health) {
        List<PeerHealth> references = group.getPeers().stream()
                .filter(other -> !other.equals(peer) && other.isInSync())
                .map(other -> other.session)
                .filter(Objects::nonNull)
                .map(PeerSession::getHealth)
                .toList();
        return references.isEmpty() || references.stream().anyMatch(health::isOverdueBeside);
    }

    /** Returns whether the link to {@code peer} is impaired, and that to an in-sync replica is much faster. */
    static boolean hasOutlierLink(CopyContext copy, Peer peer) {
        return hasImpairedLink(copy, peer)
                && copy.getHost()
                        .getHealthVerdict()
                        .hasFasterLink(
                                peer.identity.nodeName(),
                                streamReplicaNodes(copy).toList());
    }

    static boolean hasImpairedLink(CopyContext copy, Peer peer) {
        return copy.getHost().getHealthVerdict().isLinkImpaired(peer.identity.nodeName());
    }

    /**
     * Returns whether the links to all in-sync replicas are impaired, and {@code replica} has a much faster one to another copy. As
     * primary it would therefore not resign for its links, so the role cannot circle.
     */
    static boolean hasBetterLinks(CopyContext copy, Peer replica) {
        HealthVerdict verdict = copy.getHost().getHealthVerdict();
        return streamReplicaNodes(copy).allMatch(verdict::isLinkImpaired)
                && copy.getShard().assignedCopies().stream()
                        .map(AssignedCopy::nodeName)
                        .anyMatch(nodeName -> verdict.isLinkImpaired(nodeName)
                                && verdict.hasPeerFasterLink(replica.identity.nodeName(), nodeName));
    }

    /** Returns the nodes of the in-sync copies other than the primary. */
    static Stream<String> streamReplicaNodes(CopyContext copy) {
        return copy.getShard().inSyncCopies().stream()
                .map(InSyncCopy::nodeName)
                .filter(nodeName -> !nodeName.equals(copy.getNodeName()));
    }
}
