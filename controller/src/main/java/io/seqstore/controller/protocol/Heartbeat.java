package io.seqstore.controller.protocol;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.Messenger;
import java.util.function.LongSupplier;

/**
 * Sent to every controller, so that a new leader already knows which nodes are alive.
 *
 * @param incarnation 0 before registration
 * @param logPosition the durable position of the node's write-ahead log
 */
public record Heartbeat(long incarnation, boolean stopping, long logPosition, ClusterWitness witness) {
    public static final long INTERVAL_MILLIS = 300;

    /** Runs {@code task} at each interval. All such tasks of one node run together, so that their messages share packets. */
    public static void scheduleHeartbeats(
            Messenger messenger, String nodeName, LongSupplier monotonicMillis, Runnable task) {
        long phaseMillis = Math.floorMod(monotonicMillis.getAsLong() + 97L * nodeName.hashCode(), INTERVAL_MILLIS);
        messenger.getIoLoop().schedule(INTERVAL_MILLIS - phaseMillis, () -> {
            scheduleHeartbeats(messenger, nodeName, monotonicMillis, task);
            task.run();
        });
    }

    public static Heartbeat readFrom(WireReader reader) {
        return new Heartbeat(
                reader.readVarLong(), reader.readBoolean(), reader.readLong(), ClusterWitness.readFrom(reader));
    }

    public WireWriter encode() {
        return witness.writeTo(new WireWriter(96)
                .writeVarLong(incarnation)
                .writeBoolean(stopping)
                .writeLong(logPosition));
    }
}
