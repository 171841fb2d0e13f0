package io.seqstore.replication.primary;

import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.ShardMetadata;
import org.jspecify.annotations.Nullable;

/** The primary's record of one other assigned copy, in one incarnation of its node. */
final class Peer {
    private static final long MIN_REJOIN_DELAY_MILLIS = 100;
    private static final long MAX_REJOIN_DELAY_MILLIS = 6_400;
    private static final long REJOIN_DELAY_RESET_MILLIS = 30_000;

    final InSyncCopy identity;
    Membership membership;

    @Nullable
    PeerSession session;

    /** The primary's {@code maxSeqNo} when admission began. */
    long admissionSeqNo;

    /** The round in which the controllers must answer before the admission is requested. */
    long admissionRound;

    /** The copy's persisted global checkpoint, or the inherited retention floor until it reports one. */
    long retainedSeqNo;

    /** The copy was removed for being slow, so it must keep up with the live stream before it is required again. */
    boolean removedAsSlow;

    /** The copy's files must be replaced, which may happen only while it is no candidate. */
    boolean needsRebuild;

    /** The last file copy stalled, so the next one retains no history before it has made progress. */
    boolean fileCopyStalled;

    private long rejoinDelayMillis;
    private long sessionEndMillis;
    private boolean sessionEndedInFileCopy;

    /** The steps of admission. Every state but the first is in the required set. */
    enum Membership {
        OUT_OF_SYNC,
        ADMITTING,
        ADMISSION_REQUESTED,
        IN_SYNC
    }

    Peer(InSyncCopy identity, Membership membership, long retainedSeqNo) {
        this.identity = identity;
        this.membership = membership;
        this.retainedSeqNo = retainedSeqNo;
    }

    boolean isRequired() {
        return membership != Membership.OUT_OF_SYNC;
    }

    boolean isInSync() {
        return membership == Membership.IN_SYNC;
    }

    /** Returns whether the controller may promote the copy, so that it must keep its files. */
    boolean isCandidate(ShardMetadata shard) {
        return isRequired() || shard.findEligibleCopy(identity.nodeName()) != null;
    }

    /** Returns the local checkpoint reported in this term and incarnation, or -1. */
    long getLocalCheckpoint() {
        return session == null ? -1 : session.getLocalCheckpoint();
    }

    boolean hasReached(long seqNo) {
        return session != null && session.isStreaming() && getLocalCheckpoint() >= seqNo;
    }

    /** Leaves the required set. A copy that keeps failing waits longer each time, since each attempt can stall writes. */
    void endSession(long nowMillis) {
        sessionEndedInFileCopy = session != null && session.isCopyingFiles();
        closeSession();
        membership = Membership.OUT_OF_SYNC;
        boolean failedRecently = nowMillis - sessionEndMillis < REJOIN_DELAY_RESET_MILLIS;
        rejoinDelayMillis = Math.clamp(
                failedRecently ? 4 * rejoinDelayMillis : 0, MIN_REJOIN_DELAY_MILLIS, MAX_REJOIN_DELAY_MILLIS);
        sessionEndMillis = nowMillis;
    }

    /** With {@code urgent}, the shard refuses writes, so another attempt costs nothing, unless it is a file copy. */
    boolean isRejoinDue(long nowMillis, boolean urgent) {
        return nowMillis - sessionEndMillis
                >= (urgent && !sessionEndedInFileCopy
                        ? Math.min(rejoinDelayMillis, MIN_REJOIN_DELAY_MILLIS)
                        : rejoinDelayMillis);
    }

    void closeSession() {
        if (session != null) {
            session.close();
            session = null;
        }
    }
}
