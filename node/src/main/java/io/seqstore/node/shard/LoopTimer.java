package io.seqstore.node.shard;

import io.seqstore.common.PeriodicTasks;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** Runs the ticks of one loop, at a tenth of the usual rate while the loop has no other task. Confined to its thread. */
final class LoopTimer {
    private static final long INTERVAL_MILLIS = 25;

    /** A host takes a longer interval for a pause of the process. */
    private static final long IDLE_INTERVAL_MILLIS = 250;

    /** Longer than the timeouts that detect a silent peer. */
    static final long IDLE_DELAY_MILLIS = 5_000;

    private final ScheduledExecutorService thread;
    private final Runnable tickAction;
    private @Nullable Future<?> schedule;
    private long idleMillis;

    LoopTimer(ScheduledExecutorService thread, Runnable tickAction) {
        this.thread = thread;
        this.tickAction = tickAction;
    }

    void start() {
        scheduleTicks(INTERVAL_MILLIS);
    }

    /** Returns whether the loop was idle. Its clock is then out of date, and the caller must tick before the task. */
    boolean recordTask() {
        boolean wasIdle = idleMillis >= IDLE_DELAY_MILLIS;
        idleMillis = 0;
        if (wasIdle) {
            start();
        }
        return wasIdle;
    }

    private void scheduleTicks(long intervalMillis) {
        if (schedule != null) {
            schedule.cancel(false);
        }
        schedule = PeriodicTasks.scheduleTask(thread, Duration.ofMillis(intervalMillis), this::runTick);
    }

    private void runTick() {
        idleMillis += INTERVAL_MILLIS;
        if (idleMillis == IDLE_DELAY_MILLIS) {
            scheduleTicks(IDLE_INTERVAL_MILLIS);
        }
        tickAction.run();
    }
}
