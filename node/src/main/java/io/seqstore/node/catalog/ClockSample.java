package io.seqstore.node.catalog;

import java.util.concurrent.TimeUnit;

/**
 * The wall clocks of some nodes. An age starts at the latest and ends at the earliest, so that one wrong clock expires no data.
 *
 * @param isConfirmed false if the cluster has other nodes, but only the local clock is in the sample
 */
record ClockSample(long earliestMillis, long latestMillis, boolean isConfirmed, long sampleTimeNanos) {
    /** Returns what the latest clock shows now. */
    long getCurrentLatestMillis() {
        return latestMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sampleTimeNanos);
    }
}
