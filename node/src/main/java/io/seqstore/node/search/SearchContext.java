package io.seqstore.node.search;

import io.seqstore.search.execution.SearchSource;
import io.seqstore.search.query.SearchTask;
import io.seqstore.search.query.sort.Hit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The state of one search on a data node, from its query phase to its fetch phase or to the end of its scroll. The
 * registry and each running request hold one reference; the views close with the last. Thread-safe.
 */
final class SearchContext {
    /** The hits of the last query phase, from which the fetch phase selects. */
    record PendingFetch(SearchSource source, List<Hit> hits) {}

    final Map<Integer, ShardView> viewsByShardIndex = new ConcurrentHashMap<>();

    volatile boolean isScroll;
    private volatile long expiryNanos;
    private SearchTask task;
    private @Nullable PendingFetch pendingFetch;
    private int referenceCount = 2;

    SearchContext(SearchTask task) {
        this.task = task;
        setKeepAlive(task.getRemainingTime().plusMinutes(1));
    }

    void setKeepAlive(Duration keepAlive) {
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

    /** Ignores the outcome of a request that a retry has replaced, which could otherwise overwrite that of the retry. */
    synchronized void setPendingFetch(SearchTask requestTask, PendingFetch fetch) {
        if (requestTask.equals(task)) {
            pendingFetch = fetch;
        }
    }

    synchronized boolean hasPendingFetch() {
        return pendingFetch != null;
    }

    synchronized @Nullable PendingFetch takePendingFetch() {
        PendingFetch fetch = pendingFetch;
        pendingFetch = null;
        return fetch;
    }

    synchronized void cancelTask() {
        task.cancel();
    }

    synchronized void releaseReference() {
        if (--referenceCount == 0) {
            task.close();
            viewsByShardIndex.values().forEach(ShardView::close);
        }
    }
}
