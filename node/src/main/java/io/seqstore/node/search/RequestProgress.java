package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import io.seqstore.node.search.scheduling.SearchAdmission;
import io.seqstore.node.search.scheduling.SearchScheduler;
import io.seqstore.search.execution.SliceExecutor;
import io.seqstore.search.task.SearchTask;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures one request on a data node, and runs its work on the search threads. Thread-safe. */
final class RequestProgress implements SearchAdmission.Request {
    /** A wait for views is no queueing up to this length, which a failover with the indexing of its tails can take. */
    private static final long MAX_EXEMPT_VIEW_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final long startNanos = System.nanoTime();
    private final SearchScheduler.ScheduledRequest scheduledRequest;
    private final SearchTask task;
    private SearchScheduler.@Nullable ScheduledRequest archiveRequest;
    private long barrierNanos;
    private long viewNanos;
    private int pendingViewCount;

    RequestProgress(SearchScheduler.ScheduledRequest scheduledRequest, SearchTask task) {
        this.scheduledRequest = scheduledRequest;
        this.task = task;
    }

    SearchTask getTask() {
        return task;
    }

    @Override
    public synchronized long getQueuedNanos(long nowNanos) {
        // A wait for the store is no queue of this node.
        if (archiveRequest != null || !task.isActive(nowNanos)) {
            return 0;
        }
        long ageNanos = nowNanos - startNanos;
        return ageNanos
                - Math.min(MAX_EXEMPT_VIEW_NANOS, pendingViewCount > 0 ? ageNanos : viewNanos)
                - scheduledRequest.getAccountedNanos(nowNanos);
    }

    @Override
    public void cancel(StoreException error) {
        task.cancelWithError(error);
    }

    @Override
    public long getSlotNanos() {
        return scheduledRequest.getSlotNanos();
    }

    /** Returns an executor for work on index {@code indexId}. */
    SliceExecutor createExecutor(long indexId) {
        return scheduledRequest.createExecutor(indexId);
    }

    /** As {@link #createExecutor}, for an archived index. */
    synchronized SliceExecutor createArchiveExecutor(SearchScheduler archiveScheduler, long indexId) {
        if (archiveRequest == null) {
            archiveRequest = scheduledRequest.copyTo(archiveScheduler);
        }
        return archiveRequest.createExecutor(indexId);
    }

    /** @param barrier the part of the wait for {@code view} that is not spent on indexing */
    void trackView(CompletableFuture<?> view, CompletableFuture<?> barrier) {
        long requestNanos = System.nanoTime();
        addPendingViews(1);
        barrier.whenComplete((_, _) -> recordWait(System.nanoTime() - requestNanos, /* isForBarrier= */ true));
        view.whenComplete((_, _) -> {
            recordWait(System.nanoTime() - requestNanos, !barrier.isDone());
            addPendingViews(-1);
        });
    }

    private synchronized void addPendingViews(int count) {
        pendingViewCount += count;
    }

    /** A response is completed on a search thread, so the running work counts too. */
    synchronized NodeTiming getTiming() {
        long totalNanos = System.nanoTime() - startNanos;
        // A wait for the store is no queue of this node, which would make coordinators avoid its local copies.
        long executionNanos = archiveRequest == null ? scheduledRequest.getExecutionNanos() : totalNanos - viewNanos;
        return new NodeTiming(totalNanos, barrierNanos, viewNanos - barrierNanos, executionNanos);
    }

    private synchronized void recordWait(long waitNanos, boolean isForBarrier) {
        viewNanos = Math.max(viewNanos, waitNanos);
        barrierNanos = Math.max(barrierNanos, isForBarrier ? waitNanos : 0);
    }
}
