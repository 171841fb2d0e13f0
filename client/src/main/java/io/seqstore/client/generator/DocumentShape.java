package io.seqstore.client.generator;

/** The kinds of generated documents. All have {@code @timestamp}, {@code log.level}, {@code trace.id} and {@code message}. */
public enum DocumentShape {
    /** 13 fields in about 500 bytes. */
    REFERENCE,
    /** 4 fields in about 150 bytes. */
    SMALL,
    /** The reference fields with a message of about 10 KB. */
    LARGE,
    /** The reference fields and 100 flat ones. */
    WIDE,
    /** The reference fields, deep objects and an array of objects. */
    NESTED,
    /** The reference fields, with a third of the words in Cyrillic, accented Latin or Japanese. */
    UNICODE,
    /** About 300 to 1,300 bytes: a quarter has 4 fields, and the others have the reference fields with up to 6 message lines. */
    MIXED
}
