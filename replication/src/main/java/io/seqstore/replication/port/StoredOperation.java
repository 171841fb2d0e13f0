package io.seqstore.replication.port;

import io.seqstore.common.batch.Batch;

/** One operation of a batch. Its source stays readable from any thread. */
public record StoredOperation(Batch batch, int operationIndex) {
    public DocumentVersion getVersion() {
        return DocumentVersion.of(batch, operationIndex);
    }
}
