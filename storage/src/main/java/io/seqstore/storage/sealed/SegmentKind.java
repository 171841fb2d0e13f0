package io.seqstore.storage.sealed;

/** What a segment holds. The ordinal is stored. */
public enum SegmentKind {
    ROWS,
    /** Sealed ranges, and only those batches that could not be sealed. */
    SEALED,
    /** Rows that release 0.1.0 wrote. Nothing is appended to them. */
    LEGACY_ROWS
}
