package io.seqstore.tests.history;

/** What a response says about a request. */
public enum Outcome {
    CREATED,
    UPDATED,
    DELETED,
    FOUND,
    NOT_FOUND,
    CONFLICT,
    /** Status 429 or a refused connection: the write must never take effect. */
    REJECTED,
    /** A timeout, a closed connection or status 503: the write may take effect once, at any later time. */
    UNKNOWN;

    public boolean isAcknowledged() {
        return this == CREATED || this == UPDATED || this == DELETED;
    }

    public boolean isAnswer() {
        return this != REJECTED && this != UNKNOWN;
    }
}
