package io.seqstore.replication.primary;

import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.message.SyncTimes;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges in-sync copies by the metadata and by the primary's own observations. */
final class RemovalPolicy {
    /** Jitter can put one of two equal links above {@link Timeouts#LAG_MILLIS}, but not this far above the other. */
    private static final int MIN_ROUND_TRIP_RATIO = 3;

    private RemovalPolicy() {}

    /**
     * Why a copy should leave the in-sync set.
     *
     * @param permanent the copy is not expected to answer again in this session, so it is removed even below the minimum, which lets
     *     reads continue
     */
    record Cause(String description, boolean permanent) {}

    static @Nullable Cause findRemovalCause(CopyContext copy, Peer peer, PeerHealth health) {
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
        } else if (health.getStallMillis() >= Timeouts.WRITE_MILLIS) {
            // Writes time out with this copy, and only its removal lets health and allocation see that.
            return new Cause("no progress for stallMillis=" + health.getStallMillis(), true);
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
        } else if (health.isOverdue()) {
            SyncTimes syncTimes = copy.getHost().getSlowDiskDetector().getSyncTimes(node.name());
            return new Cause("too slow, with stallMillis=" + health.getStallMillis() + " and " + syncTimes, false);
        } else if (hasImpairedLink(copy, peer) && hasReplicaWithFasterLink(copy, peer)) {
            return new Cause("its link is impaired", false);
        }
        return null;
    }

    static boolean hasImpairedLink(CopyContext copy, Peer peer) {
        return copy.getHost().getPeerConditions().impairedPeers().contains(peer.identity.nodeName());
    }

    /** Returns whether the links to several copies, including every in-sync replica, are impaired, which implicates the primary. */
    static boolean areAllLinksImpaired(CopyContext copy) {
        Set<String> impairedPeers = copy.getHost().getPeerConditions().impairedPeers();
        return !impairedPeers.isEmpty()
                && streamReplicaNodes(copy).findAny().isPresent()
                && copy.getShard().assignedCopies().stream()
                                .filter(assigned -> impairedPeers.contains(assigned.nodeName()))
                                .count()
                        > 1
                && streamReplicaNodes(copy).allMatch(impairedPeers::contains);
    }

    private static boolean hasReplicaWithFasterLink(CopyContext copy, Peer peer) {
        Map<String, Long> roundTripsMillis = copy.getHost().getPeerConditions().roundTripsMillis();
        long limitMillis = Math.min(
                Timeouts.LAG_MILLIS,
                roundTripsMillis.getOrDefault(peer.identity.nodeName(), 0L) / MIN_ROUND_TRIP_RATIO);
        return streamReplicaNodes(copy)
                .anyMatch(nodeName -> roundTripsMillis.getOrDefault(nodeName, Long.MAX_VALUE) <= limitMillis);
    }

    /** Returns the nodes of the in-sync copies other than the primary. */
    static Stream<String> streamReplicaNodes(CopyContext copy) {
        return copy.getShard().inSyncCopies().stream()
                .map(InSyncCopy::nodeName)
                .filter(nodeName -> !nodeName.equals(copy.getNodeName()));
    }
}
