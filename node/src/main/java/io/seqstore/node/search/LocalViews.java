package io.seqstore.node.search;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.indexing.IndexingService;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.search.index.SearchView;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Opens views of this node's copies. */
record LocalViews(Supplier<ClusterMetadata> metadata, LocalCopies copies, IndexingService indexing)
        implements ViewRenewer.Copies {
    @Override
    public long getRefreshIntervalMillis(ShardId shardId) {
        IndexMetadata index = metadata.get().findIndex(shardId.indexId());
        return index == null ? 0 : index.settings().getRefreshIntervalMillis();
    }

    @Override
    public CompletableFuture<Long> passReadBarrier(ShardId shardId) {
        return copies.passReadBarrier(shardId);
    }

    @Override
    public CompletableFuture<?> prepareView(ShardId shardId, long seqNo) {
        return indexing.acquireView(shardId, seqNo).thenAccept(SearchView::close);
    }

    /** Opens a prepared view without waiting. Throws status 503 if the copy or its search index was replaced since. */
    ShardView openView(ShardId shardId, long seqNo) {
        IndexMetadata index = metadata.get().findIndex(shardId.indexId());
        LocalCopy copy = copies.getCopy(shardId);
        CompletableFuture<SearchView> view = indexing.acquireView(shardId, seqNo);
        if (index == null || !view.isDone() || !copy.equals(copies.findCopy(shardId))) {
            view.thenAccept(SearchView::close);
            throw StoreException.ofUnavailableShard("the copy of shard " + shardId + " changed during the search");
        }
        return new ShardView(view.join(), index, copy.history());
    }
}
