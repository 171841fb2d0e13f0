package io.seqstore.node.search;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Measures one request on a data node, and runs its work on the search threads. Thread-safe. */
final class RequestProgress implements Executor {
    private final long startNanos = System.nanoTime();
    private final Executor searchThreads;
    private long barrierNanos;
    private long viewNanos;
    private long executionNanos;
    private int runningCount;
    private long executionStartNanos;

    RequestProgress(Executor searchThreads) {
        this.searchThreads = searchThreads;
    }

    @Override
    public void execute(Runnable work) {
        searchThreads.execute(() -> {
            recordStart();
            try {
                work.run();
            } finally {
                recordEnd();
            }
        });
    }

    /** @param barrier the part of the wait for {@code view} that is not spent on indexing */
    void trackView(CompletableFuture<?> view, CompletableFuture<?> barrier) {
        long requestNanos = System.nanoTime();
        barrier.whenComplete((_, _) -> recordWait(System.nanoTime() - requestNanos, /* isForBarrier= */ true));
        view.whenComplete((_, _) -> recordWait(System.nanoTime() - requestNanos, !barrier.isDone()));
    }

    /** A response is completed on a search thread, so the running work counts too. */
    synchronized NodeTiming getTiming() {
        long nowNanos = System.nanoTime();
        return new NodeTiming(
                nowNanos - startNanos,
                barrierNanos,
                viewNanos - barrierNanos,
                executionNanos + (runningCount > 0 ? nowNanos - executionStartNanos : 0));
    }

    private synchronized void recordWait(long waitNanos, boolean isForBarrier) {
        viewNanos = Math.max(viewNanos, waitNanos);
        barrierNanos = Math.max(barrierNanos, isForBarrier ? waitNanos : 0);
    }

    private synchronized void recordStart() {
        if (runningCount++ == 0) {
            executionStartNanos = System.nanoTime();
        }
    }

    private synchronized void recordEnd() {
        if (--runningCount == 0) {
            executionNanos += System.nanoTime() - executionStartNanos;
        }
    }
}
