package io.seqstore.transport;

import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A received message or request. Any thread may respond, once. */
public final class InboundMessage {
    private final NodeAddress sender;
    private final Frame.Kind kind;
    private final int messageType;
    private final long correlationId;
    private final WireReader payload;
    private final Consumer<Frame> responseSink;

    InboundMessage(NodeAddress sender, Frame frame, Consumer<Frame> responseSink) {
        this.sender = sender;
        this.kind = frame.kind();
        this.messageType = frame.messageType();
        this.correlationId = frame.correlationId();
        this.payload = frame.openPayload();
        this.responseSink = responseSink;
    }

    /** Returns the name of the sending node. */
    public String getSender() {
        return sender.name();
    }

    public Endpoint getSenderEndpoint() {
        return sender.endpoint();
    }

    public int getMessageType() {
        return messageType;
    }

    /** Returns the payload. Its array is never reused, so decoded values may share it. */
    public WireReader getPayload() {
        return payload;
    }

    /**
     * Takes ownership of {@code response}. It has no effect for a one-way message. If the connection's queue is full,
     * the sender gets status 429 in place of a large response, so that status does not imply that the request had no effect.
     */
    public void respond(WireWriter response) {
        if (response.getLength() > Frame.MAX_PAYLOAD_BYTES) {
            respondWithFailure(StoreException.ofIllegalArgument("the response has [" + response.getLength()
                    + "] bytes, above the limit of [" + Frame.MAX_PAYLOAD_BYTES + "]; request less at once"));
        } else {
            sendResponse(new Frame(Frame.Kind.RESPONSE, messageType, correlationId, response));
        }
    }

    /** Fails the sender's future with {@code StoreException.from(failure)}. */
    public void respondWithFailure(Throwable failure) {
        sendResponse(Frame.ofFailure(messageType, correlationId, StoreException.from(failure)));
    }

    /** Responds with the outcome of {@code response}. */
    public void respondWhenComplete(CompletableFuture<WireWriter> response) {
        response.thenAccept(this::respond).whenComplete((ignored, failure) -> {
            if (failure != null) {
                respondWithFailure(failure);
            }
        });
    }

    private void sendResponse(Frame response) {
        if (kind == Frame.Kind.REQUEST) {
            responseSink.accept(response);
        }
    }
}
