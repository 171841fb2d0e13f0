package io.seqstore.node.search;

import io.seqstore.search.task.SearchTask;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state of one search on a data node, from its query phase to its fetch phase or to the end of its scroll, or a point in time. The
 * registry and each running request hold one reference; the views close with the last. Thread-safe.
 */
final class SearchContext {
    /** The heap of one shard's view on its data node, or of its state on the coordinator of a scroll. */
    static final long BYTES_PER_SHARD = 1024;

    final Map<Integer, ShardView> viewsByShardIndex;

    /** See {@link ShardTarget#getShareKey}. */
    final String shareKey;

    /** The node that sent the first request: the coordinator, or its relay. */
    final String senderName;

    /** Whether the context outlives its request. */
    volatile boolean isRetained;

    /** Who is charged for a context that outlives its request. */
    volatile String owner = SearchRequest.NO_OWNER;

    volatile boolean isPointInTime;

    /** When the latest query arrived. Its fetch is queued as of this time, because the views stay open until then. */
    volatile long queryArrivalNanos;

    /** The point in time that owns the views. This context holds one reference to it. */
    private final @Nullable SearchContext lender;

    private volatile Duration keepAlive = Duration.ZERO;
    private volatile long expiryNanos;
    private SearchTask task;
    private SearchContexts.@Nullable Reservation reservation;
    private QueryHandler.@Nullable Fetch pendingFetch;
    private int referenceCount = 2;

    SearchContext(SearchTask task, String shareKey, String senderName, @Nullable SearchContext lender) {
        this.senderName = senderName;
        this.shareKey = shareKey;
        this.lender = lender;
        this.viewsByShardIndex = lender == null ? new ConcurrentHashMap<>() : lender.viewsByShardIndex;
        this.task = task;
        setKeepAlive(task.getRemainingTime().plusMinutes(1));
    }

    void setKeepAlive(Duration keepAlive) {
        this.keepAlive = keepAlive;
        expiryNanos = System.nanoTime() + keepAlive.toNanos();
    }

    /** Lets the context outlive its request. {@code reserver} charges the views, and may throw status 429. */
    synchronized void retainViews(Function<Collection<ShardView>, SearchContexts.Reservation> reserver) {
        if (reservation == null) {
            reservation = reserver.apply(viewsByShardIndex.values());
        }
        isRetained = true;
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
    synchronized void setPendingFetch(SearchTask requestTask, QueryHandler.Fetch fetch) {
        if (requestTask.equals(task)) {
            pendingFetch = fetch;
        }
    }

    synchronized boolean hasPendingFetch() {
        return pendingFetch != null;
    }

    synchronized QueryHandler.@Nullable Fetch takePendingFetch() {
        QueryHandler.Fetch fetch = pendingFetch;
        pendingFetch = null;
        return fetch;
    }

    synchronized void cancelTask() {
        task.cancel();
    }

    /** Ends the current request and releases its heap, but keeps the views for the next. */
    synchronized void closeTask() {
        task.close();
    }

    synchronized void releaseReference() {
        if (--referenceCount == 0) {
            task.close();
            if (reservation != null) {
                reservation.close();
            }
            if (lender != null) {
                lender.releaseReference();
            } else {
                viewsByShardIndex.values().forEach(ShardView::close);
            }
        }
    }
}
