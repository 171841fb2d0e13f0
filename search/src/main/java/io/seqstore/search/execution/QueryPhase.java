package io.seqstore.search.execution;

import io.seqstore.common.Cancellation;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.aggregation.ShardAggregator;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.tail.PostingsMemory;
import io.seqstore.search.query.MatchLimit;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.QueryDefinition;
import io.seqstore.search.query.TailQuery;
import io.seqstore.search.query.sort.BatchHits;
import io.seqstore.search.query.sort.Hit;
import io.seqstore.search.query.sort.HitCounter;
import io.seqstore.search.query.sort.TopHits;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.PreviousReleaseValues;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** Runs the query phase of one search on the shards of one node, and merges their results. Thread-safe. */
public final class QueryPhase {
    private final SearchSource source;
    private final SearchState state;
    private final SearchTask task;
    private final QueryResult nodeResult;
    private final AtomicLong nodeHitCount = new AtomicLong();
    private boolean hasPreviousRelease;
    private boolean usesPreviousReleaseValues;
    private boolean discardsResults;
    private @Nullable StoreException mergeFailure;

    public QueryPhase(SearchSource source, SearchState state, SearchTask task) {
        this.source = source;
        this.state = state;
        this.task = task;
        this.nodeResult = new QueryResult(source);
    }

    /** Call before the first shard, if the phase only loads what another will read. */
    public void discardResults() {
        discardsResults = true;
    }

    /** Call before the first shard; see {@link QueryContext#assumePreviousRelease}. */
    public void assumePreviousRelease() {
        hasPreviousRelease = true;
    }

    /** Call before the first shard; see {@link PreviousReleaseValues}. */
    public void usePreviousReleaseValues() {
        usesPreviousReleaseValues = true;
    }

    /**
     * Runs the first slice of a shard on the calling thread, and any further ones on {@code executor}. The view must stay open
     * until the result completes. If that fails, the shard has contributed nothing, or {@link #getResult} throws too.
     */
    public CompletableFuture<?> searchShard(
            int shardIndex,
            SearchView view,
            IndexMetadata index,
            int shardNumber,
            Supplier<List<String>> indexNames,
            Function<long[], List<StoredDocument>> documentLoader,
            SliceExecutor executor) {
        ShardSlices slices = new ShardSlices(
                shardIndex,
                shardNumber,
                () -> new QueryContext(view, index, indexNames, source.nowMillis(), task),
                documentLoader,
                executor);
        slices.startSlice(Runnable::run);
        return slices.completion;
    }

    /** The slices of one shard. Each builds its own query and collectors, and takes segments from one queue until that is empty. */
    private final class ShardSlices {
        private final int shardIndex;
        private final int shardNumber;
        private final Supplier<QueryContext> contextFactory;
        private final Function<long[], List<StoredDocument>> documentLoader;
        private final SliceExecutor executor;
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
        private final List<WireWriter> encodedResults = new ArrayList<>();
        private int unfinishedCount;
        private @Nullable Throwable firstFailure;

        // The first slice sets these before it starts another.
        private @Nullable SegmentQueue segments;
        private @Nullable Boolean isExactInSlices;

        ShardSlices(
                int shardIndex,
                int shardNumber,
                Supplier<QueryContext> contextFactory,
                Function<long[], List<StoredDocument>> documentLoader,
                SliceExecutor executor) {
            this.shardIndex = shardIndex;
            this.shardNumber = shardNumber;
            this.contextFactory = contextFactory;
            this.documentLoader = documentLoader;
            this.executor = executor;
        }

        void startSlice(Executor sliceExecutor) {
            synchronized (this) {
                unfinishedCount++;
            }
            // Unlike supplyAsync, this also reports a refusal by the executor through the future.
            CompletableFuture.completedFuture(true)
                    .thenApplyAsync(_ -> runSlice(), sliceExecutor)
                    .whenComplete(this::finishSlice);
        }

        private WireWriter runSlice() {
            try (QueryContext context = contextFactory.get()) {
                WireWriter encodedResult = new WireWriter();
                context.getView()
                        .runGuarded(() -> Cancellation.createScope(task::checkActive)
                                .where(PostingsMemory.SEARCH_BUDGET, context::reserveBytesWithoutPause)
                                .call(() -> computeResult(context))
                                .writeTo(encodedResult));
                return encodedResult;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void finishSlice(WireWriter encodedResult, @Nullable Throwable failure) {
            synchronized (this) {
                if (failure == null && !discardsResults) {
                    encodedResults.add(encodedResult);
                } else if (failure != null && firstFailure == null) {
                    firstFailure = failure;
                    if (segments != null) {
                        segments.discardSegments();
                    }
                }
                if (--unfinishedCount > 0) {
                    return;
                }
            }
            if (firstFailure != null) {
                completion.completeExceptionally(firstFailure);
                return;
            }
            completion.completeAsync(
                    () -> {
                        encodedResults.forEach(result -> mergeResult(result.toReader()));
                        return true;
                    },
                    Runnable::run);
        }

        private QueryResult computeResult(QueryContext context) throws IOException {
            long startNanos = System.nanoTime();
            context.setKnownTypes(state.knownTypes(), nodeResult.getFieldTypes());
            if (hasPreviousRelease) {
                context.assumePreviousRelease();
            }
            if (usesPreviousReleaseValues) {
                context.setPreviousReleaseValues(new PreviousReleaseValues(context.getView(), documentLoader));
            }
            if (source.size() > 0) {
                context.recordPresentKeys(source.fetchOptions().listFieldPatterns());
            }
            QueryDefinition query =
                    source.query() instanceof TailQuery tail ? tail.restrictToShard(shardIndex) : source.query();
            ShardAggregator aggregator =
                    new ShardAggregator(source.aggregations(), query, context, shardIndex, shardNumber, documentLoader);
            HitCounter counter = new HitCounter(source.totalHitsLimit(), nodeHitCount);
            TopHits topHits = source.size() == 0
                    ? null
                    : createTopHits(new BatchHits(source.order(), shardIndex, context, documentLoader));
            QueryDefinition limitedQuery = source.terminateAfter() == 0
                    ? null
                    : MatchLimit.limitQuery(query, source.terminateAfter(), context);
            ShardSearch search = new ShardSearch(
                    source, Objects.requireNonNullElse(limitedQuery, query), context, aggregator, counter, topHits);
            boolean isFirstSlice = segments == null;
            if (segments == null) {
                segments = new SegmentQueue(search.listSegments());
            }
            collectSegments(segments, search, aggregator, System.nanoTime() - startNanos);
            QueryResult result = new QueryResult(
                    source, aggregator.buildResults(), context.getFieldErrors(), context.getFieldTypes());
            result.hits = topHits == null ? List.of() : topHits.drainHits();
            result.totalHits = counter.getShardCount();
            result.isTerminatedEarly = limitedQuery != null;
            result.maxScore = search.getMaxScore();
            result.viewSeqNos.put(shardIndex, context.getView().getMaxSeqNo());
            result.skippedShardCount = isFirstSlice && search.isSkipped() ? 1 : 0;
            return result;
        }

        private void collectSegments(
                SegmentQueue queue, ShardSearch search, ShardAggregator aggregator, long setupNanos)
                throws IOException {
            long startNanos = System.nanoTime();
            long collectedCount = 0;
            for (LeafReaderContext segment = queue.pollSegment(); segment != null; segment = queue.pollSegment()) {
                long remainingCount = queue.getRemainingDocumentCount();
                if (collectedCount > 0 && remainingCount > 0 && !Objects.equals(isExactInSlices, false)) {
                    double nanosPerDocument = (double) (System.nanoTime() - startNanos) / collectedCount;
                    if (executor.shouldAddSlice(setupNanos, (long) (nanosPerDocument * remainingCount))) {
                        addSlice(aggregator);
                    }
                }
                search.collectSegment(segment);
                collectedCount += segment.reader().maxDoc();
            }
        }

        private void addSlice(ShardAggregator aggregator) throws IOException {
            if (isExactInSlices == null) {
                isExactInSlices = aggregator.isExactInSlices();
            }
            if (isExactInSlices) {
                startSlice(executor);
            }
        }
    }

    private TopHits createTopHits(BatchHits batchHits) {
        Hit after = source.searchAfter().isEmpty()
                ? state.lastHit()
                : batchHits.parseSearchAfter(source.searchAfter(), state.lastShardIndex());
        return new TopHits(source.order(), source.getWindowSize(), batchHits, task, after, getBottomHit());
    }

    private synchronized @Nullable Hit getBottomHit() {
        return nodeResult.hits.size() == source.getWindowSize() ? nodeResult.hits.getLast() : null;
    }

    private synchronized void mergeResult(WireReader reader) {
        try {
            nodeResult.mergeFrom(reader, task);
        } catch (RuntimeException e) {
            mergeFailure = StoreException.from(e);
            throw e;
        }
    }

    /** Call after the last shard. Throws if a shard was merged only in part. */
    public synchronized QueryResult getResult() {
        if (mergeFailure != null) {
            throw mergeFailure;
        }
        return nodeResult;
    }
}
