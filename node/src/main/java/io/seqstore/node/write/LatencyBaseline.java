package io.seqstore.node.write;

/** The usual latency of the shard requests of one index. Under overload it rises, so that only outliers count as slow. Thread-safe. */
final class LatencyBaseline {
    /** Above a usual garbage collection pause. */
    private static final long MIN_THRESHOLD_MILLIS = 100;

    private static final int THRESHOLD_FACTOR = 4;
    private static final double SAMPLE_WEIGHT = 1.0 / 16;

    private double meanMillis;

    /** A sample counts as at most the threshold, so that one long pause does not hide the next. */
    synchronized void recordLatency(long latencyMillis) {
        meanMillis += SAMPLE_WEIGHT * (Math.min(latencyMillis, getSlowThresholdMillis()) - meanMillis);
    }

    synchronized long getSlowThresholdMillis() {
        return Math.max(MIN_THRESHOLD_MILLIS, (long) (THRESHOLD_FACTOR * meanMillis));
    }
}
