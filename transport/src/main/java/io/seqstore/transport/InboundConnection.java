package io.seqstore.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A connection that a peer opened. It starts on the control thread, and moves to a shared one unless its lane is CONTROL. */
final class InboundConnection extends Connection {
    private static final int HANDSHAKE_TIMEOUT_SECONDS = 10;
    private static final long PONG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int MAX_SMALL_FRAME_BYTES = 64 * 1024;

    private final Transport transport;
    private final Channel channel;
    private final PendingHandshakes pendingHandshakes;
    /** The bytes that were queued since the queue last had room. */
    private final AtomicLong overflowBytes = new AtomicLong();

    /** The messages that were read before the move to the lane's thread. A slow handler would delay heartbeats on the control thread. */
    private final Queue<InboundMessage> earlyMessages = new ArrayDeque<>();

    private volatile @Nullable Handshake peer;
    private boolean refused;
    private boolean assignedToEventLoop;
    private boolean hasUnansweredBytes;
    private long unansweredSinceNanos;

    InboundConnection(Transport transport, Channel channel, PendingHandshakes pendingHandshakes) {
        this.pendingHandshakes = pendingHandshakes;
        this.transport = transport;
        this.channel = channel;
    }

    /** The timeout also covers the TLS handshake, and a refused peer that stays connected. */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Runnable closeUnlessAccepted = () -> {
            if (peer == null) {
                channel.close();
            }
        };
        Future<?> timer =
                channel.eventLoop().schedule(closeUnlessAccepted, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> timer.cancel(false));
        pendingHandshakes.addChannel(channel);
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
        Handshake sender = peer;
        if (sender == null) {
            acceptHandshake(context, Handshake.readFrom(frame.openPayload()));
            return;
        }
        if (transport.isForeign(sender)) {
            // It was accepted before this node knew its cluster. The next handshake gets the reason.
            refused = true;
            channel.close();
            return;
        }
        switch (frame.kind()) {
            case MESSAGE, REQUEST -> {
                InboundMessage message = new InboundMessage(sender.sender(), frame, this::sendFrame);
                if (sender.lane() == Lane.CONTROL || hasStartedWriting()) {
                    transport.dispatchMessage(message);
                } else {
                    earlyMessages.add(message);
                }
            }
            case PING -> sendFrame(Frame.PONG);
            default -> throw new CorruptDataException("unexpected frame kind=" + frame.kind() + " from " + sender);
        }
    }

    /** A ping can wait behind megabytes of data on a slow link, so bytes that draw no other frame cause a periodic pong. */
    @Override
    void onBytesRead() {
        long nowNanos = System.nanoTime();
        if (!hasUnansweredBytes) {
            hasUnansweredBytes = true;
            unansweredSinceNanos = nowNanos;
        } else if (nowNanos - unansweredSinceNanos > PONG_INTERVAL_NANOS) {
            unansweredSinceNanos = nowNanos;
            sendFrame(Frame.PONG);
        }
    }

    @Override
    void onFramesWritten(Channel writtenChannel) {
        hasUnansweredBytes = false;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        Handshake sender = peer;
        if (sender == null || assignedToEventLoop) {
            return;
        }
        assignedToEventLoop = true;
        if (sender.lane() == Lane.CONTROL) {
            startWriting(channel);
            return;
        }
        EventLoopGroup group = transport.getLaneGroup(sender.lane());
        channel.deregister()
                .addListener(deregistered -> group.register(channel).addListener(registered -> {
                    if (registered.isSuccess()) {
                        startWriting(channel);
                        while (!earlyMessages.isEmpty()) {
                            transport.dispatchMessage(earlyMessages.remove());
                        }
                    }
                }));
    }

    private void acceptHandshake(ChannelHandlerContext context, Handshake handshake) {
        String reason = transport
                .createHandshake(handshake.sender().name(), handshake.lane())
                .findRefusalReason(handshake);
        if (reason == null) {
            peer = handshake;
            pendingHandshakes.removeChannel(channel);
            context.channel()
                    .closeFuture()
                    .addListener(closed -> transport.reportDisconnection(
                            new Disconnection(handshake.sender(), handshake.lane(), true)));
            return;
        }
        // The peer closes the connection, or else the handshake timeout does. A close with unread input would reset it,
        // and the peer could lose the reason.
        refused = true;
        transport.getRefusalLog().logRefusal(reason);
        enqueueFrame(new Frame(Frame.Kind.REFUSAL, 0, 0, new WireWriter().writeString(reason)));
        startWriting(context.channel());
    }

    /**
     * Never discards a response silently. A full queue still accepts small frames, and replaces a large response with a
     * status 429 failure. A peer that lets the queue grow far beyond its limit loses the connection, and with it its requests.
     */
    private void sendFrame(Frame frame) {
        Handshake destination = peer;
        if (destination == null
                || Transport.shouldDropFrame(destination.sender(), destination.lane(), frame.messageType())) {
            return;
        }
        if (enqueueFrame(frame)) {
            overflowBytes.set(0);
            return;
        }
        Frame smallFrame = frame.length() <= MAX_SMALL_FRAME_BYTES
                ? frame
                : Frame.ofFailure(
                        frame.messageType(),
                        frame.correlationId(),
                        StoreException.ofOverload(
                                "node [" + destination.receiverName() + "] cannot queue a response of ["
                                        + frame.length() + "] bytes, because [" + getQueuedBytes()
                                        + "] bytes wait to be sent to node ["
                                        + destination.sender().name() + "]"));
        if (overflowBytes.addAndGet(smallFrame.getEncodedLength()) <= MAX_QUEUED_BYTES) {
            forceEnqueueFrame(smallFrame);
        } else {
            channel.close();
        }
    }
}
