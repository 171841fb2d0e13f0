package io.seqstore.node.indexing;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The node's indexing threads. The queue is bounded because each copy submits a bounded number of tasks. */
final class IndexingPool implements AutoCloseable {
    /** Tasks run in the order of these constants, then in submission order. */
    enum Priority {
        /** A search waits for the task. */
        REFRESH,
        BACKGROUND
    }

    private record Task(Priority priority, long submissionNumber, Runnable action) implements Runnable {
        @Override
        public void run() {
            action.run();
        }
    }

    private final AtomicLong submissionCount = new AtomicLong();
    private final List<Object> directoryLocks =
            Stream.generate(Object::new).limit(64).toList();
    private final ThreadPoolExecutor executor;
    private final ExecutorService fileExecutor;
    private final ExecutorService transferExecutor = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("indexing-transfer").factory());

    IndexingPool(int threadCount) {
        Comparator<Runnable> order = Comparator.comparing(
                Task.class::cast, Comparator.comparing(Task::priority).thenComparingLong(Task::submissionNumber));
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
        return action -> executor.execute(new Task(priority, submissionCount.getAndIncrement(), action));
    }

    /** Returns the executor of tasks that mostly wait for the disk, and so would leave an indexing thread idle. */
    Executor getFileExecutor() {
        return fileExecutor;
    }

    /** Returns the executor of segment transfers, which wait for the network. Each copy runs at most one at a time. */
    Executor getTransferExecutor() {
        return transferExecutor;
    }

    int getIdleThreadCount() {
        return executor.getMaximumPoolSize() - executor.getActiveCount();
    }

    /** Returns a monitor that is the same for equal paths. */
    Object getDirectoryLock(Path directory) {
        return directoryLocks.get(Math.floorMod(directory.hashCode(), directoryLocks.size()));
    }

    /** Does not wait: the running tasks belong to closed indices, which refuse further changes. */
    @Override
    public void close() {
        executor.shutdown();
        fileExecutor.shutdown();
        transferExecutor.shutdown();
    }
}
