package io.seqstore.controller.port;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The CONTROL lane of the transport. Handlers and futures may run on any thread, and must not block. Thread-safe. */
public interface Messenger {
    @FunctionalInterface
    interface Handler {
        /** Returns the response, which is discarded for a one-way message. */
        CompletableFuture<WireWriter> handleMessage(NodeAddress sender, WireReader payload);
    }

    /** Returns the empty response. */
    static CompletableFuture<WireWriter> acknowledge() {
        return CompletableFuture.completedFuture(new WireWriter(0));
    }

    /** Returns the loop of the sockets, on which a message costs no further wake-up. Its tasks must not block. */
    EventLoop getIoLoop();

    void registerHandler(int messageType, Handler handler);

    void send(NodeAddress destination, int messageType, WireWriter payload);

    CompletableFuture<WireReader> request(
            NodeAddress destination, int messageType, WireWriter payload, Duration timeout);
}
