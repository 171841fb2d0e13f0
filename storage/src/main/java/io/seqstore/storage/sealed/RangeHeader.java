package io.seqstore.storage.sealed;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;

/**
 * The start of a sealed range, which its pages and then its sources follow. The prefix has the layout of a batch's, with
 * another format byte, so that both kinds can be found in a damaged segment.
 *
 * @param rawBytes see {@link RangeRows#getRawBytes}
 * @param payloadChecksum covers the pages and the sources, which also have their own checksums for partial reads
 */
public record RangeHeader(
        long firstSeqNo,
        long lastSeqNo,
        int operationCount,
        long rawBytes,
        boolean appendOnly,
        int payloadChecksum,
        List<PageLocation> pages) {
    private static final byte FORMAT = (byte) 0x81;
    private static final int FORMAT_OFFSET = Integer.BYTES;

    /** The {@code endOffset} counts from the end of the header. */
    record PageLocation(long firstSeqNo, int endOffset, int checksum) {}

    /** Returns whether a whole range can start at {@code offset}, without computing a checksum. */
    public static boolean hasPlausiblePrefix(byte[] buffer, int offset) {
        return buffer.length - offset >= Batch.PREFIX_BYTES
                && buffer[offset + FORMAT_OFFSET] == FORMAT
                && Batch.peekMetadataLength(buffer, offset) <= Batch.peekEncodedLength(buffer, offset)
                && Batch.peekEncodedLength(buffer, offset) <= buffer.length - offset;
    }

    /** Verifies the header that starts at {@code offset}, or throws {@link CorruptDataException}. */
    public static RangeHeader decodeHeader(byte[] buffer, int offset) {
        int length = buffer.length - offset < Batch.PREFIX_BYTES ? -1 : Batch.peekMetadataLength(buffer, offset);
        if (length < Batch.PREFIX_BYTES
                || length > buffer.length - offset
                || buffer[offset + FORMAT_OFFSET] != FORMAT) {
            throw new CorruptDataException("invalid prefix of a sealed range with headerLength=" + length);
        }
        Checksums.verifyCrc32c(
                buffer, offset + FORMAT_OFFSET, length - FORMAT_OFFSET, peekChecksum(buffer, offset), "range header");
        WireReader reader = new WireReader(buffer, offset + Batch.PREFIX_BYTES, length - Batch.PREFIX_BYTES);
        long firstSeqNo = reader.readVarLong();
        return new RangeHeader(
                firstSeqNo,
                firstSeqNo + reader.readVarLong(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readInt(),
                reader.readList(entry ->
                        new PageLocation(firstSeqNo + entry.readVarLong(), entry.readVarInt(), entry.readInt())));
    }

    /** Verifies every byte of a whole range, and returns its header. */
    public static RangeHeader verifyRange(byte[] range) {
        RangeHeader header = decodeHeader(range, 0);
        if (Batch.peekEncodedLength(range, 0) != range.length) {
            throw new CorruptDataException("sealed range has encodedLength=" + Batch.peekEncodedLength(range, 0)
                    + ", expected " + range.length);
        }
        int headerLength = Batch.peekMetadataLength(range, 0);
        Checksums.verifyCrc32c(
                range, headerLength, range.length - headerLength, header.payloadChecksum, "sealed range");
        return header;
    }

    /** Returns the checksum that covers the whole range, through {@link #payloadChecksum}. */
    public static int peekChecksum(byte[] buffer, int offset) {
        return LittleEndian.getInt(buffer, offset);
    }

    /** Returns the range that consists of this header and {@code payload}. */
    byte[] encodeRange(WireWriter payload) {
        WireWriter writer = new WireWriter();
        writer.writeInt(0).writeByte(FORMAT).writeInt(0).writeInt(0);
        writer.writeVarLong(firstSeqNo).writeVarLong(lastSeqNo - firstSeqNo).writeVarInt(operationCount);
        writer.writeVarLong(rawBytes).writeBoolean(appendOnly).writeInt(payloadChecksum);
        writer.writeCollection(
                pages,
                (page, entry) -> entry.writeVarLong(page.firstSeqNo - firstSeqNo)
                        .writeVarInt(page.endOffset)
                        .writeInt(page.checksum));
        int length = writer.getLength();
        byte[] range = writer.writeRawBytes(payload.getBuffer(), 0, payload.getLength())
                .toByteArray();
        LittleEndian.putInt(range, FORMAT_OFFSET + 1, range.length);
        LittleEndian.putInt(range, FORMAT_OFFSET + 1 + Integer.BYTES, length);
        LittleEndian.putInt(range, 0, Checksums.computeCrc32c(range, FORMAT_OFFSET, length - FORMAT_OFFSET));
        return range;
    }
}
