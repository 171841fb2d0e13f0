package io.seqstore.node.shard;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Detects that one thread spends most of its time waiting for a processor. Confined to that thread. */
final class CpuStarvationSampler {
    private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");
    private static final long INTERVAL_MILLIS = 500;
    private static final double MIN_WAIT_SHARE = 0.6;

    private final LongSupplier totalWaitMillis;
    private long previousWaitMillis;
    private long previousSampleMillis;
    private boolean starved;

    CpuStarvationSampler(LongSupplier totalWaitMillis, long nowMillis) {
        this.totalWaitMillis = totalWaitMillis;
        previousWaitMillis = totalWaitMillis.getAsLong();
        previousSampleMillis = nowMillis;
    }

    /** Returns the calling thread's total time in the run queue, or 0 if the kernel does not record it. */
    static long readRunQueueMillis() {
        try {
            return TimeUnit.NANOSECONDS.toMillis(
                    Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", -1)[1]));
        } catch (IOException e) {
            return 0;
        }
    }

    /** Returns whether the thread was starved in the last complete interval. */
    boolean sampleStarvation(long nowMillis) {
        long elapsedMillis = nowMillis - previousSampleMillis;
        if (elapsedMillis >= INTERVAL_MILLIS) {
            long waitMillis = totalWaitMillis.getAsLong() - previousWaitMillis;
            starved = waitMillis >= MIN_WAIT_SHARE * elapsedMillis;
            previousWaitMillis += waitMillis;
            previousSampleMillis = nowMillis;
        }
        return starved;
    }
}
