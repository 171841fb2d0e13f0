package io.seqstore.node.search;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.archive.ArchivedShard;
import io.seqstore.node.archive.ArchivedShards;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.indexing.IndexingService;
import io.seqstore.node.search.scheduling.SearchScheduler;
import io.seqstore.node.search.view.ViewRenewer;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.search.index.SearchView;
import io.seqstore.storage.RetainedHistory;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Opens views of this node's copies, and of the archived shards that it serves.
 *
 * @param archiveScheduler runs all work on archived shards, so that no search of a copy queues behind a wait for a store
 */
record LocalViews(
        Supplier<ClusterMetadata> metadata,
        LocalCopies copies,
        IndexingService indexing,
        RemoteSources remoteSources,
        ArchivedShards archives,
        SearchScheduler archiveScheduler)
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
    public CompletableFuture<?> prepareView(ShardId shardId, long seqNo, boolean searching) {
        // A barrier completes on a shard thread, and a view may have to decode the fields of its index.
        return CompletableFuture.completedFuture(shardId)
                .thenComposeAsync(
                        _ -> indexing.acquireView(shardId, seqNo, searching).thenAccept(SearchView::close),
                        indexing.getViewExecutor());
    }

    /** Opens a prepared view without waiting. Throws status 503 if the copy or its search index was replaced since. */
    ShardView openView(ShardId shardId, long seqNo) {
        IndexMetadata index = metadata.get().findIndex(shardId.indexId());
        LocalCopy copy = copies.getCopy(shardId);
        CompletableFuture<SearchView> view = indexing.acquireView(shardId, seqNo, /* searching= */ true);
        if (index == null || !view.isDone() || !copy.equals(copies.findCopy(shardId))) {
            view.thenAccept(SearchView::close);
            throw StoreException.ofUnavailableShard("the copy of shard " + shardId + " changed during the search");
        }
        SearchView openView = view.join();
        RetainedHistory history;
        try {
            history = copy.history().retainContent();
        } catch (StoreException e) {
            openView.close();
            throw e;
        }
        openView.setSources(new ViewSources(copy.withHistory(history), remoteSources));
        openView.setIdResolver(ids -> RemoteSources.readWithFallback(
                () -> indexing.findSeqNos(copy.withHistory(history), ids, openView.getMaxSeqNo()),
                () -> remoteSources.findSeqNos(copy, ids, openView.getMaxSeqNo())));
        return new ShardView(
                openView,
                index,
                copy.shardId().shardNumber(),
                supplyIndexNames(index),
                history,
                new ShardView.Local(copy, remoteSources));
    }

    /** May wait for the store. */
    ShardView openArchivedView(ShardId shardId) {
        IndexMetadata index = metadata.get().getIndex(shardId.indexId());
        ArchivedShard shard = archives.acquireShard(shardId);
        try {
            return new ShardView(
                    shard.getIndex().acquireView(),
                    index,
                    shardId.shardNumber(),
                    supplyIndexNames(index),
                    shard.getHistory(),
                    new ShardView.Archived(shard));
        } catch (IOException | RuntimeException e) {
            shard.releaseReference();
            throw StoreException.from(e);
        }
    }

    /** Few queries need the names. They are kept, so that all pages of a scroll see the same aliases. */
    Supplier<List<String>> supplyIndexNames(IndexMetadata index) {
        AtomicReference<List<String>> indexNames = new AtomicReference<>(List.of());
        return () -> indexNames.updateAndGet(names -> names.isEmpty() ? listIndexNames(index.indexId()) : names);
    }

    /** Returns the names of the index, its aliases and its data stream. Throws status 404 if it has been deleted. */
    private List<String> listIndexNames(long indexId) {
        ClusterMetadata current = metadata.get();
        String indexName = current.getIndex(indexId).name();
        Map<String, IndexGroup> groups = IndexGroup.findGroups(current, indexName);
        return Stream.concat(Stream.of(indexName), groups.keySet().stream()).toList();
    }
}
