package io.seqstore.search.index.format;

import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireWriter;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** Buffers the entries of one term block. It stores whole words, since branches on lengths would be unpredictable. */
final class TermBlockEncoder {
    static final int PREFIX_ESCAPE = 15;
    static final int SUFFIX_ESCAPE = 7;
    static final int HEX_FLAG = 8;
    static final int MIN_HEX_LENGTH = 4;

    private static final int MAX_ENTRY_OVERHEAD_BYTES = 64;

    private final BytesRef previousTerm = new BytesRef(TermBytes.PADDING_BYTES);
    private byte[] block = new byte[512];
    private int blockLength;

    int getLength() {
        return blockLength;
    }

    /** Starts an entry, and reserves the space for its numbers. */
    void writeTerm(byte[] bytes, int offset, int length) {
        if (block.length < blockLength + length + MAX_ENTRY_OVERHEAD_BYTES) {
            block = ArrayUtil.grow(block, blockLength + length + MAX_ENTRY_OVERHEAD_BYTES);
        }
        int prefixLength = findPrefixLength(bytes, offset, Math.min(length, previousTerm.length));
        int suffixOffset = offset + prefixLength;
        int suffixLength = length - prefixLength;
        boolean hex = suffixLength >= MIN_HEX_LENGTH && HexDigits.hasOnlyDigits(bytes, suffixOffset, suffixLength);
        int suffixCode = hex ? suffixLength - MIN_HEX_LENGTH : suffixLength;
        block[blockLength++] = (byte) ((Math.min(prefixLength, PREFIX_ESCAPE) << 4)
                | (hex ? HEX_FLAG : 0)
                | Math.min(suffixCode, SUFFIX_ESCAPE));
        if (prefixLength >= PREFIX_ESCAPE) {
            writeVarInt(prefixLength);
        }
        if (suffixCode >= SUFFIX_ESCAPE) {
            writeVarInt(suffixCode);
        }
        if (hex) {
            writeHexDigits(bytes, suffixOffset, suffixLength);
        } else {
            TermBytes.copyWords(bytes, suffixOffset, block, blockLength, suffixLength);
            blockLength += suffixLength;
        }
        TermBytes.copyTerm(bytes, offset, length, previousTerm);
    }

    /** Writes a non-negative value as LEB128. */
    void writeVarInt(int value) {
        long groups = Long.expand(value, 0x7F7F7F7F7FL);
        int continuationCount = (Long.SIZE - 1 - Long.numberOfLeadingZeros(groups | 1)) >>> 3;
        LittleEndian.putLong(block, blockLength, groups | (0x80808080L & TermBytes.getByteMask(continuationCount)));
        blockLength += continuationCount + 1;
    }

    void writeInt(int value) {
        LittleEndian.putInt(block, blockLength, value);
        blockLength += Integer.BYTES;
    }

    /** Appends the block to {@code target} and starts a new one. */
    void moveTo(WireWriter target) {
        target.writeRawBytes(block, 0, blockLength);
        blockLength = 0;
        previousTerm.length = 0;
    }

    private int findPrefixLength(byte[] bytes, int offset, int maxLength) {
        int length = 0;
        long difference;
        do {
            difference =
                    LittleEndian.getLong(bytes, offset + length) ^ LittleEndian.getLong(previousTerm.bytes, length);
            length += Long.numberOfTrailingZeros(difference) >>> 3;
        } while (difference == 0 && length < maxLength);
        return Math.min(length, maxLength);
    }

    private void writeHexDigits(byte[] bytes, int offset, int length) {
        int index = 0;
        do {
            LittleEndian.putInt(
                    block, blockLength + index / 2, HexDigits.packDigits(LittleEndian.getLong(bytes, offset + index)));
            index += Long.BYTES;
        } while (index < length);
        blockLength += (length + 1) >>> 1;
    }
}
