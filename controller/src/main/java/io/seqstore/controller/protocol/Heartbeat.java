package io.seqstore.controller.protocol;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * Sent to every controller, so that a new leader already knows which nodes are alive.
 *
 * @param incarnation 0 before registration
 * @param logPosition the durable position of the node's write-ahead log
 * @param loaded the node has been short of processor time in the last seconds; releases before 0.5.0 omit and skip it
 */
public record Heartbeat(long incarnation, boolean stopping, long logPosition, ClusterWitness witness, boolean loaded) {
    public static final long INTERVAL_MILLIS = 300;

    public static Heartbeat readFrom(WireReader reader) {
        return new Heartbeat(
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readLong(),
                ClusterWitness.readFrom(reader),
                reader.hasRemaining() && reader.readBoolean());
    }

    public WireWriter encode() {
        return witness.writeTo(new WireWriter(96)
                        .writeVarLong(incarnation)
                        .writeBoolean(stopping)
                        .writeLong(logPosition))
                .writeBoolean(loaded);
    }
}
