package io.seqstore.search.index.format;

/** The structures that a field has in a segment. Ordinals are stored. */
public enum FieldLayout {
    /** A column of values. */
    NUMERIC,
    /** Terms with their documents, and a column of term ordinals. */
    KEYWORD,
    /** Terms with their documents and positions, and a column of length norms. */
    TEXT
}
