package io.seqstore.node.search;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The header of a request that reads several shards of one node. The response starts with a list of {@link ShardFailure}.
 *
 * @param contextId random; names the node's {@link SearchContext}
 * @param reusesViews whether the context exists already, as it does after the first page of a scroll
 * @param viewTimeout how long a shard may wait for a view that is recent enough
 * @param lender the point in time whose views the new context reads
 * @param awaitsReindexing whether a view is recent enough only after its untyped values have been indexed again
 * @param requiresIdleNode whether a busy node refuses the request, which a full queue has refused before. Releases before 0.5.0 ignore it.
 */
record NodeRequest(
        long contextId,
        boolean reusesViews,
        List<ShardTarget> targets,
        Duration timeout,
        Duration viewTimeout,
        @Nullable Lender lender,
        boolean awaitsReindexing,
        boolean requiresIdleNode) {
    /** @param keepAliveMillis -1 keeps the previous value */
    record Lender(long contextId, long keepAliveMillis) {}

    /** Returns whether the node holds the views already, so that no other copy can serve the request. */
    boolean readsOpenViews() {
        return reusesViews || lender != null;
    }

    static NodeRequest readFrom(WireReader reader) {
        return reader.readRecord(NodeRequest::readFields);
    }

    private static NodeRequest readFields(WireReader reader) {
        return new NodeRequest(
                reader.readLong(),
                reader.readBoolean(),
                reader.readList(ShardTarget::readFrom),
                Duration.ofMillis(reader.readVarLong()),
                Duration.ofMillis(reader.readVarLong()),
                reader.readBoolean() ? new Lender(reader.readLong(), reader.readSignedVarLong()) : null,
                reader.hasRemaining() && reader.readBoolean(),
                reader.hasRemaining() && reader.readBoolean());
    }

    WireWriter encode() {
        return new WireWriter().writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeLong(contextId)
                .writeBoolean(reusesViews)
                .writeCollection(targets, ShardTarget::writeTo)
                .writeVarLong(timeout.toMillis())
                .writeVarLong(viewTimeout.toMillis())
                .writeBoolean(lender != null);
        if (lender != null) {
            writer.writeLong(lender.contextId).writeSignedVarLong(lender.keepAliveMillis);
        }
        writer.writeBoolean(awaitsReindexing).writeBoolean(requiresIdleNode);
    }
}
