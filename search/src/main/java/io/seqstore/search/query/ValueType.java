package io.seqstore.search.query;

import org.apache.lucene.util.NumericUtils;

/** The type of a column's values. The order of the constants is part of the wire format. */
public enum ValueType {
    LONG,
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
        return (double) (this == DATE_NANOS ? Math.floorDiv(encodedValue, 1_000_000) : encodedValue);
    }
}
