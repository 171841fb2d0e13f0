package io.seqstore.controller.client;

import io.seqstore.controller.port.EventLoop;
import java.util.function.LongSupplier;

/** An event loop that detects its own stall. It times each task and not the queue, so a backlog that is advancing is no stall. Thread-safe. */
public final class MonitoredLoop implements EventLoop {
    /** As for a shard thread under load: a cold JVM can need seconds to apply the metadata of a large cluster. */
    private static final long TASK_TIMEOUT_MILLIS = 8_000;

    /** Load slows this thread and its disk like all others. */
    private static final long LOADED_EXTENSION_MILLIS = 6_000;

    private final EventLoop loop;
    private final LongSupplier monotonicMillis;
    private volatile long deadlineMillis = Long.MAX_VALUE;

    public MonitoredLoop(EventLoop loop, LongSupplier monotonicMillis) {
        this.loop = loop;
        this.monotonicMillis = monotonicMillis;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(() -> runWithTimeout(TASK_TIMEOUT_MILLIS, task));
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        loop.schedule(delayMillis, () -> runWithTimeout(TASK_TIMEOUT_MILLIS, task));
    }

    public boolean isStalled(boolean loaded) {
        return monotonicMillis.getAsLong() - (loaded ? LOADED_EXTENSION_MILLIS : 0) > deadlineMillis;
    }

    /** Runs {@code step} at once, and is stalled while it exceeds {@code timeoutMillis}. Only the loop's thread may call it. */
    void runWithTimeout(long timeoutMillis, Runnable step) {
        long enclosingDeadlineMillis = deadlineMillis;
        deadlineMillis = Math.min(enclosingDeadlineMillis, monotonicMillis.getAsLong() + timeoutMillis);
        try {
            step.run();
        } finally {
            deadlineMillis = enclosingDeadlineMillis;
        }
    }
}
