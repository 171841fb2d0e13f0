package io.seqstore.common;

/**
 * Derives a timeout from the delays after which a peer did answer. Delays from load have a long tail, but rarely come without
 * shorter ones before them, whereas a crash ends punctual answers. Deterministic and not thread-safe.
 */
public final class AdaptiveTimeout {
    private static final int DELAY_FACTOR = 5;

    /** A delay counts for one to two windows. */
    private static final long WINDOW_MILLIS = 15_000;

    private long windowNumber;
    private long maxDelayMillis;
    private long previousMaxDelayMillis;

    public void recordDelay(long delayMillis, long nowMillis) {
        advanceWindow(nowMillis);
        maxDelayMillis = Math.max(maxDelayMillis, delayMillis);
    }

    /** Returns a multiple of the longest recent delay, or 0 without one. The caller applies its bounds. */
    public long computeTimeoutMillis(long nowMillis) {
        advanceWindow(nowMillis);
        return DELAY_FACTOR * Math.max(maxDelayMillis, previousMaxDelayMillis);
    }

    private void advanceWindow(long nowMillis) {
        long newWindowNumber = Math.floorDiv(nowMillis, WINDOW_MILLIS);
        if (newWindowNumber != windowNumber) {
            previousMaxDelayMillis = newWindowNumber == windowNumber + 1 ? maxDelayMillis : 0;
            maxDelayMillis = 0;
            windowNumber = newWindowNumber;
        }
    }
}
