package io.seqstore.search.index.format;

import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireWriter;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** Buffers the entries of one term block. It stores whole words, since branches on lengths would be unpredictable. */
final class TermBlockEncoder {
    /** This prefix code and the next are followed by the prefix length. */
    static final int PREFIX_ESCAPE = 14;

    /** The prefix code of a term whose suffix is followed by references to the {@link FragmentDictionary}. */
    static final int REFERENCES_CODE = 15;

    static final int SUFFIX_ESCAPE = 7;
    static final int HEX_FLAG = 8;
    static final int MIN_HEX_LENGTH = 4;

    // A reference is an int: the fragment's length and offset, then the length of the literal that follows it, and
    // flags.
    static final int FRAGMENT_OFFSET_SHIFT = 7;
    static final int LITERAL_LENGTH_SHIFT = FRAGMENT_OFFSET_SHIFT + FragmentDictionary.OFFSET_BITS;
    static final int MAX_FRAGMENT_LENGTH = (1 << FRAGMENT_OFFSET_SHIFT) - 1;
    static final int MAX_LITERAL_LENGTH = 31;
    static final int HEX_LITERAL_FLAG = 1 << 30;
    static final int LAST_REFERENCE_FLAG = 1 << 31;

    private static final int MAX_ENTRY_OVERHEAD_BYTES = 96;

    private final FragmentDictionary dictionary;
    private final BytesRef previousTerm = new BytesRef(TermBytes.PADDING_BYTES);
    private byte[] block = new byte[512];
    private int blockLength;

    TermBlockEncoder(FragmentDictionary dictionary) {
        this.dictionary = dictionary;
    }

    int getLength() {
        return blockLength;
    }

    /** Starts an entry, and reserves the space for its numbers. */
    void writeTerm(byte[] bytes, int offset, int length) {
        // References can be longer than the bytes that they cover, but not twice as long.
        if (block.length < blockLength + 2 * length + MAX_ENTRY_OVERHEAD_BYTES) {
            block = ArrayUtil.grow(block, blockLength + 2 * length + MAX_ENTRY_OVERHEAD_BYTES);
        }
        int prefixLength =
                TermBytes.findCommonLength(bytes, offset, previousTerm.bytes, 0, Math.min(length, previousTerm.length));
        int suffixOffset = offset + prefixLength;
        int suffixLength = length - prefixLength;
        boolean hex = isHexLiteral(bytes, suffixOffset, suffixLength);
        int fragmentCount = hex || suffixLength < FragmentDictionary.MIN_SUFFIX_LENGTH
                ? 0
                : dictionary.findFragments(bytes, suffixOffset, offset + length);
        if (fragmentCount == 0) {
            writeSuffix(Math.min(prefixLength, PREFIX_ESCAPE), prefixLength, bytes, suffixOffset, suffixLength, hex);
        } else {
            int literalLength = dictionary.getFragmentStart(0) - suffixOffset;
            writeSuffix(
                    REFERENCES_CODE,
                    prefixLength,
                    bytes,
                    suffixOffset,
                    literalLength,
                    isHexLiteral(bytes, suffixOffset, literalLength));
            writeReferences(bytes, offset + length, fragmentCount);
        }
        TermBytes.copyTerm(bytes, offset, length, previousTerm);
    }

    private static boolean isHexLiteral(byte[] bytes, int offset, int length) {
        return length >= MIN_HEX_LENGTH && HexDigits.hasOnlyDigits(bytes, offset, length);
    }

    private void writeSuffix(
            int prefixCode, int prefixLength, byte[] bytes, int suffixOffset, int suffixLength, boolean hex) {
        int suffixCode = hex ? suffixLength - MIN_HEX_LENGTH : suffixLength;
        block[blockLength++] = (byte) ((prefixCode << 4) | (hex ? HEX_FLAG : 0) | Math.min(suffixCode, SUFFIX_ESCAPE));
        if (prefixCode >= PREFIX_ESCAPE) {
            writeVarInt(prefixLength);
        }
        if (suffixCode >= SUFFIX_ESCAPE) {
            writeVarInt(suffixCode);
        }
        writeLiteral(bytes, suffixOffset, suffixLength, hex);
    }

    /** A fragment or literal that is too long for one reference continues in the next. */
    private void writeReferences(byte[] bytes, int end, int fragmentCount) {
        for (int fragment = 0; fragment < fragmentCount; fragment++) {
            int position = dictionary.getFragmentStart(fragment);
            int fragmentEnd = position + dictionary.getFragmentLength(fragment);
            int literalEnd = fragment + 1 < fragmentCount ? dictionary.getFragmentStart(fragment + 1) : end;
            int dictionaryOffset = dictionary.getFragmentOffset(fragment);
            do {
                int fragmentLength = Math.clamp((long) fragmentEnd - position, 0, MAX_FRAGMENT_LENGTH);
                position += fragmentLength;
                int literalLength = position < fragmentEnd ? 0 : Math.min(literalEnd - position, MAX_LITERAL_LENGTH);
                boolean hex = literalLength > 1 && HexDigits.hasOnlyDigits(bytes, position, literalLength);
                writeInt(fragmentLength
                        | (dictionaryOffset << FRAGMENT_OFFSET_SHIFT)
                        | (literalLength << LITERAL_LENGTH_SHIFT)
                        | (hex ? HEX_LITERAL_FLAG : 0)
                        | (position + literalLength == end ? LAST_REFERENCE_FLAG : 0));
                writeLiteral(bytes, position, literalLength, hex);
                position += literalLength;
                dictionaryOffset = position < fragmentEnd ? dictionaryOffset + fragmentLength : 0;
            } while (position < literalEnd);
        }
    }

    private void writeLiteral(byte[] bytes, int offset, int length, boolean hex) {
        if (hex) {
            writeHexDigits(bytes, offset, length);
        } else {
            TermBytes.copyWords(bytes, offset, block, blockLength, length);
            blockLength += length;
        }
    }

    /** Writes a non-negative value as LEB128. */
    void writeVarInt(int value) {
        long groups = Long.expand(value, 0x7F7F7F7F7FL);
        int continuationCount = (Long.SIZE - 1 - Long.numberOfLeadingZeros(groups | 1)) >>> 3;
        LittleEndian.putLong(block, blockLength, groups | (0x80808080L & TermBytes.getByteMask(continuationCount)));
        blockLength += continuationCount + 1;
    }

    void writeInt(int value) {
        writeLowBytes(value, Integer.BYTES);
    }

    void writeLowBytes(int value, int byteCount) {
        LittleEndian.putInt(block, blockLength, value);
        blockLength += byteCount;
    }

    /** Appends the block to {@code target} and starts a new one. */
    void moveTo(WireWriter target) {
        target.writeRawBytes(block, 0, blockLength);
        blockLength = 0;
        previousTerm.length = 0;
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
