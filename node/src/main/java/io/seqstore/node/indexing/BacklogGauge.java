package io.seqstore.node.indexing;

import io.seqstore.replication.port.ReplicationLimits;
import java.util.concurrent.TimeUnit;

/**
 * Estimates how long one copy needs for its overdue operations. Operations that once waited on purpose stay exempt until
 * the backlog has shrunk, so a failover, a rebuild or a first search does not slow writes. Thread-safe.
 */
final class BacklogGauge {
    private static final long SEARCH_IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final double DECAY_FACTOR = 0.7;

    /** The share of indexing that must go to exempt operations. Otherwise saturating writes would keep them for ever. */
    private static final double MIN_EXEMPT_SHARE = 0.2;

    // Decaying sums over the latest tasks.
    private double elapsedNanos;
    private double operationCount = 1;

    private long exemptOperationCount;
    private long lastStableSeqNo = -1;
    private long lastSearchNanos = System.nanoTime() - SEARCH_IDLE_NANOS;

    synchronized void recordTask(long taskOperationCount, long taskNanos) {
        if (taskOperationCount > 0) {
            exemptOperationCount = Math.max(0, exemptOperationCount - (long) (MIN_EXEMPT_SHARE * taskOperationCount));
            elapsedNanos = elapsedNanos * DECAY_FACTOR + (double) taskNanos;
            operationCount = operationCount * DECAY_FACTOR + (double) taskOperationCount;
        }
    }

    /** Only the void range of a promotion advances the checkpoint by a whole window at once, and it needs no indexing. */
    synchronized void recordCheckpoint(long stableSeqNo) {
        exemptOperationCount +=
                stableSeqNo - lastStableSeqNo >= ReplicationLimits.WINDOW ? ReplicationLimits.WINDOW : 0;
        lastStableSeqNo = stableSeqNo;
    }

    synchronized void recordSearch() {
        lastSearchNanos = System.nanoTime();
    }

    synchronized boolean isSearched() {
        return System.nanoTime() - lastSearchNanos < SEARCH_IDLE_NANOS;
    }

    synchronized void exemptOperations(long count) {
        exemptOperationCount = Math.max(exemptOperationCount, count);
    }

    synchronized double estimateOverdueNanos(long backlog) {
        exemptOperationCount = Math.min(exemptOperationCount, backlog);
        return (double) (backlog - exemptOperationCount) * elapsedNanos / operationCount;
    }
}
