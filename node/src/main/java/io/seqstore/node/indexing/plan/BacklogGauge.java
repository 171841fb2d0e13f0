package io.seqstore.node.indexing.plan;

import io.seqstore.replication.port.ReplicationLimits;

/**
 * Estimates how long one copy needs for its overdue operations. Operations that once waited on purpose stay exempt until
 * the backlog has shrunk, so a failover, a rebuild or a first search does not slow writes.
 */
public final class BacklogGauge {
    private static final double DECAY_FACTOR = 0.7;

    /** The share of indexing that must go to exempt operations. Otherwise saturating writes would keep them for ever. */
    private static final double MIN_EXEMPT_SHARE = 0.2;

    // Decaying sums over the latest tasks.
    private double elapsedNanos;
    private double operationCount = 1;

    private long exemptOperationCount;
    private long lastStableSeqNo = -1;

    public void recordTask(long taskOperationCount, long taskNanos) {
        if (taskOperationCount > 0) {
            exemptOperationCount = Math.max(0, exemptOperationCount - (long) (MIN_EXEMPT_SHARE * taskOperationCount));
            elapsedNanos = elapsedNanos * DECAY_FACTOR + (double) taskNanos;
            operationCount = operationCount * DECAY_FACTOR + (double) taskOperationCount;
        }
    }

    /** Only the void range of a promotion advances the checkpoint by a whole window at once, and it needs no indexing. */
    void recordCheckpoint(long stableSeqNo) {
        exemptOperationCount +=
                stableSeqNo - lastStableSeqNo >= ReplicationLimits.WINDOW ? ReplicationLimits.WINDOW : 0;
        lastStableSeqNo = stableSeqNo;
    }

    public void exemptOperations(long count) {
        exemptOperationCount = Math.max(exemptOperationCount, count);
    }

    /** Call it after each plan. */
    public long estimateOverdueNanos(Observation observed, IndexingPlanner planner) {
        long stableSeqNo = observed.stableSeqNo();
        recordCheckpoint(stableSeqNo);
        Observation.Index index = observed.index();
        if (index == null) {
            return 0;
        }
        exemptOperations(stableSeqNo - planner.getLastRequiredSeqNo(index.indexedSeqNo(), stableSeqNo));
        if (!observed.demand().searched() && observed.demand().viewSeqNo() > stableSeqNo) {
            // One batch is being indexed while the next one fills.
            exemptOperations(2L * index.batchOperationCount());
        }
        return (long) estimateOverdueNanos(
                Math.max(0, stableSeqNo - index.indexedSeqNo()),
                index.batchOperationCount() / IndexingPlanner.SMALL_BATCH_DIVISOR);
    }

    /** @param minSampleCount the time of fewer operations is mostly fixed cost, so it counts as the time of this many */
    double estimateOverdueNanos(long backlog, int minSampleCount) {
        exemptOperationCount = Math.min(exemptOperationCount, backlog);
        return (double) (backlog - exemptOperationCount) * elapsedNanos / Math.max(operationCount, minSampleCount);
    }
}
