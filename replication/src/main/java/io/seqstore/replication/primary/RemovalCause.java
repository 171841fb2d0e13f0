package io.seqstore.replication.primary;

import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.flow.CopyProgress;
import org.jspecify.annotations.Nullable;

/**
 * Why a copy should leave the in-sync set.
 *
 * @param permanent the copy cannot answer again in this session, so it is removed even below the minimum, which lets
 *     reads continue
 */
record RemovalCause(String description, boolean permanent) {
    static @Nullable RemovalCause findCause(CopyContext copy, Peer peer, PeerSession session) {
        NodeMetadata node = copy.getHost().getMetadata().findNode(peer.identity.nodeName());
        AssignedCopy assigned = copy.getShard().findAssignedCopy(peer.identity.nodeName());
        CopyProgress progress = session.getProgress();
        long nowMillis = copy.getNowMillis();
        if (node == null || assigned == null) {
            return new RemovalCause("the copy is no longer assigned", true);
        } else if (node.incarnation() != peer.identity.incarnation()) {
            return new RemovalCause("the node restarted", true);
        } else if (session.getFailure() != null) {
            return new RemovalCause(session.getFailure(), true);
        } else if (assigned.failed()) {
            return new RemovalCause("the copy reported itself unusable", true);
        } else if (!node.isReachable()) {
            // The controller's verdict alone can come from load, or from a partition that does not affect this shard.
            return new RemovalCause(
                    "the node is absent",
                    session.isDisconnected() || progress.getStallMillis(nowMillis) >= Timeouts.ABSENT_STALL_MILLIS);
        } else if (!node.isLive()) {
            return new RemovalCause("the node is stopping", false);
        } else if (assigned.retiring()) {
            return new RemovalCause("the copy is retiring", false);
        } else if (node.isAtFloodStage()) {
            return new RemovalCause("its disk is at the flood stage", false);
        } else if (session.isDisconnected()) {
            return new RemovalCause("the connection closed", false);
        } else if (progress.isOverdue(nowMillis)) {
            return new RemovalCause(
                    "too slow, with lagMillis=" + progress.getLagMillis(nowMillis) + ", stallMillis="
                            + progress.getStallMillis(nowMillis) + " and toleranceMillis="
                            + progress.getToleranceMillis(nowMillis),
                    false);
        }
        return null;
    }
}
