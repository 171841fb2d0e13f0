package io.seqstore.common.batch;

/** What a stored operation does. Creates and updates are stored as {@link #INDEX}, with the full source. */
public enum OperationType {
    INDEX,
    DELETE
}
