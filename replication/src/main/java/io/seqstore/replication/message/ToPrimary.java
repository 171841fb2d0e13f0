package io.seqstore.replication.message;

import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.Batch;
import io.seqstore.replication.range.TermRanges;
import java.util.List;

/** What a replica sends. */
public sealed interface ToPrimary extends Payload {
    /**
     * The first step of reconciliation, sent once the term is durable.
     *
     * @param historyDigest a hash of the history through {@code globalCheckpoint}
     * @param heldRanges the operations above {@code globalCheckpoint}
     * @param windowBytes how many unacknowledged catch-up bytes the replica accepts
     * @param heldTermRanges the terms of {@code heldRanges}; empty from release 0.2.0
     */
    record Report(
            long copyId,
            long historyId,
            long globalCheckpoint,
            long historyDigest,
            long persistedGlobalCheckpoint,
            RangeSet heldRanges,
            int windowBytes,
            TermRanges heldTermRanges)
            implements ToPrimary {}

    /**
     * Lists slots that are confirmed in this term and fsynced. It includes all up to the local checkpoint.
     *
     * @param reconciled the copy has durably recorded that it is reconciled in this term
     * @param admissionDeferred the copy asks not to be admitted yet
     */
    record Acknowledgment(
            RangeSet durableRanges,
            long persistedGlobalCheckpoint,
            boolean reconciled,
            boolean admissionDeferred,
            int windowBytes,
            SyncTimes syncTimes)
            implements ToPrimary {}

    /** Answers a probe with every slot confirmed in this term, fsynced or not. The rest are gaps. */
    record GapReport(long probeId, RangeSet confirmedRanges, long retentionFloor) implements ToPrimary {}

    /** Answers a {@link ToReplica.ConfirmTerm}. */
    record TermConfirmed(long round) implements ToPrimary {}

    /** Asks for a read barrier on behalf of reads that began before {@code barrierId} was first sent. */
    record BarrierRequest(long barrierId) implements ToPrimary {}

    /** Asks for the part of the offered file copy that starts at {@code offset}. A request at its end keeps the session alive during the installation. */
    record ChunkRequest(long offset) implements ToPrimary {}

    /** The answer of a failed copy to any message. A {@code corrupt} copy is rebuilt once it is no candidate. */
    record CopyFailed(boolean corrupt, String reason) implements ToPrimary {}

    /** Says that a read has waited long for a higher global checkpoint, which eligible copies prevent. */
    record CheckpointRequest() implements ToPrimary {}

    /** Answers a {@link ToReplica.TailRequest} with the first of the requested operations. */
    record TailResponse(long historyId, long reconciledTerm, long maxSeqNo, List<Batch> batches) implements ToPrimary {}
}
