package io.seqstore.transport;

/** Handles one message type on an I/O thread, so it must not block. An exception becomes the response to a request. */
@FunctionalInterface
public interface MessageHandler {
    void handleMessage(InboundMessage message);
}
