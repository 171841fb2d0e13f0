package io.seqstore.node.indexing;

import io.seqstore.node.indexing.plan.Priority;
import io.seqstore.node.indexing.plan.Task;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The threads that run a node's indexing tasks. The queues are bounded because each copy has a bounded number of tasks. */
final class IndexingPool implements AutoCloseable {
    /** How much earlier than a background task a requested one runs. A finite advantage means that neither kind starves. */
    private static final long REQUEST_ADVANTAGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final double UTILIZATION_WINDOW_NANOS = 2e9;

    /** Shared by all pools: after a restart within the process, a task of the closed pool can still run. */
    private static final List<Object> DIRECTORY_LOCKS =
            Stream.generate(Object::new).limit(64).toList();

    private record QueuedAction(long deadlineNanos, Runnable action) implements Runnable {
        @Override
        public void run() {
            action.run();
        }
    }

    private final ThreadPoolExecutor buildExecutor;

    /** Appends are short, and have their own threads so that they never wait for another shard's batch. */
    private final ExecutorService tailExecutor;

    /** Merges are long, and have their own threads for the same reason. The pipeline limits how many run. */
    private final ExecutorService mergeExecutor = Executors.newCachedThreadPool(createThreadFactory("indexing-merge-"));

    private final IsolatedThreads isolatedThreads = new IsolatedThreads(createThreadFactory("indexing-isolated-"));

    /** For tasks that mostly wait for the disk, and so would leave an indexing thread idle. */
    private final ExecutorService fileExecutor;

    /**
     * A view's callers take monitors that network threads take too. A virtual thread that is next in line for one keeps them all waiting
     * until it has a carrier, which under overload takes seconds (journal/843-overload-without-a-fault.md).
     */
    private final ExecutorService viewExecutor;

    /**
     * Unmaps the files of closed indices, so that neither a shard loop nor an opening waits for thousands of them. The mapping budget
     * bounds its queue. After the shutdown, a view that closes late unmaps on its own thread.
     */
    private final ExecutorService unmapExecutor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            createThreadFactory("indexing-unmap-"),
            (action, _) -> action.run());

    private final ExecutorService transferExecutor = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("indexing-transfer").factory());

    // A decaying average of the threads that this node's own copies occupy. Guarded by the monitor.
    private int ownTaskCount;
    private double averageOwnTaskCount;
    private long averageNanos = System.nanoTime();

    IndexingPool(int threadCount) {
        Comparator<Runnable> order = (left, right) ->
                Long.signum(((QueuedAction) left).deadlineNanos - ((QueuedAction) right).deadlineNanos);
        buildExecutor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(threadCount, order),
                createThreadFactory("indexing-"),
                new ThreadPoolExecutor.DiscardPolicy());
        tailExecutor = Executors.newFixedThreadPool(threadCount, createThreadFactory("indexing-tail-"));
        fileExecutor =
                Executors.newFixedThreadPool(Math.clamp(threadCount, 2, 4), createThreadFactory("indexing-files-"));
        viewExecutor =
                Executors.newFixedThreadPool(Math.clamp(threadCount, 2, 8), createThreadFactory("indexing-view-"));
    }

    Executor getExecutor(Task task) {
        return switch (task) {
            case Task.Open _, Task.Commit _ -> fileExecutor;
            case Task.Append _ -> action -> tailExecutor.execute(countOwnTask(action));
            case Task.Import _ -> transferExecutor;
            case Task.Seal _, Task.SealTail _ -> getExecutor(task.getPriority());
            case Task.Merge _, Task.ForceMerge _, Task.Reindex _ ->
                action -> mergeExecutor.execute(countOwnTask(action));
        };
    }

    /** Returns the executor of building for this node's copies. */
    Executor getExecutor(Priority priority) {
        long delayNanos = priority == Priority.REQUESTED ? 0 : REQUEST_ADVANTAGE_NANOS;
        return action -> submitAction(delayNanos, countOwnTask(action));
    }

    /** Returns the executor of building for another node. */
    Executor getDelegationExecutor() {
        return action -> submitAction(0, action);
    }

    IsolatedThreads getIsolatedThreads() {
        return isolatedThreads;
    }

    Executor getUnmapExecutor() {
        return unmapExecutor;
    }

    Executor getViewExecutor() {
        return viewExecutor;
    }

    /** Returns the executor of actions that wait for the network or read a file for it. */
    Executor getTransferExecutor() {
        return transferExecutor;
    }

    int getIdleThreadCount() {
        return buildExecutor.getMaximumPoolSize() - buildExecutor.getActiveCount();
    }

    /** Returns the threads that this node's copies have recently occupied, relative to the building threads. */
    double getOwnUtilization() {
        return addOwnTasks(0) / buildExecutor.getMaximumPoolSize();
    }

    /** Returns a monitor that is the same for equal paths. */
    Object getDirectoryLock(Path directory) {
        return DIRECTORY_LOCKS.get(Math.floorMod(directory.hashCode(), DIRECTORY_LOCKS.size()));
    }

    /** Does not wait: the running tasks belong to closed indices, which refuse further changes. */
    @Override
    public void close() {
        List.of(buildExecutor, tailExecutor, mergeExecutor, fileExecutor, viewExecutor, unmapExecutor, transferExecutor)
                .forEach(ExecutorService::shutdown);
        isolatedThreads.shutDown();
    }

    private void submitAction(long delayNanos, Runnable action) {
        buildExecutor.execute(new QueuedAction(System.nanoTime() + delayNanos, action));
    }

    private Runnable countOwnTask(Runnable action) {
        return () -> {
            var _ = addOwnTasks(1);
            try {
                action.run();
            } finally {
                var _ = addOwnTasks(-1);
            }
        };
    }

    /** Returns the average up to now. */
    private synchronized double addOwnTasks(int count) {
        long nowNanos = System.nanoTime();
        double decay = Math.exp((double) (averageNanos - nowNanos) / UTILIZATION_WINDOW_NANOS);
        averageOwnTaskCount = ownTaskCount + decay * (averageOwnTaskCount - ownTaskCount);
        averageNanos = nowNanos;
        ownTaskCount += count;
        return averageOwnTaskCount;
    }

    private static ThreadFactory createThreadFactory(String namePrefix) {
        return Thread.ofPlatform().daemon().name(namePrefix, 0).factory();
    }
}
