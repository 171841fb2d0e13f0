package io.seqstore.node.indexing;

import io.seqstore.common.FatalErrors;
import io.seqstore.node.shard.DerivedIndices;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;

/** The unfinished tasks of one copy, at most one of each kind. Thread-safe; listeners run outside the monitor. */
final class CopyTasks {
    enum Kind {
        OPEN,
        INDEX,
        MERGE,
        COMMIT
    }

    private final Set<Kind> activeKinds = EnumSet.noneOf(Kind.class);
    private final Consumer<Throwable> failureListener;
    private final Runnable completionListener;
    private long indexingNanos;
    private long mergeCount;
    private long mergeNanos;

    /** A task of kind {@code INDEX} that has not started, and that any other task of that kind replaces. */
    private @Nullable IORunnable replaceableTask;

    CopyTasks(Consumer<Throwable> failureListener, Runnable completionListener) {
        this.failureListener = failureListener;
        this.completionListener = completionListener;
    }

    synchronized boolean isIdle() {
        return activeKinds.isEmpty() && replaceableTask == null;
    }

    synchronized boolean isMerging() {
        return activeKinds.contains(Kind.MERGE);
    }

    /** Does nothing if a task of {@code kind} is unfinished, unless that one is replaceable. */
    synchronized void submitTask(Kind kind, Executor executor, IORunnable task) {
        if (activeKinds.add(kind)) {
            replaceableTask = kind == Kind.INDEX ? null : replaceableTask;
            executor.execute(() -> runTask(kind, task));
        }
    }

    /** Submits a task of kind {@code INDEX} to an executor that may delay it for longer than a search can wait. */
    synchronized void submitReplaceableTask(Executor executor, IORunnable task) {
        if (replaceableTask == null && !activeKinds.contains(Kind.INDEX)) {
            replaceableTask = task;
            executor.execute(() -> {
                if (tryStartReplaceableTask(task)) {
                    runTask(Kind.INDEX, task);
                }
            });
        }
    }

    synchronized void cancelReplaceableTask() {
        replaceableTask = null;
    }

    private synchronized boolean tryStartReplaceableTask(IORunnable task) {
        if (!task.equals(replaceableTask)) {
            return false;
        }
        replaceableTask = null;
        return activeKinds.add(Kind.INDEX);
    }

    synchronized DerivedIndices.Work getCompletedWork() {
        return new DerivedIndices.Work(
                TimeUnit.NANOSECONDS.toMillis(indexingNanos), mergeCount, TimeUnit.NANOSECONDS.toMillis(mergeNanos));
    }

    private void runTask(Kind kind, IORunnable task) {
        long startNanos = System.nanoTime();
        try {
            task.run();
        } catch (IOException | RuntimeException | Error e) { // A mapped read fails with InternalError.
            FatalErrors.reportIfFatal(e);
            failureListener.accept(e);
        }
        synchronized (this) {
            activeKinds.remove(kind);
            if (kind == Kind.INDEX) {
                indexingNanos += System.nanoTime() - startNanos;
            } else if (kind == Kind.MERGE) {
                mergeCount++;
                mergeNanos += System.nanoTime() - startNanos;
            }
        }
        completionListener.run();
    }
}
