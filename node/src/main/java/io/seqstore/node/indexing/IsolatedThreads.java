package io.seqstore.node.indexing;

import io.seqstore.search.index.build.BuildIsolation;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** The threads of {@link AnalysisIsolation}. An index occupies at most one, and their slow analysis shares one processor. Thread-safe. */
final class IsolatedThreads {
    /** A longer time between two checks includes other work or a wait. */
    private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final ExecutorService executor;
    private final Map<Long, CompletableFuture<Void>> lastActionsByIndexId = new ConcurrentHashMap<>();

    /** When one processor would have finished the slices so far. */
    private final AtomicLong busyUntilNanos = new AtomicLong(System.nanoTime());

    private final ThreadLocal<Long> sliceStartNanos = ThreadLocal.withInitial(System::nanoTime);

    IsolatedThreads(ThreadFactory threadFactory) {
        executor = Executors.newFixedThreadPool(BuildIsolation.THREAD_COUNT, threadFactory);
    }

    /** Returns an executor that runs the actions of {@code indexId} in order. */
    Executor getExecutor(long indexId) {
        return action -> {
            CompletableFuture<Void> queued = lastActionsByIndexId.compute(
                    indexId,
                    (_, previous) -> previous == null
                            ? CompletableFuture.runAsync(action, executor)
                            : previous.exceptionally(_ -> null).thenRunAsync(action, executor));
            var _ = queued.whenComplete((_, _) -> lastActionsByIndexId.remove(indexId, queued));
        };
    }

    /** Pauses the calling thread for the slices of the others. It takes no lock, so a blocked thread delays no other. */
    void yieldProcessor() {
        long nowNanos = System.nanoTime();
        long sliceNanos = Math.min(nowNanos - sliceStartNanos.get(), MAX_SLICE_NANOS);
        long resumeNanos = busyUntilNanos.updateAndGet(nanos -> nowNanos + Math.max(0, nanos + sliceNanos - nowNanos));
        LockSupport.parkNanos(resumeNanos - nowNanos);
        sliceStartNanos.set(System.nanoTime());
    }

    void shutDown() {
        executor.shutdown();
    }
}
