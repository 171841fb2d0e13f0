package io.seqstore.storage.segment;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.FileFormat;

/**
 * The manifest's description of a segment.
 *
 * @param dataBytes the valid length of the data file
 */
public record HistorySegmentInfo(
        long fileNumber, long lastSeqNo, int dataBytes, int batchCount, long operationCount, long digest) {
    static HistorySegmentInfo ofEmpty(long fileNumber) {
        return new HistorySegmentInfo(fileNumber, -1, FileFormat.HEADER_BYTES, 0, 0, 0);
    }

    public static HistorySegmentInfo readFrom(WireReader reader) {
        return new HistorySegmentInfo(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readLong());
    }

    public void writeTo(WireWriter writer) {
        writer.writeVarLong(fileNumber).writeVarLong(lastSeqNo).writeVarInt(dataBytes);
        writer.writeVarInt(batchCount).writeVarLong(operationCount).writeLong(digest);
    }

    public HistorySegmentInfo withFileNumber(long newFileNumber) {
        return new HistorySegmentInfo(newFileNumber, lastSeqNo, dataBytes, batchCount, operationCount, digest);
    }

    HistorySegmentInfo withBatch(Batch batch) {
        return new HistorySegmentInfo(
                fileNumber,
                batch.getLastSeqNo(),
                Math.addExact(dataBytes, batch.getEncodedLength()),
                batchCount + 1,
                operationCount + batch.getOperationCount(),
                DataFile.extendDigest(digest, batch.getChecksum()));
    }

    int getIndexBytes() {
        return BatchLocation.getEntryOffset(batchCount);
    }
}
