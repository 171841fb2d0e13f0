package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import io.seqstore.search.query.SearchTask;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** The open {@link SearchContext}s of a data node. Their limit also bounds the queue of the search threads. Thread-safe. */
final class SearchContexts {
    private final Map<Long, SearchContext> contexts = new ConcurrentHashMap<>();
    private final int maxContextCount;

    private final SearchTask.Budget budget;

    SearchContexts(int maxContextCount, SearchTask.Budget budget) {
        this.budget = budget;
        this.maxContextCount = maxContextCount;
    }

    static StoreException createMissingError(Object id) {
        return new StoreException(
                404, "search_context_missing_exception", "No search context found for id [" + id + "]");
    }

    long getReservedBytes() {
        return budget.getReservedBytes();
    }

    int getOpenCount() {
        return contexts.size();
    }

    /** The caller must release its reference. */
    SearchContext createContext(NodeRequest request, SearchTask task) {
        if (contexts.size() >= maxContextCount) {
            throw StoreException.ofOverload(
                    "this node has [" + maxContextCount + "] open searches and scrolls, which is its limit");
        }
        NodeRequest.Lender lender = request.lender();
        SearchContext context = new SearchContext(task, lender == null ? null : borrowViews(lender, request.targets()));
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

    void retainAsScroll(SearchContext context) {
        context.retainViews(budget);
    }

    /** Throws status 429 if {@code maxCount} points in time are open. */
    synchronized void retainAsPointInTime(SearchContext context, Duration keepAlive, int maxCount) {
        if (contexts.values().stream().filter(other -> other.isPointInTime).count() >= maxCount) {
            throw StoreException.ofOverload("this node has [" + maxCount
                    + "] open points in time, the limit of [search.max_open_scroll_context]");
        }
        context.retainViews(budget);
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

    /** The caller must release its reference. */
    SearchContext acquireContext(long contextId, SearchTask task) {
        SearchContext context = contexts.get(contextId);
        if (context == null || !context.tryAcquire(task)) {
            throw createMissingError(contextId);
        }
        return context;
    }

    void removeContext(long contextId) {
        SearchContext context = contexts.remove(contextId);
        if (context != null) {
            context.cancelTask();
            context.releaseReference();
        }
    }

    SearchTask createTask(Duration timeout) {
        return new SearchTask(budget, timeout);
    }

    void removeExpiredContexts() {
        removeContexts(SearchContext::isExpired);
    }

    /** Keeps the views of deleted indices from retaining their documents. */
    void releaseHistories(Collection<Long> deletedIndexIds) {
        contexts.values().stream()
                .flatMap(context -> context.viewsByShardIndex.values().stream())
                .filter(view -> deletedIndexIds.contains(view.index().indexId()))
                .forEach(view -> view.history().close());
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
