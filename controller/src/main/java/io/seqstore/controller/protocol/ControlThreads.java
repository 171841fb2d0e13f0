package io.seqstore.controller.protocol;

import io.seqstore.common.PeriodicTasks;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the single-threaded executors of the controller and its client. */
public final class ControlThreads {
    private static final Logger LOG = LoggerFactory.getLogger(ControlThreads.class);

    private ControlThreads() {}

    /** After shutdown, the executor discards tasks. */
    public static ScheduledExecutorService createExecutor(String threadName) {
        ScheduledThreadPoolExecutor executor =
                new ScheduledThreadPoolExecutor(
                        1,
                        Thread.ofPlatform().name(threadName).daemon().factory(),
                        new ThreadPoolExecutor.DiscardPolicy()) {
                    @Override
                    public void execute(Runnable task) {
                        super.execute(() -> runLogged(task));
                    }
                };
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        return executor;
    }

    /** Runs {@code task} now and then periodically, also after it throws. */
    public static void scheduleRepeated(ScheduledExecutorService executor, long intervalMillis, Runnable task) {
        PeriodicTasks.scheduleTask(executor, Duration.ZERO, Duration.ofMillis(intervalMillis), task);
    }

    private static void runLogged(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            LOG.error("task failed on thread [{}]", Thread.currentThread().getName(), e);
        }
    }
}
