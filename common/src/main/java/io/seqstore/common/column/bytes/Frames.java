package io.seqstore.common.column.bytes;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.batch.BlockCodec;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** Byte strings that are stored behind their lengths, compressed with zstd if that is shorter. */
public final class Frames {
    /** A zstd block of 4 bytes holds at most 128 KiB. */
    private static final long MAX_COMPRESSION_RATIO = 1 << 15;

    // Prose takes 10% fewer bytes than with the parameters of batches.
    private static final int COMPRESSION_LEVEL = 3;
    private static final int MIN_MATCH_BYTES = 5;

    /** For less content, a fast frame saves too little to pay for zstd's cost per call. */
    private static final int MIN_FAST_COMPRESSED_BYTES = 400;

    private Frames() {}

    public static void writeFrame(WireWriter content, WireWriter output) {
        byte[] stored =
                BlockCodec.compressBlock(content.getBuffer(), content.getLength(), COMPRESSION_LEVEL, MIN_MATCH_BYTES);
        output.writeVarInt(content.getLength()).writeByteArray(stored);
    }

    /** As {@link #writeFrame}, with the parameters of batches. */
    public static void writeFastFrame(WireWriter content, WireWriter output) {
        int length = content.getLength();
        output.writeVarInt(length)
                .writeByteArray(
                        length < MIN_FAST_COMPRESSED_BYTES
                                ? content.toByteArray()
                                : BlockCodec.compressBlock(content.getBuffer(), length));
    }

    /** Returns a reader of the content, at the start of a padded array, which is {@code buffer} if that fits. */
    public static WireReader readFrame(WireReader input, byte[] buffer) {
        int length = readContentLength(input);
        byte[] content = buffer.length == 0 ? new byte[length + Words.PADDING_BYTES] : Words.fitBuffer(buffer, length);
        readContent(input, content, 0, length);
        return new WireReader(content, 0, length);
    }

    /** Consumes the start of a frame. {@link #readContent} consumes the rest. */
    public static int readContentLength(WireReader input) {
        int length = input.readVarInt();
        if (length < 0 || length > input.getRemainingBytes() * MAX_COMPRESSION_RATIO) {
            throw new CorruptDataException(
                    "frame has length=" + length + " and remainingBytes=" + input.getRemainingBytes());
        }
        return length;
    }

    public static void readContent(WireReader input, byte[] target, int targetOffset, int length) {
        int storedLength = input.readVarInt();
        int offset = input.skipBytes(storedLength);
        if (storedLength == length) {
            System.arraycopy(input.getBuffer(), offset, target, targetOffset, length);
        } else {
            BlockCodec.decompressBlock(input.getBuffer(), offset, storedLength, target, targetOffset, length);
        }
    }
}
