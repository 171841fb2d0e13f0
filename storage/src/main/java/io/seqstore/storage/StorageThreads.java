package io.seqstore.storage;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.PriorityThreads;
import io.seqstore.common.ShardId;
import io.seqstore.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads that drive a {@link NodeStorage}. They are never interrupted, because an interrupt closes a file channel. */
public final class StorageThreads implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageThreads.class);
    private static final Duration FLUSH_CHECK_INTERVAL = Duration.ofMillis(250);
    private static final Duration REWRITE_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final long STALL_NANOS = Duration.ofMillis(1).toNanos();

    private static final int MAX_SEALING_THREAD_COUNT = 3;

    /** More threads would only wait for {@link StorageContext#rewriteBudget}. */
    private static final long HEAP_BYTES_PER_SEALING_THREAD = 512 << 20;

    /** A flush is a series of about five fsyncs, so a node with hundreds of copies needs several at once. */
    private static final int FLUSH_THREAD_COUNT = 4;

    /**
     * Commits wait while unflushed data exceeds this multiple of its heap budget, which in turn stops its growth. Each flush still
     * commits the log, so the durable position is not reported either.
     */
    private static final int STALL_FACTOR = 3;

    /** The interval between commits while flushes are behind by twice the log size. It leaves the disk to the flushes. */
    private static final long THROTTLED_SYNC_INTERVAL_NANOS =
            Duration.ofMillis(50).toNanos();

    private static final ThreadFactory ORDINARY_THREADS =
            Thread.ofPlatform().daemon().factory();

    /** Acknowledgments wait for the log, and for flushes once the heap has its limit of stable batches. */
    private static final ThreadFactory PRIORITY_THREADS = PriorityThreads.wrapFactory(ORDINARY_THREADS);

    private final NodeStorage storage;
    private final StorageContext context;
    private final Consumer<Exception> logFailureListener;
    private final LongConsumer durableListener;

    /** Held during a commit and its report, so that positions are reported in order. */
    private final ReentrantLock commitLock = new ReentrantLock();

    private final List<Thread> threads = new ArrayList<>();
    private final ExecutorService flushWorkers = Executors.newFixedThreadPool(
            FLUSH_THREAD_COUNT,
            PriorityThreads.wrapFactory(
                    Thread.ofPlatform().daemon().name("storage-flush-", 0).factory()));
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private volatile LongConsumer syncListener = durationNanos -> {};
    private volatile Runnable commitTrigger = this::wakeCommitThread;
    private volatile @Nullable Thread flushThread;
    private volatile @Nullable Thread commitThread;
    private volatile long reportedPosition;
    private long scrubDebtBytes;

    private StorageThreads(NodeStorage storage, LongConsumer durableListener, Consumer<Exception> logFailureListener) {
        this.durableListener = durableListener;
        this.storage = storage;
        this.logFailureListener = logFailureListener;
        context = storage.context;
    }

    /**
     * Starts the threads. The listeners run on them or in {@link #commitGroup}, and must not block.
     *
     * @param durableListener receives each new durable position
     * @param logFailureListener called at most once; the storage is then unusable until it is opened again
     */
    public static StorageThreads start(
            NodeStorage storage,
            LongConsumer durableListener,
            Consumer<Exception> logFailureListener,
            BiConsumer<ShardId, Exception> copyFailureListener) {
        storage.setFailureListener(copyFailureListener);
        StorageThreads started = new StorageThreads(storage, durableListener, logFailureListener);
        started.startThreads();
        return started;
    }

    /** Sets the listener that receives the duration of each group commit, in nanoseconds. */
    public void setSyncListener(LongConsumer syncListener) {
        this.syncListener = syncListener;
    }

    /**
     * Sets the action that runs when a group gets its first record. It must lead to {@link #wakeCommitThread} or {@link
     * #commitGroup}. A writer that calls them after its remaining appends gets one fsync for all of them.
     */
    public void setCommitTrigger(Runnable commitTrigger) {
        this.commitTrigger = commitTrigger;
    }

    public void wakeCommitThread() {
        LockSupport.unpark(commitThread);
    }

    /**
     * Commits a group and runs the listeners on the calling thread, unless a commit is running or must wait. The commit thread
     * takes whatever remains, and reports a failure.
     *
     * @param blockingRunner runs the I/O, before it returns
     */
    public void commitGroup(Executor blockingRunner) {
        boolean locked = !isStalled() && getSyncIntervalNanos() == 0 && commitLock.tryLock();
        try {
            if (locked && !context.stopping) {
                commitAndReport(blockingRunner);
            }
        } catch (UncheckedIOException _) {
            // The log keeps its failure, and the group stays unreported.
        } finally {
            if (locked) {
                commitLock.unlock();
            }
            if (context.wal.getAppendedPosition() > reportedPosition) {
                wakeCommitThread();
            }
        }
    }

    private void startThreads() {
        ScanPacer flushPacer = createPacer();
        flushThread = startLoop("flush", PRIORITY_THREADS, () -> {
            if (isScanDue(flushPacer)) {
                storage.runFlushes(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), this::runConcurrently);
            }
            LockSupport.parkNanos(context.stopping ? 0 : FLUSH_CHECK_INTERVAL.toNanos());
        });
        context.wal.setAppendListener(() -> commitTrigger.run());
        startLoop("wal", PRIORITY_THREADS, this::runCommits);
        int sealingThreadCount = Math.clamp(
                Math.min(
                        Runtime.getRuntime().availableProcessors() / 4,
                        Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SEALING_THREAD),
                1,
                MAX_SEALING_THREAD_COUNT);
        for (int index = 0; index < sealingThreadCount; index++) {
            startScans(
                    "sealing-" + index,
                    FLUSH_CHECK_INTERVAL,
                    () -> storage.runSealing(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime())));
        }
        startScans("merge", REWRITE_CHECK_INTERVAL, storage::runMerges);
        startScans(
                "compaction", REWRITE_CHECK_INTERVAL, () -> storage.runCompactions(FaultPoints.getWallClockMillis()));
        if (context.config.scrubBytesPerSecond() > 0) {
            startPeriodic(
                    "scrub",
                    context.config.scrubInterval(),
                    () -> storage.forEachCopy(copy -> copy.scrubFiles(this::throttleScrub)));
        }
    }

    private void runConcurrently(List<Runnable> flushes) {
        CompletableFuture.allOf(flushes.stream()
                        .map(flush ->
                                CompletableFuture.runAsync(flush, flushes.size() == 1 ? Runnable::run : flushWorkers))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    private void runCommits() throws IOException {
        commitThread = Thread.currentThread();
        WriteAheadLog wal = context.wal;
        while (!context.stopping) {
            if (wal.getAppendedPosition() == reportedPosition) {
                wal.commitThrough(0); // Throws if another thread's commit failed.
                LockSupport.parkNanos(REWRITE_CHECK_INTERVAL.toNanos());
                continue;
            }
            long startNanos = System.nanoTime();
            commitLock.lock();
            try {
                if (isStalled()) {
                    LockSupport.unpark(flushThread);
                    LockSupport.parkNanos(STALL_NANOS);
                } else {
                    commitAndReport(Runnable::run);
                }
            } catch (UncheckedIOException e) {
                throw requireNonNull(e.getCause());
            } finally {
                commitLock.unlock();
            }
            long intervalNanos = getSyncIntervalNanos();
            if (intervalNanos > 0) {
                waitForStop(startNanos + intervalNanos - System.nanoTime());
            }
        }
    }

    private void commitAndReport(Executor blockingRunner) {
        AtomicLong durationNanos = new AtomicLong(-1);
        blockingRunner.execute(() -> {
            long startNanos = System.nanoTime();
            try {
                if (context.wal.commitGroup(Long.MAX_VALUE)) {
                    durationNanos.set(System.nanoTime() - startNanos);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        if (durationNanos.get() >= 0) {
            syncListener.accept(durationNanos.get());
        }
        reportDurablePosition();
    }

    private void reportDurablePosition() {
        long position = context.wal.getDurablePosition();
        if (position > reportedPosition) {
            durableListener.accept(position);
            if (position / ScanPacer.LOG_BYTES_PER_SCAN > reportedPosition / ScanPacer.LOG_BYTES_PER_SCAN) {
                LockSupport.unpark(flushThread);
            }
            reportedPosition = position;
        }
    }

    private boolean isStalled() {
        return context.heapBytes.get() > STALL_FACTOR * context.config.heapBytes();
    }

    private long getSyncIntervalNanos() {
        boolean throttled = context.oldestUnflushedPosition < reportedPosition - 2 * context.config.walBytes();
        return throttled
                ? THROTTLED_SYNC_INTERVAL_NANOS
                : context.config.walSyncInterval().toNanos();
    }

    private void throttleScrub(long byteCount) {
        context.scrubbedBytes.add(byteCount);
        scrubDebtBytes += byteCount;
        long bytesPerSecond = context.config.scrubBytesPerSecond();
        if (scrubDebtBytes >= bytesPerSecond / 8) {
            if (waitForStop(TimeUnit.SECONDS.toNanos(scrubDebtBytes) / bytesPerSecond)) {
                throw new CancellationException("storage is closing");
            }
            scrubDebtBytes = 0;
        }
    }

    private ScanPacer createPacer() {
        return new ScanPacer(() -> storage.listStoredShards().size(), System.nanoTime());
    }

    private boolean isScanDue(ScanPacer pacer) {
        return pacer.tryStartScan(context.wal.getDurablePosition(), System.nanoTime())
                || context.heapBytes.get() > context.config.heapBytes();
    }

    private void startScans(String name, Duration interval, Runnable scan) {
        ScanPacer pacer = createPacer();
        startPeriodic(name, interval, () -> {
            if (isScanDue(pacer)) {
                scan.run();
            }
        });
    }

    private void startPeriodic(String name, Duration interval, Runnable action) {
        startLoop(name, ORDINARY_THREADS, () -> {
            if (!waitForStop(interval.toNanos())) {
                action.run();
            }
        });
    }

    private Thread startLoop(String name, ThreadFactory factory, CopyGuard.IoAction iteration) {
        Thread thread = factory.newThread(() -> {
            try {
                while (!context.stopping) {
                    iteration.run();
                }
            } catch (IOException | RuntimeException | Error e) {
                if (context.threadFailed.compareAndSet(false, true)) {
                    LOGGER.error("storage stopped", e);
                    logFailureListener.accept(e instanceof Exception exception ? exception : new IOException(e));
                }
            }
        });
        thread.setName("storage-" + name);
        thread.start();
        threads.add(thread);
        return thread;
    }

    private boolean waitForStop(long timeoutNanos) {
        try {
            return stopSignal.await(timeoutNanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            throw new IllegalStateException(Thread.currentThread().getName() + " was interrupted", e);
        }
    }

    /** Cancels merges and compactions, and waits for the threads to end. */
    @Override
    public void close() {
        context.stopping = true;
        stopSignal.countDown();
        threads.forEach(LockSupport::unpark);
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        flushWorkers.shutdown();
        // Waits for a commitGroup in progress, so that no position is reported after this returns.
        commitLock.lock();
        try {
            commitTrigger = () -> {};
        } finally {
            commitLock.unlock();
        }
    }
}
