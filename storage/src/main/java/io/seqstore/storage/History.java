package io.seqstore.storage;

import io.seqstore.common.batch.Batch;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The stable history of one shard copy: its operations at or below {@link #getStableCheckpoint}. Thread-safe. Reads may
 * block on the disk. A read that finds corruption fails the copy and throws {@code CorruptDataException}; a read of a
 * closed or failed copy throws a {@code StoreException} with status 503.
 */
public interface History {
    /** The type of the status 503 error of every read after a file copy has replaced this history. */
    String REPLACED_ERROR_TYPE = "history_replaced_exception";

    /** Returns the highest sequence number that is stable and readable, or -1. */
    long getStableCheckpoint();

    /** Returns the highest sequence number whose operation compaction dropped, or -1. */
    long getUnreplayableSeqNo();

    /**
     * Returns the limit of the last compaction, or -1. Up to it, exactly the versions that were live at that sequence
     * number remain; above it, every operation remains. While a compaction proceeds in steps, some superseded versions remain too.
     */
    long getCompactedSeqNo();

    /** Returns the number of documents that are live at the stable checkpoint. */
    long getLiveDocumentCount();

    /**
     * Returns the batches that overlap the inclusive range, in order, stopping once they total {@code maxBytes}. The
     * first and last may extend beyond the range. The list is empty only if no stable batch overlaps the range.
     */
    List<Batch> readOverlappingBatches(long fromSeqNo, long toSeqNo, int maxBytes);

    /**
     * Passes {@code reader} the first batch that ends at or after {@code seqNo}, or null. The batch loads its pages on use, and only
     * during the call. {@code reader} can run twice, and must read nothing else: an I/O error or corruption in it fails the copy.
     */
    <T> T readBatch(long seqNo, Function<@Nullable Batch, T> reader);

    /** Announces calls of {@link #readBatch} for one value of each of the ascending {@code seqNos}. */
    default void prefetchValues(long[] seqNos) {}

    /** Returns the operation with {@code seqNo}, or null if the slot is void, compacted or not yet stable. */
    @Nullable
    HistoryOperation readOperation(long seqNo);

    /**
     * As {@link #readOperation} for a non-empty prefix, which ends at the latest where the sources exceed {@code maxSourceBytes}. In ascending
     * order, each block is decompressed once.
     */
    List<@Nullable HistoryOperation> readOperations(long[] seqNos, int maxSourceBytes);

    /** Returns the sequence number of the newest stable operation on {@code id}, which may be a delete, or -1. */
    long findLatestSeqNo(String id);

    /**
     * Limits later compactions to {@code seqNo}: every operation above it, and every version that is live at it, stays
     * readable. That holds from the start if {@link #getCompactedSeqNo}, read after this call, is at most {@code seqNo}.
     */
    HistoryLease acquireLease(long seqNo);

    /** Returns the lowest sequence number of the open leases, or {@link Long#MAX_VALUE}. It also works after the copy has failed. */
    long getLowestLeasedSeqNo();

    /**
     * Returns a history that stays readable until it is closed: also after the copy has closed or been deleted, and after a file copy of
     * the same {@code historyId}. It ends if the copy fails. Throws status 503 if this history has ended already.
     */
    RetainedHistory retainContent();

    /** Attaches the data that the scrub consults; null detaches it. */
    void setDerivedData(@Nullable DerivedData derivedData);

    /** Returns the dynamic fields that release 0.1.0 recorded for its last compaction, or no bytes. */
    byte[] getDerivedSummary();
}
