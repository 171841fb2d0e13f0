package io.seqstore.node.search;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.Peers;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageHandler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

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
    LIST_SCROLL_INDICES,
    REPORT_LOST_PAGE,
    OPEN_POINT_IN_TIME,
    CLOSE_POINT_IN_TIME,
    READ_SOURCES,
    FIND_SEQ_NOS,
    CLOSE_ALL_POINTS_IN_TIME,
    RENEW_POINT_IN_TIME,
    READ_BATCH;

    private static final int FIRST_MESSAGE_TYPE = 100;

    void registerHandler(Peers peers, MessageHandler handler) {
        peers.getTransport().registerHandler(getMessageType(), handler);
    }

    void sendMessage(Peers peers, String nodeName, WireWriter payload) {
        peers.sendMessage(nodeName, Lane.SEARCH, getMessageType(), payload);
    }

    CompletableFuture<WireReader> sendRequest(Peers peers, String nodeName, WireWriter payload, Duration timeout) {
        return peers.sendRequest(nodeName, Lane.SEARCH, getMessageType(), payload, timeout);
    }

    private int getMessageType() {
        return FIRST_MESSAGE_TYPE + ordinal();
    }
}
