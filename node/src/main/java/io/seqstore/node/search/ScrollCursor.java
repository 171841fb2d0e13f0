package io.seqstore.node.search;

import io.seqstore.common.StoreException;

/**
 * Selects the page for each request of one scroll. An id names its page, so a retry returns the same page. The first id
 * is the exception: Elasticsearch never changes a scroll's id, so some clients send it for every page. It selects the next
 * page unless the last one was reported as lost. Thread-safe.
 */
final class ScrollCursor {
    private long pageIndex;
    private long lastRequestId;
    private boolean isPageLost;
    private boolean hasReusedFirstId;
    private boolean hasUsedLaterId;
    private boolean hasReturnedHits;

    /** Returns the index of the last selected page or of its successor. Throws status 409 if the client may have missed a page. */
    synchronized long selectPage(ScrollId id, long requestId) {
        if (id.isFirst() && !hasUsedLaterId) {
            pageIndex += isPageLost ? 0 : 1;
            hasReusedFirstId = pageIndex > id.pageIndex();
        } else if (hasReusedFirstId) {
            throw createSkipError(id);
        } else if (id.pageIndex() == pageIndex || id.pageIndex() == pageIndex + 1) {
            pageIndex = id.pageIndex();
            hasUsedLaterId = true;
        } else {
            throw createConflict(id, "is at page [" + pageIndex + "]; send the [_scroll_id] of the latest response");
        }
        lastRequestId = requestId;
        isPageLost = false;
        return pageIndex;
    }

    /** Throws status 409 instead of the empty page that would end the scroll, if the client may have missed hits. */
    synchronized void checkPage(ScrollId id, boolean hasHits) {
        if (!hasHits && hasReturnedHits && hasReusedFirstId) {
            throw createSkipError(id);
        }
        hasReturnedHits |= hasHits;
    }

    /** Records that a request's page did not reach the client. Returns false if that is not the latest request. */
    synchronized boolean recordLostPage(long requestId) {
        isPageLost |= requestId == lastRequestId;
        return requestId == lastRequestId;
    }

    private static StoreException createSkipError(ScrollId id) {
        return createConflict(
                id,
                "may have skipped a page, because its first [scroll_id] was sent more than once;"
                        + " open a new scroll, and send the [_scroll_id] of the latest response for each page");
    }

    static StoreException createConflict(ScrollId id, String reason) {
        return new StoreException(409, "illegal_state_exception", "scroll [" + id + "] " + reason);
    }
}
