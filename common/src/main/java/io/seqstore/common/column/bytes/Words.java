package io.seqstore.common.column.bytes;

import static io.seqstore.common.wire.LittleEndian.getLong;
import static io.seqstore.common.wire.LittleEndian.putLong;

/** Operations on eight bytes at a time. Every array needs {@link #PADDING_BYTES} after the range that is accessed. */
public final class Words {
    public static final int PADDING_BYTES = 64;
    public static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    public static final long LOW_BITS = 0x0101010101010101L;
    public static final long HIGH_BITS = 0x8080808080808080L;

    private Words() {}

    /** Copies {@code length} bytes, may overwrite the padding after them, and returns their end in {@code target}. */
    public static int copyBytes(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        if (length <= 2 * Long.BYTES) {
            putLong(target, targetOffset, getLong(source, sourceOffset));
            putLong(target, targetOffset + Long.BYTES, getLong(source, sourceOffset + Long.BYTES));
        } else {
            System.arraycopy(source, sourceOffset, target, targetOffset, length);
        }
        return targetOffset + length;
    }

    /** Returns whether the two ranges of {@code length} bytes are equal. */
    public static boolean matchBytes(byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        int offset = 0;
        for (; offset < length - Long.BYTES; offset += Long.BYTES) {
            if (getLong(left, leftOffset + offset) != getLong(right, rightOffset + offset)) {
                return false;
            }
        }
        long difference = getLong(left, leftOffset + offset) ^ getLong(right, rightOffset + offset);
        return Long.numberOfTrailingZeros(difference) >= (length - offset) * Byte.SIZE;
    }

    /** Returns the offset of the first {@code character} in the range, or a number that is at least {@code end}. */
    public static int findByte(byte[] bytes, int start, int end, char character) {
        long pattern = LOW_BITS * character;
        for (int offset = start; offset < end; offset += 2 * Long.BYTES) {
            long low = markFirstZero(getLong(bytes, offset) ^ pattern);
            long high = markFirstZero(getLong(bytes, offset + Long.BYTES) ^ pattern);
            if (((low | high) & HIGH_BITS) != 0) {
                return offset + findFirstMark(low & HIGH_BITS, high & HIGH_BITS);
            }
        }
        return end;
    }

    /** Returns whether the range has {@code character}. It has no branch per word, so the compiler vectorizes it. */
    public static boolean containsByte(byte[] bytes, int start, int end, char character) {
        long pattern = LOW_BITS * character;
        int wordCount = (end - start) / Long.BYTES;
        long marks = 0;
        for (int word = 0; word < wordCount; word++) {
            marks |= markFirstZero(getLong(bytes, start + Long.BYTES * word) ^ pattern);
        }
        return (marks & HIGH_BITS) != 0 || findByte(bytes, start + Long.BYTES * wordCount, end, character) < end;
    }

    /** Sets the high bit of the first byte that is zero, and of none before it. All other bits are unspecified. */
    private static long markFirstZero(long word) {
        return (word - LOW_BITS) & ~word;
    }

    /** Sets the high bit of each byte that is between the ASCII characters {@code first} and {@code last}. */
    public static long markRange(long word, char first, char last) {
        long ascii = word & ~HIGH_BITS;
        return (ascii + LOW_BITS * (0x80 - first)) & ~(ascii + LOW_BITS * (0x7F - last)) & ~word & HIGH_BITS;
    }

    /** Returns the first {@code length} bytes at {@code offset}, at most 8, as a little-endian number. */
    public static long getPrefix(byte[] bytes, int offset, int length) {
        return getLong(bytes, offset) & getPrefixMask(length);
    }

    /** Returns the bits of the first {@code length} bytes of a word, at most 8. */
    public static long getPrefixMask(int length) {
        int halfBits = length * (Byte.SIZE / 2);
        return ~(-1L << halfBits << halfBits);
    }

    /** Returns the index of the first marked byte, or 8. */
    public static int findFirstMark(long marks) {
        return Long.numberOfTrailingZeros(marks) >>> 3;
    }

    /** Returns the index of the first marked byte of two consecutive words, or 16. */
    public static int findFirstMark(long lowMarks, long highMarks) {
        int lowBits = Long.numberOfTrailingZeros(lowMarks);
        return (lowBits + (Long.numberOfTrailingZeros(highMarks) & -(lowBits / Long.SIZE))) >>> 3;
    }

    /** Returns the number of significant bits of an unsigned value. */
    public static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    /** Returns {@code buffer}, or a new array if it cannot hold {@code length} bytes or would waste over a megabyte. */
    public static byte[] fitBuffer(byte[] buffer, int length) {
        int spareBytes = buffer.length - PADDING_BYTES - length;
        return spareBytes >= 0 && spareBytes < 1 << 20
                ? buffer
                : new byte[Math.addExact(length, Math.min(length, 1 << 16) + PADDING_BYTES)];
    }
}
