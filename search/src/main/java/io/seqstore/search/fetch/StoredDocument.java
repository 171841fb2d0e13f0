package io.seqstore.search.fetch;

import io.seqstore.common.batch.Operation;

/** A hit's operation and source, read from the copy's history by sequence number. */
public record StoredDocument(Operation operation, long term, byte[] source) {}
