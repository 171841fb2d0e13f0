package io.seqstore.node.search;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.RequestTrace;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.SlowLog;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.read.Preference;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.execution.QueryResult;
import io.seqstore.search.execution.SearchSource;
import io.seqstore.search.execution.SearchState;
import io.seqstore.search.query.FieldTypes;
import io.seqstore.search.query.JsonFields;
import io.seqstore.search.query.SearchTask;
import io.seqstore.search.query.sort.DocumentPositions;
import io.seqstore.search.query.sort.Hit;
import io.seqstore.search.query.sort.HitOrder;
import io.seqstore.search.query.sort.SortKey;
import io.seqstore.search.query.sort.SortValueWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates one search: the query phase on one copy of each shard, the merge, then the fetch of the hits that remain.
 * A scroll repeats this on the views of its first page. Methods block, and are not thread-safe.
 */
public final class DistributedSearch implements AutoCloseable {
    private static final int EAGER_FETCH_HIT_COUNT = 3;

    private static final int MAX_LOGGED_BODY_LENGTH = 4000;

    private final Coordinator coordinator;
    private final Peers peers;
    private final Set<String> lateNodes;
    private final SearchRequest request;
    private final Preference preference;
    private final Slice slice;
    private final List<ShardTarget> targets;
    private final DocumentPositions positions;
    private final long nowMillis = FaultPoints.getWallClockMillis();
    private final Map<RemoteContext, List<ShardTarget>> openContexts = new HashMap<>();
    private final List<ShardFailure> failures = new ArrayList<>();
    private @Nullable Duration scrollKeepAlive;
    private FieldTypes knownTypes = new FieldTypes();
    private @Nullable Hit lastHit;
    private @Nullable Hit previousLastHit;
    private long scrollTotalHits = -1;

    /** @param lateNodes if not empty, this search is a hedge of one whose fetch phase waits for these nodes */
    DistributedSearch(Coordinator coordinator, SearchRequest request, Set<String> lateNodes) {
        this.coordinator = coordinator;
        this.peers = coordinator.peers();
        this.lateNodes = lateNodes;
        this.request = request;
        this.preference = Preference.parse(request.preference(), peers.getLocalNodeName());
        this.scrollKeepAlive = request.scrollKeepAlive();
        List<ShardId> shards = request.selectShards(preference);
        if (HitOrder.parse(request.body().get("sort")).usesDocumentOrder()) {
            shards = shards.stream().sorted(DocumentPositions.SHARD_ORDER).toList();
        }
        this.slice = Slice.parse(request);
        this.targets = slice.selectTargets(ShardTarget.numberShards(shards));
        this.positions = new DocumentPositions(shards, request.pointInTime() != null);
        if (scrollKeepAlive != null) {
            request.body().put("track_total_hits", true);
        }
    }

    List<String> getIndexNames() {
        return request.indices().stream().map(IndexMetadata::name).toList();
    }

    void setScrollKeepAlive(Duration keepAlive) {
        scrollKeepAlive = keepAlive;
    }

    /** Returns the result, or the next page of a scroll. After a failed page, the next call repeats it. */
    public SearchResult executePage(SearchTask task) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        boolean hasSucceeded = false;
        try {
            SearchResult result = runPhases(task);
            hasSucceeded = true;
            return result;
        } finally {
            coordinator.statistics().recordSearch(System.nanoTime() - startNanos, hasSucceeded);
            RequestTrace trace = task.getTrace();
            SlowLog.QUERY.logIfSlow(request.indices(), trace.getSpanNanos("query"), () -> describeSearch(trace));
            SlowLog.FETCH.logIfSlow(request.indices(), trace.getSpanNanos("fetch"), () -> describeSearch(trace));
        }
    }

    private String describeSearch(RequestTrace trace) {
        String body = request.body().toString();
        return "shards=[" + targets.size() + "] trace=[" + trace.formatSpans() + "] source=["
                + body.substring(0, Math.min(body.length(), MAX_LOGGED_BODY_LENGTH)) + "]";
    }

    private SearchResult runPhases(SearchTask task) throws IOException, InterruptedException {
        SearchSource source = SearchSource.parse(request.body(), nowMillis);
        validateSource(source);
        SearchResult result = new SearchResult(source, request.indices(), positions, new QueryResult(source), task);
        FetchObserver fetchObserver = new FetchObserver(task);
        FetchPhase fetchPhase = new FetchPhase(peers, task, fetchObserver);
        Page page = new Page(source, result.queryResult, fetchPhase, task);
        SearchRequest.PointInTimeUse pointInTime = request.pointInTime();
        if (pointInTime != null) {
            long keepAliveMillis = pointInTime.keepAlive() == null
                    ? -1
                    : pointInTime.keepAlive().toMillis();
            pointInTime
                    .views()
                    .groupTargets()
                    .forEach((context, contextTargets) -> page.addPointInTime(
                            context.nodeName(),
                            new NodeRequest.Lender(context.contextId(), keepAliveMillis),
                            slice.selectTargets(contextTargets)));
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
        acceptFailures(page.awaitResponses(), source);
        if (scrollTotalHits > 0 && countDeletedIndices() == request.indices().size()) {
            throw StoreException.ofIndexNotFound(request.indices().getFirst().name());
        }
        FieldTypes types = result.queryResult.getFieldTypes();
        knownTypes = types.copyFormats();
        // The known types only grow, so the repetitions end.
        if (scrollTotalHits < 0 && types.hasWrongAssumption()) {
            close();
            failures.clear();
            return runPhases(task);
        }
        result.sortValueWriter = new SortValueWriter(source.order(), types, positions);
        if (failures.isEmpty()) {
            result.queryResult.getFieldErrors().throwFirstError();
        }
        List<Hit> hits = result.queryResult.getHits();
        try (fetchObserver) {
            result.renderedHits = fetchPhase.fetchHits(hits.subList(Math.min(source.from(), hits.size()), hits.size()));
            if (fetchObserver.hedgeResult != null) {
                return fetchObserver.hedgeResult;
            }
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

    /** Makes the next page of a scroll repeat the last one, which did not reach the client. */
    void rewindPage() {
        lastHit = previousLastHit;
    }

    private void validateSource(SearchSource source) {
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

    /**
     * Only the view that found a hit can render it, so the hedge of a late fetch is the whole search, on other copies. A scroll
     * or point in time has none.
     */
    private final class FetchObserver implements FetchPhase.Observer, AutoCloseable {
        private final SearchTask task;
        private @Nullable FutureTask<SearchResult> hedge;

        @Nullable
        SearchResult hedgeResult;

        FetchObserver(SearchTask task) {
            this.task = task;
        }

        /** A node releases the context of a plain search when it has rendered its hits. */
        @Override
        public void recordCompletion(RemoteContext context) {
            if (scrollKeepAlive == null) {
                openContexts.remove(context);
            }
        }

        @Override
        public StoreException describeFailure(RemoteContext context, StoreException error) {
            boolean isCopyLost = error.getStatus() == 404 || error.getStatus() == 500 || error.getStatus() == 503;
            return isCopyLost && scrollTotalHits < 0 ? new FetchFailedException(context.nodeName(), error) : error;
        }

        @Override
        public boolean handleTick(List<RemoteContext> lateContexts) {
            if (hedge != null
                    && hedge.state() == Future.State.SUCCESS
                    && hedge.resultNow().failures.isEmpty()) {
                coordinator.statistics().usedHedges.inc();
                hedgeResult = hedge.resultNow();
            } else if ((hedge == null || hedge.isDone())
                    && !lateContexts.isEmpty()
                    && hasWaitedLongerThanQueryPhase()
                    && lateContexts.stream().allMatch(this::canHedge)) {
                startHedge(lateContexts.stream().map(RemoteContext::nodeName).collect(Collectors.toSet()));
            }
            return hedgeResult != null;
        }

        /** A hedge takes at least as long as the query phase did, which under overload is long. */
        private boolean hasWaitedLongerThanQueryPhase() {
            return task.getElapsedNanos() > 2 * task.getTrace().getSpanNanos("query");
        }

        private boolean canHedge(RemoteContext context) {
            ClusterMetadata metadata = peers.getMetadata();
            return scrollKeepAlive == null
                    && request.pointInTime() == null
                    && lateNodes.isEmpty()
                    && openContexts.getOrDefault(context, List.of()).stream()
                            .map(target -> metadata.findShard(target.shardId()))
                            .map(shard -> shard == null ? List.of() : preference.listCandidates(metadata, shard))
                            .allMatch(candidates -> candidates.size() > 1);
        }

        private void startHedge(Set<String> nodeNames) {
            coordinator.statistics().sentHedges.inc();
            task.getTrace().recordSpan("fetch-hedge", task.getTrace().getElapsedNanos(), String.join(" ", nodeNames));
            hedge = new FutureTask<>(() -> {
                try (DistributedSearch search = new DistributedSearch(coordinator, request, nodeNames)) {
                    return search.runPhases(task);
                }
            });
            Thread.startVirtualThread(hedge);
        }

        @Override
        public void close() {
            if (hedge != null) {
                hedge.cancel(true);
            }
        }
    }

    private final class Page extends ShardFanOut {
        private final QueryResult queryResult;
        private final SearchTask task;
        private final QueryRequest query;
        private final FetchPhase fetchPhase;

        Page(SearchSource source, QueryResult queryResult, FetchPhase fetchPhase, SearchTask task) throws IOException {
            Duration remainingTime = task.getRemainingTime();
            Duration timeout = Collections.min(
                    List.of(remainingTime, Objects.requireNonNullElse(source.timeout(), remainingTime)));
            super(
                    coordinator,
                    task,
                    SearchMessage.QUERY,
                    preference,
                    lateNodes,
                    Objects.equals(request.allowPartialResults(), true),
                    timeout);
            this.queryResult = queryResult;
            this.fetchPhase = fetchPhase;
            this.task = task;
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
                    Json.MAPPER.writeValueAsBytes(body),
                    nowMillis,
                    new SearchState(knownTypes, lastHit, lastShardIndex),
                    scrollKeepAlive != null,
                    remainingTime.plus(Objects.requireNonNullElse(scrollKeepAlive, Duration.ZERO)),
                    source.from() > 0 || source.order().collapses()
                            ? 0
                            : usesOneNode ? source.size() : EAGER_FETCH_HIT_COUNT);
        }

        @Override
        void writeRequest(String nodeName, long contextId, WireWriter writer) {
            task.reserveBytes(query.body().length);
            openContexts.putIfAbsent(new RemoteContext(nodeName, contextId), List.of());
            query.writeTo(writer);
        }

        @Override
        void readResponse(String nodeName, long contextId, List<ShardTarget> succeededTargets, WireReader reader) {
            RemoteContext context = new RemoteContext(nodeName, contextId);
            if (scrollTotalHits < 0) {
                openContexts.put(context, succeededTargets);
            }
            queryResult.mergeFrom(reader, task);
            fetchPhase.addContext(context, succeededTargets, reader);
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
