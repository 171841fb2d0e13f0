package io.seqstore.common.column;

/** The kind of a leaf of a JSON document. The ordinals are stored. */
public enum TokenKind {
    STRING,
    NUMBER,
    BOOLEAN,
    NULL,
    EMPTY_OBJECT,
    EMPTY_ARRAY;

    /** Returns false if the token is part of the skeleton, so that its column has a count but no values. */
    public boolean hasText() {
        return this == STRING || this == NUMBER || this == BOOLEAN;
    }
}
