package io.seqstore.storage.segment;

import io.seqstore.common.Checksums;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.storage.io.FileFormat;

/** One entry of a segment index. */
public record BatchLocation(long firstSeqNo, long lastSeqNo, int offset, int length, int metadataLength) {
    static final int ENTRY_BYTES = 32;

    static int getEntryOffset(int batchIndex) {
        return FileFormat.HEADER_BYTES + batchIndex * ENTRY_BYTES;
    }

    static BatchLocation decodeEntry(byte[] entry) {
        WireReader reader = new WireReader(entry);
        return new BatchLocation(
                reader.readLong(), reader.readLong(), reader.readInt(), reader.readInt(), reader.readInt());
    }

    static BatchLocation decodeVerifiedEntry(byte[] entry) {
        int checksumOffset = ENTRY_BYTES - Integer.BYTES;
        Checksums.verifyCrc32c(entry, 0, checksumOffset, LittleEndian.getInt(entry, checksumOffset), "index entry");
        return decodeEntry(entry);
    }

    static BatchLocation of(Batch batch, int offset) {
        return new BatchLocation(
                batch.getFirstSeqNo(),
                batch.getLastSeqNo(),
                offset,
                batch.getEncodedLength(),
                batch.getMetadataLength());
    }

    BatchLocation withOffset(int newOffset) {
        return new BatchLocation(firstSeqNo, lastSeqNo, newOffset, length, metadataLength);
    }

    int getEndOffset() {
        return offset + length;
    }

    void writeTo(WireWriter writer) {
        int start = writer.getLength();
        writer.writeLong(firstSeqNo).writeLong(lastSeqNo);
        writer.writeInt(offset).writeInt(length).writeInt(metadataLength);
        writer.writeInt(Checksums.computeCrc32c(writer.getBuffer(), start, ENTRY_BYTES - Integer.BYTES));
    }
}
