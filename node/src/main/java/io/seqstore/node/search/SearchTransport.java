package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageHandler;
import io.seqstore.transport.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sends search messages to nodes by name. */
record SearchTransport(Transport transport, Supplier<ClusterMetadata> metadataSupplier, String localNodeName) {
    ClusterMetadata getMetadata() {
        return metadataSupplier.get();
    }

    void registerHandler(SearchMessage message, MessageHandler handler) {
        transport.registerHandler(message.getMessageType(), handler);
    }

    boolean isReachable(String nodeName) {
        NodeMetadata node = getMetadata().findNode(nodeName);
        return node != null && node.isReachable();
    }

    static StoreException createUnreachableError(String nodeName) {
        return StoreException.ofUnavailableShard("node [" + nodeName + "] is not reachable");
    }

    CompletableFuture<WireReader> sendRequest(
            String nodeName, SearchMessage message, WireWriter payload, Duration timeout) {
        NodeMetadata node = getMetadata().findNode(nodeName);
        return node == null
                ? CompletableFuture.failedFuture(createUnreachableError(nodeName))
                : transport.request(node.transportEndpoint(), Lane.SEARCH, message.getMessageType(), payload, timeout);
    }

    /** Cancels the work of a context and releases its views. If the message is lost, the context expires. */
    void releaseContext(String nodeName, long contextId) {
        NodeMetadata node = getMetadata().findNode(nodeName);
        if (node != null) {
            transport.send(
                    node.transportEndpoint(),
                    Lane.SEARCH,
                    SearchMessage.RELEASE_CONTEXT.getMessageType(),
                    new WireWriter(Long.BYTES).writeLong(contextId));
        }
    }
}
