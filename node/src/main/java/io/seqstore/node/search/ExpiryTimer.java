package io.seqstore.node.search;

import io.seqstore.common.PeriodicTasks;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Removes expired state periodically, but only while there is some state, so that an idle node sleeps. Thread-safe. */
final class ExpiryTimer {
    private final ScheduledExecutorService executor;
    private final Duration interval;
    private final Runnable removal;
    private final BooleanSupplier hasState;
    private @Nullable Future<?> periodicTask;

    ExpiryTimer(ScheduledExecutorService executor, Duration interval, Runnable removal, BooleanSupplier hasState) {
        this.executor = executor;
        this.interval = interval;
        this.removal = removal;
        this.hasState = hasState;
    }

    /** Call after adding state. */
    synchronized void startTimer() {
        if (periodicTask == null && !executor.isShutdown()) {
            periodicTask = PeriodicTasks.scheduleTask(executor, interval, () -> {
                removal.run();
                stopIfIdle();
            });
        }
    }

    private synchronized void stopIfIdle() {
        if (periodicTask != null && !hasState.getAsBoolean()) {
            periodicTask.cancel(false);
            periodicTask = null;
        }
    }
}
