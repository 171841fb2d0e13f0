package io.seqstore.node.shard;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The one deadline at which a loop wakes up without an event. Confined to the loop's thread. */
final class LoopTimer {
    private final ScheduledExecutorService thread;
    private final Runnable expiryTask;
    private @Nullable Future<?> schedule;
    private long deadlineMillis;

    LoopTimer(ScheduledExecutorService thread, Runnable action) {
        this.thread = thread;
        expiryTask = () -> {
            schedule = null;
            action.run();
        };
    }

    /** Replaces the deadline, at which the action runs once. */
    void setDeadline(long newDeadlineMillis, long nowMillis) {
        if (schedule != null && newDeadlineMillis == deadlineMillis) {
            return;
        }
        if (schedule != null) {
            schedule.cancel(false);
        }
        deadlineMillis = newDeadlineMillis;
        schedule = thread.schedule(expiryTask, deadlineMillis - nowMillis, TimeUnit.MILLISECONDS);
    }
}
