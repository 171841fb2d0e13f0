package io.seqstore.node.search;

import io.seqstore.common.BackgroundPriority;
import io.seqstore.common.PreemptibleThread;
import io.seqstore.common.StoreException;
import io.seqstore.search.query.SearchTask;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs search jobs as a {@link FairQueue} decides. A started job keeps its thread. A preempted one pauses at its next {@link
 * SearchTask#checkActive}, but its successor starts at once, so no search waits for code without such checks. Thread-safe.
 */
final class SearchScheduler implements AutoCloseable {
    /** How often a paused job checks whether its task has ended. */
    private static final long PAUSE_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A job that has run for this long offers its core to other threads, such as those of writes, at each interval. */
    private static final long YIELD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long YIELD_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    /** The executor of one request. Its commands must not throw. */
    final class RequestExecutor implements Executor {
        private final FairQueue.Request request;
        private final SearchTask task;

        private RequestExecutor(long indexId, SearchTask task) {
            this.request = new FairQueue.Request(indexId, System.nanoTime());
            this.task = task;
        }

        @Override
        public void execute(Runnable command) {
            submitJob(new Job(this, command));
        }

        /** Returns for how long at least one command was running. */
        long getExecutionNanos() {
            synchronized (SearchScheduler.this) {
                return request.getExecutionNanos(System.nanoTime());
            }
        }
    }

    private static final class Job extends FairQueue.Job {
        final SearchTask task;
        final Runnable command;
        /** Guarded by the scheduler. */
        boolean isDispatched;

        volatile @Nullable Thread thread;

        Job(RequestExecutor executor, Runnable command) {
            super(executor.request);
            this.task = executor.task;
            this.command = command;
        }
    }

    private final FairQueue queue;
    private final BooleanSupplier isMemoryScarce;
    private final AtomicInteger nextThreadNumber = new AtomicInteger();
    private final ExecutorService threads = Executors.newCachedThreadPool(SearchThread::new);
    private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
    private boolean isClosed;

    SearchScheduler(int slotCount, BooleanSupplier isMemoryScarce) {
        this.queue = new FairQueue(slotCount);
        this.isMemoryScarce = isMemoryScarce;
    }

    /** Returns an executor whose time counts against the share of index {@code indexId}. */
    RequestExecutor createExecutor(long indexId, SearchTask task) {
        return new RequestExecutor(indexId, task);
    }

    synchronized long getQueueAgeNanos(long indexId) {
        return queue.getQueueAgeNanos(indexId, System.nanoTime());
    }

    synchronized int getWaitingRequestCount() {
        return queue.getWaitingRequestCount();
    }

    private synchronized void submitJob(Job job) {
        if (isClosed) {
            throw StoreException.ofUnavailableShard("the node is stopping");
        }
        queue.addJob(job);
        assignSlots(false);
    }

    private synchronized @Nullable Job finishJob(Job job) {
        queue.finishJob(job, System.nanoTime());
        signalIfDrained();
        return assignSlots(true);
    }

    /** Starts and resumes jobs. If {@code isCallerIdle}, it returns one new job for the calling thread to run. */
    private synchronized @Nullable Job assignSlots(boolean isCallerIdle) {
        long nowNanos = System.nanoTime();
        boolean isScarce = isMemoryScarce.getAsBoolean();
        Job callerJob = null;
        while (queue.assignSlot(nowNanos, isScarce) instanceof Job job) {
            if (job.isDispatched) {
                LockSupport.unpark(job.thread);
            } else if (isCallerIdle && callerJob == null) {
                callerJob = job;
            } else {
                threads.execute(() -> ((SearchThread) Thread.currentThread()).runJobs(job));
            }
            job.isDispatched = true;
        }
        return callerJob;
    }

    /** The tasks must have been cancelled. Threads are not interrupted, because that would close the file channels that they read. */
    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
            signalIfDrained();
        }
        drained.join();
        threads.close();
    }

    private void signalIfDrained() {
        if (isClosed && queue.isEmpty()) {
            drained.complete(true);
        }
    }

    private final class SearchThread extends Thread implements PreemptibleThread {
        private @Nullable Job currentJob;
        private long sliceStartNanos;
        private long nextYieldNanos;

        SearchThread(Runnable worker) {
            super(
                    () -> {
                        BackgroundPriority.applyToCurrentThread();
                        worker.run();
                    },
                    "search-" + nextThreadNumber.getAndIncrement());
            setDaemon(true);
        }

        void runJobs(Job firstJob) {
            for (Job job = firstJob; job != null; job = finishJob(job)) {
                currentJob = job;
                job.thread = this;
                sliceStartNanos = System.nanoTime();
                nextYieldNanos = sliceStartNanos + YIELD_DELAY_NANOS;
                job.command.run();
            }
            currentJob = null;
        }

        @Override
        public void checkSearch() {
            if (currentJob != null) {
                currentJob.task.checkActive();
            }
        }

        @Override
        @SuppressWarnings("ThreadPriorityCheck") // Yielding affects only latency.
        public void pauseIfPreempted(long nowNanos) {
            Job job = currentJob;
            if (nowNanos - nextYieldNanos > 0) {
                Thread.yield();
                nextYieldNanos = System.nanoTime() + YIELD_INTERVAL_NANOS;
            }
            if (job == null || (job.hasSlot() && nowNanos - sliceStartNanos < FairQueue.SLICE_NANOS)) {
                return;
            }
            assignSlots(false);
            while (!job.hasSlot() && job.task.isActive()) {
                LockSupport.parkNanos(PAUSE_CHECK_NANOS);
                if (!job.hasSlot()) {
                    assignSlots(false);
                }
            }
            sliceStartNanos = System.nanoTime();
        }
    }
}
