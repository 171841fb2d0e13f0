package io.seqstore.storage;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.storage.history.StableHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Implements {@link History} by running each read of the {@link StableHistory} under the copy's guard. */
sealed class HistoryReader extends AbstractHistory {
    private final StoredCopy copy;
    private final ContentRetention retention;
    private final BooleanSupplier isReplaced;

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
    public HistoryLease acquireLease(long seqNo) {
        return copy.compactor.acquireLease(seqNo);
    }

    @Override
    public long getLowestLeasedSeqNo() {
        return copy.compactor.getLowestLeasedSeqNo();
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
    StableHistory getContent() {
        return copy.stableHistory;
    }

    /** The check follows the read, so no result comes from a later history, where a sequence number can name another operation. */
    @Override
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
