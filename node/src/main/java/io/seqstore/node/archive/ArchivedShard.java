package io.seqstore.node.archive;

import io.seqstore.common.DiskBudget;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.ArchivedIndex;
import io.seqstore.search.index.OperationSource;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.search.index.segment.RemoteMapping;
import io.seqstore.storage.ArchivedHistory;
import io.seqstore.storage.History;
import io.seqstore.storage.history.MetadataCache;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** An open archived shard. It reads through the cache, until its last reference is released. Thread-safe. */
public final class ArchivedShard {

    private final String indexName;
    private final Path cacheDirectory;
    private final CachedBlob data;
    private final CachedFile search;
    private final Arena arena = Arena.ofShared();
    private final ArchivedHistory history;

    private final long heapBytes;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    /** Null if the search index has the format of another release. */
    private final @Nullable ArchivedIndex index;

    private volatile boolean hasDamagedCache;

    /** What all open shards of a node share. */
    record Resources(RangeCache cache, RangeFetcher fetcher, MetadataCache batchMetadata, DiskBudget diskBudget) {}

    ArchivedShard(
            Resources resources,
            String indexName,
            String repositoryName,
            ShardDirectory directory,
            int searchFormatVersion,
            Function<History, OperationSource> sourceFactory)
            throws IOException {
        this.indexName = indexName;
        Runnable damageListener = () -> hasDamagedCache = true;
        CachedFile.Context context =
                new CachedFile.Context(resources.cache, resources.fetcher, repositoryName, damageListener);
        heapBytes = directory.estimateHeapBytes();
        cacheDirectory = resources.cache.createDirectory();
        data = new CachedBlob(context, directory.data(), cacheDirectory);
        search = new CachedFile(
                context, directory.search(), 0, directory.search().getChunkCount(), cacheDirectory.resolve("search"));
        try {
            history = new ArchivedHistory(directory.history(), data, resources.batchMetadata, damageListener);

            index = searchFormatVersion == SegmentData.FORMAT_VERSION
                    ? new ArchivedIndex(
                            directory.searchIndex(),
                            new SearchMapping(search, search.mapFile(arena)),
                            cacheDirectory,
                            sourceFactory.apply(history),
                            resources.diskBudget)
                    : null;
        } catch (IOException | RuntimeException e) {
            arena.close();
            RangeCache.deleteDirectory(cacheDirectory);
            throw e;
        }
    }

    public ArchivedHistory getHistory() {
        return history;
    }

    /** Throws status 400 if the search index has the format of another release. */
    public ArchivedIndex getIndex() {
        if (index == null) {
            throw StoreException.ofIllegalArgument(
                    "the search index of the archived index [" + indexName
                            + "] has the format of another release; delete the index and mount its snapshot again, which rebuilds it");
        }
        return index;
    }

    /** Starts to fetch the sources of the ascending {@code documents} of {@code view}, in parallel. Call it within {@link SearchView#runGuarded}. */
    public void prefetchDocuments(SearchView view, int[] documents) throws IOException {
        history.prefetchOperations(getIndex().readSeqNos(view, documents));
    }

    /** Returns false if the shard has been closed. */
    public boolean tryAcquireReference() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    public void releaseReference() {
        if (referenceCount.decrementAndGet() == 0) {
            IOUtils.closeWhileHandlingException(index);
            data.close();
            search.close();
            arena.close();
            RangeCache.deleteDirectory(cacheDirectory);
        }
    }

    long getHeapBytes() {
        return heapBytes;
    }

    /** Returns whether a cached file has failed, so that later reads need the shard opened again. */
    boolean hasDamagedCache() {
        return hasDamagedCache || (index != null && index.hasFoundCorruption());
    }

    private record SearchMapping(CachedFile file, MemorySegment memory) implements RemoteMapping {
        @Override
        public MemorySegment getMemory() {
            return memory;
        }

        @Override
        public boolean hasRange(long offset, int length) {
            return file.hasRange(offset, length);
        }

        @Override
        public void loadRange(long offset, int length) {
            file.loadRange(offset, length);
        }

        @Override
        public void prefetchRange(long offset, int length) {
            file.prefetchRange(offset, length);
        }

        @Override
        public void runPinned(IORunnable action) throws IOException {
            file.acquirePin();
            try {
                StoreReads.runUnlessReadFails(action);
            } finally {
                file.releasePin();
            }
        }
    }
}
