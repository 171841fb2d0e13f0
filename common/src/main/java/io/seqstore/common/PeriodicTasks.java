package io.seqstore.common;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces {@link ScheduledExecutorService#scheduleWithFixedDelay}, which silently cancels a task when it throws. */
public final class PeriodicTasks {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicTasks.class);

    private PeriodicTasks() {}

    /** Runs {@code task} after every {@code interval}. */
    public static ScheduledFuture<?> scheduleTask(ScheduledExecutorService executor, Duration interval, Runnable task) {
        return scheduleTask(executor, interval, interval, task);
    }

    /** Runs {@code task} until it is cancelled, and logs the first failure of each series of consecutive failures. */
    public static ScheduledFuture<?> scheduleTask(
            ScheduledExecutorService executor, Duration initialDelay, Duration interval, Runnable task) {
        return executor.scheduleWithFixedDelay(
                new GuardedTask(task), initialDelay.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    private static final class GuardedTask implements Runnable {
        private final Runnable task;
        private long failureCount;

        GuardedTask(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            String threadName = Thread.currentThread().getName();
            try {
                task.run();
                if (failureCount > 0) {
                    LOG.info("a periodic task on thread [{}] succeeded after {} failures", threadName, failureCount);
                }
                failureCount = 0;
            } catch (RuntimeException | Error e) {
                FatalErrors.reportIfFatal(e);
                if (failureCount++ == 0) {
                    LOG.error("a periodic task on thread [{}] failed, and will run again", threadName, e);
                }
            }
        }
    }
}
