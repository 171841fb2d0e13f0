package io.seqstore.storage;

import java.io.IOException;

/**
 * Decides when a copy is compacted: once a third of its operations or bytes can be dropped, so that each costs at most two
 * rewrites. Soon after another compaction it waits for two thirds, which cost half a rewrite each. It has no clock or file, and
 * asks a {@link Probe} for each costly measurement. Not thread-safe.
 */
final class CompactionTrigger {
    static final long RECENT_COMPACTION_MILLIS = 60_000;

    /** An estimate reads the metadata of every segment, so the interval between estimates grows with their number. */
    static final long ESTIMATE_INTERVAL_MILLIS_PER_SEGMENT = 15_000;

    /**
     * The segments of a copy.
     *
     * @param retentionLimitSeqNo the leases and the retention floor protect the operations above it
     * @param canResume whether a partial compaction can be continued
     */
    record HistorySummary(
            int segmentCount,
            long sizeBytes,
            long operationCount,
            long obsoleteOperationCount,
            long compactedSeqNo,
            long lastSeqNo,
            long retentionLimitSeqNo,
            boolean canResume) {
        long getLimitSeqNo() {
            return Math.min(retentionLimitSeqNo, lastSeqNo);
        }
    }

    /** The measurements that read the disk. */
    interface Probe {
        /** Both bounds are inclusive. */
        long countDroppableOperations(long fromSeqNo, long toSeqNo) throws IOException;

        long estimateObsoleteBytes(long limitSeqNo) throws IOException;

        long getMaxOutputBytes() throws IOException;
    }

    private final int segmentBytes;
    private final long minOperationCount;

    private long scannedSeqNo = -1;
    private long droppableCount;
    private long estimateMillis;
    private long estimatedLimitSeqNo = -1;
    private long estimatedLastSeqNo = -1;
    private boolean lacksSpace;
    private long requiredOutputBytes;
    private long lastCompactionMillis = -RECENT_COMPACTION_MILLIS;

    /** A copy below a quarter of {@code segmentBytes} must be able to drop {@code minOperationCount} operations. */
    CompactionTrigger(int segmentBytes, long minOperationCount) {
        this.segmentBytes = segmentBytes;
        this.minOperationCount = minOperationCount;
    }

    boolean isDue(HistorySummary history, Probe probe, long nowMillis) throws IOException {
        long estimateAgeMillis = Math.abs(nowMillis - estimateMillis);
        if (lacksSpace
                && estimateAgeMillis < RECENT_COMPACTION_MILLIS
                && probe.getMaxOutputBytes() < requiredOutputBytes) {
            return false;
        }
        boolean isSmall = history.sizeBytes < segmentBytes / 4;
        int thirdCount = Math.abs(nowMillis - lastCompactionMillis) < RECENT_COMPACTION_MILLIS ? 2 : 1;
        long minCount = Math.max(isSmall ? minOperationCount : 1, history.operationCount * thirdCount / 3);
        boolean isEstimateDue =
                !isSmall && estimateAgeMillis >= ESTIMATE_INTERVAL_MILLIS_PER_SEGMENT * history.segmentCount;
        return history.canResume
                || canDropOperations(history, probe, minCount)
                || (isEstimateDue && canReleaseBytes(history, probe, history.sizeBytes * thirdCount / 3, nowMillis));
    }

    private boolean canDropOperations(HistorySummary history, Probe probe, long minCount) throws IOException {
        if (history.obsoleteOperationCount < minCount) {
            return false;
        }
        long limitSeqNo = history.getLimitSeqNo();
        scannedSeqNo = Math.max(scannedSeqNo, history.compactedSeqNo);
        if (limitSeqNo > scannedSeqNo) {
            droppableCount += probe.countDroppableOperations(scannedSeqNo + 1, limitSeqNo);
            scannedSeqNo = limitSeqNo;
        }
        return droppableCount >= minCount && limitSeqNo == scannedSeqNo;
    }

    private boolean canReleaseBytes(HistorySummary history, Probe probe, long minBytes, long nowMillis)
            throws IOException {
        long limitSeqNo = history.getLimitSeqNo();
        // At an unchanged limit nothing more can be released, so the estimate measures what the limit retains instead.
        boolean measuresRetention = !lacksSpace && limitSeqNo == estimatedLimitSeqNo;
        if (measuresRetention && history.lastSeqNo == estimatedLastSeqNo) {
            return false;
        }
        estimateMillis = nowMillis;
        estimatedLimitSeqNo = limitSeqNo;
        estimatedLastSeqNo = measuresRetention ? history.lastSeqNo : limitSeqNo;
        return probe.estimateObsoleteBytes(estimatedLastSeqNo) >= minBytes && !measuresRetention;
    }

    /** Must be called when files are replaced. */
    void discardMeasurements() {
        scannedSeqNo = -1;
        droppableCount = 0;
        estimatedLimitSeqNo = -1;
        estimatedLastSeqNo = -1;
    }

    void recordAttempt(long nowMillis) {
        discardMeasurements();
        estimateMillis = nowMillis;
        clearLackOfSpace();
    }

    void recordCompletion(long nowMillis) {
        lastCompactionMillis = nowMillis;
    }

    /** Returns whether {@code outputBytes} fit. If not, no compaction is due until they do or {@link #RECENT_COMPACTION_MILLIS} pass. */
    boolean checkOutputFits(long outputBytes, long maxOutputBytes) {
        requiredOutputBytes = outputBytes;
        lacksSpace = maxOutputBytes < outputBytes;
        return !lacksSpace;
    }

    boolean lacksSpace() {
        return lacksSpace;
    }

    void clearLackOfSpace() {
        lacksSpace = false;
    }
}
