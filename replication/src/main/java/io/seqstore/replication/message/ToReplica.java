package io.seqstore.replication.message;

import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.Batch;
import java.util.List;

/** What a primary sends. */
public sealed interface ToReplica extends Payload {
    /**
     * Opens a session and asks for a {@link ToPrimary.Report}.
     *
     * @param copyId the only copy that may join the session, so that no late answer of a replaced copy counts
     * @param promotionSeqNo the end of the promotion's voids
     * @param required whether the copy is in the primary's required set
     * @param candidate whether the copy is required or eligible; if not, it may discard corrupt files
     */
    record Reconcile(
            long copyId,
            long historyId,
            long promotionSeqNo,
            long maxSeqNo,
            boolean required,
            boolean candidate,
            String reason)
            implements ToReplica {}

    /**
     * States the primary's whole content for an inclusive range: the operations in {@code keptRanges}, which the replica
     * reported, and those in {@code batches}. Every other slot of the range is void, so the replica rolls it back.
     */
    record Replicate(
            Delivery delivery,
            long globalCheckpoint,
            long retentionFloor,
            long fromSeqNo,
            long toSeqNo,
            RangeSet keptRanges,
            List<Batch> batches)
            implements ToReplica {}

    /** Why a {@link Replicate} is sent. */
    enum Delivery {
        LIVE,
        /** Reconciliation or gap repair of a required copy. */
        RESEND,
        CATCH_UP
    }

    /** Announces a global checkpoint that no other message carried. It has no reply. */
    record Checkpoint(long globalCheckpoint, long retentionFloor) implements ToReplica {}

    /**
     * Announces the checkpoint and the floor, and asks for a {@link ToPrimary.GapReport}.
     *
     * @param followsCatchUp queues the probe behind catch-up messages, so that it does not report them as lost
     */
    record Probe(long probeId, long globalCheckpoint, long retentionFloor, boolean followsCatchUp)
            implements ToReplica {}

    /** Asks whether the replica is still in the message's term. */
    record ConfirmTerm(long round) implements ToReplica {}

    /** Completes a {@link ToPrimary.BarrierRequest}. */
    record BarrierPassed(long barrierId, long highestAcknowledgedSeqNo) implements ToReplica {}

    /** Refuses a {@link ToPrimary.BarrierRequest} because the copy is not in sync. */
    record BarrierDenied(long barrierId) implements ToReplica {}

    /** Asks, before a promotion and outside any session, for the unstable operations that are not in {@code filledSlots}. */
    record TailRequest(RangeSet filledSlots) implements ToReplica {}

    /** Starts a file copy. The replica pulls the chunks, installs them and reports again. */
    @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
    record FileCopyOffer(byte[] descriptor, long totalBytes, int fileCount, String reason) implements ToReplica {}

    /** Answers a {@link ToPrimary.ChunkRequest}. */
    @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
    record FileCopyChunk(long offset, byte[] bytes) implements ToReplica {}
}
