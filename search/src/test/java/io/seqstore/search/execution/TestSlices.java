package io.seqstore.search.execution;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.index.SearchView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Searches a shard in as many slices as a test allows, each on its own thread. */
public final class TestSlices implements SliceExecutor {
    private final int maxAddedCount;
    private final AtomicInteger addedCount = new AtomicInteger();

    public TestSlices(int maxAddedCount) {
        this.maxAddedCount = maxAddedCount;
    }

    /** Blocks, and throws the failure of the shard. */
    public void searchShard(
            QueryPhase phase,
            int shardIndex,
            SearchView view,
            IndexMetadata index,
            Function<long[], List<StoredDocument>> documentLoader) {
        try {
            phase.searchShard(shardIndex, view, index, shardIndex, () -> List.of(index.name()), documentLoader, this)
                    .join();
        } catch (CompletionException e) {
            throw StoreException.from(e);
        }
    }

    int getAddedCount() {
        return addedCount.get();
    }

    @Override
    public boolean shouldAddSlice(long setupNanos, long remainingNanos) {
        return addedCount.get() < maxAddedCount;
    }

    /** Waits for the slice, so that it takes the remaining segments in every run. */
    @Override
    public void execute(Runnable slice) {
        addedCount.incrementAndGet();
        CompletableFuture.runAsync(slice, Thread.ofPlatform()::start).join();
    }
}
