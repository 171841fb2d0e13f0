package io.seqstore.node.search;

import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.task.SearchTask;
import org.jspecify.annotations.Nullable;

/**
 * Why a shard contributed nothing.
 *
 * @param awaitsBarrier whether the wait for a view ended before its read barrier had passed
 */
record ShardFailure(ShardTarget target, @Nullable String nodeName, StoreException error, boolean awaitsBarrier) {
    ShardFailure(ShardTarget target, @Nullable String nodeName, StoreException error) {
        this(target, nodeName, error, /* awaitsBarrier= */ false);
    }

    static ShardFailure readFrom(WireReader reader) {
        return reader.readRecord(ShardFailure::readFields);
    }

    private static ShardFailure readFields(WireReader reader) {
        return new ShardFailure(
                ShardTarget.readFrom(reader),
                reader.readOptionalString(),
                reader.readException(),
                reader.hasRemaining() && reader.readBoolean());
    }

    void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        target.writeTo(writer);
        writer.writeOptionalString(nodeName).writeException(error).writeBoolean(awaitsBarrier);
    }

    boolean isTimeout() {
        return error.getType().equals(SearchTask.TIMEOUT_ERROR_TYPE);
    }
}
