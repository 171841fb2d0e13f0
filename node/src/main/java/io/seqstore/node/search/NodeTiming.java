package io.seqstore.node.search;

import io.seqstore.common.RequestTrace;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.nio.ByteBuffer;

/**
 * Where a data node has spent the time of one request. The parts overlap if some shards run while others wait.
 *
 * @param barrierNanos until the last read barrier passed
 * @param indexingNanos from then until the last view was ready
 * @param executionNanos while at least one search thread worked on the request
 */
record NodeTiming(long totalNanos, long barrierNanos, long indexingNanos, long executionNanos) {
    private static final int ENCODED_BYTES = 4 * Long.BYTES;

    /** Returns an empty response, with room at its start for {@link #writeHeader}. */
    static WireWriter createResponse() {
        WireWriter response = new WireWriter();
        response.reserveBytes(ENCODED_BYTES);
        return response;
    }

    static NodeTiming readHeader(WireReader reader) {
        ByteBuffer header = ByteBuffer.wrap(reader.getBuffer(), reader.skipBytes(ENCODED_BYTES), ENCODED_BYTES);
        return new NodeTiming(header.getLong(), header.getLong(), header.getLong(), header.getLong());
    }

    WireWriter writeHeader(WireWriter response) {
        ByteBuffer.wrap(response.getBuffer())
                .putLong(totalNanos)
                .putLong(barrierNanos)
                .putLong(indexingNanos)
                .putLong(executionNanos);
        return response;
    }

    /** Adds spans whose names start with {@code prefix}, for a response that took {@code roundTripNanos}. */
    void recordSpans(RequestTrace trace, String prefix, String nodeName, long roundTripNanos) {
        trace.recordSpan(prefix + "node", roundTripNanos, nodeName);
        trace.recordSpan(prefix + "network", roundTripNanos - totalNanos);
        if (barrierNanos + indexingNanos > 0) {
            trace.recordSpan(prefix + "barrier", barrierNanos);
            trace.recordSpan(prefix + "indexing", indexingNanos);
        }
        trace.recordSpan(prefix + "queue", totalNanos - barrierNanos - indexingNanos - executionNanos);
        trace.recordSpan(prefix + "execution", executionNanos);
    }
}
