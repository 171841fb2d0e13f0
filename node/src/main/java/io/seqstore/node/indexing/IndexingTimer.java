package io.seqstore.node.indexing;

import io.seqstore.common.PeriodicTasks;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the periodic work of indexing on one thread, which wakes less often while the node is idle. Thread-safe. */
final class IndexingTimer implements AutoCloseable {
    /** After this many ticks without activity, the interval is as many times longer. */
    private static final int IDLE_TICK_COUNT = 10;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("indexing-timer").factory());
    private final AtomicLong ticksSinceActivity = new AtomicLong();
    private final Duration interval;
    private final BooleanSupplier tickHandler;
    private @Nullable Future<?> ticks;
    private volatile boolean idle = true;

    /** Ticks start with the first {@link #recordActivity}. {@code tickHandler} returns whether it counts as activity. */
    IndexingTimer(Duration interval, BooleanSupplier tickHandler) {
        this.interval = interval;
        this.tickHandler = tickHandler;
    }

    /** Makes the next tick run within the short interval. */
    void recordActivity() {
        ticksSinceActivity.set(0);
        if (idle) {
            updateInterval();
        }
    }

    @Override
    public synchronized void close() {
        executor.shutdownNow();
    }

    private void runTick() {
        ticksSinceActivity.incrementAndGet();
        if (tickHandler.getAsBoolean()) {
            ticksSinceActivity.set(0);
        }
        updateInterval();
    }

    /** Reads the count again after each change, because {@link #recordActivity} may have seen the previous state. */
    private synchronized void updateInterval() {
        while (!executor.isShutdown() && idle != (ticksSinceActivity.get() > IDLE_TICK_COUNT)) {
            idle = !idle;
            if (ticks != null) {
                ticks.cancel(false);
            }
            ticks = PeriodicTasks.scheduleTask(
                    executor, interval.multipliedBy(idle ? IDLE_TICK_COUNT : 1), this::runTick);
        }
    }
}
