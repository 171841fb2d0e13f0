package io.seqstore.storage;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.history.StableHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Implements the reads of {@link History} on a {@link StableHistory}. A subclass guards each read of the files. */
abstract class AbstractHistory implements History {
    private static final byte[] NO_SOURCE = new byte[0];

    @FunctionalInterface
    interface Read<T> {
        T readFrom(StableHistory content) throws IOException;
    }

    /** Returns the content for reads that touch no file. */
    abstract StableHistory getContent();

    abstract <T> T callRead(Read<T> read);

    @Override
    public long getUnreplayableSeqNo() {
        return getContent().getFiles().unreplayableSeqNo();
    }

    @Override
    public long getCompactedSeqNo() {
        FileSet files = getContent().getFiles();
        return Math.max(files.compactedSeqNo(), files.unreplayableSeqNo());
    }

    @Override
    public long getLiveDocumentCount() {
        return getContent().getLiveDocumentCount();
    }

    @Override
    public List<Batch> readOverlappingBatches(long fromSeqNo, long toSeqNo, int maxBytes) {
        return callRead(history -> history.readBatches(fromSeqNo, toSeqNo, maxBytes));
    }

    @Override
    public <T> T readBatch(long seqNo, Function<@Nullable Batch, T> reader) {
        return callRead(history -> reader.apply(history.findCeilingBatch(seqNo)));
    }

    @Override
    public @Nullable HistoryOperation readOperation(long seqNo) {
        return readOperations(new long[] {seqNo}, 0).getFirst();
    }

    @Override
    public List<@Nullable HistoryOperation> readOperations(long[] seqNos, int maxSourceBytes) {
        return callRead(history -> readOperations(history, seqNos, maxSourceBytes));
    }

    private static List<@Nullable HistoryOperation> readOperations(
            StableHistory history, long[] seqNos, int maxSourceBytes) throws IOException {
        List<@Nullable HistoryOperation> operations = new ArrayList<>(seqNos.length);
        SourceReader reader = new SourceReader();
        Batch batch = null;
        long sourceBytes = 0;
        while (operations.size() < seqNos.length && sourceBytes <= maxSourceBytes) {
            long seqNo = seqNos[operations.size()];
            if (batch == null || seqNo < batch.getFirstSeqNo() || seqNo > batch.getLastSeqNo()) {
                batch = history.findCeilingBatch(seqNo);
            }
            int index = batch == null ? -1 : batch.findOperationIndex(seqNo);
            HistoryOperation stored = batch == null || index < 0 ? null : extractOperation(batch, index, reader);
            operations.add(stored);
            sourceBytes += stored == null ? 0 : stored.source().length;
        }
        return operations;
    }

    static HistoryOperation extractOperation(Batch batch, int index, SourceReader reader) {
        byte[] source = batch.getType(index) == OperationType.DELETE
                ? NO_SOURCE
                : reader.seek(batch, index).toByteArray();
        return new HistoryOperation(batch.getOperation(index), batch.getTerm(), batch.getMappingVersion(), source);
    }

    @Override
    public long findLatestSeqNo(String id) {
        return callRead(history -> Optional.ofNullable(history.findVersion(id)))
                .map(DocumentVersion::seqNo)
                .orElse(Operation.NO_SEQ_NO);
    }

    @Override
    public byte[] getDerivedSummary() {
        return getContent().getFiles().derivedSummary();
    }
}
