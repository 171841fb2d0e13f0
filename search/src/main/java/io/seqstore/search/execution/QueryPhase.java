package io.seqstore.search.execution;

import io.seqstore.common.Cancellation;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.aggregation.ShardAggregator;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.query.MatchLimit;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.QueryDefinition;
import io.seqstore.search.query.SearchTask;
import io.seqstore.search.query.sort.BatchHits;
import io.seqstore.search.query.sort.Hit;
import io.seqstore.search.query.sort.HitCounter;
import io.seqstore.search.query.sort.TopHits;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the query phase of one search on the shards of one node, and merges their results. Thread-safe. */
public final class QueryPhase {
    private final SearchSource source;
    private final SearchState state;
    private final SearchTask task;
    private final QueryResult nodeResult;
    private final AtomicLong nodeHitCount = new AtomicLong();
    private boolean hasPreviousRelease;
    private @Nullable StoreException mergeFailure;

    public QueryPhase(SearchSource source, SearchState state, SearchTask task) {
        this.source = source;
        this.state = state;
        this.task = task;
        this.nodeResult = new QueryResult(source);
    }

    /** Call before the first shard; see {@link QueryContext#assumePreviousRelease}. */
    public void assumePreviousRelease() {
        hasPreviousRelease = true;
    }

    /** If this throws, the shard has contributed nothing, or {@link #getResult} throws too. */
    public void searchShard(
            int shardIndex,
            SearchView view,
            IndexMetadata index,
            Supplier<List<String>> indexNames,
            Function<long[], List<StoredDocument>> documentLoader)
            throws IOException {
        try (QueryContext context = new QueryContext(view, index, indexNames, source.nowMillis(), task)) {
            WireWriter encodedResult = new WireWriter();
            view.runGuarded(() -> Cancellation.createScope(task::checkActive)
                    .call(() -> computeResult(shardIndex, context, documentLoader))
                    .writeTo(encodedResult));
            mergeResult(encodedResult.toReader());
        }
    }

    private QueryResult computeResult(
            int shardIndex, QueryContext context, Function<long[], List<StoredDocument>> documentLoader)
            throws IOException {
        context.setKnownTypes(state.knownTypes(), nodeResult.getFieldTypes());
        if (hasPreviousRelease) {
            context.assumePreviousRelease();
        }
        ShardAggregator aggregator =
                new ShardAggregator(source.aggregations(), source.query(), context, shardIndex, documentLoader);
        HitCounter counter = new HitCounter(source.totalHitsLimit(), nodeHitCount);
        TopHits topHits = source.size() == 0
                ? null
                : createTopHits(new BatchHits(source.order(), shardIndex, context, documentLoader));
        QueryDefinition limitedQuery = source.terminateAfter() == 0
                ? null
                : MatchLimit.limitQuery(source.query(), source.terminateAfter(), context);
        ShardSearch search = new ShardSearch(
                source,
                Objects.requireNonNullElse(limitedQuery, source.query()),
                context,
                aggregator,
                counter,
                topHits);
        search.collectSegments();
        QueryResult result =
                new QueryResult(source, aggregator.buildResults(), context.getFieldErrors(), context.getFieldTypes());
        result.hits = topHits == null ? List.of() : topHits.drainHits();
        result.totalHits = counter.getShardCount();
        result.isTerminatedEarly = limitedQuery != null;
        result.maxScore = search.getMaxScore();
        result.skippedShardCount = search.isSkipped() ? 1 : 0;
        return result;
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
