package io.seqstore.search.index.format;

/** The structures that a field has in a segment. Ordinals are stored. */
public enum FieldLayout {
    /** A column of values. */
    NUMERIC,
    /** Terms, a column of term ordinals, and its group index. */
    KEYWORD,
    /** Terms with their positions in documents and templates, a column of templates, and its group index. */
    TEXT
}
