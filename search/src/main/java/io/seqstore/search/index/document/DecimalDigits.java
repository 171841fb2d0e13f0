package io.seqstore.search.index.document;

/** Parses decimal digits from bytes, eight at a time where they are in a little-endian word. */
final class DecimalDigits {
    private static final long ZEROS = 0x3030303030303030L;
    private static final int MAX_EXACT_DOUBLE_DIGITS = 15;
    private static final long[] POWERS_OF_TEN = new long[MAX_EXACT_DOUBLE_DIGITS + 1];

    static {
        for (int exponent = 0; exponent < POWERS_OF_TEN.length; exponent++) {
            POWERS_OF_TEN[exponent] = Math.powExact(10L, exponent);
        }
    }

    private DecimalDigits() {}

    static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }

    static boolean isNumberCharacter(byte character) {
        return isDigit(character)
                || character == '.'
                || character == '-'
                || character == '+'
                || (character | 0x20) == 'e';
    }

    static long getPowerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    static int countLeadingDigits(long word) {
        long nonDigits = ((word + 0x4646464646464646L) | (word - ZEROS)) & 0x8080808080808080L;
        return Long.numberOfTrailingZeros(nonDigits) >>> 3;
    }

    /** Returns {@code value} followed by the first {@code digitCount} digits of {@code word}. */
    static long appendDigits(long value, long word, int digitCount) {
        int halfShift = (Long.BYTES - digitCount) * 4;
        long digits = ((word ^ ZEROS) << halfShift) << halfShift;
        digits = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
        digits = (digits * 100 + (digits >>> 16)) & 0x0000FFFF0000FFFFL;
        digits = (digits * 10_000 + (digits >>> 32)) & 0xFFFFFFFFL;
        return value * POWERS_OF_TEN[digitCount] + digits;
    }

    /** Returns the correctly rounded value of a decimal number, or NaN if the text is not one. */
    static double parseDouble(JsonScalar value) {
        int end = value.offset + value.length;
        boolean negative = value.bytes[value.offset] == '-';
        long mantissa = 0;
        int digitCount = 0;
        int pointIndex = -1;
        boolean plain = true;
        for (int index = negative ? value.offset + 1 : value.offset; index < end; index++) {
            byte character = value.bytes[index];
            if (isDigit(character)) {
                mantissa = mantissa * 10 + (character - '0');
                digitCount++;
            } else if (character == '.' && pointIndex < 0) {
                pointIndex = index;
            } else if (isNumberCharacter(character)) {
                plain = false;
            } else {
                return Double.NaN;
            }
        }
        if (digitCount == 0) {
            return Double.NaN;
        }
        if (plain && digitCount <= MAX_EXACT_DOUBLE_DIGITS) {
            // Both operands are exact, so the quotient is correctly rounded.
            double magnitude = (double) mantissa / POWERS_OF_TEN[pointIndex < 0 ? 0 : end - 1 - pointIndex];
            return negative ? -magnitude : magnitude;
        }
        try {
            return Double.parseDouble(value.getText());
        } catch (NumberFormatException _) {
            return Double.NaN;
        }
    }
}
