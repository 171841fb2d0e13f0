package io.seqstore.common.column.message;

import io.seqstore.common.column.bytes.Timestamps;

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

    private static final int KIND_BITS = 3;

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
}
