package io.seqstore.node.indexing;

import java.util.Comparator;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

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
    private final ThreadPoolExecutor executor;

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
    }

    void submitTask(Priority priority, Runnable action) {
        executor.execute(new Task(priority, submissionCount.getAndIncrement(), action));
    }

    /** Does not wait: the running tasks belong to closed indices, which refuse further changes. */
    @Override
    public void close() {
        executor.shutdown();
    }
}
