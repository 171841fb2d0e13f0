package io.seqstore.node.admin;

import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.ReceivedCounts;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.replication.port.CopyStatus;

/**
 * One copy, as its node reports it.
 *
 * @param documentCount the live documents at the copy's global checkpoint
 * @param storeBytes segments, id index and search index
 * @param retainedHistoryBytes the estimated size of the superseded versions and tombstones that are still stored
 * @param indexCount the index operations that became stable since the copy was opened, as {@code deleteCount} counts deletes
 * @param isThrottled whether the indexing backlog of the node delays writes
 * @param indexSearchCpuNanos of all copies of the index on this node, since it started
 */
public record CopyStatistics(
        String nodeName,
        CopyStatus status,
        long documentCount,
        long storeBytes,
        long retainedHistoryBytes,
        DerivedIndices.Statistics searchIndex,
        long indexCount,
        long deleteCount,
        boolean isThrottled,
        ReceivedCounts received,
        long indexSearchCpuNanos) {
    /** Presents an archived shard as its only copy, on the node that serves it. */
    static CopyStatistics ofArchive(
            String nodeName, ShardMetadata shard, IndexArchive.Shard archived, long indexSearchCpuNanos) {
        long checkpoint = archived.checkpoint();
        CopyStatus status = new CopyStatus(
                shard.shardId(),
                0,
                archived.historyId(),
                true,
                true,
                shard.primaryTerm(),
                checkpoint,
                checkpoint,
                checkpoint,
                checkpoint,
                0,
                null,
                null,
                new RangeSet(),
                new RangeSet(),
                false);
        return new CopyStatistics(
                nodeName,
                status,
                archived.documentCount(),
                archived.sizeBytes(),
                0,
                DerivedIndices.Statistics.EMPTY,
                0,
                0,
                false,
                new ReceivedCounts(archived.receivedDocumentCount(), archived.receivedBytes()),
                indexSearchCpuNanos);
    }

    static CopyStatistics readFrom(WireReader reader) {
        return reader.readRecord(CopyStatistics::readFields);
    }

    private static CopyStatistics readFields(WireReader reader) {
        return new CopyStatistics(
                reader.readString(),
                CopyStatus.readFrom(reader),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                DerivedIndices.Statistics.readFrom(reader),
                reader.hasRemaining() ? reader.readVarLong() : DerivedIndices.UNMEASURED,
                reader.hasRemaining() ? reader.readVarLong() : DerivedIndices.UNMEASURED,
                reader.hasRemaining() && reader.readBoolean(),
                ReceivedCounts.readFrom(reader),
                reader.hasRemaining() ? reader.readVarLong() : DerivedIndices.UNMEASURED);
    }

    void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        status.writeTo(writer.writeString(nodeName));
        writer.writeVarLong(documentCount).writeVarLong(storeBytes).writeVarLong(retainedHistoryBytes);
        searchIndex.writeTo(writer);
        writer.writeVarLong(indexCount).writeVarLong(deleteCount).writeBoolean(isThrottled);
        received.writeTo(writer);
        writer.writeVarLong(indexSearchCpuNanos);
    }
}
