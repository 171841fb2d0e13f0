package io.seqstore.storage.segment;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.io.FileFormat;
import io.seqstore.storage.sealed.SegmentKind;

/**
 * The manifest's description of a segment.
 *
 * @param dataBytes the valid length of the data file
 * @param minSeqNo earlier operations in the file no longer count, because the previous segment holds them; normally 0
 * @param rawBytes an estimate of the uncompressed size of the operations that count
 */
public record SegmentInfo(
        long fileNumber,
        long lastSeqNo,
        int dataBytes,
        int batchCount,
        long operationCount,
        long digest,
        SegmentKind kind,
        long minSeqNo,
        long rawBytes) {
    /** Assumed for the segments of a manifest that does not record their raw size. */
    private static final int TYPICAL_COMPRESSION_RATIO = 4;

    static SegmentInfo ofEmpty(long fileNumber, boolean sealed) {
        return new SegmentInfo(
                fileNumber, -1, FileFormat.HEADER_BYTES, 0, 0, 0, sealed ? SegmentKind.SEALED : SegmentKind.ROWS, 0, 0);
    }

    /** @param hasSealingFields false for a manifest of release 0.1.0 */
    public static SegmentInfo readFrom(WireReader reader, boolean hasSealingFields) {
        long fileNumber = reader.readVarLong();
        long lastSeqNo = reader.readVarLong();
        int dataBytes = reader.readVarInt();
        return new SegmentInfo(
                fileNumber,
                lastSeqNo,
                dataBytes,
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readLong(),
                hasSealingFields ? reader.readEnum(SegmentKind.values()) : SegmentKind.LEGACY_ROWS,
                hasSealingFields ? reader.readVarLong() : 0,
                hasSealingFields ? reader.readVarLong() : (long) TYPICAL_COMPRESSION_RATIO * dataBytes);
    }

    public void writeTo(WireWriter writer) {
        writer.writeVarLong(fileNumber).writeVarLong(lastSeqNo).writeVarInt(dataBytes);
        writer.writeVarInt(batchCount).writeVarLong(operationCount).writeLong(digest);
        writer.writeEnum(kind).writeVarLong(minSeqNo).writeVarLong(rawBytes);
    }

    public boolean isSealed() {
        return kind == SegmentKind.SEALED;
    }

    public SegmentInfo withFileNumber(long newFileNumber) {
        return new SegmentInfo(
                newFileNumber, lastSeqNo, dataBytes, batchCount, operationCount, digest, kind, minSeqNo, rawBytes);
    }

    /** Excludes the {@code excludedCount} operations below {@code newMinSeqNo}. */
    public SegmentInfo withoutPrefix(long newMinSeqNo, long excludedCount) {
        long remainingCount = operationCount - excludedCount;
        return new SegmentInfo(
                fileNumber, lastSeqNo, dataBytes, batchCount, remainingCount, digest, kind, newMinSeqNo, (long)
                        Math.ceil((double) rawBytes * remainingCount / Math.max(1, operationCount)));
    }

    SegmentInfo withEntry(SegmentEntry entry) {
        return new SegmentInfo(
                fileNumber,
                entry.lastSeqNo(),
                Math.addExact(dataBytes, entry.getLength()),
                batchCount + 1,
                operationCount + entry.operationCount(),
                DataFile.extendDigest(digest, entry.getChecksum()),
                kind,
                minSeqNo,
                rawBytes + entry.rawBytes());
    }

    int getIndexBytes() {
        return BatchLocation.getEntryOffset(batchCount);
    }
}
