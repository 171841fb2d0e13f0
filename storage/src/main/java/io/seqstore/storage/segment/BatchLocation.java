package io.seqstore.storage.segment;

import io.seqstore.common.Checksums;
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

    void writeTo(WireWriter writer) {
        int start = writer.getLength();
        writer.writeLong(firstSeqNo).writeLong(lastSeqNo);
        writer.writeInt(offset).writeInt(length).writeInt(metadataLength);
        writer.writeInt(Checksums.computeCrc32c(writer.getBuffer(), start, ENTRY_BYTES - Integer.BYTES));
    }
}
