package io.seqstore.node.indexing;

import io.seqstore.common.StoreException;
import io.seqstore.search.index.build.BuildIsolation;
import io.seqstore.search.mapping.AnalysisBudget;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.lucene.util.IOSupplier;

/**
 * Keeps one copy's slow analysis off the shared indexing threads. A task that exceeds its {@link AnalysisBudget} there fails with
 * status 503, which releases its thread, memory and locks. Its repetition runs on one of the {@link IsolatedThreads}, where only the closing of
 * its index aborts it. Thread-safe.
 */
final class AnalysisIsolation {
    /** Far longer than the delay before a task is repeated. */
    static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final BooleanSupplier shouldAbortIsolatedTask;
    private final Runnable processorYield;
    private final LongSupplier clock;
    private final AtomicInteger isolatedTaskCount = new AtomicInteger();
    private volatile long endNanos;

    AnalysisIsolation(BooleanSupplier shouldAbortIsolatedTask, Runnable processorYield, LongSupplier clock) {
        this.processorYield = processorYield;
        this.shouldAbortIsolatedTask = shouldAbortIsolatedTask;
        this.clock = clock;
        endNanos = clock.getAsLong();
    }

    /** It includes the time of each isolated task, since a task on a shared thread would wait for that one's monitor. */
    boolean isActive() {
        return isolatedTaskCount.get() > 0 || endNanos - clock.getAsLong() > 0;
    }

    <T> T callOnSharedThread(IOSupplier<T> work) throws IOException {
        if (isActive()) {
            throw createAbortError();
        }
        return callWithinBudget(work);
    }

    /** As {@link #callOnSharedThread}, for work that needs no monitor of the index and may not analyze at all. */
    <T> T callWithinBudget(IOSupplier<T> work) throws IOException {
        return AnalysisBudget.createScope(this::abortSharedTask).call(work::get);
    }

    /** Returns the work for an isolated thread, which must run it once. */
    <T> IOSupplier<T> prepareIsolatedWork(IOSupplier<T> work) {
        isolatedTaskCount.incrementAndGet();
        return () -> {
            try {
                return AnalysisBudget.createScope(this::checkIsolatedTask)
                        .call(() -> BuildIsolation.callIsolated(work));
            } finally {
                isolatedTaskCount.decrementAndGet();
            }
        };
    }

    /** Returns the executor for the parts of a task. An isolated task runs them itself. */
    Executor createHelperExecutor(Executor sharedExecutor) {
        return action -> {
            if (isActive()) {
                action.run();
            } else {
                sharedExecutor.execute(
                        () -> AnalysisBudget.createScope(this::abortSharedTask).run(action));
            }
        };
    }

    private void abortSharedTask() {
        endNanos = clock.getAsLong() + DURATION_NANOS;
        throw createAbortError();
    }

    private void checkIsolatedTask() {
        endNanos = clock.getAsLong() + DURATION_NANOS;
        if (shouldAbortIsolatedTask.getAsBoolean()) {
            throw createAbortError();
        }
        processorYield.run();
    }

    private static StoreException createAbortError() {
        return StoreException.ofUnavailableShard(
                "indexing was interrupted, because the patterns of an analyzer are slow");
    }
}
