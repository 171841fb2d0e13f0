package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import io.seqstore.search.query.SearchTask;
import java.time.Duration;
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
    SearchContext createContext(long contextId, SearchTask task) {
        if (contexts.size() >= maxContextCount) {
            throw StoreException.ofOverload(
                    "this node has [" + maxContextCount + "] open searches and scrolls, which is its limit");
        }
        SearchContext context = new SearchContext(task);
        contexts.put(contextId, context);
        return context;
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
