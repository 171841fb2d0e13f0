package io.seqstore.common.metadata;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A primary's compare-and-set of its in-sync set. The answer is the next metadata with a higher {@code inSyncVersion}.
 *
 * @param inSyncCopies the whole new set, including the requesting primary
 * @param successorNode if not null, the primary resigns. The controller promotes this member of the new set or, if it is
 *     unavailable, another one. If none is available, the term stays and only {@code inSyncVersion} changes.
 */
public record InSyncRequest(
        ShardId shardId,
        long primaryTerm,
        long inSyncVersion,
        List<InSyncCopy> inSyncCopies,
        @Nullable String successorNode) {
    public InSyncRequest {
        inSyncCopies = List.copyOf(inSyncCopies);
    }

    public static InSyncRequest readFrom(WireReader reader) {
        return reader.readRecord(InSyncRequest::readFields);
    }

    private static InSyncRequest readFields(WireReader reader) {
        return new InSyncRequest(
                reader.readShardId(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readList(InSyncCopy::readFrom),
                reader.readOptionalString());
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeShardId(shardId).writeVarLong(primaryTerm).writeVarLong(inSyncVersion);
        writer.writeCollection(inSyncCopies, InSyncCopy::writeTo).writeOptionalString(successorNode);
    }
}
