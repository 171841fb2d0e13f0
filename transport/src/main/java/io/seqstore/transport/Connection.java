package io.seqstore.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Frames on one socket. Any thread may enqueue; all else runs on the channel's event loop. */
abstract class Connection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    /** Small frames are coalesced, and large ones split, into buffers of this size. */
    private static final int WRITE_BUFFER_BYTES = 128 * 1024;

    /** Room for the deferred requests, whose size is not known yet. Each would otherwise get its own buffer. */
    private static final int DEFERRED_RESERVE_BYTES = 16 * 1024;

    /** A frame is accepted whenever less than this is queued, so one frame may exceed it. */
    static final long MAX_QUEUED_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 16, 16L << 20, 256L << 20);

    private static final long SATURATION_BYTES = 2 << 20;
    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Queue<Frame> queue = new ConcurrentLinkedQueue<>();
    private final Queue<DeferredRequest> deferredRequests = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private final FrameDecoder decoder = new FrameDecoder();
    private final LoopPacer.ConnectionState pacingState = new LoopPacer.ConnectionState();
    private volatile @Nullable Channel writableChannel;
    private volatile long lastWriteNanos;

    /** When frames last remained after a write, and since when they have after every write. */
    private volatile long lastBacklogNanos;

    private volatile long firstBacklogNanos;
    private boolean hasBacklog;

    abstract void handleFrame(ChannelHandlerContext context, Frame frame);

    int getMaxPayloadBytes() {
        return Frame.MAX_PAYLOAD_BYTES;
    }

    boolean isDiscardingInput() {
        return false;
    }

    void onBytesRead() {}

    void onFramesWritten(Channel channel) {}

    /** Returns false if the queue is full. */
    final boolean enqueueFrame(Frame frame) {
        if (queuedBytes.get() >= MAX_QUEUED_BYTES) {
            return false;
        }
        forceEnqueueFrame(frame);
        return true;
    }

    final void forceEnqueueFrame(Frame frame) {
        queuedBytes.addAndGet(frame.getEncodedLength());
        queue.add(frame);
        scheduleDrain();
    }

    final void deferRequest(DeferredRequest request) {
        deferredRequests.add(request);
        request.response().whenComplete((_, failure) -> {
            if (failure != null) {
                deferredRequests.remove(request);
            }
        });
        scheduleDrain();
    }

    private void scheduleDrain() {
        Channel channel = writableChannel;
        if (channel != null && drainScheduled.compareAndSet(false, true)) {
            try {
                if (channel.eventLoop() instanceof BlockableEventLoop loop) {
                    loop.executeOutputTask(() -> drainQueue(channel));
                } else {
                    channel.eventLoop().execute(() -> drainQueue(channel));
                }
            } catch (RejectedExecutionException e) {
                LOG.debug("discarding frames: the transport is closed");
            }
        }
    }

    final long getQueuedBytes() {
        return queuedBytes.get();
    }

    /** Returns whether frames are waiting although the socket makes progress. A stalled connection is not saturated. */
    final boolean isSaturated() {
        return queuedBytes.get() >= SATURATION_BYTES && System.nanoTime() - lastWriteNanos < PROGRESS_TIMEOUT_NANOS;
    }

    /** Returns whether frames of either priority have recently waited for long, while the socket made progress. */
    final boolean isCongested() {
        long lastNanos = lastBacklogNanos;
        return lastNanos - firstBacklogNanos >= PROGRESS_TIMEOUT_NANOS
                && System.nanoTime() - lastNanos < 2 * PROGRESS_TIMEOUT_NANOS;
    }

    final boolean hasStartedWriting() {
        return writableChannel != null;
    }

    final void startWriting(Channel channel) {
        writableChannel = channel;
        drainQueue(channel);
    }

    private void drainQueue(Channel channel) {
        drainScheduled.set(false);
        ByteBuf buffer = null;
        Frame frame;
        while (channel.isWritable() && (frame = pollFrame()) != null) {
            long pendingBytes = queuedBytes.getAndAdd(-frame.getEncodedLength())
                    + (deferredRequests.isEmpty() ? 0 : DEFERRED_RESERVE_BYTES);
            buffer = reserveBuffer(channel, buffer, Frame.HEADER_BYTES, pendingBytes);
            frame.writeHeader(buffer);
            for (int offset = 0; offset < frame.length(); ) {
                buffer = reserveBuffer(channel, buffer, 1, pendingBytes - offset);
                int byteCount = Math.min(frame.length() - offset, buffer.writableBytes());
                buffer.writeBytes(frame.payload(), offset, byteCount);
                offset += byteCount;
            }
        }
        if (buffer != null) {
            lastWriteNanos = System.nanoTime();
            boolean hadBacklog = hasBacklog;
            hasBacklog = !queue.isEmpty() || !deferredRequests.isEmpty();
            if (hasBacklog) {
                firstBacklogNanos = hadBacklog ? firstBacklogNanos : lastWriteNanos;
                lastBacklogNanos = lastWriteNanos;
            }
            boolean isBacklogged = !channel.isWritable();
            channel.writeAndFlush(buffer, channel.voidPromise());
            if (channel.eventLoop() instanceof BlockableEventLoop loop) {
                loop.getPacer().recordSocketWrite(pacingState);
            }
            onFramesWritten(channel);
            // Only a link that makes progress is saturated. A stalled one closes, and its requests can go to another
            // node.
            if (isBacklogged) {
                long nowNanos = System.nanoTime();
                deferredRequests.forEach(request -> request.refuseIfExpired(nowNanos));
            }
        }
    }

    /** The result still counts in {@link #queuedBytes}. */
    private @Nullable Frame pollFrame() {
        Frame frame = queue.poll();
        DeferredRequest request;
        while (frame == null && (request = deferredRequests.poll()) != null) {
            frame = request.encodeFrame();
            if (frame != null) {
                queuedBytes.addAndGet(frame.getEncodedLength());
            }
        }
        return frame;
    }

    private static ByteBuf reserveBuffer(
            Channel channel, @Nullable ByteBuf current, int requiredBytes, long pendingBytes) {
        if (current != null) {
            if (current.writableBytes() >= requiredBytes) {
                return current;
            }
            channel.write(current, channel.voidPromise());
        }
        return channel.alloc().ioBuffer((int) Math.min(WRITE_BUFFER_BYTES, pendingBytes));
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        Channel channel = writableChannel;
        if (channel != null && channel.isWritable()) {
            // This event can fire inside drainQueue, which is not reentrant.
            channel.eventLoop().execute(() -> drainQueue(channel));
        }
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            Frame frame;
            while (!isDiscardingInput() && (frame = decoder.decodeFrame(input, getMaxPayloadBytes())) != null) {
                if (frame.kind() == Frame.Kind.REQUEST
                        && frame.messageType() == MessageTypes.WRITE
                        && context.channel().eventLoop() instanceof BlockableEventLoop loop) {
                    loop.getPacer().recordShardRequest(pacingState);
                }
                handleFrame(context, frame);
            }
            onBytesRead();
        } finally {
            input.release();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("closing the connection with {}: {}", context.channel().remoteAddress(), cause.toString());
        }
        context.close();
    }
}
