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
public record SegmentInfo(
        long fileNumber, long lastSeqNo, int dataBytes, int batchCount, long operationCount, long digest) {
    static SegmentInfo ofEmpty(long fileNumber) {
        return new SegmentInfo(fileNumber, -1, FileFormat.HEADER_BYTES, 0, 0, 0);
    }

    public static SegmentInfo readFrom(WireReader reader) {
        return new SegmentInfo(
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

    public SegmentInfo withFileNumber(long newFileNumber) {
        return new SegmentInfo(newFileNumber, lastSeqNo, dataBytes, batchCount, operationCount, digest);
    }

    SegmentInfo withBatch(Batch batch) {
        return new SegmentInfo(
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
