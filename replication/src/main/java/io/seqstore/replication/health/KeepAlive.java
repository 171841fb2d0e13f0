package io.seqstore.replication.health;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * The message with which a node shows that it runs. That of release 0.3.0 is empty.
 *
 * @param roundTripsMillis the sender's {@link HealthVerdict#roundTripsMillis}, which is empty while all its links are fast, and
 *     {@link #UNREACHABLE_MILLIS} for each node to which it has no route
 */
public record KeepAlive(Map<String, Long> roundTripsMillis) {
    public static final KeepAlive EMPTY = new KeepAlive(Map.of());

    /** Earlier releases take it for a slow link, and measure that. */
    static final long UNREACHABLE_MILLIS = Integer.MAX_VALUE;

    public static KeepAlive readFrom(WireReader reader) {
        Map<String, Long> roundTripsMillis = new HashMap<>();
        while (reader.hasRemaining()) {
            roundTripsMillis.put(reader.readString(), reader.readVarLong());
        }
        return new KeepAlive(roundTripsMillis);
    }

    public WireWriter encode() {
        WireWriter writer = new WireWriter(0);
        roundTripsMillis.forEach(
                (nodeName, millis) -> writer.writeString(nodeName).writeVarLong(millis));
        return writer;
    }
}
