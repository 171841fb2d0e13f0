package io.seqstore.search.execution;

import java.util.concurrent.Executor;

/** Runs further slices of a shard's query phase beside the first. */
public interface SliceExecutor extends Executor {
    /**
     * Called between two segments.
     *
     * @param setupNanos what a new slice needs before it reads a segment
     * @param remainingNanos the estimated time of the segments that no slice has taken
     */
    boolean shouldAddSlice(long setupNanos, long remainingNanos);
}
