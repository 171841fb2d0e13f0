package io.seqstore.rest.document;

import java.util.concurrent.TimeUnit;

/**
 * Decides which writes run on one thread from socket to log. That saves four wake-ups, which cost more than parsing a small
 * bulk, but delays the replication of all shards of the thread, so it ends when the node gets busy. Thread-safe. See
 * journal/542-writes-on-one-thread.md.
 */
final class InlineWritePolicy {
    /** Parsing and compressing this takes about a millisecond. */
    static final int MAX_BODY_BYTES = 256 * 1024;

    /** The fixed cost of a request, in body bytes that cost as much. */
    private static final int REQUEST_WEIGHT_BYTES = 16 * 1024;

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The expected time of a request, per byte of its weight. */
    private static final int NANOS_PER_BYTE = 5;

    /** About a fifth of a window's time. */
    private static final long MAX_WINDOW_BYTES = 4 << 20;

    private long windowStartNanos;
    private long windowBytes;
    private long previousWindowBytes;

    InlineWritePolicy(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** Records a write request, and returns whether it should run on a shard's thread. */
    synchronized boolean recordRequest(int bodyBytes, long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            previousWindowBytes = elapsedNanos < 2 * WINDOW_NANOS ? windowBytes : 0;
            windowBytes = 0;
            windowStartNanos = nowNanos;
        }
        windowBytes += REQUEST_WEIGHT_BYTES + bodyBytes;
        return bodyBytes <= MAX_BODY_BYTES && Math.max(windowBytes, previousWindowBytes) <= MAX_WINDOW_BYTES;
    }

    /** Charges the time by which a permitted request exceeded its weight, as with tiny items or code that is not compiled yet. */
    synchronized void recordDuration(int bodyBytes, long durationNanos) {
        windowBytes += Math.max(0, durationNanos / NANOS_PER_BYTE - REQUEST_WEIGHT_BYTES - bodyBytes);
    }
}
