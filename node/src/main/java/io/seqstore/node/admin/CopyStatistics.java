package io.seqstore.node.admin;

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
 */
public record CopyStatistics(
        String nodeName,
        CopyStatus status,
        long documentCount,
        long storeBytes,
        long retainedHistoryBytes,
        DerivedIndices.Statistics searchIndex) {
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
                DerivedIndices.Statistics.readFrom(reader));
    }

    void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        status.writeTo(writer.writeString(nodeName));
        writer.writeVarLong(documentCount).writeVarLong(storeBytes).writeVarLong(retainedHistoryBytes);
        searchIndex.writeTo(writer);
    }
}
