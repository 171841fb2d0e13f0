package io.seqstore.controller.protocol;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * Sent to every controller, so that a new leader already knows which nodes are alive.
 *
 * @param incarnation 0 before registration
 * @param logPosition the durable position of the node's write-ahead log
 * @param witnessedRaftIndex the highest Raft log index that the node knows to be committed, or -1
 */
public record Heartbeat(long incarnation, boolean stopping, long logPosition, long witnessedRaftIndex) {
    public static final long INTERVAL_MILLIS = 300;

    public static Heartbeat readFrom(WireReader reader) {
        return new Heartbeat(reader.readVarLong(), reader.readBoolean(), reader.readLong(), reader.readSignedVarLong());
    }

    public WireWriter encode() {
        return new WireWriter(32)
                .writeVarLong(incarnation)
                .writeBoolean(stopping)
                .writeLong(logPosition)
                .writeSignedVarLong(witnessedRaftIndex);
    }
}
