package io.seqstore.tests.history;

/** The requests on a register, which is a document that many clients read and overwrite. */
public enum Action {
    GET,
    INDEX,
    CREATE,
    COMPARE_AND_SET,
    UPDATE,
    DELETE
}
