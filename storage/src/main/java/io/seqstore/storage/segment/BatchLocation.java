package io.seqstore.storage.segment;

import io.seqstore.common.Checksums;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.io.FileFormat;

/** One entry of a segment index: the location of a batch, or of a sealed range. */
public record BatchLocation(
        long firstSeqNo, long lastSeqNo, int offset, int length, int metadataLength, boolean isSealedRange) {
    static final int ENTRY_BYTES = 32;

    static int getEntryOffset(int batchIndex) {
        return FileFormat.HEADER_BYTES + batchIndex * ENTRY_BYTES;
    }

    static BatchLocation decodeEntry(byte[] entry) {
        WireReader reader = new WireReader(entry);
        long firstSeqNo = reader.readLong();
        long lastSeqNo = reader.readLong();
        int offset = reader.readInt();
        int length = reader.readInt();
        int signedLength = reader.readInt();
        return new BatchLocation(firstSeqNo, lastSeqNo, offset, length, Math.abs(signedLength), signedLength < 0);
    }

    void writeTo(WireWriter writer) {
        int start = writer.getLength();
        writer.writeLong(firstSeqNo).writeLong(lastSeqNo);
        writer.writeInt(offset).writeInt(length).writeInt(isSealedRange ? -metadataLength : metadataLength);
        writer.writeInt(Checksums.computeCrc32c(writer.getBuffer(), start, ENTRY_BYTES - Integer.BYTES));
    }
}
