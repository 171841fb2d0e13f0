package io.seqstore.node.search.scheduling;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.StoreException;
import io.seqstore.node.archive.SuspendableThread;
import io.seqstore.search.execution.SliceExecutor;
import io.seqstore.search.task.PreemptibleThread;
import io.seqstore.search.task.SearchTask;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CompletableFuture;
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
public final class SearchScheduler implements AutoCloseable {
    /** How often a paused job checks whether its task has ended. */
    private static final long PAUSE_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * A job that has used this much CPU time offers its core to other threads, such as those of writes, at each interval. On a busy core
     * each offer costs it a turn of all runnable threads, so a short job that has merely waited for this long must make none.
     */
    private static final long YIELD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long YIELD_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    /** A shard gets another slice only if the remaining work is this many times the cost of one, which is its setup and a wake-up. */
    private static final int MIN_SLICE_GAIN = 10;

    private static final long WAKE_UP_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final ThreadMXBean THREAD_CLOCKS = ManagementFactory.getThreadMXBean();

    public interface CpuRecorder {
        void recordCpuTime(long indexId, long cpuNanos);
    }

    /** The jobs of one request. */
    public final class ScheduledRequest {
        private final FairQueue.Request request;
        private final SearchTask task;

        private final String shareKey;
        private final long arrivalNanos;

        private ScheduledRequest(String shareKey, long arrivalNanos, SearchTask task) {
            this.shareKey = shareKey;
            this.arrivalNanos = arrivalNanos;
            this.request = new FairQueue.Request(shareKey, arrivalNanos, task::isActive);
            this.task = task;
        }

        /** Returns an executor whose CPU time is recorded for index {@code indexId}. Its commands must not throw. */
        public SliceExecutor createExecutor(long indexId) {
            return new SliceExecutor() {
                @Override
                public void execute(Runnable command) {
                    submitJob(new Job(ScheduledRequest.this, indexId, command));
                }

                @Override
                public boolean shouldAddSlice(long setupNanos, long remainingNanos) {
                    return remainingNanos > MIN_SLICE_GAIN * (setupNanos + WAKE_UP_NANOS)
                            && !isMemoryScarce.getAsBoolean()
                            && hasFreeSlot();
                }
            };
        }

        /** Returns a request with the same share, arrival and task in {@code other}. */
        public ScheduledRequest copyTo(SearchScheduler other) {
            return other.createRequest(shareKey, arrivalNanos, task);
        }

        public long getSlotNanos() {
            synchronized (SearchScheduler.this) {
                return request.getSlotNanos();
            }
        }

        /** See {@link FairQueue#getAccountedNanos}. */
        public long getAccountedNanos(long nowNanos) {
            synchronized (SearchScheduler.this) {
                return FairQueue.getAccountedNanos(request, nowNanos);
            }
        }

        /** Returns for how long at least one command was running. */
        public long getExecutionNanos() {
            synchronized (SearchScheduler.this) {
                return request.getExecutionNanos(System.nanoTime());
            }
        }
    }

    private static final class Job extends FairQueue.Job {
        final SearchTask task;
        final long indexId;
        final Runnable command;
        /** Guarded by the scheduler. */
        boolean isDispatched;

        volatile @Nullable Thread thread;

        Job(ScheduledRequest owner, long indexId, Runnable command) {
            super(owner.request);
            this.task = owner.task;
            this.indexId = indexId;
            this.command = command;
        }
    }

    private final FairQueue queue;
    private final BooleanSupplier isMemoryScarce;
    private final CpuRecorder cpuRecorder;
    private final AtomicInteger nextThreadNumber = new AtomicInteger();
    private final ExecutorService threads = Executors.newCachedThreadPool(SearchThread::new);
    private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
    private boolean isClosed;

    public SearchScheduler(int slotCount, BooleanSupplier isMemoryScarce, CpuRecorder cpuRecorder) {
        this(new FairQueue(slotCount), isMemoryScarce, cpuRecorder);
    }

    public SearchScheduler(FairQueue queue, BooleanSupplier isMemoryScarce, CpuRecorder cpuRecorder) {
        this.queue = queue;
        this.isMemoryScarce = isMemoryScarce;
        this.cpuRecorder = cpuRecorder;
    }

    /** @param shareKey see {@link io.seqstore.node.search.ShardTarget#getShareKey} */
    public ScheduledRequest createRequest(String shareKey, long arrivalNanos, SearchTask task) {
        return new ScheduledRequest(shareKey, arrivalNanos, task);
    }

    public synchronized int getWaitingRequestCount() {
        return queue.getWaitingRequestCount();
    }

    public synchronized boolean hasFreeSlot() {
        return queue.hasFreeSlot();
    }

    /**
     * A job often submits its successor just before it ends. So the last job that a search thread has submitted enters the queue only
     * when the submitter ends, checks its task or waits, and can then take that thread instead of waking another.
     */
    private synchronized void submitJob(Job job) {
        if (isClosed) {
            throw StoreException.ofUnavailableShard("the node is stopping");
        }
        if (Thread.currentThread() instanceof SearchThread thread && thread.belongsTo(this)) {
            thread.dispatchSuccessor();
            thread.successor = job;
        } else {
            enqueueJob(job);
        }
    }

    private synchronized void enqueueJob(Job job) {
        queue.addJob(job);
        assignSlots(/* isCallerIdle= */ false);
    }

    private synchronized @Nullable Job finishJob(Job job, @Nullable Job successor) {
        if (successor != null) {
            queue.addJob(successor);
        }
        queue.finishJob(job, System.nanoTime());
        signalIfDrained();
        return assignSlots(/* isCallerIdle= */ true);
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

    private final class SearchThread extends Thread implements PreemptibleThread, SuspendableThread {
        private @Nullable Job currentJob;
        private @Nullable Job successor;
        private long quantumStartNanos;
        private long nextYieldNanos;
        private boolean isLongRunning;
        private long recordedCpuNanos;

        SearchThread(Runnable worker) {
            super(worker, "search-" + nextThreadNumber.getAndIncrement());
            setDaemon(true);
        }

        void runJobs(Job firstJob) {
            for (Job job = firstJob; job != null; job = finishJob(job, successor)) {
                successor = null;
                currentJob = job;
                job.thread = this;
                quantumStartNanos = System.nanoTime();
                nextYieldNanos = quantumStartNanos + YIELD_DELAY_NANOS;
                isLongRunning = false;
                job.command.run();
                long cpuNanos = THREAD_CLOCKS.getCurrentThreadCpuTime();
                cpuRecorder.recordCpuTime(job.indexId, cpuNanos - recordedCpuNanos);
                recordedCpuNanos = cpuNanos;
            }
            currentJob = null;
            successor = null;
        }

        boolean belongsTo(SearchScheduler scheduler) {
            return scheduler.equals(SearchScheduler.this);
        }

        void dispatchSuccessor() {
            Job job = successor;
            if (job != null) {
                successor = null;
                enqueueJob(job);
            }
        }

        /** The job then continues to its next {@link SearchTask#checkActive}, because it may hold a lock that running jobs need. */
        @Override
        public void waitSuspended(CompletableFuture<?> future) {
            Job job = requireNonNull(currentJob);
            dispatchSuccessor();
            synchronized (SearchScheduler.this) {
                queue.suspendJob(job, System.nanoTime());
                assignSlots(/* isCallerIdle= */ false);
            }
            var _ = future.whenComplete((_, _) -> LockSupport.unpark(this));
            while (!future.isDone() && job.task.isActive(System.nanoTime())) {
                LockSupport.parkNanos(PAUSE_CHECK_NANOS);
            }
            synchronized (SearchScheduler.this) {
                queue.resumeJob(job);
                assignSlots(/* isCallerIdle= */ false);
            }
            if (!future.isDone()) {
                job.task.checkActive();
            }
        }

        @SuppressWarnings("ThreadPriorityCheck") // Yielding affects only latency.
        private void yieldIfLongRunning() {
            long remainingNanos = isLongRunning
                    ? 0
                    : YIELD_DELAY_NANOS - (THREAD_CLOCKS.getCurrentThreadCpuTime() - recordedCpuNanos);
            isLongRunning = remainingNanos <= 0;
            long startNanos = System.nanoTime();
            if (isLongRunning) {
                Thread.yield();
            }
            long endNanos = System.nanoTime();
            // The job competes normally for as long as it has given way, so it keeps about half of its share of a
            // saturated core.
            long delayNanos = isLongRunning ? endNanos - startNanos : remainingNanos;
            nextYieldNanos = endNanos + Math.max(delayNanos, YIELD_INTERVAL_NANOS);
        }

        @Override
        public void pauseIfPreempted(long nowNanos) {
            dispatchSuccessor();
            Job job = currentJob;
            if (nowNanos - nextYieldNanos > 0) {
                yieldIfLongRunning();
            }
            if (job == null || (job.hasSlot() && nowNanos - quantumStartNanos < FairQueue.QUANTUM_NANOS)) {
                return;
            }
            assignSlots(/* isCallerIdle= */ false);
            while (!job.hasSlot() && job.task.isActive(System.nanoTime())) {
                LockSupport.parkNanos(PAUSE_CHECK_NANOS);
                if (!job.hasSlot()) {
                    assignSlots(/* isCallerIdle= */ false);
                }
            }
            quantumStartNanos = System.nanoTime();
        }
    }
}
