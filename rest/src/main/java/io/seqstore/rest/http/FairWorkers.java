package io.seqstore.rest.http;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A thread pool whose waiting tenants are served equal numbers of bytes, by start-time fair queuing. The tenant of a request is
 * the first index that it names; see {@link Tenant}. Thread-safe.
 */
public final class FairWorkers implements Executor {
    private static final Pattern INDEX_FIELD = Pattern.compile("\"_index\"\\s*+:\\s*+\"([^\"]*+)\"");
    static final int MAX_SCANNED_BYTES = 1024;

    private static final int LONG_QUEUE_TASKS_PER_THREAD = 4;

    private final ThreadPoolExecutor pool;

    /** The virtual time, in bytes, at which the waiting tasks of each tenant end. */
    private final Map<String, Long> endTimesByTenant = new HashMap<>();

    private long virtualTime;
    private long taskCount;

    private final class Task implements Runnable {
        final Runnable action;
        final long startTime;
        final long number;

        Task(Runnable action, long startTime, long number) {
            this.action = action;
            this.startTime = startTime;
            this.number = number;
        }

        @Override
        public void run() {
            advanceVirtualTime(startTime);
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

    /** Runs {@code action} as the only task of a new tenant. */
    @Override
    public void execute(Runnable action) {
        pool.execute(createTask(action, null, 0));
    }

    /** Returns an executor that charges each task with the size of the body of {@code request}, which must be complete. */
    public Executor createExecutor(RestRequest request) {
        return createExecutor(findTenant(request), request.getBody().getLength());
    }

    /** The body of {@code request} must be complete. */
    public static String findTenant(RestRequest request) {
        return Tenant.of(request, request.findFirstIndex()).key();
    }

    /** Returns whether more tasks wait than the threads take in several rounds. */
    public boolean hasLongQueue() {
        return pool.getQueue().size() > LONG_QUEUE_TASKS_PER_THREAD * pool.getMaximumPoolSize();
    }

    Executor createExecutor(String tenant, long byteCount) {
        return action -> pool.execute(createTask(action, tenant, byteCount));
    }

    /** Lets the waiting tasks run, and does not wait for them. */
    public void shutdown() {
        pool.shutdown();
    }

    /** Only orders the queue, so it need not parse. Returns an empty string if the body is still compressed. */
    static String findFirstIndex(String bodyStart) {
        Matcher matcher = INDEX_FIELD.matcher(bodyStart);
        return matcher.find() ? matcher.group(1) : "";
    }

    private synchronized Task createTask(Runnable action, @Nullable String tenant, long byteCount) {
        long startTime = virtualTime;
        if (tenant != null) {
            startTime = Math.max(startTime, endTimesByTenant.getOrDefault(tenant, 0L));
            endTimesByTenant.put(tenant, startTime + byteCount);
        }
        return new Task(action, startTime, taskCount++);
    }

    private synchronized void advanceVirtualTime(long startTime) {
        virtualTime = Math.max(virtualTime, startTime);
        if (pool.getQueue().isEmpty()) {
            endTimesByTenant.clear();
        } else if (endTimesByTenant.size() > 2 * pool.getQueue().size()) {
            endTimesByTenant.values().removeIf(endTime -> endTime <= virtualTime);
        }
    }
}
