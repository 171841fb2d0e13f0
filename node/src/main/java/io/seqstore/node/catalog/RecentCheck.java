package io.seqstore.node.catalog;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Shares an asynchronous check among callers, and repeats it early so that frequent callers never wait. Thread-safe. */
final class RecentCheck {
    private static final int RUNS_PER_MAX_AGE = 3;

    private final Supplier<CompletableFuture<?>> check;
    private final long maxAgeNanos;
    private final LongSupplier clockNanos;
    private CompletableFuture<?> latestRun = new CompletableFuture<>();
    private long latestStartNanos;
    private long successfulStartNanos;

    RecentCheck(Supplier<CompletableFuture<?>> check, Duration maxAge, LongSupplier clockNanos) {
        this.check = check;
        this.maxAgeNanos = maxAge.toNanos();
        this.clockNanos = clockNanos;
        latestStartNanos = clockNanos.getAsLong() - maxAgeNanos;
        successfulStartNanos = latestStartNanos;
    }

    /** Completes once a run that started less than {@code maxAge} before this call has succeeded, or fails with it. */
    synchronized CompletableFuture<?> requireSuccess() {
        long nowNanos = clockNanos.getAsLong();
        if (nowNanos - latestStartNanos >= maxAgeNanos / RUNS_PER_MAX_AGE) {
            latestRun = check.get().thenRun(() -> recordSuccess(nowNanos));
            latestStartNanos = nowNanos;
        }
        return nowNanos - successfulStartNanos < maxAgeNanos ? CompletableFuture.completedFuture(null) : latestRun;
    }

    private synchronized void recordSuccess(long startNanos) {
        if (startNanos - successfulStartNanos > 0) {
            successfulStartNanos = startNanos;
        }
    }
}
