package io.seqstore.node.indexing;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The node's indexing threads. The queue is bounded because each copy submits a bounded number of tasks. */
final class IndexingPool implements AutoCloseable {
    /** How much earlier than a background task a refresh runs. A finite advantage means that neither kind starves. */
    private static final long REFRESH_ADVANTAGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long MAX_RECOVERY_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** Shared by all pools: after a restart within the process, a task of the closed pool can still run. */
    private static final List<Object> DIRECTORY_LOCKS =
            Stream.generate(Object::new).limit(64).toList();

    enum Priority {
        /** A search waits for the task. */
        REFRESH,
        BACKGROUND,
        /** Long tasks, which may occupy half of the threads, so that refreshes do not wait for them. */
        MERGE,
        /** The backlog of a returning copy. It may occupy half of the threads, which leaves cores for live writes. */
        RECOVERY,
        /** As {@link #RECOVERY}, but a caller waits for the task, so it is not paused during a catch-up. */
        REQUESTED_RECOVERY
    }

    private record Task(long deadlineNanos, Runnable action) implements Runnable {
        @Override
        public void run() {
            action.run();
        }
    }

    private final Executor refreshExecutor = action -> submitTask(0, action);
    private final Executor backgroundExecutor = action -> submitTask(REFRESH_ADVANTAGE_NANOS, action);
    private final Executor mergeExecutor;
    private final LimitedExecutor recoveryExecutor;

    private final ThreadPoolExecutor executor;
    private final ExecutorService fileExecutor;
    private final Semaphore heapBudget;
    private final ExecutorService transferExecutor = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("indexing-transfer").factory());

    private long lastInSyncNanos = System.nanoTime();

    IndexingPool(int threadCount, int heapSegmentBytes) {
        heapBudget = new Semaphore(heapSegmentBytes);
        Comparator<Runnable> order =
                (left, right) -> Long.signum(((Task) left).deadlineNanos - ((Task) right).deadlineNanos);
        mergeExecutor = new LimitedExecutor(backgroundExecutor, Math.ceilDiv(threadCount, 2));
        recoveryExecutor = new LimitedExecutor(backgroundExecutor, Math.ceilDiv(threadCount, 2));
        executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(threadCount, order),
                Thread.ofPlatform().daemon().name("indexing-", 0).factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        fileExecutor = Executors.newFixedThreadPool(
                Math.clamp(threadCount, 2, 4),
                Thread.ofPlatform().daemon().name("indexing-files-", 0).factory());
    }

    Executor getExecutor(Priority priority) {
        return switch (priority) {
            case REFRESH -> refreshExecutor;
            case BACKGROUND -> backgroundExecutor;
            case MERGE -> mergeExecutor;
            case RECOVERY -> recoveryExecutor;
            case REQUESTED_RECOVERY -> recoveryExecutor::executeUrgently;
        };
    }

    /** Redundancy comes before search readiness, so recovery indexing yields its CPU to catch-up. Called on each tick. */
    void setCatchingUp(boolean catchingUp) {
        long nowNanos = System.nanoTime();
        lastInSyncNanos = catchingUp ? lastInSyncNanos : nowNanos;
        recoveryExecutor.setPaused(catchingUp && nowNanos - lastInSyncNanos < MAX_RECOVERY_PAUSE_NANOS);
    }

    private void submitTask(long delayNanos, Runnable action) {
        executor.execute(new Task(System.nanoTime() + delayNanos, action));
    }

    /** Returns the executor of tasks that mostly wait for the disk, and so would leave an indexing thread idle. */
    Executor getFileExecutor() {
        return fileExecutor;
    }

    /** Returns the executor of segment transfers, which wait for the network. Each copy runs at most one at a time. */
    Executor getTransferExecutor() {
        return transferExecutor;
    }

    /** Returns the bytes, as permits, that the uncommitted segments of all copies may still take on the heap. */
    Semaphore getHeapBudget() {
        return heapBudget;
    }

    int getIdleThreadCount() {
        return executor.getMaximumPoolSize() - executor.getActiveCount();
    }

    /** Returns a monitor that is the same for equal paths. */
    Object getDirectoryLock(Path directory) {
        return DIRECTORY_LOCKS.get(Math.floorMod(directory.hashCode(), DIRECTORY_LOCKS.size()));
    }

    /** Does not wait: the running tasks belong to closed indices, which refuse further changes. */
    @Override
    public void close() {
        executor.shutdown();
        fileExecutor.shutdown();
        transferExecutor.shutdown();
    }
}
