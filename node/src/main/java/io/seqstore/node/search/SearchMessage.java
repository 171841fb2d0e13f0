package io.seqstore.node.search;

/** The transport messages of search. New constants must be appended. */
enum SearchMessage {
    QUERY,
    FETCH,
    RELEASE_CONTEXT,
    LIST_FIELDS,
    INVALIDATE_VIEWS,
    RENEW_VIEWS,
    CONTINUE_SCROLL,
    CLEAR_SCROLL,
    LIST_SCROLL_INDICES;

    private static final int FIRST_MESSAGE_TYPE = 100;

    int getMessageType() {
        return FIRST_MESSAGE_TYPE + ordinal();
    }
}
