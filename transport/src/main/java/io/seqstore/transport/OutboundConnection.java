package io.seqstore.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.concurrent.ScheduledFuture;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.NodeAddress;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection that this node opened. If written frames draw no bytes from the peer, it pings and finally closes: after a
 * partition, TCP's retransmission backoff would otherwise keep it unusable for minutes. An idle connection sends nothing.
 */
final class OutboundConnection extends Connection {
    /** Checks are one second apart. They are counted, not timed, so a pause of this process closes nothing. */
    private static final int MAX_UNANSWERED_CHECKS = 8;

    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A check runs at the nearest multiple of this, so that hundreds of connections share a few wake-ups. */
    private static final long CHECK_GRID_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final PendingRequests pendingRequests = new PendingRequests();
    private final RefusalLog refusalLog;
    private final Runnable silenceListener;
    private final Consumer<Frame> replyHandler;
    private volatile long lastReadNanos = System.nanoTime() - TimeUnit.DAYS.toNanos(1);
    private volatile boolean closed;
    private volatile boolean refused;
    private volatile String closeReason = "connection closed";
    private @Nullable ScheduledFuture<?> livenessTimer;
    private boolean awaitingBytes;
    private long awaitingSinceNanos;
    private int unansweredCheckCount;

    OutboundConnection(RefusalLog refusalLog, Runnable silenceListener, Consumer<Frame> replyHandler) {
        this.replyHandler = replyHandler;
        this.silenceListener = silenceListener;
        this.refusalLog = refusalLog;
    }

    PendingRequests getPendingRequests() {
        return pendingRequests;
    }

    @Override
    void handleFrame(ChannelHandlerContext context, Frame frame) {
        switch (frame.kind()) {
            case RESPONSE, FAILURE -> pendingRequests.completeRequest(frame);
            case MESSAGE -> replyHandler.accept(frame); // Only release 0.4.0 answers a one-way message here.
            case PONG -> {}
            case REFUSAL -> {
                refused = true;
                closeReason = frame.openPayload().readString();
                refusalLog.logRefusal(closeReason);
                context.close();
            }
            default -> throw new CorruptDataException("unexpected frame kind=" + frame.kind());
        }
    }

    @Override
    void onBytesRead() {
        lastReadNanos = System.nanoTime();
        awaitingBytes = false;
        unansweredCheckCount = 0;
    }

    @Override
    void onFramesWritten(Channel channel) {
        if (!awaitingBytes) {
            awaitingBytes = true;
            awaitingSinceNanos = System.nanoTime();
        }
        if (livenessTimer == null) {
            long offsetNanos =
                    Math.floorMod(System.nanoTime() + CHECK_GRID_NANOS / 2, CHECK_GRID_NANOS) - CHECK_GRID_NANOS / 2;
            livenessTimer = channel.eventLoop()
                    .schedule(() -> checkLiveness(channel), CHECK_INTERVAL_NANOS - offsetNanos, TimeUnit.NANOSECONDS);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        setCloseReason(cause);
        super.exceptionCaught(context, cause);
    }

    void setCloseReason(Throwable cause) {
        if (!refused) {
            closeReason = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
        }
    }

    void markClosed() {
        closed = true;
    }

    /** The closing thread and every requesting thread call this, so a request that races with the close also fails. */
    void failRequestsIfClosed(NodeAddress destination) {
        if (closed) {
            failRequests(destination, closeReason);
        }
    }

    void failRequests(NodeAddress destination, String reason) {
        pendingRequests.failAll(new TransportException(
                "no response from " + destination + ": " + reason, (hasStartedWriting() && !refused) || !closed));
    }

    boolean hasReadSince(long nanos) {
        return lastReadNanos - nanos > 0 && !refused;
    }

    /** Runs on the event loop, also while the channel is still connecting. */
    void reportIfSilent() {
        // One-way messages draw no answer, so only the ping of the previous check shows their silence.
        boolean isAnswerDue = !pendingRequests.isEmpty() || unansweredCheckCount > 1;
        boolean isSilent = awaitingBytes && System.nanoTime() - awaitingSinceNanos >= SILENCE_NANOS;
        if (hasStartedWriting() ? isAnswerDue && isSilent : !closed) {
            silenceListener.run();
        }
    }

    private void checkLiveness(Channel channel) {
        livenessTimer = null;
        if (!channel.isActive() || (!awaitingBytes && pendingRequests.isEmpty() && getQueuedBytes() == 0)) {
            return;
        }
        if (++unansweredCheckCount > MAX_UNANSWERED_CHECKS) {
            closeReason = "the peer was silent for " + MAX_UNANSWERED_CHECKS + " s";
            channel.close();
            return;
        }
        reportIfSilent();
        enqueueFrame(Frame.PING);
        onFramesWritten(channel);
    }
}
