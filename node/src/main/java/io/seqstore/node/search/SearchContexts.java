package io.seqstore.node.search;

import io.seqstore.common.RequestTrace;
import io.seqstore.common.StoreException;
import io.seqstore.search.task.SearchTask;
import java.time.Duration;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The open {@link SearchContext}s of a data node. Thread-safe. */
final class SearchContexts {
    /** Searches hold a context but no position in the queue between their two phases. */
    private static final int MIN_SEARCH_CONTEXT_COUNT = 2000;

    /** What a request, scroll or point in time holds of the node's limits. */
    interface Reservation extends AutoCloseable {
        @Override
        void close();
    }

    /** The caller may know the indices only by an alias, so they are not named. Other releases send and compare the same text. */
    private static final String FULL_QUEUE_REASON =
            "the searched indices have as many searches waiting on this node as [" + SearchSettings.QUEUE_SIZE.key()
                    + "] leaves for other indices";

    private final Map<Long, SearchContext> contexts = new ConcurrentHashMap<>();
    private final int maxContextCount;
    private final SearchTask.Budget budget;
    private final SharedQuota heapQuota;
    private final SharedQuota pointInTimeQuota;

    /** The scrolls of all coordinators that have views here. */
    private final SharedQuota scrollQuota;

    private final SharedQuota queueQuota;
    private final RetainedViewMemory viewMemory;

    SearchContexts(int queueSize, int maxScrollCount, long memoryLimitBytes) {
        queueQuota = new SharedQuota(queueSize, "queued searches", SearchSettings.QUEUE_SIZE.key());
        String countKey = SearchSettings.MAX_OPEN_SCROLLS.key();
        maxContextCount = Math.max(queueSize, MIN_SEARCH_CONTEXT_COUNT) + 2 * maxScrollCount;
        budget = new SearchTask.Budget(memoryLimitBytes);
        heapQuota = new SharedQuota(
                memoryLimitBytes, "bytes in scrolls and points in time", SearchSettings.MEMORY_LIMIT.key());
        pointInTimeQuota = new SharedQuota(maxScrollCount, "open points in time", countKey);
        scrollQuota = new SharedQuota(maxContextCount, "scrolls with open views", countKey);
        // The other half remains for the pages of these scrolls, and for other searches.
        viewMemory = new RetainedViewMemory(memoryLimitBytes / 2, heapQuota, new SearchTask(budget, Duration.ZERO));
    }

    static StoreException createMissingError(Object id) {
        return new StoreException(
                404, "search_context_missing_exception", "No search context found for id [" + id + "]");
    }

    static StoreException createFullQueueError() {
        return StoreException.ofOverload(FULL_QUEUE_REASON);
    }

    /** The error has the type of the memory limits, which clients know, so only its reason identifies it. */
    static boolean isFullQueueError(StoreException error) {
        return FULL_QUEUE_REASON.equals(error.getReason());
    }

    long getReservedBytes() {
        return budget.getReservedBytes();
    }

    boolean isMemoryScarce() {
        return budget.isScarce();
    }

    /** Admits one request. Throws status 429 if its share already has as many as the queue has room for. */
    Reservation reserveQueuePosition(String shareKey) {
        if (!queueQuota.tryAcquireShare(shareKey, 1)) {
            throw createFullQueueError();
        }
        return () -> queueQuota.releaseShare(shareKey, 1);
    }

    /** Returns the number of requests that wait or run. */
    long getRequestCount() {
        return queueQuota.getTotalAmount();
    }

    int getOpenCount() {
        return contexts.size();
    }

    /** The caller must release its reference. */
    SearchContext createContext(NodeRequest request, String shareKey, String senderName, SearchTask task) {
        if (contexts.size() >= maxContextCount) {
            throw StoreException.ofOverload(
                    "this node has [" + maxContextCount + "] open searches and scrolls, which is its limit");
        }
        NodeRequest.Lender lender = request.lender();
        SearchContext context = new SearchContext(
                task, shareKey, senderName, lender == null ? null : borrowViews(lender, request.targets()));
        contexts.put(request.contextId(), context);
        return context;
    }

    private SearchContext borrowViews(NodeRequest.Lender lender, List<ShardTarget> targets) {
        SearchContext context = contexts.get(lender.contextId());
        if (context == null || !context.isPointInTimeOf(targets) || !context.tryLendViews(lender.keepAliveMillis())) {
            throw createMissingError(lender.contextId());
        }
        return context;
    }

    /** Does nothing unless the context holds {@code targets}. */
    void renewPointInTime(NodeRequest.Lender lender, List<ShardTarget> targets) {
        SearchContext context = contexts.get(lender.contextId());
        if (context != null && context.isPointInTimeOf(targets) && context.tryLendViews(lender.keepAliveMillis())) {
            context.releaseReference();
        }
    }

    /** Charges one of {@code countQuota}, and {@code heapBytes}, to {@code owner}. Throws status 429 if either has no room. */
    Reservation reserveRetention(SharedQuota countQuota, String owner, long heapBytes) {
        Deque<Runnable> releasers = new ConcurrentLinkedDeque<>();
        Reservation reservation = () ->
                Stream.generate(releasers::poll).takeWhile(Objects::nonNull).forEach(Runnable::run);
        try {
            countQuota.acquireShare(owner, 1);
            releasers.add(() -> countQuota.releaseShare(owner, 1));
            heapQuota.acquireShare(owner, heapBytes);
            releasers.add(() -> heapQuota.releaseShare(owner, heapBytes));
            SearchTask task = createTask(Duration.ZERO);
            releasers.add(task::close);
            task.reserveBytes(heapBytes);
            return reservation;
        } catch (StoreException e) {
            reservation.close();
            throw e;
        }
    }

    private Reservation reserveViews(SharedQuota countQuota, String owner, Collection<ShardView> views) {
        Map<Object, Long> bytesByObject = new HashMap<>();
        views.forEach(view -> view.view().forEachRetainedObject(bytesByObject::put));
        Reservation retention = reserveRetention(countQuota, owner, SearchContext.BYTES_PER_SHARD * views.size());
        try {
            Reservation objects = viewMemory.reserveObjects(owner, bytesByObject);
            return () -> {
                objects.close();
                retention.close();
            };
        } catch (StoreException e) {
            retention.close();
            throw e;
        }
    }

    void retainAsScroll(SearchContext context, String owner) {
        context.owner = owner;
        context.retainViews(views -> reserveViews(scrollQuota, owner, views));
    }

    void retainAsPointInTime(SearchContext context, Duration keepAlive, String owner) {
        context.owner = owner;
        context.retainViews(views -> reserveViews(pointInTimeQuota, owner, views));
        context.isPointInTime = true;
        context.setKeepAlive(keepAlive);
    }

    /** Returns the number of {@code targets} if the context held them, or else 0. */
    int removePointInTime(long contextId, List<ShardTarget> targets) {
        SearchContext context = contexts.get(contextId);
        if (context == null || !context.isPointInTimeOf(targets)) {
            return 0;
        }
        removeContext(contextId);
        return targets.size();
    }

    /** Returns the number of views that they held. */
    int removeAllPointsInTime() {
        int viewCount = contexts.values().stream()
                .filter(context -> context.isPointInTime)
                .mapToInt(context -> context.viewsByShardIndex.size())
                .sum();
        removeContexts(context -> context.isPointInTime);
        return viewCount;
    }

    /** The caller must release its reference. */
    SearchContext acquireContext(long contextId, SearchTask task) {
        SearchContext context = contexts.get(contextId);
        if (context == null || !context.tryAcquire(task)) {
            throw createMissingError(contextId);
        }
        return context;
    }

    /**
     * As {@link #acquireContext}, but with status 503. The context may have been {@linkplain #abandonRequests abandoned} while its point
     * in time is open, which only a new query can tell.
     */
    SearchContext acquireContextForFetch(long contextId, SearchTask task) {
        try {
            return acquireContext(contextId, task);
        } catch (StoreException _) {
            throw StoreException.ofUnavailableShard(
                    "the search context [" + contextId + "] ended before its fetch phase");
        }
    }

    void removeContext(long contextId) {
        SearchContext context = contexts.remove(contextId);
        if (context != null) {
            context.cancelTask();
            context.releaseReference();
        }
    }

    SearchTask createTask(Duration timeout) {
        return createTask(timeout, new RequestTrace());
    }

    SearchTask createTask(Duration timeout, RequestTrace trace) {
        return new SearchTask(budget, timeout, trace);
    }

    void removeExpiredContexts() {
        removeContexts(SearchContext::isExpired);
    }

    /**
     * Ends the requests of a node that no longer waits for them. Its scrolls and points in time stay open, because they outlast a
     * connection.
     */
    void abandonRequests(String senderName) {
        contexts.forEach((contextId, context) -> {
            if (!context.senderName.equals(senderName)) {
                return;
            }
            if (context.isRetained) {
                context.closeTask();
            } else {
                removeContext(contextId);
            }
        });
    }

    /** Keeps the views of deleted indices from retaining their documents. */
    void releaseHistories(Collection<Long> deletedIndexIds) {
        contexts.values().stream()
                .flatMap(context -> context.viewsByShardIndex.values().stream())
                .filter(view -> deletedIndexIds.contains(view.index().indexId()))
                .forEach(view -> view.history().close());
    }

    void removeContextsOfOwner(String owner) {
        removeContexts(context -> context.owner.equals(owner));
    }

    void removeAllContexts() {
        removeContexts(_ -> true);
    }

    private void removeContexts(Predicate<SearchContext> condition) {
        contexts.forEach((contextId, context) -> {
            if (condition.test(context)) {
                removeContext(contextId);
            }
        });
    }
}
