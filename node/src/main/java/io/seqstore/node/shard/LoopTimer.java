package io.seqstore.node.shard;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The one deadline at which a loop wakes up without an event. Confined to the loop's thread. */
final class LoopTimer {
    static final long NO_DEADLINE = Long.MAX_VALUE;

    private final ScheduledExecutorService thread;
    private final Runnable expiryTask;
    private @Nullable Future<?> schedule;
    private long deadlineMillis = NO_DEADLINE;

    LoopTimer(ScheduledExecutorService thread, Runnable action) {
        this.thread = thread;
        expiryTask = () -> {
            schedule = null;
            deadlineMillis = NO_DEADLINE;
            action.run();
        };
    }

    /** Replaces the deadline, at which the action runs once. */
    void setDeadline(long newDeadlineMillis, long nowMillis) {
        if (newDeadlineMillis == deadlineMillis) {
            return;
        }
        if (schedule != null) {
            schedule.cancel(false);
        }
        deadlineMillis = newDeadlineMillis;
        schedule = deadlineMillis == NO_DEADLINE
                ? null
                : thread.schedule(expiryTask, deadlineMillis - nowMillis, TimeUnit.MILLISECONDS);
    }
}
