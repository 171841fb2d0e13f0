package io.seqstore.common.column.bytes;

import static io.seqstore.common.wire.LittleEndian.putLong;

/** Parses and spells decimal and hexadecimal digits, eight at a time. */
public final class Digits {
    public static final int MAX_DECIMAL_DIGITS = 18;
    public static final int MAX_HEX_DIGITS = 16;
    private static final long[] POWERS_OF_TEN = new long[MAX_DECIMAL_DIGITS + 1];

    private static final long ZERO_DIGITS = Words.LOW_BITS * '0';
    private static final long WORD_DECIMAL_LIMIT = 100_000_000;

    static {
        POWERS_OF_TEN[0] = 1;
        for (int exponent = 1; exponent < POWERS_OF_TEN.length; exponent++) {
            POWERS_OF_TEN[exponent] = 10 * POWERS_OF_TEN[exponent - 1];
        }
    }

    private Digits() {}

    /** The exponent is at most {@link #MAX_DECIMAL_DIGITS}. */
    public static long getPowerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    public static int countDecimalDigits(long value) {
        int estimate = (Words.countBits(value) * 1233) >>> 12;
        return estimate + (int) ((POWERS_OF_TEN[estimate] - 1 - value) >>> 63);
    }

    /** Writes the last {@code digitCount} digits of {@code value} to a padded array, and returns their end. */
    public static int writeDecimal(long value, int digitCount, byte[] target, int offset) {
        if (digitCount <= Long.BYTES) {
            putLong(target, offset, spellDecimal(value) >>> ((Long.BYTES - digitCount) * Byte.SIZE));
            return offset + digitCount;
        }
        int lowOffset = writeDecimal(value / WORD_DECIMAL_LIMIT, digitCount - Long.BYTES, target, offset);
        putLong(target, lowOffset, spellDecimal(value % WORD_DECIMAL_LIMIT));
        return lowOffset + Long.BYTES;
    }

    /** Writes the last {@code digitCount} digits of {@code value} to a padded array, and returns their end. */
    public static int writeHex(long value, int digitCount, char firstLetter, byte[] target, int offset) {
        long aligned = value << (4 * (MAX_HEX_DIGITS - digitCount));
        putLong(target, offset, spellHex(aligned >>> Integer.SIZE, firstLetter));
        putLong(target, offset + Long.BYTES, spellHex(aligned & 0xFFFFFFFFL, firstLetter));
        return offset + digitCount;
    }

    /** Returns the eight digits of a value below 10^8, the first in the lowest byte. */
    public static long spellDecimal(long value) {
        long high = (value * 109_951_163L) >>> 40;
        long quads = high | (value - high * 10_000) << 32;
        long hundreds = ((quads * 10_486) >>> 20) & 0x0000007F0000007FL;
        long pairs = hundreds | (quads - hundreds * 100) << 16;
        long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
        return (tens | (pairs - tens * 10) << 8) | ZERO_DIGITS;
    }

    /** Returns the value of the first {@code digitCount} bytes of {@code word}, which are 1 to 8 decimal digits. */
    public static long parseDecimal(long word, int digitCount) {
        long digits = (word & 0x0F0F0F0F0F0F0F0FL) << ((Long.BYTES - digitCount) * Byte.SIZE);
        long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
        long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
        return (quads * 10_000 + (quads >>> 32)) & 0xFFFFFFFFL;
    }

    /** Returns the 32 bits that eight hexadecimal digits spell. Another byte gives four unspecified bits. */
    public static long parseHex(long word) {
        long letters = (word >>> 6) & Words.LOW_BITS;
        long nibbles = Long.reverseBytes(((word & 0x0F0F0F0F0F0F0F0FL) + 9 * letters) & 0x0F0F0F0F0F0F0F0FL);
        long pairs = (nibbles | nibbles >>> 4) & 0x00FF00FF00FF00FFL;
        long quads = (pairs | pairs >>> 8) & 0x0000FFFF0000FFFFL;
        return (quads | quads >>> 16) & 0xFFFFFFFFL;
    }

    /** Returns the eight digits of a value below 2^32, the first in the lowest byte. */
    public static long spellHex(long value, char firstLetter) {
        long quads = (value | value << 16) & 0x0000FFFF0000FFFFL;
        long pairs = (quads | quads << 8) & 0x00FF00FF00FF00FFL;
        long nibbles = (pairs | pairs << 4) & 0x0F0F0F0F0F0F0F0FL;
        long letters = ((nibbles + 6 * Words.LOW_BITS) >>> 4) & Words.LOW_BITS;
        return Long.reverseBytes(nibbles + ZERO_DIGITS + letters * (firstLetter - '0' - 10));
    }
}
