package io.seqstore.node.catalog.transaction;

import java.util.concurrent.TimeUnit;

/**
 * The wall clocks of some nodes. An age starts at the latest and ends at the earliest, so that one wrong clock expires no data.
 *
 * @param isConfirmed whether the sample has the clocks of most registered nodes, or of most of a full sample
 */
public record ClockSample(long earliestMillis, long latestMillis, boolean isConfirmed, long sampleTimeNanos) {
    /** Returns what the latest clock shows now. */
    public long getCurrentLatestMillis() {
        return latestMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sampleTimeNanos);
    }
}
