package io.seqstore.node.search;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.query.sort.Hit;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What follows the {@link NodeRequest} in the query phase. The response has a {@link QueryResult}, then whether the
 * node's hits follow, already rendered.
 *
 * @param after the last hit of a scroll's previous page
 * @param keepAlive how long the node keeps its views without a further request
 * @param eagerFetchLimit a node with at most this many hits renders them at once, which saves the fetch round trip
 */
record QueryRequest(
        byte[] body, long nowMillis, @Nullable Hit after, boolean isScroll, Duration keepAlive, int eagerFetchLimit) {
    static QueryRequest readFrom(WireReader reader) {
        return new QueryRequest(
                reader.readByteArray(),
                reader.readLong(),
                reader.readBoolean() ? Hit.readFrom(reader) : null,
                reader.readBoolean(),
                Duration.ofMillis(reader.readVarLong()),
                reader.readVarInt());
    }

    void writeTo(WireWriter writer) {
        writer.writeByteArray(body).writeLong(nowMillis).writeBoolean(after != null);
        if (after != null) {
            after.writeTo(writer);
        }
        writer.writeBoolean(isScroll).writeVarLong(keepAlive.toMillis()).writeVarInt(eagerFetchLimit);
    }
}
