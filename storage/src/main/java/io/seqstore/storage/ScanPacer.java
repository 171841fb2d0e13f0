package io.seqstore.storage;

import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * Skips a maintenance thread's scans of all copies while the log hardly grows, so that the cost of idle copies does not
 * depend on their number. Only the passage of time can then make work due, and a node of a few copies skips no scan.
 */
final class ScanPacer {
    private static final long NANOS_PER_COPY = Duration.ofMillis(2).toNanos();
    private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    /** This much growth of the log makes a scan due. */
    static final int LOG_BYTES_PER_SCAN = 1 << 20;

    private final IntSupplier copyCount;
    private long nextScanNanos;
    private long lastScanPosition;

    ScanPacer(IntSupplier copyCount, long nowNanos) {
        this.copyCount = copyCount;
        nextScanNanos = nowNanos;
    }

    /** Returns whether the caller is to scan now. */
    boolean tryStartScan(long logPosition, long nowNanos) {
        if (logPosition / LOG_BYTES_PER_SCAN == lastScanPosition / LOG_BYTES_PER_SCAN && nowNanos - nextScanNanos < 0) {
            return false;
        }
        nextScanNanos = nowNanos + Math.min(copyCount.getAsInt() * NANOS_PER_COPY, MAX_INTERVAL_NANOS);
        lastScanPosition = logPosition;
        return true;
    }
}
