package io.seqstore.storage;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.history.StableHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Implements {@link History} by running each read of the {@link StableHistory} under the copy's guard. */
sealed class HistoryReader implements History {
    private static final byte[] NO_SOURCE = new byte[0];

    private final StoredCopy copy;
    private final ContentRetention retention;
    private final BooleanSupplier isReplaced;

    @FunctionalInterface
    interface Read<T> {
        T readFrom(StableHistory content) throws IOException;
    }

    HistoryReader(StoredCopy copy, ContentRetention retention, BooleanSupplier isReplaced) {
        this.copy = copy;
        this.retention = retention;
        this.isReplaced = isReplaced;
    }

    @Override
    public long getStableCheckpoint() {
        return copy.log.getGlobalCheckpoint();
    }

    @Override
    public long getUnreplayableSeqNo() {
        return copy.stableHistory.getFiles().unreplayableSeqNo();
    }

    @Override
    public long getCompactedSeqNo() {
        FileSet files = copy.stableHistory.getFiles();
        return Math.max(files.compactedSeqNo(), files.unreplayableSeqNo());
    }

    @Override
    public long getLiveDocumentCount() {
        return copy.stableHistory.getLiveDocumentCount();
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
    public @Nullable StoredOperation readOperation(long seqNo) {
        return readOperations(new long[] {seqNo}, 0).getFirst();
    }

    @Override
    public List<@Nullable StoredOperation> readOperations(long[] seqNos, int maxSourceBytes) {
        return callRead(history -> readOperations(history, seqNos, maxSourceBytes));
    }

    static List<@Nullable StoredOperation> readOperations(StableHistory history, long[] seqNos, int maxSourceBytes)
            throws IOException {
        List<@Nullable StoredOperation> operations = new ArrayList<>(seqNos.length);
        SourceReader reader = new SourceReader();
        Batch batch = null;
        long sourceBytes = 0;
        while (operations.size() < seqNos.length && sourceBytes <= maxSourceBytes) {
            long seqNo = seqNos[operations.size()];
            if (batch == null || seqNo < batch.getFirstSeqNo() || seqNo > batch.getLastSeqNo()) {
                batch = history.findCeilingBatch(seqNo);
            }
            int index = batch == null ? -1 : batch.findOperationIndex(seqNo);
            StoredOperation stored = batch == null || index < 0 ? null : extractOperation(batch, index, reader);
            operations.add(stored);
            sourceBytes += stored == null ? 0 : stored.source().length;
        }
        return operations;
    }

    static StoredOperation extractOperation(Batch batch, int index, SourceReader reader) {
        byte[] source = batch.getType(index) == OperationType.DELETE
                ? NO_SOURCE
                : reader.seek(batch, index).toByteArray();
        return new StoredOperation(batch.getOperation(index), batch.getTerm(), batch.getMappingVersion(), source);
    }

    @Override
    public long findLatestSeqNo(String id) {
        return callRead(history -> Optional.ofNullable(history.findVersion(id)))
                .map(DocumentVersion::seqNo)
                .orElse(Operation.NO_SEQ_NO);
    }

    @Override
    public HistoryLease acquireLease(long seqNo) {
        return copy.compactor.acquireLease(seqNo);
    }

    @Override
    public RetainedHistory retainContent() {
        if (!retention.tryAddReader()) {
            throw StoreException.ofUnavailableShard(
                    "the local copy of shard " + copy.log.getShardId() + " has been closed or replaced");
        }
        return new RetainedReader(copy, retention, isReplaced);
    }

    @Override
    public void setDerivedData(@Nullable DerivedData derivedData) {
        copy.compactor.setDerivedData(derivedData);
    }

    @Override
    public byte[] getDerivedSummary() {
        return copy.stableHistory.getFiles().derivedSummary();
    }

    /** The check follows the read, so no result comes from a later history, where a sequence number can name another operation. */
    <T> T callRead(Read<T> read) {
        T result = copy.guard.callGuarded(() -> read.readFrom(copy.stableHistory));
        if (isReplaced.getAsBoolean()) {
            throw new StoreException(
                    503,
                    REPLACED_ERROR_TYPE,
                    "a file copy has replaced the local copy of shard " + copy.log.getShardId());
        }
        return result;
    }

    private static final class RetainedReader extends HistoryReader implements RetainedHistory {
        private final AtomicBoolean isClosed = new AtomicBoolean();

        RetainedReader(StoredCopy copy, ContentRetention retention, BooleanSupplier isReplaced) {
            super(copy, retention, isReplaced);
        }

        @Override
        <T> T callRead(Read<T> read) {
            try {
                return super.callRead(read);
            } catch (StoreException failure) {
                boolean hasEnded = super.isReplaced.getAsBoolean()
                        || (!super.copy.guard.isUsable() && !super.copy.guard.hasFailed());
                // The additional reader keeps the files mapped if this object is closed during the read.
                if (!hasEnded || isClosed.get() || !super.retention.tryAddReader()) {
                    throw failure;
                }
                try {
                    StableHistory content = super.retention.waitForFinalContent();
                    if (content != null) {
                        return read.readFrom(content);
                    }
                } catch (IOException | UncheckedIOException | CorruptDataException | InternalError e) {
                    failure.addSuppressed(e);
                } finally {
                    super.retention.removeReader();
                }
                throw failure;
            }
        }

        @Override
        public void close() {
            if (isClosed.compareAndSet(false, true)) {
                super.retention.removeReader();
            }
        }
    }
}
