package io.seqstore.node.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Cancellation;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.TimeBounds;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.archive.ArchivedShard;
import io.seqstore.node.archive.StoreReads;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.esql.PlannedSearch;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.search.execution.QueryPhase;
import io.seqstore.search.execution.QueryResult;
import io.seqstore.search.execution.SearchSource;
import io.seqstore.search.execution.SliceExecutor;
import io.seqstore.search.fetch.HitRenderer;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.field.TimeFilter;
import io.seqstore.search.query.sort.Hit;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.FieldTypes;
import io.seqstore.search.value.TypedValue;
import io.seqstore.transport.InboundMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Serves the query and fetch phases on a data node. */
final class QueryHandler {
    /** The heap that a parsed request takes per byte of its JSON. */
    static final int PARSED_BYTES_PER_BODY_BYTE = 16;

    /** Bounds the blocks that a fetch requests from a store at once. */
    private static final int PREFETCHED_HIT_COUNT = 512;

    /** @param knownTypes those of the query phase, so that both phases resolve a short name alike */
    record Fetch(SearchSource source, FieldTypes knownTypes) {}

    private final ShardRunner runner;
    private final Supplier<ClusterMetadata> metadata;
    private final SearchStatistics statistics;

    QueryHandler(ShardRunner runner, Supplier<ClusterMetadata> metadata, SearchStatistics statistics) {
        this.metadata = metadata;
        this.statistics = statistics;
        this.runner = runner;
    }

    void handleQuery(InboundMessage message) {
        runner.handleRequest(message, QueryOperation::new);
    }

    void handleFetch(InboundMessage message) {
        WireReader payload = message.getPayload();
        long contextId = payload.readLong();
        SearchTask task = runner.contexts().createTask(Duration.ofMillis(payload.readVarLong()));
        List<Hit> hits = payload.readList(reader -> new Hit(
                reader.readVarInt(), reader.readVarInt(), Float.intBitsToFloat(reader.readInt()), new TypedValue[0]));
        SearchContext context = runner.contexts().acquireContextForFetch(contextId, task);
        runner.respondAndRelease(
                message,
                contextId,
                context,
                CompletableFuture.completedFuture(new WireWriter())
                        .thenCompose(response -> fetchHits(
                                context,
                                requireNonNull(context.takePendingFetch()),
                                hits,
                                task,
                                response,
                                ShardRunner.startPhase(runner.scheduler(), context, task))));
    }

    /** Renders some of the node's hits, shards in parallel, and appends them and the timing to {@code response}. */
    private CompletableFuture<WireWriter> fetchHits(
            SearchContext context,
            Fetch fetch,
            List<Hit> hits,
            SearchTask task,
            WireWriter response,
            RequestProgress progress) {

        Map<Hit, byte[]> renderedHits = Collections.synchronizedMap(new IdentityHashMap<>(hits.size()));
        Collection<List<Hit>> hitsByShard =
                hits.stream().collect(Collectors.groupingBy(Hit::shardIndex)).values();
        return Futures.collectResults(hitsByShard, shardHits -> {
                    ShardView shard = requireNonNull(
                            context.viewsByShardIndex.get(shardHits.getFirst().shardIndex()));
                    return CompletableFuture.runAsync(
                            () -> Cancellation.createScope(task::checkActive)
                                    .run(() -> renderHits(fetch, shardHits, shard, task, renderedHits::put)),
                            shard.findArchive() == null
                                    ? progress.createExecutor(shard.index().indexId())
                                    : progress.createArchiveExecutor(
                                            runner.views().archiveScheduler(),
                                            shard.index().indexId()));
                })
                .thenApply(_ -> {
                    hits.forEach(hit -> response.writeByteArray(requireNonNull(renderedHits.remove(hit))));
                    task.close();
                    return progress.getTiming().appendTo(response);
                });
    }

    private void renderHits(
            Fetch fetch, List<Hit> hits, ShardView shard, SearchTask task, BiConsumer<Hit, byte[]> consumer) {
        SearchSource source = fetch.source;
        try (var _ = statistics.fetches.startShard();
                QueryContext queryContext =
                        new QueryContext(shard.view(), shard.index(), shard.indexNames(), source.nowMillis(), task)) {
            queryContext.setKnownTypes(fetch.knownTypes, new FieldTypes());
            shard.view().runGuarded(() -> {
                for (List<Hit> group : groupHits(shard, hits)) {
                    ArchivedShard archive = shard.findArchive();
                    if (archive != null) {
                        archive.prefetchDocuments(
                                shard.view(),
                                group.stream().mapToInt(Hit::document).toArray());
                    }
                    if (source.query() instanceof PlannedSearch esql) {
                        esql.renderHits(group, queryContext, shard::loadDocuments, consumer);
                    } else {
                        new HitRenderer(source.fetchOptions(), source.highlightQuery(), queryContext)
                                .renderHits(group, shard::loadDocuments, consumer);
                    }
                }
            });
        } catch (CorruptDataException e) {
            throw e.toUnavailableCopy();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the groups of hits whose sources are read together. */
    private static List<List<Hit>> groupHits(ShardView shard, List<Hit> hits) {
        return shard.findArchive() == null
                ? List.of(hits)
                : hits.stream()
                        .sorted(Comparator.comparingInt(Hit::document))
                        .gather(Gatherers.windowFixed(PREFETCHED_HIT_COUNT))
                        .toList();
    }

    private final class QueryOperation implements ShardRunner.ShardOperation {
        private final QueryRequest request;
        private final JsonNode body;
        private final SearchSource source;
        private final SearchTask task;
        private final QueryPhase phase;

        QueryOperation(WireReader payload, SearchTask task) {
            this.request = QueryRequest.readFrom(payload);
            this.task = task;
            task.reserveBytes((long) PARSED_BYTES_PER_BODY_BYTE * request.body().length);
            try {
                body = Json.MAPPER.readTree(request.body());
                this.source = TailSearch.parseRemoteBody(body, request.nowMillis(), task);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            this.phase = new QueryPhase(source, request.state(), task);
            if (!FeatureLevels.hasLevel(metadata.get(), Release.FEATURE_LEVEL_0_4_0)) {
                phase.assumePreviousRelease();
                if (FeatureLevels.getFinalizableLevel(metadata.get()) < Release.FEATURE_LEVEL_0_4_0) {
                    phase.usePreviousReleaseValues();
                }
            }
        }

        @Override
        public CompletableFuture<?> processShard(int shardIndex, ShardView shard, SliceExecutor executor) {
            task.checkActive();
            SearchStatistics.RunningShard runningShard = statistics.queries.startShard();
            return (shard.findArchive() == null
                            ? searchShard(shardIndex, shard, executor)
                            : searchArchive(shardIndex, shard, executor))
                    .whenComplete((_, _) -> runningShard.close());
        }

        /** An archive outside the time range contributes only its field types, which the metadata has. A scroll keeps its views. */
        @Override
        public @Nullable CompletableFuture<?> tryProcessExcludedShard(ShardTarget target, SliceExecutor executor) {
            ClusterMetadata current = metadata.get();
            IndexMetadata index = current.getIndex(target.shardId().indexId());
            IndexArchive archive = index.settings().getArchive();
            TimeFilter filter = TimeFilter.findInSearch(body, request.nowMillis());
            if (archive == null || filter == null || request.isScroll() || !FaultPoints.allowsShortcuts()) {
                return null;
            }
            MappedFields catalog = MappedFieldsReader.getCatalog(current, index);
            List<TimeBounds> ranges = filter.resolveRanges(catalog);
            if (archive.shards().stream()
                            .anyMatch(shard -> ranges.stream().allMatch(range -> range.overlaps(shard.timeBounds())))
                    || FlattenedKeyUse.dependsOnKeys(body, catalog)) {
                return null;
            }
            task.checkActive();
            SearchView view = SearchView.createEmpty(
                    catalog, archive.getShard(target.shardId()).checkpoint());
            return phase.searchShard(
                            target.shardIndex(),
                            view,
                            index,
                            target.shardId().shardNumber(),
                            runner.views().supplyIndexNames(index),
                            _ -> List.of(),
                            executor)
                    .whenComplete((_, _) -> view.close());
        }

        private CompletableFuture<?> searchShard(int shardIndex, ShardView shard, SliceExecutor executor) {
            return phase.searchShard(
                    shardIndex,
                    shard.view(),
                    shard.index(),
                    shard.shardNumber(),
                    shard.indexNames(),
                    shard::loadDocuments,
                    executor);
        }

        private CompletableFuture<?> searchArchive(int shardIndex, ShardView shard, SliceExecutor executor) {
            SegmentPrefetch prefetch = new SegmentPrefetch(
                    shard,
                    executor,
                    runner.contexts(),
                    task.getRemainingTime(),
                    prefetchTask -> new QueryPhase(source, request.state(), prefetchTask));
            return StoreReads.observeMisses(() -> prefetch.startOnce(shardIndex))
                    .call(() -> searchShard(shardIndex, shard, executor))
                    .whenComplete((_, _) -> prefetch.close());
        }

        @Override
        public CompletableFuture<WireWriter> completeResponse(
                WireWriter response, SearchContext context, RequestProgress progress) {
            QueryResult result = phase.getResult();
            result.writeTo(response);
            int hitCount = result.getHits().size();

            if (request.isScroll()) {
                runner.contexts().retainAsScroll(context, request.owner());
            }
            context.setKeepAlive(request.keepAlive());
            // The body's timeout limits only the query phase.
            boolean fetchesNow = hitCount <= (source.timeout() == null ? request.eagerFetchLimit() : 0);
            response.writeBoolean(fetchesNow);
            Fetch fetch = new Fetch(source, request.state().knownTypes());
            if (fetchesNow) {
                return fetchHits(context, fetch, result.getHits(), task, response, progress);
            }
            context.setPendingFetch(task, fetch);
            return CompletableFuture.completedFuture(progress.getTiming().appendTo(response));
        }
    }
}
