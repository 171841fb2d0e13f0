package io.seqstore.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection that a peer opened. It starts on the control thread, and moves to a shared one unless its lane is CONTROL. */
final class InboundConnection extends Connection {
    private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);
    private static final long PONG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Transport transport;
    private @Nullable Handshake peer;
    private boolean refused;
    private boolean assignedToEventLoop;
    private long lastPongNanos = System.nanoTime();

    InboundConnection(Transport transport) {
        this.transport = transport;
    }

    @Override
    int getMaxPayloadBytes() {
        return peer == null ? Handshake.MAX_BYTES : Frame.MAX_PAYLOAD_BYTES;
    }

    @Override
    boolean isDiscardingInput() {
        return refused;
    }

    @Override
    void handleFrame(ChannelHandlerContext context, Frame frame) {

        if (peer == null) {
            acceptHandshake(context, Handshake.readFrom(frame.openPayload()));
            return;
        }
        switch (frame.kind()) {
            case MESSAGE, REQUEST -> transport.dispatchMessage(new InboundMessage(peer, frame, this::sendFrame));
            case PING -> sendFrame(Frame.PONG);
            default -> throw new CorruptDataException("unexpected frame kind=" + frame.kind() + " from " + peer);
        }
    }

    /** A ping can wait behind megabytes of data on a slow link, so any received bytes also cause a periodic pong. */
    @Override
    void onBytesRead() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastPongNanos > PONG_INTERVAL_NANOS) {
            lastPongNanos = nowNanos;
            sendFrame(Frame.PONG);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (peer == null || assignedToEventLoop) {
            return;
        }
        assignedToEventLoop = true;
        Channel channel = context.channel();
        if (peer.lane() == Lane.CONTROL) {
            startWriting(channel);
            return;
        }
        EventLoopGroup group = transport.getLaneGroup(peer.lane());
        channel.deregister()
                .addListener(deregistered -> group.register(channel).addListener(registered -> {
                    if (registered.isSuccess()) {
                        startWriting(channel);
                    }
                }));
    }

    private void acceptHandshake(ChannelHandlerContext context, Handshake handshake) {
        Handshake local = transport.createHandshake(handshake.sender().name(), handshake.lane());
        boolean isIntendedReceiver = local.sender().name().equals(handshake.receiverName());
        if (local.isSameCluster(handshake) && isIntendedReceiver) {
            peer = handshake;
            context.channel()
                    .closeFuture()
                    .addListener(closed -> transport.reportDisconnection(
                            new Disconnection(handshake.sender(), handshake.lane(), true)));
            return;
        }
        refused = true;
        String reason = local + " refuses " + handshake
                + (isIntendedReceiver
                        ? ""
                        : ", which expected node [" + handshake.receiverName() + "] at this address");
        LOG.warn(reason);
        enqueueFrame(new Frame(Frame.Kind.REFUSAL, 0, 0, new WireWriter().writeString(reason)));
        startWriting(context.channel());
        context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    /** A response that finds the queue full is discarded, and its request times out. */
    private void sendFrame(Frame frame) {
        Handshake destination = peer;
        if (destination != null && !Transport.shouldDropFrame(destination.sender(), destination.lane(), frame)) {
            enqueueFrame(frame);
        }
    }
}
