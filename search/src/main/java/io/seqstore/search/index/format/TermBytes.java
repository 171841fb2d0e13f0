package io.seqstore.search.index.format;

import io.seqstore.common.wire.LittleEndian;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** Word-wide operations on terms. Every array must have 16 readable bytes after the term. */
public final class TermBytes {
    public static final int PADDING_BYTES = 2 * Long.BYTES;

    private static final long[] BYTE_MASKS = new long[16];

    static {
        for (int byteCount = 0; byteCount < BYTE_MASKS.length; byteCount++) {
            BYTE_MASKS[byteCount] = SegmentInput.getMask(Math.min(Long.SIZE, byteCount * Byte.SIZE));
        }
    }

    private TermBytes() {}

    /** Returns the first 8 of {@code length} bytes as a little-endian word, filled with zeros. */
    public static long loadWord(byte[] bytes, int offset, int length) {
        return LittleEndian.getLong(bytes, offset) & getByteMask(length);
    }

    /** Returns the mask of a word's first {@code length} bytes, or of all 8. */
    static long getByteMask(int length) {
        return BYTE_MASKS[Math.min(length, Long.BYTES) & 15];
    }

    /** Replaces the contents of {@code target}, which is then padded. */
    public static void copyTerm(byte[] bytes, int offset, int length, BytesRef target) {
        if (target.bytes.length < length + PADDING_BYTES) {
            target.bytes = ArrayUtil.growNoCopy(target.bytes, length + PADDING_BYTES);
        }
        copyWords(bytes, offset, target.bytes, 0, length);
        target.length = length;
    }

    /** Copies at least {@code length} bytes. For short terms it beats System.arraycopy, which branches on the length. */
    public static void copyWords(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        LittleEndian.putLong(target, targetOffset, LittleEndian.getLong(source, sourceOffset));
        LittleEndian.putLong(
                target, targetOffset + Long.BYTES, LittleEndian.getLong(source, sourceOffset + Long.BYTES));
        if (length > PADDING_BYTES) {
            System.arraycopy(
                    source, sourceOffset + PADDING_BYTES, target, targetOffset + PADDING_BYTES, length - PADDING_BYTES);
        }
    }

    /** Returns the length of the common prefix of two ranges, up to {@code maxLength}. */
    static int findCommonLength(byte[] left, int leftOffset, byte[] right, int rightOffset, int maxLength) {
        int length = 0;
        long difference;
        do {
            difference =
                    LittleEndian.getLong(left, leftOffset + length) ^ LittleEndian.getLong(right, rightOffset + length);
            length += Long.numberOfTrailingZeros(difference) >>> 3;
        } while (difference == 0 && length < maxLength);
        return Math.min(length, maxLength);
    }

    /** Returns a key whose signed order is the order of the terms' first 8 bytes. */
    static long getSortKey(byte[] bytes, int offset, int length) {
        return Long.reverseBytes(loadWord(bytes, offset, length)) ^ Long.MIN_VALUE;
    }
}
