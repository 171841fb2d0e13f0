package io.seqstore.node.shard;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.health.NodePressure;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.port.Outbox;
import io.seqstore.transport.Lane;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Gathers one loop's replication messages, across shards, into one frame per peer and lane. A frame is the sender's
 * {@link NodePressure} followed by messages.
 */
final class CoalescingOutbox implements Outbox {
    /** A frame of this size is sent at once: waiting would save nothing, and growing it would copy it. */
    private static final int TARGET_FRAME_BYTES = 32 * 1024;

    /** The limit of lazy messages, less the delay of a busy loop's timer. */
    private static final long MAX_DELAY_MILLIS = Timeouts.LAZY_SEND_MILLIS - 25;

    interface FrameSender {
        void sendFrame(String nodeName, Lane lane, WireWriter frame);
    }

    private record LazyMessages(long dueMillis, List<ShardMessage> messages) {}

    private final FrameSender sender;
    private final Supplier<NodePressure> localPressure;
    private final LongSupplier clock;

    /** By node, in the order of their deadlines. A node that has an open frame of the DATA lane has no entry. */
    private final SequencedMap<String, LazyMessages> lazyMessages = new LinkedHashMap<>();

    private final Map<String, WireWriter> dataFrames = new HashMap<>();
    private final Map<String, WireWriter> recoveryFrames = new HashMap<>();

    CoalescingOutbox(FrameSender sender, Supplier<NodePressure> localPressure, LongSupplier clock) {
        this.sender = sender;
        this.localPressure = localPressure;
        this.clock = clock;
    }

    @Override
    public void sendMessage(String nodeName, ShardMessage message) {
        if (FaultPoints.shouldDrop("replication.send", message)) {
            return;
        }
        Lane lane = message.isRecoveryTraffic() ? Lane.RECOVERY : Lane.DATA;
        WireWriter frame = openFrame(nodeName, lane);
        message.writeTo(frame);
        if (frame.getLength() >= TARGET_FRAME_BYTES) {
            getFrames(lane).remove(nodeName);
            sender.sendFrame(nodeName, lane, frame);
        }
    }

    @Override
    public void sendMessageLazily(String nodeName, ShardMessage message) {
        if (dataFrames.containsKey(nodeName)) {
            sendMessage(nodeName, message);
        } else if (!FaultPoints.shouldDrop("replication.send", message)) {
            lazyMessages
                    .computeIfAbsent(
                            nodeName, _ -> new LazyMessages(clock.getAsLong() + MAX_DELAY_MILLIS, new ArrayList<>()))
                    .messages()
                    .add(message);
        }
    }

    /** Returns when {@link #releaseDueMessages} has work, or {@code Long.MAX_VALUE}. */
    long getDeadlineMillis() {
        return lazyMessages.isEmpty()
                ? Long.MAX_VALUE
                : lazyMessages.firstEntry().getValue().dueMillis();
    }

    /** Adds the lazy messages that have waited long enough to the next flush. */
    void releaseDueMessages() {
        long nowMillis = clock.getAsLong();
        while (getDeadlineMillis() <= nowMillis) {
            openFrame(lazyMessages.firstEntry().getKey(), Lane.DATA);
        }
    }

    /** A new frame of the DATA lane starts with the lazy messages, which keeps the order of all messages. */
    private WireWriter openFrame(String nodeName, Lane lane) {
        WireWriter frame = getFrames(lane).get(nodeName);
        if (frame == null) {
            frame = new WireWriter();
            localPressure.get().writeTo(frame);
            getFrames(lane).put(nodeName, frame);
            LazyMessages waiting = lane == Lane.DATA ? lazyMessages.remove(nodeName) : null;
            if (waiting != null) {
                for (ShardMessage message : waiting.messages()) {
                    message.writeTo(frame);
                }
            }
        }
        return frame;
    }

    void flushFrames() {
        flushLane(Lane.DATA);
        flushLane(Lane.RECOVERY);
    }

    private void flushLane(Lane lane) {
        Map<String, WireWriter> frames = getFrames(lane);
        if (!frames.isEmpty()) {
            frames.forEach((nodeName, frame) -> sender.sendFrame(nodeName, lane, frame));
            frames.clear();
        }
    }

    private Map<String, WireWriter> getFrames(Lane lane) {
        return lane == Lane.RECOVERY ? recoveryFrames : dataFrames;
    }
}
