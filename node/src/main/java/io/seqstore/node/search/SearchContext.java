package io.seqstore.node.search;

import io.seqstore.search.execution.SearchSource;
import io.seqstore.search.query.SearchTask;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The state of one search on a data node, from its query phase to its fetch phase or to the end of its scroll, or a point in time. The
 * registry and each running request hold one reference; the views close with the last. Thread-safe.
 */
final class SearchContext {
    final Map<Integer, ShardView> viewsByShardIndex;

    /** The index against whose share the requests count. Naming more indices gains a search no further shares. */
    final long indexId;

    /** Whether the context outlives its request. */
    volatile boolean isRetained;

    volatile boolean isPointInTime;

    /** That of the latest request. */
    volatile @Nullable RequestProgress progress;

    /** The point in time that owns the views. This context holds one reference to it. */
    private final @Nullable SearchContext lender;

    private volatile Duration keepAlive = Duration.ZERO;
    private volatile long expiryNanos;
    private SearchTask task;
    private @Nullable SearchSource pendingFetch;
    private int referenceCount = 2;

    SearchContext(long indexId, SearchTask task, @Nullable SearchContext lender) {
        this.indexId = indexId;
        this.lender = lender;
        this.viewsByShardIndex = lender == null ? new ConcurrentHashMap<>() : lender.viewsByShardIndex;
        this.task = task;
        setKeepAlive(task.getRemainingTime().plusMinutes(1));
    }

    void setKeepAlive(Duration keepAlive) {
        this.keepAlive = keepAlive;
        expiryNanos = System.nanoTime() + keepAlive.toNanos();
    }

    boolean isExpired() {
        return System.nanoTime() - expiryNanos > 0;
    }

    /** Adds a reference for a further request, whose task replaces the previous one. Returns false if the context is closed. */
    synchronized boolean tryAcquire(SearchTask nextTask) {
        if (referenceCount == 0) {
            return false;
        }
        referenceCount++;
        task.close();
        task = nextTask;
        return true;
    }

    /** Returns whether this is a point in time that holds the indices of {@code targets}, which a client has named. */
    boolean isPointInTimeOf(List<ShardTarget> targets) {
        return isPointInTime
                && !targets.isEmpty()
                && targets.stream().allMatch(target -> {
                    ShardView view = viewsByShardIndex.get(target.shardIndex());
                    return view != null
                            && view.index().indexId() == target.shardId().indexId();
                });
    }

    /** Adds a reference for a search that reads the views, and renews the keep-alive. Returns false if the context is closed. */
    synchronized boolean tryLendViews(long keepAliveMillis) {
        if (referenceCount == 0) {
            return false;
        }
        referenceCount++;
        setKeepAlive(keepAliveMillis < 0 ? keepAlive : Duration.ofMillis(keepAliveMillis));
        return true;
    }

    /** Ignores the outcome of a request that a retry has replaced, which could otherwise overwrite that of the retry. */
    synchronized void setPendingFetch(SearchTask requestTask, SearchSource fetch) {
        if (requestTask.equals(task)) {
            pendingFetch = fetch;
        }
    }

    synchronized boolean hasPendingFetch() {
        return pendingFetch != null;
    }

    synchronized @Nullable SearchSource takePendingFetch() {
        SearchSource fetch = pendingFetch;
        pendingFetch = null;
        return fetch;
    }

    synchronized void cancelTask() {
        task.cancel();
    }

    synchronized void releaseReference() {
        if (--referenceCount == 0) {
            task.close();
            if (lender != null) {
                lender.releaseReference();
            } else {
                viewsByShardIndex.values().forEach(ShardView::close);
            }
        }
    }
}
