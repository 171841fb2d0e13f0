package io.seqstore.node.search;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.search.index.segment.SourceStore;
import java.lang.ref.SoftReference;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The sources that the queries of one view read: those of its own copy, or of another one once that has failed. Thread-safe. */
final class ViewSources implements SourceStore {
    private final LocalCopy copy;
    private final RemoteSources remoteSources;

    /** No open view of the copy is older. */
    private final long compactedSeqNo;

    /** A search reads one batch many times in a row. */
    private volatile SoftReference<@Nullable Batch> lastRemoteBatch = new SoftReference<>(null);

    ViewSources(LocalCopy copy, RemoteSources remoteSources) {
        this.copy = copy;
        this.remoteSources = remoteSources;
        compactedSeqNo = copy.history().getCompactedSeqNo();
    }

    @Override
    public <T> T readBatch(long seqNo, Function<@Nullable Batch, T> reader) {
        return RemoteSources.readWithFallback(
                () -> readLocalBatch(seqNo, reader), () -> reader.apply(loadRemoteBatch(seqNo)));
    }

    private <T> T readLocalBatch(long seqNo, Function<@Nullable Batch, T> reader) {
        try {
            return copy.history().readBatch(seqNo, reader);
        } catch (CorruptDataException e) {
            throw e.toUnavailableCopy();
        }
    }

    private @Nullable Batch loadRemoteBatch(long seqNo) {
        Batch batch = lastRemoteBatch.get();
        if (batch == null || seqNo < batch.getFirstSeqNo() || seqNo > batch.getLastSeqNo()) {
            try {
                // Views share what they derive from sources, so a read must serve the oldest. Each holds a lease.
                long oldestViewSeqNo = Math.max(compactedSeqNo, copy.history().getLowestLeasedSeqNo());
                batch = remoteSources.loadBatch(copy, seqNo, oldestViewSeqNo);
            } catch (CompletionException e) {
                // With status 503, a search that has no open view is repeated on another copy.
                throw StoreException.ofUnavailableShard("the copy of shard " + copy.shardId()
                        + " has failed, and no other has the sources of its view: "
                        + StoreException.from(e).getReason());
            }
            lastRemoteBatch = new SoftReference<>(batch);
        }
        return batch;
    }
}
