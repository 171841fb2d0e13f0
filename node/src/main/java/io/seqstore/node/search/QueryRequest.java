package io.seqstore.node.search;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.execution.SearchState;
import java.time.Duration;

/**
 * What follows the {@link NodeRequest} in the query phase. The response has a {@link QueryResult}, then whether the
 * node's hits follow, already rendered.
 *
 *  @param keepAlive how long the node keeps its views without a further request
 * @param eagerFetchLimit a node with at most this many hits renders them at once, which saves the fetch round trip
 */
record QueryRequest(
        byte[] body,
        long nowMillis,
        SearchState state,
        boolean isScroll,
        Duration keepAlive,
        int eagerFetchLimit,
        String owner) {
    static QueryRequest readFrom(WireReader reader) {
        return new QueryRequest(
                reader.readByteArray(),
                reader.readLong(),
                SearchState.readFrom(reader),
                reader.readBoolean(),
                Duration.ofMillis(reader.readVarLong()),
                reader.readVarInt(),
                readOwner(reader));
    }

    /** Reads the last field of a message, which release 0.3.0 does not write. */
    static String readOwner(WireReader reader) {
        return reader.hasRemaining() ? reader.readString() : SearchRequest.NO_OWNER;
    }

    void writeTo(WireWriter writer) {
        state.writeTo(writer.writeByteArray(body).writeLong(nowMillis));
        writer.writeBoolean(isScroll)
                .writeVarLong(keepAlive.toMillis())
                .writeVarInt(eagerFetchLimit)
                .writeString(owner);
    }
}
