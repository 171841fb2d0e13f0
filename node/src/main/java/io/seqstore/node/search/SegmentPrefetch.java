package io.seqstore.node.search;

import static java.util.Objects.requireNonNull;

import io.seqstore.node.archive.ArchivedShard;
import io.seqstore.search.execution.QueryPhase;
import io.seqstore.search.execution.SliceExecutor;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Function;

/**
 * Loads the ranges that a query needs from all segments of an archived shard at once, by running it on each segment alone and discarding the
 * results. The search itself visits the segments as it does on a local copy. A search that finds everything in the cache starts nothing.
 */
final class SegmentPrefetch implements AutoCloseable {
    private final ShardView shard;
    private final ArchivedShard archive;
    private final SliceExecutor executor;
    private final SearchContexts contexts;
    private final SearchTask task;
    private final QueryPhase phase;
    private boolean isStarted;

    /** @param phaseFactory takes a task that ends with this object */
    SegmentPrefetch(
            ShardView shard,
            SliceExecutor executor,
            SearchContexts contexts,
            Duration timeout,
            Function<SearchTask, QueryPhase> phaseFactory) {
        this.shard = shard;
        this.executor = executor;
        this.contexts = contexts;
        archive = requireNonNull(shard.findArchive());
        task = contexts.createTask(timeout);
        phase = phaseFactory.apply(task);
        phase.discardResults();
    }

    /** Only the thread of the first slice calls this. */
    void startOnce(int shardIndex) {
        int segmentCount = archive.getIndex().getSegmentCount();
        // The newest segments are the likeliest to match.
        for (int segment = segmentCount - 1; !isStarted && segmentCount > 1 && segment >= 0; segment--) {
            int segmentIndex = segment;
            executor.execute(() -> searchSegment(shardIndex, segmentIndex));
        }
        isStarted = true;
    }

    private void searchSegment(int shardIndex, int segmentIndex) {
        if (!task.isActive(System.nanoTime()) || contexts.isMemoryScarce() || !archive.tryAcquireReference()) {
            return;
        }
        // One segment needs no second slice, so the phase has ended when the call returns.
        try (SearchView view = archive.getIndex().acquireSegmentView(segmentIndex)) {
            var _ = phase.searchShard(
                    shardIndex,
                    view,
                    shard.index(),
                    shard.shardNumber(),
                    shard.indexNames(),
                    shard::loadDocuments,
                    executor);
        } catch (IOException | RuntimeException _) {
            // The search meets the same failure, and reports it.
        } finally {
            archive.releaseReference();
        }
    }

    @Override
    public void close() {
        task.close();
    }
}
