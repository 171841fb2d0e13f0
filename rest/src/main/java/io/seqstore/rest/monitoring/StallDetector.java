package io.seqstore.rest.monitoring;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Finds an executor of HTTP requests that has stopped running tasks, since a probe that uses another would not notice. Each check
 * submits an empty task, and the end of any one is progress, so a long queue that advances is no stall. Thread-safe.
 */
public final class StallDetector {
    static final long TIMEOUT_MILLIS = 30_000;

    /** A pause of the process can delay one or two tasks for any time. */
    private static final int MIN_PENDING_TASK_COUNT = 3;

    private static final long MIN_TASK_INTERVAL_MILLIS = 1_000;

    private final LongSupplier monotonicMillis;
    private final List<MonitoredExecutor> executors = new CopyOnWriteArrayList<>();

    public StallDetector(LongSupplier monotonicMillis) {
        this.monotonicMillis = monotonicMillis;
    }

    public void addExecutor(Executor executor) {
        executors.add(new MonitoredExecutor(executor));
    }

    boolean detectStall() {
        boolean stalled = false;
        for (MonitoredExecutor executor : executors) {
            stalled |= executor.detectStall(monotonicMillis.getAsLong());
        }
        return stalled;
    }

    private static final class MonitoredExecutor {
        private final Executor executor;

        /** The tasks that were submitted since one last ran. */
        private int pendingTaskCount;

        private long firstTaskMillis;
        private long lastTaskMillis = Long.MIN_VALUE / 2;
        private volatile boolean hasRunTask;

        MonitoredExecutor(Executor executor) {
            this.executor = executor;
        }

        /** The tasks take no lock, which a virtual thread without a carrier could keep from the event loops. */
        synchronized boolean detectStall(long nowMillis) {
            if (hasRunTask) {
                hasRunTask = false;
                pendingTaskCount = 0;
            }
            boolean stalled =
                    pendingTaskCount >= MIN_PENDING_TASK_COUNT && nowMillis - firstTaskMillis >= TIMEOUT_MILLIS;
            if (!stalled && nowMillis - lastTaskMillis >= MIN_TASK_INTERVAL_MILLIS) {
                firstTaskMillis = pendingTaskCount++ == 0 ? nowMillis : firstTaskMillis;
                lastTaskMillis = nowMillis;
                executor.execute(() -> hasRunTask = true);
            }
            return stalled;
        }
    }
}
