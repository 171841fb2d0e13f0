package io.seqstore.rest.http;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A thread pool whose waiting tenants are served equal numbers of bytes, by start-time fair queuing. Thread-safe. */
public final class FairWorkers implements AutoCloseable {
    private final ThreadPoolExecutor pool;

    /** The virtual time, in bytes, at which the waiting tasks of each tenant end. */
    private final Map<String, Long> endTimesByTenant = new HashMap<>();

    private long virtualTime;
    private long taskCount;

    private final class Task implements Runnable {
        final Runnable action;
        final long startTime;
        final long endTime;
        final long number = taskCount++;

        Task(Runnable action, String tenant, long byteCount) {
            this.action = action;
            startTime = Math.max(virtualTime, endTimesByTenant.getOrDefault(tenant, 0L));
            endTime = startTime + byteCount;
        }

        @Override
        public void run() {
            startTask(this);
            action.run();
        }
    }

    FairWorkers(String namePrefix, int threadCount) {
        Comparator<Runnable> order = Comparator.comparing(
                Task.class::cast,
                Comparator.comparingLong((Task task) -> task.startTime).thenComparingLong(task -> task.number));
        pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(threadCount, order),
                Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
    }

    /** {@code tenantSource} is called only if other tasks wait. The cost of {@code action} is {@code byteCount}. */
    void execute(Supplier<String> tenantSource, long byteCount, Runnable action) {
        pool.execute(createTask(action, pool.getQueue().isEmpty() ? "" : tenantSource.get(), byteCount));
    }

    /** Lets the waiting tasks run, and does not wait for them. */
    @Override
    public void close() {
        pool.shutdown();
    }

    private synchronized Task createTask(Runnable action, String tenant, long byteCount) {
        Task task = new Task(action, tenant, byteCount);
        endTimesByTenant.put(tenant, task.endTime);
        return task;
    }

    private synchronized void startTask(Task task) {
        virtualTime = Math.max(virtualTime, task.startTime);
        if (pool.getQueue().isEmpty()) {
            endTimesByTenant.clear();
        } else if (endTimesByTenant.size() > 2 * pool.getQueue().size()) {
            endTimesByTenant.values().removeIf(endTime -> endTime <= virtualTime);
        }
    }
}
