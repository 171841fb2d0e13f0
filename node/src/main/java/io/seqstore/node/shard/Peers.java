package io.seqstore.node.shard;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The current metadata, and messaging by node name. Thread-safe. */
public final class Peers {
    private final String localNodeName;
    private final Transport transport;
    private final Supplier<ClusterMetadata> metadataSupplier;

    public Peers(String localNodeName, Transport transport, Supplier<ClusterMetadata> metadataSupplier) {
        this.localNodeName = localNodeName;
        this.transport = transport;
        this.metadataSupplier = metadataSupplier;
    }

    public String getLocalNodeName() {
        return localNodeName;
    }

    public ClusterMetadata getMetadata() {
        return metadataSupplier.get();
    }

    public Transport getTransport() {
        return transport;
    }

    public boolean isReachable(String nodeName) {
        NodeMetadata node = getMetadata().findNode(nodeName);
        return node != null && node.isReachable();
    }

    /** Registers a handler that answers each request with the outcome of a future. */
    public void registerHandler(int messageType, Function<WireReader, CompletableFuture<WireWriter>> handler) {
        transport.registerHandler(
                messageType, message -> message.respondWhenComplete(handler.apply(message.getPayload())));
    }

    public void sendMessage(String nodeName, Lane lane, int messageType, WireWriter payload) {
        NodeMetadata node = getMetadata().findNode(nodeName);
        if (node != null) {
            transport.send(node.getAddress(), lane, messageType, payload);
        }
    }

    public CompletableFuture<WireReader> sendRequest(
            String nodeName, Lane lane, int messageType, WireWriter payload, Duration timeout) {
        NodeMetadata node = getMetadata().findNode(nodeName);
        return node == null
                ? CompletableFuture.failedFuture(
                        StoreException.ofUnavailableShard("node [" + nodeName + "] is not registered"))
                : transport.request(node.getAddress(), lane, messageType, payload, timeout);
    }
}
