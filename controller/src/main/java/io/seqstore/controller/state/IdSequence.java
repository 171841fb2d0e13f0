package io.seqstore.controller.state;

/** A replicated counter. Its name is the key of its record. */
enum IdSequence {
    INCARNATION,
    COPY_ID,
    INDEX_ID
}
