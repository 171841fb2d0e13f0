package io.seqstore.common.batch;

/** The action of a bulk item. The source of an {@link #UPDATE} is the whole update body, such as {@code {"doc":{}}}. */
public enum WriteAction {
    INDEX,
    CREATE,
    UPDATE,
    DELETE
}
