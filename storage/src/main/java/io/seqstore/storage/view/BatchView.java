package io.seqstore.storage.view;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.SourceReader;

/** The operations of a batch, whose blocks may be loaded on use. */
public record BatchView(Batch batch, SourceReader reader) implements OperationView {
    @Override
    public long getLastSeqNo() {
        return batch.getLastSeqNo();
    }

    @Override
    public int getOperationCount() {
        return batch.getOperationCount();
    }

    @Override
    public boolean isAppendOnly() {
        return batch.isAppendOnly();
    }

    @Override
    public int findCeilingIndex(long seqNo) {
        return batch.findCeilingIndex(seqNo);
    }

    @Override
    public int findOperationIndex(long seqNo) {
        return batch.findOperationIndex(seqNo);
    }

    @Override
    public Operation getOperation(int index) {
        return batch.getOperation(index);
    }

    @Override
    public long getTerm(int index) {
        return batch.getTerm();
    }

    @Override
    public long getMappingVersion(int index) {
        return batch.getMappingVersion();
    }

    @Override
    public Source readSource(int index) {
        if (batch.getType(index) == OperationType.DELETE) {
            return Source.EMPTY;
        }
        reader.seek(batch, index);
        return new Source(reader.getBuffer(), reader.getOffset(), reader.getLength());
    }
}
