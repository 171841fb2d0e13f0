package io.seqstore.node.search;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageHandler;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The messages of a search, which all use the SEARCH lane. */
enum SearchMessage {
    QUERY(MessageTypes.QUERY),
    FETCH(MessageTypes.FETCH),
    RELEASE_CONTEXT(MessageTypes.RELEASE_CONTEXT),
    LIST_FIELDS(MessageTypes.LIST_FIELDS),
    INVALIDATE_VIEWS(MessageTypes.INVALIDATE_VIEWS),
    RENEW_VIEWS(MessageTypes.RENEW_VIEWS),
    CONTINUE_SCROLL(MessageTypes.CONTINUE_SCROLL),
    CLEAR_SCROLL(MessageTypes.CLEAR_SCROLL),
    LIST_SCROLL_INDICES(MessageTypes.LIST_SCROLL_INDICES),
    REPORT_LOST_PAGE(MessageTypes.REPORT_LOST_PAGE),
    OPEN_POINT_IN_TIME(MessageTypes.OPEN_POINT_IN_TIME),
    CLOSE_POINT_IN_TIME(MessageTypes.CLOSE_POINT_IN_TIME),
    READ_SOURCES(MessageTypes.READ_SOURCES),
    FIND_SEQ_NOS(MessageTypes.FIND_SEQ_NOS),
    CLOSE_ALL_POINTS_IN_TIME(MessageTypes.CLOSE_ALL_POINTS_IN_TIME),
    RENEW_POINT_IN_TIME(MessageTypes.RENEW_POINT_IN_TIME),
    READ_BATCH(MessageTypes.READ_BATCH);

    private final int messageType;

    SearchMessage(int messageType) {
        this.messageType = messageType;
    }

    void registerHandler(Peers peers, MessageHandler handler) {
        peers.getTransport().registerHandler(messageType, handler);
    }

    void sendMessage(Peers peers, String nodeName, WireWriter payload) {
        peers.sendMessage(nodeName, Lane.SEARCH, messageType, payload);
    }

    CompletableFuture<WireReader> sendRequest(Peers peers, String nodeName, WireWriter payload, Duration timeout) {
        return peers.sendRequest(nodeName, Lane.SEARCH, messageType, payload, timeout);
    }
}
