package io.seqstore.storage;

import io.seqstore.common.batch.Operation;

/**
 * An operation read from stable history.
 *
 * @param source the original bytes of the document; empty for a delete
 */
public record HistoryOperation(Operation operation, long term, long mappingVersion, byte[] source) {}
