package io.seqstore.node.search;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Measures one running request on a data node, and holds its executor. Thread-safe. */
final class RequestProgress {
    /** The time from the start of the request until the last of several futures completes. */
    private final class WaitTimer {
        private int pendingCount;
        private long waitNanos;

        synchronized void addFuture(CompletableFuture<?> future) {
            pendingCount++;
            future.whenComplete((_, _) -> recordCompletion());
        }

        private synchronized void recordCompletion() {
            pendingCount--;
            waitNanos = System.nanoTime() - startNanos - queueNanos;
        }

        synchronized long getWaitNanos(long totalNanos) {
            return pendingCount > 0 ? totalNanos - queueNanos : waitNanos;
        }
    }

    private final long startNanos = System.nanoTime();
    private final SearchScheduler.RequestExecutor executor;
    private final WaitTimer barriers = new WaitTimer();
    private final WaitTimer views = new WaitTimer();
    /** The time before the views were requested. */
    private volatile long queueNanos;

    RequestProgress(SearchScheduler.RequestExecutor executor) {
        this.executor = executor;
    }

    Executor getExecutor() {
        return executor;
    }

    void recordViewRequests() {
        queueNanos = System.nanoTime() - startNanos;
    }

    void trackBarrier(CompletableFuture<?> barrier) {
        barriers.addFuture(barrier);
    }

    void trackView(CompletableFuture<?> view) {
        views.addFuture(view);
    }

    NodeTiming getTiming() {
        long totalNanos = System.nanoTime() - startNanos;
        long barrierNanos = barriers.getWaitNanos(totalNanos);
        return new NodeTiming(
                totalNanos,
                barrierNanos,
                Math.max(0, views.getWaitNanos(totalNanos) - barrierNanos),
                executor.getExecutionNanos());
    }
}
