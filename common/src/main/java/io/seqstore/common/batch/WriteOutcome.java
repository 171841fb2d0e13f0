package io.seqstore.common.batch;

/** The result of one write item. */
public enum WriteOutcome {
    CREATED,
    UPDATED,
    DELETED,
    NOT_FOUND,
    NOOP,
    FAILED
}
