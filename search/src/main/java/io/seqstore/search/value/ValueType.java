package io.seqstore.search.value;

import java.math.BigDecimal;
import org.apache.lucene.util.NumericUtils;

/** The type of a column's values. The order of the constants is part of the wire format. */
public enum ValueType {
    LONG,
    UNSIGNED_LONG,
    DOUBLE,
    FLOAT,
    DATE,
    DATE_NANOS,
    BOOLEAN,
    STRING,
    IP;

    public boolean isBinary() {
        return this == STRING || this == IP;
    }

    public boolean isInteger() {
        return this == LONG || this == UNSIGNED_LONG;
    }

    /** Returns whether a sort can show values of this type beside those of any other such type. */
    public boolean isSortedAsNumber() {
        return isInteger() || isFloatingPoint() || this == DATE;
    }

    public boolean isFloatingPoint() {
        return this == DOUBLE || this == FLOAT;
    }

    public boolean isDate() {
        return this == DATE || this == DATE_NANOS;
    }

    /** Decodes a column value. Dates become milliseconds. */
    public double toDouble(long encodedValue) {
        if (isFloatingPoint()) {
            return NumericUtils.sortableLongToDouble(encodedValue);
        }
        if (this == UNSIGNED_LONG) {
            long value = encodedValue - Long.MIN_VALUE;
            // The lowest bit is kept, so that the conversion rounds correctly.
            return value >= 0 ? (double) value : 2.0 * ((value >>> 1) | (value & 1));
        }
        return (double) (this == DATE_NANOS ? Math.floorDiv(encodedValue, 1_000_000) : encodedValue);
    }

    /** Returns the integer that the column value 0 stands for. */
    public BigDecimal getOrigin() {
        return this == UNSIGNED_LONG ? BigDecimal.valueOf(Long.MIN_VALUE).negate() : BigDecimal.ZERO;
    }
}
