package io.seqstore.replication.primary;

import io.seqstore.common.RangeSet;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.copy.CopyContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The primary's peers, kept in step with the metadata, and what holds for its required set as a whole. */
final class ReplicationGroup {
    private final CopyContext copy;
    private final long promotionSeqNo;
    private List<Peer> peers = List.of();
    private long lastSessionId;

    /** {@code promotionSeqNo} is the end of the promotion's voids. */
    ReplicationGroup(CopyContext copy, long promotionSeqNo) {
        this.copy = copy;
        this.promotionSeqNo = promotionSeqNo;
    }

    List<Peer> getPeers() {
        return peers;
    }

    @Nullable
    Peer findPeer(String nodeName) {
        for (Peer peer : peers) {
            if (peer.identity.nodeName().equals(nodeName)) {
                return peer;
            }
        }
        return null;
    }

    /** With {@code inSyncVersionChanged}, no earlier admission request can commit any more. */
    void applyMetadata(boolean inSyncVersionChanged) {
        ShardMetadata shard = copy.getShard();
        List<Peer> newPeers = new ArrayList<>();
        for (Peer peer : peers) {
            if (shard.inSyncCopies().contains(peer.identity)) {
                peer.membership = Peer.Membership.IN_SYNC;
            } else if (peer.isInSync()) {
                peer.endSession(copy.getNowMillis());
            } else if (peer.membership == Peer.Membership.ADMISSION_REQUESTED && inSyncVersionChanged) {
                peer.membership = Peer.Membership.OUT_OF_SYNC;
            }
            peer.needsRebuild &= peer.isCandidate(shard);
            AssignedCopy assigned = shard.findAssignedCopy(peer.identity.nodeName());
            if (peer.membership == Peer.Membership.ADMISSION_REQUESTED
                    || (assigned != null && peer.identity.equals(resolveIdentity(assigned)))) {
                newPeers.add(peer);
            } else {
                peer.closeSession();
            }
        }
        for (AssignedCopy assigned : shard.assignedCopies()) {
            Peer previous = findPeer(assigned.nodeName());
            if (!assigned.nodeName().equals(copy.getNodeName()) && !newPeers.contains(previous)) {
                InSyncCopy identity = resolveIdentity(assigned);
                newPeers.add(new Peer(
                        identity,
                        shard.inSyncCopies().contains(identity) ? Peer.Membership.IN_SYNC : Peer.Membership.OUT_OF_SYNC,
                        previous == null ? copy.getLog().getRetentionFloor() : previous.retainedSeqNo));
            }
        }
        peers = newPeers;
    }

    /** Opens the sessions that are due, and lets every session send. */
    void flushSessions() {
        for (Peer peer : peers) {
            if (needsSession(peer) && peer.isRejoinDue(copy.getNowMillis(), !copy.permitsWrites())) {
                long term = copy.getLog().getTerm();
                String resyncReason = term == 1 ? "new shard" : "resync after the promotion in term " + term;
                peer.session = new PeerSession(
                        copy,
                        peer,
                        promotionSeqNo,
                        () -> ++lastSessionId,
                        peer.isInSync() ? resyncReason : "catch-up of a copy that is not in sync");
            }
            if (peer.session != null) {
                peer.session.flush();
            }
        }
    }

    /** Returns whether a copy that is not in sync should be: its node is live and has disk space, and it is not retiring. */
    boolean isAdmissible(Peer peer) {
        return isLiveAndNotRetiring(peer) && !copy.getHost().isAtFloodStage(peer.identity.nodeName());
    }

    /** A running file copy continues at the flood stage, which its installation can end. */
    boolean mayContinueSession(Peer peer, PeerSession session) {
        return session.isCopyingFiles() ? isLiveAndNotRetiring(peer) : isAdmissible(peer);
    }

    private boolean isLiveAndNotRetiring(Peer peer) {
        AssignedCopy assigned = copy.getShard().findAssignedCopy(peer.identity.nodeName());
        return assigned != null
                && !assigned.retiring()
                && copy.getHost().isLive(assigned.nodeName(), peer.identity.incarnation());
    }

    boolean isReconciled(Peer peer) {
        return peer.hasReached(promotionSeqNo);
    }

    boolean areInSyncCopiesReconciled() {
        return peers.stream().allMatch(peer -> !peer.isInSync() || isReconciled(peer));
    }

    /** Returns the lowest local checkpoint of the required set. */
    long computeGlobalCheckpoint() {
        long checkpoint = copy.getLog().getLocalCheckpoint();
        for (Peer peer : peers) {
            if (peer.isRequired()) {
                checkpoint = Math.min(checkpoint, peer.getLocalCheckpoint());
            }
        }
        return checkpoint;
    }

    /** Returns the slots above the global checkpoint that every required copy has fsynced. */
    RangeSet findReplicatedSlots() {
        long fromSeqNo = copy.getLog().getGlobalCheckpoint() + 1;
        long toSeqNo = copy.getLog().getMaxSeqNo();
        RangeSet slots = copy.getLog().getDurableSlots().findOverlap(fromSeqNo, toSeqNo);
        for (Peer peer : peers) {
            if (peer.isRequired() && !slots.isEmpty()) {
                RangeSet durableSlots = peer.session == null ? new RangeSet() : peer.session.getDurableSlots();
                durableSlots.findGaps(fromSeqNo, toSeqNo).forEachRange(slots::removeRange);
            }
        }
        return slots;
    }

    /** Returns the lowest persisted global checkpoint among the copies that may still need to replay from it. */
    long computeRetentionFloor() {
        long floor = copy.getLog().getPersistedGlobalCheckpoint();
        for (Peer peer : peers) {
            if (peer.isCandidate(copy.getShard())
                    || (peer.session != null && peer.session.retainsHistory())
                    || isWithinRetention(peer)) {
                floor = Math.min(floor, peer.retainedSeqNo);
            }
        }
        return floor;
    }

    /** Returns whether each copy is absent, or is in sync and only follows the live stream. */
    boolean isSteady() {
        for (Peer peer : peers) {
            if (peer.session == null ? peer.isRequired() : !peer.isInSync() || !peer.session.isSteady()) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether a session has an unanswered message, or was behind at its last sample. */
    boolean hasRunningTimeout() {
        for (Peer peer : peers) {
            if (peer.session != null && peer.session.hasRunningTimeout()) {
                return true;
            }
        }
        return false;
    }

    boolean isIdle() {
        for (Peer peer : peers) {
            if (peer.session == null
                    ? needsSession(peer)
                    : !peer.session.isSettled() || peer.session.getHealth().isBehind()) {
                return false;
            }
        }
        return true;
    }

    boolean isQuiet() {
        for (Peer peer : peers) {
            if (peer.session == null ? needsSession(peer) : !peer.session.isQuiet()) {
                return false;
            }
        }
        return true;
    }

    /** A retiring copy counts until it is unassigned, because the controller can still cancel its retirement. */
    private boolean isWithinRetention(Peer peer) {
        AssignedCopy assigned = copy.getShard().findAssignedCopy(peer.identity.nodeName());
        return assigned != null
                && copy.getAbsenceTimer().getAbsenceMillis(assigned)
                        < copy.getIndex().settings().getRetentionPeriodMillis();
    }

    private boolean needsSession(Peer peer) {
        return peer.session == null && (peer.isInSync() || isAdmissible(peer));
    }

    /** An in-sync copy is addressed in the incarnation that was admitted, any other in its node's present one. */
    private InSyncCopy resolveIdentity(AssignedCopy assigned) {
        InSyncCopy member = copy.getShard().findInSyncCopy(assigned.nodeName());
        NodeMetadata node = copy.getHost().getMetadata().findNode(assigned.nodeName());
        return member != null
                ? member
                : new InSyncCopy(assigned.copyId(), assigned.nodeName(), node == null ? 0 : node.incarnation());
    }
}
