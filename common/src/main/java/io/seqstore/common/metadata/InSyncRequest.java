package io.seqstore.common.metadata;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A primary's compare-and-set of its in-sync and eligible sets. The answer is the next metadata with a higher {@code inSyncVersion}.
 *
 * @param inSyncCopies the whole new set, including the requesting primary
 * @param successorNode if not null, the primary resigns. The controller promotes this member of the new set or, if it is
 *     unavailable, another one. If none is available, the term stays and only {@code inSyncVersion} changes.
 * @param conflictNode if not null, the primary has stopped answering because the stable history of this node contradicts its own
 * @param interruptedNodes their copies made progress in a catch-up that has ended, so their retention windows start again
 * @param historySummary replaces that of the shard
 */
public record InSyncRequest(
        ShardId shardId,
        long primaryTerm,
        long inSyncVersion,
        List<InSyncCopy> inSyncCopies,
        List<InSyncCopy> eligibleCopies,
        @Nullable String successorNode,
        @Nullable String conflictNode,
        List<String> interruptedNodes,
        HistorySummary historySummary) {
    public InSyncRequest {
        interruptedNodes = List.copyOf(interruptedNodes);
        inSyncCopies = List.copyOf(inSyncCopies);
        eligibleCopies = List.copyOf(eligibleCopies);
    }

    public InSyncRequest(
            ShardId shardId,
            long primaryTerm,
            long inSyncVersion,
            List<InSyncCopy> inSyncCopies,
            List<InSyncCopy> eligibleCopies,
            @Nullable String successorNode,
            @Nullable String conflictNode) {
        this(
                shardId,
                primaryTerm,
                inSyncVersion,
                inSyncCopies,
                eligibleCopies,
                successorNode,
                conflictNode,
                List.of(),
                HistorySummary.NONE);
    }

    /** Creates a request that leaves no eligible copy. */
    public InSyncRequest(
            ShardId shardId,
            long primaryTerm,
            long inSyncVersion,
            List<InSyncCopy> inSyncCopies,
            @Nullable String successorNode) {
        this(shardId, primaryTerm, inSyncVersion, inSyncCopies, List.of(), successorNode, null);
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
                reader.readList(InSyncCopy::readFrom),
                reader.readOptionalString(),
                reader.readOptionalString(),
                reader.hasRemaining() ? reader.readList(WireReader::readString) : List.of(),
                reader.hasRemaining() ? HistorySummary.readFrom(reader) : HistorySummary.NONE);
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeShardId(shardId).writeVarLong(primaryTerm).writeVarLong(inSyncVersion);
        writer.writeCollection(inSyncCopies, InSyncCopy::writeTo).writeCollection(eligibleCopies, InSyncCopy::writeTo);
        writer.writeOptionalString(successorNode).writeOptionalString(conflictNode);
        boolean hasSummary = !historySummary.equals(HistorySummary.NONE);
        if (!interruptedNodes.isEmpty() || hasSummary) {
            writer.writeCollection(interruptedNodes, (nodeName, fields) -> fields.writeString(nodeName));
        }
        if (hasSummary) {
            historySummary.writeTo(writer);
        }
    }
}
