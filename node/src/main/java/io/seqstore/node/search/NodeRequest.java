package io.seqstore.node.search;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.time.Duration;
import java.util.List;

/**
 * The header of a request that reads several shards of one node. The response starts with a list of {@link ShardFailure}.
 *
 * @param contextId random; names the node's {@link SearchContext}
 * @param reusesViews whether the context exists already, as it does after the first page of a scroll
 * @param viewTimeout how long a shard may wait for a view that is recent enough
 */
record NodeRequest(
        long contextId, boolean reusesViews, List<ShardTarget> targets, Duration timeout, Duration viewTimeout) {
    static NodeRequest readFrom(WireReader reader) {
        return reader.readRecord(NodeRequest::readFields);
    }

    private static NodeRequest readFields(WireReader reader) {
        return new NodeRequest(
                reader.readLong(),
                reader.readBoolean(),
                reader.readList(ShardTarget::readFrom),
                Duration.ofMillis(reader.readVarLong()),
                Duration.ofMillis(reader.readVarLong()));
    }

    WireWriter encode() {
        return new WireWriter().writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeLong(contextId)
                .writeBoolean(reusesViews)
                .writeCollection(targets, ShardTarget::writeTo)
                .writeVarLong(timeout.toMillis())
                .writeVarLong(viewTimeout.toMillis());
    }
}
