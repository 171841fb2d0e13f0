package io.seqstore.node.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.RequestTrace;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.SlowLog;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.read.CopyChooser;
import io.seqstore.node.read.Preference;
import io.seqstore.node.search.scheduling.SearchScheduler;
import io.seqstore.search.execution.QueryResult;
import io.seqstore.search.execution.SearchSource;
import io.seqstore.search.execution.SearchState;
import io.seqstore.search.index.ViewFields;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.sort.DocumentPositions;
import io.seqstore.search.query.sort.Hit;
import io.seqstore.search.query.sort.HitOrder;
import io.seqstore.search.query.sort.SortKey;
import io.seqstore.search.query.sort.SortValueWriter;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.FieldTypes;
import io.seqstore.storage.History;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates one search: the query phase on one copy of each shard, the merge, then the fetch of the hits that remain.
 * A scroll repeats this on the views of its first page. Methods block, and are not thread-safe.
 */
public final class DistributedSearch implements AutoCloseable {
    private static final int EAGER_FETCH_HIT_COUNT = 3;

    private static final int MAX_LOGGED_BODY_LENGTH = 4000;

    private final Peers peers;
    private final CopyChooser chooser;
    private final SearchScheduler scheduler;
    private final SearchStatistics statistics;
    private final SearchRequest request;
    private final Preference preference;
    private final Slice slice;
    private final List<ShardTarget> targets;
    private final DocumentPositions positions;
    private final long nowMillis;
    private final Map<RemoteContext, List<ShardTarget>> openContexts = new HashMap<>();
    private final List<ShardFailure> failures = new ArrayList<>();
    private @Nullable Duration scrollKeepAlive;
    private FieldTypes knownTypes = new FieldTypes();
    private @Nullable Hit lastHit;
    private @Nullable Hit previousLastHit;
    private long scrollTotalHits = -1;

    DistributedSearch(
            Peers peers,
            CopyChooser chooser,
            SearchScheduler scheduler,
            SearchStatistics statistics,
            SearchRequest request,
            long nowMillis) {
        this.nowMillis = nowMillis;
        this.scheduler = scheduler;
        this.chooser = chooser;
        this.statistics = statistics;
        this.peers = peers;
        this.request = request;
        this.preference = Preference.parse(request.preference(), peers.getLocalNodeName());
        this.scrollKeepAlive = request.scrollKeepAlive();
        List<ShardId> shards = request.selectShards(preference);
        if (HitOrder.parse(request.body().get("sort")).usesDocumentOrder()) {
            shards = shards.stream().sorted(DocumentPositions.SHARD_ORDER).toList();
        }
        this.slice = Slice.extractFrom(request, peers.getMetadata());
        this.targets = slice.selectTargets(ShardTarget.numberShards(shards));
        this.positions = new DocumentPositions(shards, request.pointInTime() != null);
        if (scrollKeepAlive != null) {
            request.body().put("track_total_hits", true);
        }
    }

    List<String> getIndexNames() {
        return request.indices().stream().map(IndexMetadata::name).toList();
    }

    int getShardCount() {
        return targets.size();
    }

    void setScrollKeepAlive(Duration keepAlive) {
        scrollKeepAlive = keepAlive;
    }

    /** Returns the result, or the next page of a scroll. After a failed page, the next call repeats it. */
    public SearchResult executePage(SearchTask task) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        boolean hasSucceeded = false;
        try {
            SearchResult result = executePhases(task);
            hasSucceeded = true;
            return result;
        } catch (StoreException failure) {
            StoreException cause = failure instanceof FetchFailedException
                    ? StoreException.from(requireNonNull(failure.getCause()))
                    : failure;
            boolean readsOpenViews = scrollTotalHits >= 0 || request.pointInTime() != null;
            // No retry can succeed on such a view.
            throw readsOpenViews
                            && Set.of(History.REPLACED_ERROR_TYPE, ViewFields.UNDECIDED_ERROR_TYPE)
                                    .contains(cause.getType())
                    ? new StoreException(404, "search_context_missing_exception", cause.getReason())
                    : failure;
        } finally {
            statistics.recordSearch(System.nanoTime() - startNanos, hasSucceeded);
            RequestTrace trace = task.getTrace();
            SlowLog.QUERY.logIfSlow(request.indices(), trace.getSpanNanos("query"), () -> describeSearch(trace));
            SlowLog.FETCH.logIfSlow(request.indices(), trace.getSpanNanos("fetch"), () -> describeSearch(trace));
        }
    }

    private String describeSearch(RequestTrace trace) {
        String body = request.body().toString();
        return "shards=[" + targets.size() + "] caller=[" + request.caller() + "] trace=[" + trace.formatSpans()
                + "] source=[" + body.substring(0, Math.min(body.length(), MAX_LOGGED_BODY_LENGTH)) + "]";
    }

    private SearchResult executePhases(SearchTask task) throws IOException, InterruptedException {
        SearchSource source = TailSearch.parseLocalBody(request.body(), nowMillis);
        validateSource(source);
        AggregationExecutor aggregationExecutor = createAggregationExecutor(task);
        SearchResult result = new SearchResult(
                source, request.indices(), positions, new QueryResult(source), aggregationExecutor, task);
        Page page = new Page(source, result.queryResult, aggregationExecutor, task);
        SearchRequest.PointInTimeUse pointInTime = request.pointInTime();
        if (pointInTime != null) {
            long keepAliveMillis = pointInTime.keepAlive() == null
                    ? -1
                    : pointInTime.keepAlive().toMillis();
            pointInTime.views().groupTargets().forEach((context, contextTargets) -> {
                NodeRequest.Lender lender = new NodeRequest.Lender(context.contextId(), keepAliveMillis);
                List<ShardTarget> slicedTargets = slice.selectTargets(contextTargets);
                if (slicedTargets.isEmpty()) {
                    PointsInTime.sendRenewal(peers, context.nodeName(), lender, contextTargets);
                } else {
                    page.addPointInTime(context.nodeName(), lender, slicedTargets);
                }
            });
            result.pointInTimeId = pointInTime.views().encodeId();
        } else if (scrollTotalHits < 0) {
            page.addTargets(targets);
        } else {
            // Only a failure that the client has been told of removes a shard, because a refused page is repeated.
            Set<ShardTarget> failedTargets =
                    failures.stream().map(ShardFailure::target).collect(Collectors.toSet());
            openContexts.forEach((context, contextTargets) -> {
                List<ShardTarget> remainingTargets = contextTargets.stream()
                        .filter(target -> !failedTargets.contains(target))
                        .toList();
                if (!remainingTargets.isEmpty()) {
                    page.addContext(context.nodeName(), context.contextId(), remainingTargets);
                }
            });
        }
        try (page.queryTrace) {
            acceptFailures(page.awaitResponses(), source);
        }
        if (scrollTotalHits > 0 && countDeletedIndices() == request.indices().size()) {
            throw StoreException.ofIndexNotFound(request.indices().getFirst().name());
        }
        FieldTypes types = result.queryResult.getFieldTypes();
        knownTypes = types.copyFormats();
        // The known types only grow, so the repetitions end.
        if (scrollTotalHits < 0 && types.hasWrongAssumption()) {
            close();
            failures.clear();
            return executePhases(task);
        }
        result.sortValueWriter = new SortValueWriter(source.order(), types, positions);
        if (failures.isEmpty()) {
            result.queryResult.getFieldErrors().throwFirstError();
        } else {
            result.queryResult.getFieldErrors().throwFirstDefiniteError();
        }
        List<Hit> hits = result.queryResult.getHits();
        try (PhaseTrace fetchTrace = new PhaseTrace(task.getTrace(), "fetch", "fetch-")) {
            result.renderedHits = page.fetchHits(hits, source.from(), fetchTrace);
        }
        result.failures = List.copyOf(failures);
        if (scrollKeepAlive != null) {
            scrollTotalHits = scrollTotalHits < 0 ? result.getTotalHits() : scrollTotalHits;
            result.queryResult.setTotalHits(scrollTotalHits);
            previousLastHit = lastHit;
            lastHit = hits.isEmpty() ? lastHit : hits.getLast();
            request.body().remove(List.of("aggs", "aggregations"));
        }
        return result;
    }

    /** Its jobs have the arrival time of the search, so that they do not wait behind the searches that began meanwhile. */
    private AggregationExecutor createAggregationExecutor(SearchTask task) {
        long arrivalNanos = System.nanoTime();
        return new AggregationExecutor(
                () -> scheduler
                        .createRequest(ShardTarget.getShareKey(peers.getMetadata(), targets), arrivalNanos, task)
                        .createExecutor(targets.getFirst().shardId().indexId()),
                task);
    }

    /** Makes the next page of a scroll repeat the last one, which did not reach the client. */
    void rewindPage() {
        lastHit = previousLastHit;
    }

    private void validateSource(SearchSource source) {
        if (source.aggregations().hasAutoDateHistogram()) {
            FeatureLevels.requireLevel(
                    peers.getMetadata(), Release.FEATURE_LEVEL_0_4_0, "aggregation [auto_date_histogram]");
        }
        for (IndexMetadata index : request.indices()) {
            int limit = index.settings().get(IndexSettings.MAX_RESULT_WINDOW);
            if (source.getWindowSize() > limit) {
                throw StoreException.ofIllegalArgument("Result window is too large: [from] + [size] is ["
                        + source.getWindowSize() + "], which exceeds [index.max_result_window] of [" + limit
                        + "]; use [search_after] or a scroll");
            }
        }
        if (scrollKeepAlive != null
                && (source.from() > 0
                        || source.size() == 0
                        || !source.searchAfter().isEmpty()
                        || source.order().collapses())) {
            throw new StoreException(
                    400,
                    "action_request_validation_exception",
                    "a scroll does not support [from], [search_after], [collapse] or a [size] of 0");
        }
    }

    long countDeletedIndices() {
        ClusterMetadata metadata = peers.getMetadata();
        return request.indices().stream()
                .filter(index -> metadata.findIndex(index.indexId()) == null)
                .count();
    }

    private void acceptFailures(List<ShardFailure> pageFailures, SearchSource source) {
        boolean allowsPartialResults = Objects.requireNonNullElse(
                request.allowPartialResults(), source.timeout() != null && scrollKeepAlive == null);
        for (ShardFailure failure : pageFailures) {
            if (!allowsPartialResults || (pageFailures.size() == targets.size() && !failure.isTimeout())) {
                throw failure.error();
            }
        }
        failures.addAll(pageFailures);
    }

    /** Cancels outstanding work and releases the views on all nodes. */
    @Override
    public void close() {
        openContexts.keySet().forEach(context -> context.sendRelease(peers));
        openContexts.clear();
    }

    /** A node releases the context of a plain search when it has rendered its hits. */
    private void recordFetchCompletion(RemoteContext context) {
        if (scrollKeepAlive == null) {
            openContexts.remove(context);
        }
    }

    private final class Page extends ShardFanOut {
        private final QueryResult queryResult;
        private final AggregationExecutor aggregationExecutor;
        private final boolean hasAggregations;
        private final SearchTask task;
        private final QueryRequest query;
        private final PhaseTrace queryTrace;
        private final Map<Integer, RemoteContext> contextsByShard = new HashMap<>();
        private final Map<RemoteContext, WireReader> renderedHits = new HashMap<>();

        Page(SearchSource source, QueryResult queryResult, AggregationExecutor aggregationExecutor, SearchTask task)
                throws IOException {
            Duration remainingTime = task.getRemainingTime();
            Duration timeout = Collections.min(
                    List.of(remainingTime, Objects.requireNonNullElse(source.timeout(), remainingTime)));
            super(
                    peers,
                    chooser,
                    task,
                    SearchMessage.QUERY,
                    preference,
                    Objects.equals(request.allowPartialResults(), true),
                    timeout);
            this.queryResult = queryResult;
            this.aggregationExecutor = aggregationExecutor;
            hasAggregations = !source.aggregations().isEmpty();
            this.task = task;
            queryTrace = new PhaseTrace(task.getTrace(), "query", "");
            ObjectNode body = scrollTotalHits < 0
                    ? request.body()
                    : request.body().deepCopy().put("track_total_hits", false);
            int lastShardIndex = Integer.MAX_VALUE;
            // Shards sort by the sequence number alone.
            for (int index = 0; index < source.searchAfter().size() && !targets.isEmpty(); index++) {
                SortKey key = source.order().keys().get(index);
                if (key.isDocumentOrder()) {
                    DocumentPositions.Position position =
                            positions.parseValue(key, source.searchAfter().get(index));
                    ArrayNode searchAfter = body.arrayNode().addAll(JsonFields.toElements(body.get("search_after")));
                    searchAfter.set(index, position.seqNo());
                    body = body.objectNode().<ObjectNode>setAll(body).set("search_after", searchAfter);
                    lastShardIndex = position.shardIndex();
                }
            }
            boolean usesOneNode =
                    targets.size() == 1 || peers.getMetadata().getNodes().size() == 1;
            this.query = new QueryRequest(
                    Json.MAPPER.writeValueAsBytes(TailSearch.createRemoteBody(body, positions.shards())),
                    nowMillis,
                    new SearchState(knownTypes, lastHit, lastShardIndex),
                    scrollKeepAlive != null,
                    remainingTime.plus(Objects.requireNonNullElse(scrollKeepAlive, Duration.ZERO)),
                    source.from() > 0 || source.order().collapses()
                            ? 0
                            : usesOneNode ? source.size() : EAGER_FETCH_HIT_COUNT,
                    request.owner());
        }

        @Override
        void writeRequest(String nodeName, long contextId, WireWriter writer) {
            task.reserveBytes(query.body().length);
            openContexts.putIfAbsent(new RemoteContext(nodeName, contextId), List.of());
            queryTrace.recordRequest(new RemoteContext(nodeName, contextId));
            query.writeTo(writer);
        }

        @Override
        @Nullable
        NodeTiming readResponse(
                String nodeName, long contextId, List<ShardTarget> succeededTargets, WireReader reader) {
            RemoteContext context = new RemoteContext(nodeName, contextId);
            if (scrollTotalHits < 0) {
                openContexts.put(context, succeededTargets);
            }
            succeededTargets.forEach(target -> contextsByShard.put(target.shardIndex(), context));
            long arrivalNanos = System.nanoTime();
            aggregationExecutor.mergeResponse(
                    hasAggregations ? reader.getRemainingBytes() : 0, () -> queryResult.mergeFrom(reader, task));
            boolean hasRenderedHits = reader.readBoolean();
            queryTrace.recordResponse(context, arrivalNanos, reader);
            if (hasRenderedHits) {
                renderedHits.put(context, reader);
                recordFetchCompletion(context);
            }
            return NodeTiming.findAfterHits(reader);
        }

        private RemoteContext getContext(Hit hit) {
            return requireNonNull(contextsByShard.get(hit.shardIndex()));
        }

        /** Each node returns its hits in the order of the page. */
        List<BytesRef> fetchHits(List<Hit> hits, int from, PhaseTrace fetchTrace) throws InterruptedException {
            FaultPoints.hit("search.before_fetch");
            List<Hit> pageHits = hits.subList(Math.min(from, hits.size()), hits.size());
            PendingResponses<RemoteContext> pending = new PendingResponses<>(peers, task);
            pageHits.stream().collect(Collectors.groupingBy(this::getContext)).forEach((context, contextHits) -> {
                if (!renderedHits.containsKey(context)) {
                    WireWriter payload = new WireWriter()
                            .writeLong(context.contextId())
                            .writeVarLong(task.getRemainingTime().toMillis())
                            .writeCollection(
                                    contextHits,
                                    (hit, writer) -> writer.writeVarInt(hit.shardIndex())
                                            .writeVarInt(hit.document())
                                            .writeInt(Float.floatToRawIntBits(hit.score())));
                    fetchTrace.recordRequest(context);
                    pending.sendRequest(
                            context.nodeName(), context, SearchMessage.FETCH, payload, task.getRemainingTime());
                }
            });
            while (!pending.isEmpty()) {
                PendingResponses.Exchange<RemoteContext> exchange = pending.pollResponse();
                if (exchange != null) {
                    acceptFetchResponse(exchange);
                    fetchTrace.recordResponse(exchange.request(), System.nanoTime(), exchange.getPayload());
                }
            }
            List<BytesRef> result = new ArrayList<>(pageHits.size());

            for (Hit hit : pageHits) {
                WireReader reader = requireNonNull(renderedHits.get(getContext(hit)));
                int length = reader.readVarInt();
                result.add(new BytesRef(reader.getBuffer(), reader.skipBytes(length), length));
            }

            return result;
        }

        private void acceptFetchResponse(PendingResponses.Exchange<RemoteContext> exchange) {
            try {
                renderedHits.put(exchange.request(), exchange.getPayload());
                recordFetchCompletion(exchange.request());
            } catch (StoreException error) {
                boolean isCopyLost = error.getStatus() == 404 || error.getStatus() == 500 || error.getStatus() == 503;
                // A point in time has no other copy to start again on, and its 404 is final.
                boolean isFinal = scrollTotalHits >= 0 || (request.pointInTime() != null && error.getStatus() == 404);
                throw isCopyLost && !isFinal ? new FetchFailedException(exchange.nodeName(), error) : error;
            }
        }
    }

    /** A copy was lost between the two phases. The search can start again on the remaining copies. */
    static final class FetchFailedException extends StoreException {
        FetchFailedException(String nodeName, StoreException cause) {
            super(
                    503,
                    "search_phase_execution_exception",
                    "the fetch phase failed on node [" + nodeName + "]: " + cause.getReason(),
                    cause);
        }
    }
}
