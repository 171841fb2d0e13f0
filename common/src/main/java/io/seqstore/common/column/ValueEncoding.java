package io.seqstore.common.column;

/** How a {@link Column} represents its values. It follows from the values of one table, never from a mapping. */
public enum ValueEncoding {
    /** No values; see {@link TokenKind#hasText}. */
    NONE,
    /** JSON numbers without an exponent: value {@code i} is {@code getNumbers()[i] / 10^getScale()}. Integers have scale 0. */
    NUMBER,
    /**
     * Strings {@code yyyy-MM-ddTHH:mm:ss[.f][zone]}: value {@code i} is {@code getNumbers()[i] / 10^getScale()} seconds after
     * 1970-01-01T00:00:00 in the zone of {@link Column#getTimestampFormat}.
     */
    TIMESTAMP,
    /** Value {@code i} is entry {@code getOrdinals()[i]} of {@code getStrings()}. Entries are distinct, used and unsorted. */
    DICTIONARY,
    /** As {@link #TEXT}, and all values are lowercase hexadecimal digits of one length. */
    HEX,
    /** Value {@code i} is entry {@code i} of {@code getStrings()}. */
    TEXT
}
