package io.seqstore.migration.v1;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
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
        return new InSyncRequest(
                reader.readShardId(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readList(InSyncCopy::readFrom),
                reader.readOptionalString());
    }
}
