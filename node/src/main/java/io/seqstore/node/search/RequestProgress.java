package io.seqstore.node.search;

import io.seqstore.search.execution.SliceExecutor;
import java.util.concurrent.CompletableFuture;

/** Measures one request on a data node, and runs its work on the search threads. Thread-safe. */
final class RequestProgress {
    private final long startNanos = System.nanoTime();
    private final SearchScheduler.ScheduledRequest scheduledRequest;
    private long barrierNanos;
    private long viewNanos;

    RequestProgress(SearchScheduler.ScheduledRequest scheduledRequest) {
        this.scheduledRequest = scheduledRequest;
    }

    /** Returns an executor for work on index {@code indexId}. */
    SliceExecutor createExecutor(long indexId) {
        return scheduledRequest.createExecutor(indexId);
    }

    /** @param barrier the part of the wait for {@code view} that is not spent on indexing */
    void trackView(CompletableFuture<?> view, CompletableFuture<?> barrier) {
        long requestNanos = System.nanoTime();
        barrier.whenComplete((_, _) -> recordWait(System.nanoTime() - requestNanos, /* isForBarrier= */ true));
        view.whenComplete((_, _) -> recordWait(System.nanoTime() - requestNanos, !barrier.isDone()));
    }

    /** A response is completed on a search thread, so the running work counts too. */
    synchronized NodeTiming getTiming() {
        long executionNanos = scheduledRequest.getExecutionNanos();
        return new NodeTiming(System.nanoTime() - startNanos, barrierNanos, viewNanos - barrierNanos, executionNanos);
    }

    private synchronized void recordWait(long waitNanos, boolean isForBarrier) {
        viewNanos = Math.max(viewNanos, waitNanos);
        barrierNanos = Math.max(barrierNanos, isForBarrier ? waitNanos : 0);
    }
}
