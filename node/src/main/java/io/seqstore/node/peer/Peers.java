package io.seqstore.node.peer;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.RequestRelay.Header;
import io.seqstore.replication.health.RouteTable;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.Transport;
import io.seqstore.transport.TransportException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The current metadata, and messaging by node name, through a relay if {@link SilenceMonitor} has set one. Thread-safe. */
public final class Peers {
    private final String localNodeName;
    private final Transport transport;
    private final Supplier<ClusterMetadata> metadataSupplier;
    private final RouteTable routes = new RouteTable();

    public Peers(String localNodeName, Transport transport, Supplier<ClusterMetadata> metadataSupplier) {
        this.localNodeName = localNodeName;
        this.transport = transport;
        this.metadataSupplier = metadataSupplier;
        transport.setMetadataSupplier(metadataSupplier);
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

    /** Returns whether the node has stopped answering this one, although the controllers reach it. */
    public boolean isSilent(String nodeName) {
        return routes.isSilent(nodeName);
    }

    public RouteTable getRoutes() {
        return routes;
    }

    /** Registers a handler that answers each request with the outcome of a future. */
    public void registerHandler(int messageType, Function<WireReader, CompletableFuture<WireWriter>> handler) {
        transport.registerHandler(
                messageType, message -> message.respondWhenComplete(handler.apply(message.getPayload())));
    }

    /** A relay hides the sender, so a relayed frame names it. A node of a release before 0.5.0 gets its frames only directly. */
    public void sendReplicationFrame(String nodeName, Lane lane, WireWriter frame) {
        String relayNode = findRelay(nodeName, lane);
        if (relayNode != null
                && FeatureLevels.isSupportedByNode(getMetadata(), nodeName, Release.FEATURE_LEVEL_0_5_0)) {
            WireWriter namedFrame =
                    new WireWriter().writeString(localNodeName).writeRawBytes(frame.getBuffer(), 0, frame.getLength());
            sendMessage(nodeName, relayNode, lane, MessageTypes.RELAYED_REPLICATION, namedFrame);
        } else {
            sendMessage(nodeName, null, lane, MessageTypes.REPLICATION, frame);
        }
    }

    public void sendMessage(String nodeName, Lane lane, int messageType, WireWriter payload) {
        sendMessage(nodeName, findRelay(nodeName, lane), lane, messageType, payload);
    }

    private void sendMessage(
            String nodeName, @Nullable String relayNode, Lane lane, int messageType, WireWriter payload) {
        NodeMetadata node = getMetadata().findNode(relayNode == null ? nodeName : relayNode);
        if (node != null && relayNode == null) {
            transport.send(node.getAddress(), lane, messageType, payload);
        } else if (node != null) {
            transport.send(
                    node.getAddress(),
                    lane,
                    MessageTypes.RELAY,
                    Header.ofMessage(nodeName, lane, messageType).wrapPayload(payload));
        }
    }

    public CompletableFuture<WireReader> sendRequest(
            String nodeName, Lane lane, int messageType, WireWriter payload, Duration timeout) {
        String relayNode = findRelay(nodeName, lane);
        if (relayNode == null) {
            return sendDirectRequest(nodeName, lane, messageType, payload, timeout);
        }
        WireWriter relayed =
                Header.ofRequest(nodeName, lane, messageType, timeout).wrapPayload(payload);
        return RequestRelay.unwrapResponse(sendDirectRequest(relayNode, lane, MessageTypes.RELAY, relayed, timeout));
    }

    /** As {@link #sendRequest}. If the request fails on a direct link that has been found broken meanwhile, it is sent again through the relay. */
    public CompletableFuture<WireReader> sendIdempotentRequest(
            String nodeName, Lane lane, int messageType, Supplier<WireWriter> encoder, Duration timeout) {
        boolean wasDirect = findRelay(nodeName, lane) == null;
        return sendRequest(nodeName, lane, messageType, encoder.get(), timeout)
                .exceptionallyCompose(failure -> wasDirect && findRelay(nodeName, lane) != null
                        ? sendRequest(nodeName, lane, messageType, encoder.get(), timeout)
                        : CompletableFuture.failedFuture(failure));
    }

    /** See {@link Transport#requestWithLowPriority}. */
    public CompletableFuture<WireReader> sendRequestWithLowPriority(
            String nodeName,
            Lane lane,
            int messageType,
            Supplier<WireWriter> encoder,
            Duration maxQueueTime,
            Duration timeout) {
        String relayNode = findRelay(nodeName, lane);
        if (relayNode == null) {
            return callNode(
                    nodeName,
                    address -> transport.requestWithLowPriority(
                            address, lane, messageType, encoder, maxQueueTime, timeout));
        }
        // Each of the two send queues gets half of the time.
        Duration queueTime = maxQueueTime.dividedBy(2);
        var header =
                new Header(RequestRelay.Kind.LOW_PRIORITY_REQUEST, nodeName, lane, messageType, queueTime, timeout);
        return RequestRelay.unwrapResponse(callNode(
                relayNode,
                address -> transport.requestWithLowPriority(
                        address,
                        lane,
                        MessageTypes.RELAY,
                        () -> header.wrapPayload(encoder.get()),
                        queueTime,
                        timeout)));
    }

    CompletableFuture<WireReader> sendDirectRequest(
            String nodeName, Lane lane, int messageType, WireWriter payload, Duration timeout) {
        return callNode(nodeName, address -> transport.request(address, lane, messageType, payload, timeout));
    }

    /** Returns the result of {@code request}, or a failure if the node has no address. */
    CompletableFuture<WireReader> callNode(
            String nodeName, Function<NodeAddress, CompletableFuture<WireReader>> request) {
        NodeMetadata node = getMetadata().findNode(nodeName);
        return node == null
                ? CompletableFuture.failedFuture(TransportException.ofUndelivered(
                        StoreException.ofUnavailableShard("node [" + nodeName + "] is not registered")))
                : request.apply(node.getAddress());
    }

    /** The CONTROL lane measures the direct link. */
    private @Nullable String findRelay(String nodeName, Lane lane) {
        return lane == Lane.CONTROL ? null : routes.findRelay(nodeName);
    }
}
