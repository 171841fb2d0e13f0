package io.seqstore.node.search;

import io.seqstore.common.RequestTrace;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Where a data node has spent the time of one request. The parts overlap if some shards run while others wait.
 *
 * @param barrierNanos until the last read barrier passed
 * @param indexingNanos from then until the last view was ready
 * @param executionNanos while at least one search thread worked on the request
 */
record NodeTiming(long totalNanos, long barrierNanos, long indexingNanos, long executionNanos) {
    /** Reads past the rendered hits at the position of {@code response}, without moving it. Release 0.3.0 sends no timing. */
    static @Nullable NodeTiming findAfterHits(WireReader response) {
        WireReader reader = new WireReader(response.getBuffer(), response.skipBytes(0), response.getRemainingBytes());
        while (reader.hasRemaining()) {
            int hitLength = reader.readVarInt();
            if (hitLength == 0) {
                return new NodeTiming(
                        reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
            }
            reader.skipBytes(hitLength);
        }
        return null;
    }

    /** Follows an empty hit, which ends the hits. Release 0.3.0 reads no more hits than it expects. */
    WireWriter appendTo(WireWriter response) {
        return response.writeVarInt(0)
                .writeVarLong(totalNanos)
                .writeVarLong(barrierNanos)
                .writeVarLong(indexingNanos)
                .writeVarLong(executionNanos);
    }

    long getQueueNanos() {
        return totalNanos - barrierNanos - indexingNanos - executionNanos;
    }

    /** Adds spans whose names start with {@code prefix}, for a response that took {@code roundTripNanos}. */
    void recordSpans(RequestTrace trace, String prefix, long roundTripNanos) {
        trace.recordSpan(prefix + "network", roundTripNanos - totalNanos);
        if (barrierNanos + indexingNanos > 0) {
            trace.recordSpan(prefix + "barrier", barrierNanos);
            trace.recordSpan(prefix + "indexing", indexingNanos);
        }
        trace.recordSpan(prefix + "queue", getQueueNanos());
        trace.recordSpan(prefix + "execution", executionNanos);
    }
}
