package io.seqstore.controller.server;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.port.Messenger;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The ports on a real thread and transport. */
public record ProcessPorts(ScheduledExecutorService executor, Transport transport) implements EventLoop, Messenger {
    @Override
    public void execute(Runnable task) {
        executor.execute(task);
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        executor.schedule(() -> execute(task), delayMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public void registerHandler(int messageType, Handler handler) {
        transport.registerHandler(
                messageType,
                message -> message.respondWhenComplete(handler.handleMessage(
                        new NodeAddress(message.getSender(), message.getSenderEndpoint()), message.getPayload())));
    }

    @Override
    public void send(NodeAddress destination, int messageType, WireWriter payload) {
        transport.send(destination, Lane.CONTROL, messageType, payload);
    }

    @Override
    public CompletableFuture<WireReader> request(
            NodeAddress destination, int messageType, WireWriter payload, Duration timeout) {
        return transport.request(destination, Lane.CONTROL, messageType, payload, timeout);
    }
}
