package io.seqstore.search.index.format;

import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32C;
import org.apache.lucene.util.ArrayUtil;

/** The buffered, checksummed bytes of a segment file. Writers append to {@link #buffer} and call {@link #flushIfFull}. */
final class SegmentOutput {
    private static final int FLUSH_BYTES = 128 << 10;

    final WireWriter buffer = new WireWriter(16 << 10);

    private final OutputStream stream;
    private final CRC32C checksum = new CRC32C();
    private final WireWriter pageChecksums = new WireWriter();
    private byte[] packed = new byte[0];
    private int flushedBytes;

    SegmentOutput(OutputStream stream) {
        this.stream = stream;
    }

    int getOffset() {
        return Math.addExact(flushedBytes, buffer.getLength());
    }

    /** Packs the low {@code bitWidth} bits of a range of {@code values}; see {@link SegmentInput#getBitWidth}. */
    void writePacked(long[] values, int start, int count, int bitWidth) {
        int byteCount = SegmentInput.getPackedBytes(count, bitWidth);
        if (byteCount == 0) {
            return;
        }
        if (packed.length < byteCount + Long.BYTES) {
            packed = ArrayUtil.growNoCopy(packed, byteCount + Long.BYTES);
        }
        byte[] target = packed;
        long mask = SegmentInput.getMask(bitWidth);
        long carryMask = bitWidth == Long.SIZE ? 0 : -1;
        long pending = 0;
        int pendingBits = 0;
        int position = 0;
        for (int index = start; index < start + count; index++) {
            pending |= (values[index] & mask) << pendingBits;
            LittleEndian.putLong(target, position, pending);
            pendingBits += bitWidth;
            position += pendingBits >>> 3;
            pending = (pending >>> (pendingBits & ~7)) & carryMask;
            pendingBits &= 7;
        }
        buffer.writeRawBytes(target, 0, byteCount);
    }

    void flushIfFull() throws IOException {
        if (buffer.getLength() >= FLUSH_BYTES) {
            updateChecksums();
            writeBuffer();
        }
    }

    /** Writes the remaining content, the page checksums and the trailer. */
    void finishFile() throws IOException {
        updateChecksums();
        int contentBytes = getOffset();
        if (contentBytes % SegmentData.PAGE_BYTES != 0) {
            pageChecksums.writeInt((int) checksum.getValue());
        }
        buffer.writeRawBytes(pageChecksums.getBuffer(), 0, pageChecksums.getLength());
        buffer.writeInt(contentBytes).writeInt(SegmentData.FORMAT_VERSION).writeInt(SegmentData.MAGIC);
        writeBuffer();
    }

    private void writeBuffer() throws IOException {
        stream.write(buffer.getBuffer(), 0, buffer.getLength());
        flushedBytes = getOffset();
        buffer.clear();
    }

    private void updateChecksums() {
        int offset = 0;
        while (offset < buffer.getLength()) {
            int pageRemainder = SegmentData.PAGE_BYTES - (flushedBytes + offset) % SegmentData.PAGE_BYTES;
            int length = Math.min(pageRemainder, buffer.getLength() - offset);
            checksum.update(buffer.getBuffer(), offset, length);
            offset += length;
            if (length == pageRemainder) {
                pageChecksums.writeInt((int) checksum.getValue());
                checksum.reset();
            }
        }
    }
}
