package io.seqstore.common.column.message;

import static io.seqstore.common.wire.LittleEndian.putLong;

/** How a 64-bit value is spelled. A format is an int with a kind in its low bits and a parameter above them. */
final class VariableFormat {
    static final int NONE = 0;

    /** The parameter is the minimum number of digits. */
    static final int DECIMAL = 1;

    /** The decimal digits of the value without the first, for numbers whose leading zeros follow no rule. */
    static final int DIGITS = 2;

    /** The parameter is the number of digits, at most 16. */
    static final int LOWER_HEX = 3;

    static final int UPPER_HEX = 4;

    /** The parameter is that of {@link Timestamps}. */
    static final int TIMESTAMP = 5;

    /** The value is the number of bytes to take from the text of the column. */
    static final int TEXT = 6;

    static final int MAX_DECIMAL_DIGITS = 18;
    static final int MAX_HEX_DIGITS = 16;
    static final long[] POWERS_OF_TEN = new long[MAX_DECIMAL_DIGITS + 1];

    private static final int KIND_BITS = 3;
    private static final long ZERO_DIGITS = Words.LOW_BITS * '0';
    private static final long WORD_DECIMAL_LIMIT = 100_000_000;

    static {
        POWERS_OF_TEN[0] = 1;
        for (int exponent = 1; exponent < POWERS_OF_TEN.length; exponent++) {
            POWERS_OF_TEN[exponent] = 10 * POWERS_OF_TEN[exponent - 1];
        }
    }

    private VariableFormat() {}

    static int createFormat(int kind, int parameter) {
        return parameter << KIND_BITS | kind;
    }

    static int getKind(int format) {
        return format & ((1 << KIND_BITS) - 1);
    }

    static int getParameter(int format) {
        return format >>> KIND_BITS;
    }

    static int countDecimalDigits(long value) {
        int estimate = (Words.countBits(value) * 1233) >>> 12;
        return estimate + (int) ((POWERS_OF_TEN[estimate] - 1 - value) >>> 63);
    }

    /** Writes the last {@code digitCount} digits of {@code value} to a padded array, and returns their end. */
    static int writeDecimal(long value, int digitCount, byte[] target, int offset) {
        if (digitCount <= Long.BYTES) {
            putLong(target, offset, spellDecimal(value) >>> ((Long.BYTES - digitCount) * Byte.SIZE));
            return offset + digitCount;
        }
        int lowOffset = writeDecimal(value / WORD_DECIMAL_LIMIT, digitCount - Long.BYTES, target, offset);
        putLong(target, lowOffset, spellDecimal(value % WORD_DECIMAL_LIMIT));
        return lowOffset + Long.BYTES;
    }

    /** Writes the last {@code digitCount} digits of {@code value} to a padded array, and returns their end. */
    static int writeHex(long value, int digitCount, char firstLetter, byte[] target, int offset) {
        long aligned = value << (4 * (MAX_HEX_DIGITS - digitCount));
        putLong(target, offset, spellHex(aligned >>> Integer.SIZE, firstLetter));
        putLong(target, offset + Long.BYTES, spellHex(aligned & 0xFFFFFFFFL, firstLetter));
        return offset + digitCount;
    }

    /** Returns the eight digits of a value below 10^8, the first in the lowest byte. */
    static long spellDecimal(long value) {
        long high = (value * 109_951_163L) >>> 40;
        long quads = high | (value - high * 10_000) << 32;
        long hundreds = ((quads * 10_486) >>> 20) & 0x0000007F0000007FL;
        long pairs = hundreds | (quads - hundreds * 100) << 16;
        long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
        return (tens | (pairs - tens * 10) << 8) | ZERO_DIGITS;
    }

    /** Returns the value of the first {@code digitCount} bytes of {@code word}, which are 1 to 8 decimal digits. */
    static long parseDecimal(long word, int digitCount) {
        long digits = (word & 0x0F0F0F0F0F0F0F0FL) << ((Long.BYTES - digitCount) * Byte.SIZE);
        long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
        long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
        return (quads * 10_000 + (quads >>> 32)) & 0xFFFFFFFFL;
    }

    /** Returns the 32 bits that eight hexadecimal digits spell. Another byte gives four unspecified bits. */
    static long parseHex(long word) {
        long letters = (word >>> 6) & Words.LOW_BITS;
        long nibbles = Long.reverseBytes(((word & 0x0F0F0F0F0F0F0F0FL) + 9 * letters) & 0x0F0F0F0F0F0F0F0FL);
        long pairs = (nibbles | nibbles >>> 4) & 0x00FF00FF00FF00FFL;
        long quads = (pairs | pairs >>> 8) & 0x0000FFFF0000FFFFL;
        return (quads | quads >>> 16) & 0xFFFFFFFFL;
    }

    private static long spellHex(long value, char firstLetter) {
        long quads = (value | value << 16) & 0x0000FFFF0000FFFFL;
        long pairs = (quads | quads << 8) & 0x00FF00FF00FF00FFL;
        long nibbles = (pairs | pairs << 4) & 0x0F0F0F0F0F0F0F0FL;
        long letters = ((nibbles + 6 * Words.LOW_BITS) >>> 4) & Words.LOW_BITS;
        return Long.reverseBytes(nibbles + ZERO_DIGITS + letters * (firstLetter - '0' - 10));
    }
}
