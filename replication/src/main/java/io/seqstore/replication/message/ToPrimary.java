package io.seqstore.replication.message;

import io.seqstore.replication.range.RangeSet;

/** What a replica sends. */
public sealed interface ToPrimary extends Payload {
    /**
     * The first step of reconciliation, sent once the term is durable.
     *
     * @param historyDigest a hash of the history through {@code globalCheckpoint}
     * @param heldRanges the operations above {@code globalCheckpoint}
     * @param windowBytes how many unacknowledged catch-up bytes the replica accepts
     */
    record Report(
            long copyId,
            long historyId,
            long globalCheckpoint,
            long historyDigest,
            long persistedGlobalCheckpoint,
            RangeSet heldRanges,
            int windowBytes)
            implements ToPrimary {}

    /** Lists slots that are confirmed in this term and fsynced. It includes all up to the local checkpoint. */
    record Acknowledgment(RangeSet durableRanges, long persistedGlobalCheckpoint, int windowBytes, SyncTimes syncTimes)
            implements ToPrimary {}

    /** Answers a probe with every slot confirmed in this term, fsynced or not. The rest are gaps. */
    record GapReport(long probeId, RangeSet confirmedRanges, long retentionFloor) implements ToPrimary {}

    /** Answers a {@link ToReplica.ConfirmTerm}. */
    record TermConfirmed(long round) implements ToPrimary {}

    /** Asks for a read barrier on behalf of reads that began before {@code barrierId} was first sent. */
    record BarrierRequest(long barrierId) implements ToPrimary {}

    /** Asks for the part of the offered snapshot that starts at {@code offset}. A request at its end keeps the session alive during the installation. */
    record ChunkRequest(long offset) implements ToPrimary {}

    /** The answer of a failed copy to any message. */
    record CopyFailed(String reason) implements ToPrimary {}
}
