package io.seqstore.replication.health;

import io.seqstore.replication.copy.Timeouts;

/** Tells from a series of samples whether one shard thread is short of processor time, and for how long that has delayed its pass. */
final class LoopHistory {
    private static final long CPU_INTERVAL_MILLIS = 500;

    /** A thread that is blocked or paused neither runs nor waits for a processor, so only load reaches these shares of its time. */
    private static final double MIN_RUN_QUEUE_SHARE = 0.6;

    private static final double MIN_BUSY_SHARE = 0.8;

    private final int loopIndex;
    private NodeSample previousSample;
    private NodeSample intervalStart;
    private boolean cpuBound;
    private long starvedMillis;

    LoopHistory(int loopIndex, NodeSample firstSample) {
        this.loopIndex = loopIndex;
        previousSample = firstSample;
        intervalStart = firstSample;
    }

    void recordSample(NodeSample sample) {
        long addedMillis = computeRunQueueMillis(previousSample, sample)
                + sample.collectionPauseMillis()
                - previousSample.collectionPauseMillis();
        boolean progressed =
                getLoop(sample).lastPassMillis() != getLoop(previousSample).lastPassMillis();
        starvedMillis = Math.min(
                (progressed ? 0 : starvedMillis) + addedMillis,
                Math.clamp(sample.nowMillis() - getLoop(sample).lastPassMillis(), 0, Timeouts.MAX_QUEUE_MILLIS));
        previousSample = sample;

        long elapsedMillis = sample.nowMillis() - intervalStart.nowMillis();
        if (elapsedMillis >= CPU_INTERVAL_MILLIS) {
            long runQueueMillis = computeRunQueueMillis(intervalStart, sample);
            long busyMillis = runQueueMillis
                    + getLoop(sample).runMillis()
                    - getLoop(intervalStart).runMillis()
                    + sample.collectionPauseMillis()
                    - intervalStart.collectionPauseMillis();
            cpuBound = runQueueMillis >= MIN_RUN_QUEUE_SHARE * elapsedMillis
                    || busyMillis >= MIN_BUSY_SHARE * elapsedMillis;
            intervalStart = sample;
        }
    }

    boolean isCpuBound() {
        return cpuBound;
    }

    /** Returns for how long since its last pass the thread has waited for a processor or the collector. */
    long getStarvedMillis() {
        return starvedMillis;
    }

    /** Returns whether the thread has finished a pass after {@code sinceMillis}, or would have without starvation. */
    boolean isActiveSince(long sinceMillis) {
        return getLoop(previousSample).lastPassMillis() + starvedMillis > sinceMillis;
    }

    private long computeRunQueueMillis(NodeSample start, NodeSample end) {
        return getLoop(end).runQueueMillis() - getLoop(start).runQueueMillis();
    }

    private NodeSample.Loop getLoop(NodeSample sample) {
        return sample.loops().get(loopIndex);
    }
}
