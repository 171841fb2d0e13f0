package io.seqstore.replication.port;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.OperationType;

/** The identity of one operation on a document. */
public record DocumentVersion(long seqNo, long term, long version, boolean deleted) {
    public static DocumentVersion of(Batch batch, int operationIndex) {
        return new DocumentVersion(
                batch.getSeqNo(operationIndex),
                batch.getTerm(),
                batch.getVersion(operationIndex),
                batch.getType(operationIndex) == OperationType.DELETE);
    }
}
