package io.seqstore.node.shard;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.port.Outbox;
import io.seqstore.transport.Lane;
import java.util.HashMap;
import java.util.Map;

/**
 * Gathers one loop's replication messages, across shards, into one frame per peer and lane. A frame is the sender's
 * {@link NodePressure} followed by messages.
 */
final class CoalescingOutbox implements Outbox {
    /** A frame of this size is sent at once: waiting would save nothing, and growing it would copy it. */
    private static final int TARGET_FRAME_BYTES = 32 * 1024;

    private final Peers peers;
    private final PressureMonitor pressure;
    private final Map<String, WireWriter> dataFrames = new HashMap<>();
    private final Map<String, WireWriter> recoveryFrames = new HashMap<>();

    CoalescingOutbox(Peers peers, PressureMonitor pressure) {
        this.peers = peers;
        this.pressure = pressure;
    }

    @Override
    public void sendMessage(String nodeName, ShardMessage message) {
        if (FaultPoints.shouldDrop("replication.send", message)) {
            return;
        }
        Lane lane = message.isRecoveryTraffic() ? Lane.RECOVERY : Lane.DATA;
        Map<String, WireWriter> frames = getFrames(lane);
        WireWriter frame = frames.get(nodeName);
        if (frame == null) {
            frame = pressure.getLocalPressure().writeTo(new WireWriter());
            frames.put(nodeName, frame);
        }
        message.writeTo(frame);
        if (frame.getLength() >= TARGET_FRAME_BYTES) {
            frames.remove(nodeName);
            peers.sendMessage(nodeName, lane, MessageTypes.REPLICATION, frame);
        }
    }

    void flushFrames() {
        flushLane(Lane.DATA);
        flushLane(Lane.RECOVERY);
    }

    private void flushLane(Lane lane) {
        Map<String, WireWriter> frames = getFrames(lane);
        if (!frames.isEmpty()) {
            frames.forEach((nodeName, frame) -> peers.sendMessage(nodeName, lane, MessageTypes.REPLICATION, frame));
            frames.clear();
        }
    }

    private Map<String, WireWriter> getFrames(Lane lane) {
        return lane == Lane.RECOVERY ? recoveryFrames : dataFrames;
    }
}
