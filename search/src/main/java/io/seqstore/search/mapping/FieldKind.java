package io.seqstore.search.mapping;

/** How the values of a field are encoded. Several mapping types share one kind. */
public enum FieldKind {
    /** Analyzed terms with positions. */
    TEXT,
    /** UTF-8 strings. */
    KEYWORD,
    /** Strings of 16 bytes; see {@link IpAddresses}. */
    IP,
    LONG,
    /** The value minus 2^63, so that signed comparisons give its order. */
    UNSIGNED_LONG,
    /** {@code NumericUtils.doubleToSortableLong(value)}. */
    DOUBLE,
    /** As {@link #DOUBLE}, after rounding the value to float precision. */
    FLOAT,
    /** Epoch milliseconds. */
    DATE,
    /** Epoch nanoseconds. */
    DATE_NANOS,
    /** 0 or 1. */
    BOOLEAN,
    /** Accepted in mappings and kept in {@code _source}, but not searchable: geo_point, for example. */
    UNINDEXED;

    /** Returns whether values are encoded as longs. */
    public boolean isNumeric() {
        return this != TEXT && this != KEYWORD && this != IP && this != UNINDEXED;
    }

    public boolean isInteger() {
        return this == LONG || this == UNSIGNED_LONG;
    }

    public boolean isNumber() {
        return isInteger() || isFloatingPoint();
    }

    /** Returns the bit of this kind in a set that nodes exchange, so new kinds must be added last. */
    public int toFlag() {
        return 1 << ordinal();
    }

    public boolean isFloatingPoint() {
        return this == DOUBLE || this == FLOAT;
    }

    public boolean isDate() {
        return this == DATE || this == DATE_NANOS;
    }
}
