package io.seqstore.node.peer;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.Transport;
import io.seqstore.transport.TransportException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Forwards the requests of a node that is cut off from their receiver. It sends each one once, unchanged and directly, so a
 * relayed request is delivered at most once like any other. The receiver sees the relay as the sender. Thread-safe.
 */
final class RequestRelay {
    private static final int REQUEST_OVERHEAD_BYTES = 1024;

    /** The method of {@link Transport} that forwards a payload. */
    enum Kind {
        MESSAGE,
        REQUEST,
        LOW_PRIORITY_REQUEST
    }

    /** Precedes the relayed payload. */
    record Header(Kind kind, String nodeName, Lane lane, int messageType, Duration maxQueueTime, Duration timeout) {
        static Header ofMessage(String nodeName, Lane lane, int messageType) {
            return new Header(Kind.MESSAGE, nodeName, lane, messageType, Duration.ZERO, Duration.ZERO);
        }

        static Header ofRequest(String nodeName, Lane lane, int messageType, Duration timeout) {
            return new Header(Kind.REQUEST, nodeName, lane, messageType, Duration.ZERO, timeout);
        }

        WireWriter wrapPayload(WireWriter payload) {
            return new WireWriter()
                    .writeRecord(fields -> fields.writeEnum(kind)
                            .writeString(nodeName)
                            .writeEnum(lane)
                            .writeVarInt(messageType)
                            .writeSignedVarLong(maxQueueTime.toMillis())
                            .writeSignedVarLong(timeout.toMillis()))
                    .writeRawBytes(payload.getBuffer(), 0, payload.getLength());
        }

        private static Header readFrom(WireReader reader) {
            return reader.readRecord(fields -> new Header(
                    fields.readEnum(Kind.values()),
                    fields.readString(),
                    fields.readEnum(Lane.values()),
                    fields.readVarInt(),
                    Duration.ofMillis(fields.readSignedVarLong()),
                    Duration.ofMillis(fields.readSignedVarLong())));
        }
    }

    private final Peers peers;
    private final long maxPendingBytes;
    private final AtomicLong pendingBytes = new AtomicLong();

    /** A request is accepted while less than {@code maxPendingBytes} await a response, so one request may exceed it. */
    RequestRelay(Peers peers, long maxPendingBytes) {
        this.peers = peers;
        this.maxPendingBytes = maxPendingBytes;
    }

    /** Returns the receiver's response. Completing or cancelling the result withdraws a request that has not left this node. */
    static CompletableFuture<WireReader> unwrapResponse(CompletableFuture<WireReader> relayResponse) {
        CompletableFuture<WireReader> response = relayResponse.thenApply(reader -> {
            if (!reader.readBoolean()) {
                throw TransportException.ofUndelivered(reader.readException());
            }
            return reader;
        });
        response.whenComplete((_, _) -> relayResponse.cancel(false));
        return response;
    }

    void registerHandler() {
        peers.registerHandler(MessageTypes.RELAY, this::handleRequest);
    }

    /** The response starts with whether the request was delivered. If that is unknown, it is a failure. */
    private CompletableFuture<WireWriter> handleRequest(WireReader reader) {
        Header header = Header.readFrom(reader);
        long byteCount = REQUEST_OVERHEAD_BYTES + (long) reader.getRemainingBytes();
        // Pending writes wait for the messages of replication, which are bounded by their connection. Pings keep the
        // route.
        boolean isExempt = header.kind() == Kind.MESSAGE || header.messageType() == MessageTypes.PING;
        CompletableFuture<WireReader> response = pendingBytes.getAndAdd(byteCount) < maxPendingBytes || isExempt
                ? peers.callNode(header.nodeName(), address -> forwardPayload(address, header, reader))
                : CompletableFuture.failedFuture(
                        TransportException.ofUndelivered(StoreException.ofOverload("node [" + peers.getLocalNodeName()
                                + "] relays requests of over maxPendingBytes=" + maxPendingBytes + "; retry later")));
        return response.handle((payload, failure) -> {
            pendingBytes.addAndGet(-byteCount);
            if (failure == null) {
                return copyRemainingBytes(payload, new WireWriter().writeBoolean(true));
            }
            StoreException cause = StoreException.from(failure);
            if (cause instanceof TransportException transportFailure && !transportFailure.isPossiblyDelivered()) {
                return new WireWriter().writeBoolean(false).writeException(cause);
            }
            throw cause;
        });
    }

    private CompletableFuture<WireReader> forwardPayload(NodeAddress destination, Header header, WireReader reader) {
        Transport transport = peers.getTransport();
        WireWriter payload = copyRemainingBytes(reader, new WireWriter(reader.getRemainingBytes()));
        return switch (header.kind()) {
            case MESSAGE -> {
                transport.send(destination, header.lane(), header.messageType(), payload);
                yield CompletableFuture.completedFuture(reader);
            }
            case REQUEST ->
                transport.request(destination, header.lane(), header.messageType(), payload, header.timeout());
            case LOW_PRIORITY_REQUEST ->
                transport.requestWithLowPriority(
                        destination,
                        header.lane(),
                        header.messageType(),
                        () -> payload,
                        header.maxQueueTime(),
                        header.timeout());
        };
    }

    private static WireWriter copyRemainingBytes(WireReader reader, WireWriter writer) {
        int byteCount = reader.getRemainingBytes();
        return writer.writeRawBytes(reader.getBuffer(), reader.skipBytes(byteCount), byteCount);
    }
}
