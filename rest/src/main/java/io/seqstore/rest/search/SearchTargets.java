package io.seqstore.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.settings.Quantities;
import io.seqstore.common.settings.Setting;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.name.AliasFilters;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.node.catalog.name.IndexResources;
import io.seqstore.node.search.PointInTime;
import io.seqstore.node.search.SearchRequest;
import io.seqstore.node.search.SearchResult;
import io.seqstore.node.search.SearchService;
import io.seqstore.rest.http.Authorizer;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.search.fetch.RawJson;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.sort.HitOrder;
import io.seqstore.search.query.sort.SortKey;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the indices and copies that a request names. {@code parameters} are its query parameters or a multi-search header. */
record SearchTargets(Catalog catalog, RestRequest request, Function<String, @Nullable String> parameters) {
    private static final Setting<Boolean> ALLOW_PARTIAL_RESULTS =
            Setting.ofBoolean("allow_partial_search_results", false);

    SearchTargets(Catalog catalog, RestRequest request) {
        this(catalog, request, request::getParameter);
    }

    /** The indices of a search, and the alias filters that restrict it. */
    private record Selection(
            boolean isUnconfirmed, List<IndexMetadata> indices, AliasFilters filters, long metadataVersion) {
        Selection(Catalog.ResolvedIndices resolved) {
            this(
                    resolved.isUnconfirmed(),
                    resolved.indices(),
                    resolved.filters(),
                    resolved.metadata().getVersion());
        }

        boolean hasSameTargets(Selection other) {
            return isUnconfirmed == other.isUnconfirmed
                    && indices.equals(other.indices)
                    && filters.equals(other.filters);
        }
    }

    private record ReadPermission(Authorizer authorizer) implements IndexResolver.Permission {
        @Override
        public boolean test(String indexName) {
            return authorizer.isAllowed(Privilege.READ, indexName);
        }

        @Override
        public long estimateHeapBytes() {
            return authorizer.estimateHeapBytes();
        }
    }

    /** Refuses an alias with a filter, since the caller would read past it. Blocks. */
    List<IndexMetadata> resolveIndices() {
        Selection selection = resolveConfirmedIndices().join();
        selection.filters.requireNoFilter();
        selection.indices.forEach(RestoreBlock::requireRestored);
        return selection.indices;
    }

    /** For a request that reveals nothing about documents. Blocks. */
    List<IndexMetadata> resolveIndicesIgnoringFilters() {
        return resolveConfirmedIndices().join().indices.stream()
                .map(RestoreBlock::requireRestored)
                .toList();
    }

    /** Resolves the indices, and applies the filters of their aliases. Blocks. */
    SearchRequest resolveRequest(ObjectNode body, @Nullable Duration scrollKeepAlive) {
        return createFilteredRequest(
                resolveConfirmedIndices().join(), body, scrollKeepAlive, request.getBody()::reserveMemory);
    }

    private SearchRequest createFilteredRequest(
            Selection selection, ObjectNode body, @Nullable Duration scrollKeepAlive, LongConsumer memoryReserver) {
        return createRequest(
                selection.indices,
                selection.filters.applyFilters(body, selection.indices, memoryReserver),
                scrollKeepAlive);
    }

    private CompletableFuture<Selection> resolveConfirmedIndices() {
        return resolveConfirmedIndices(request::isIndexAllowed);
    }

    private CompletableFuture<Selection> resolveConfirmedIndices(Predicate<String> isAllowed) {
        return catalog.resolveIndices(
                        parameters.apply("index"),
                        IndexOptions.parse(parameters),
                        isAllowed,
                        !Boolean.TRUE.equals(parseAllowPartialResults()),
                        request.createCancellableExecutor())
                .thenApply(resolved -> {
                    if (resolved.hasRestoringIndex() && !Boolean.TRUE.equals(parseAllowPartialResults())) {
                        resolved.indices().forEach(RestoreBlock::requireRestored);
                    }
                    return new Selection(resolved);
                });
    }

    /**
     * Searches the indices that the local metadata names while the controller confirms them, and searches again if they
     * turn out to differ. Blocks.
     */
    SearchResult executeSearch(
            SearchService service, ObjectNode body, @Nullable Duration scrollKeepAlive, SearchTask task)
            throws IOException, InterruptedException {
        if (body.has("pit")) {
            if (scrollKeepAlive != null
                    || Stream.of("index", "routing", "preference")
                            .map(parameters)
                            .anyMatch(Objects::nonNull)) {
                throw new StoreException(
                        400,
                        "action_request_validation_exception",
                        "[pit] cannot be used with indices, [routing], [preference] or [scroll]");
            }
            return service.executeSearch(() -> createPointInTimeRequest(body.deepCopy()), task);
        }
        // The filters of an attempt replace those of the previous one.
        AtomicLong filterBytes = new AtomicLong();
        LongConsumer memoryReserver = byteCount -> {
            task.releaseBytes(filterBytes.getAndSet(byteCount));
            task.reserveBytes(byteCount);
        };
        if (scrollKeepAlive == null) {
            CompletableFuture<Selection> confirmed =
                    resolveConfirmedIndices(new ReadPermission(request.getAuthorizer()));
            Selection assumed = confirmed.isDone() ? confirmed.join() : resolveLocalIndices();
            SearchRequest assumedRequest = createFilteredRequest(assumed, body, null, memoryReserver);
            SearchResult result = service.attemptTimeRangeSearch(
                    assumedRequest,
                    () -> Optional.of(confirmed.join())
                            .filter(selection -> !selection.isUnconfirmed)
                            .map(selection -> new SearchService.ConfirmedRequest(
                                    createFilteredRequest(selection, body, null, memoryReserver),
                                    selection.metadataVersion)),
                    task);
            if (result != null) {
                return result;
            }
            result = service.attemptSearch(
                    assumedRequest,
                    () -> {
                        long startNanos = System.nanoTime();
                        boolean isConfirmed = confirmed.join().hasSameTargets(assumed);
                        task.getTrace().recordSpan("controller", System.nanoTime() - startNanos);
                        return isConfirmed;
                    },
                    task);
            if (result != null) {
                return result.markUnconfirmed(assumed.isUnconfirmed);
            }
        }
        AtomicBoolean isUnconfirmed = new AtomicBoolean();
        SearchResult result = service.executeSearch(
                () -> {
                    Selection selection = resolveConfirmedIndices().join();
                    isUnconfirmed.set(selection.isUnconfirmed);
                    return createFilteredRequest(selection, body, scrollKeepAlive, memoryReserver);
                },
                task);
        return result.markUnconfirmed(isUnconfirmed.get());
    }

    /** Runs a search on behalf of another kind of request, and returns its response. Blocks. */
    JsonNode fetchResponse(SearchService service, ObjectNode body) throws IOException, InterruptedException {
        try (SearchTask task = SearchEndpoints.createTask(service, request)) {
            SearchResult result = executeSearch(service, body, null, task);
            return Json.MAPPER.readTree(
                    RawJson.renderObject(task, generator -> result.renderFields(generator, false, false)));
        }
    }

    private SearchRequest createPointInTimeRequest(ObjectNode body) {
        JsonFields fields = JsonFields.ofSupportedKeys("pit", body.remove("pit"), "id", "keep_alive");
        PointInTime pointInTime = PointInTime.parseId(fields.requireString("id"));
        ClusterMetadata local = catalog.getMetadataAccess().getMetadata();
        if (pointInTime.shards().stream().anyMatch(shardId -> local.findShard(shardId) == null)) {
            // The index can be newer than the local metadata.
            catalog.getMetadataAccess().fetchConfirmedMetadata().join();
        }
        List<IndexMetadata> indices = authorizePointInTime(pointInTime);
        if (indices.size()
                < pointInTime.shards().stream().map(ShardId::indexId).distinct().count()) {
            throw new StoreException(
                    404, "search_context_missing_exception", "an index of the point in time has been deleted");
        }
        addTiebreaker(body);
        SearchRequest search = createRequest(indices, body, null);
        Duration keepAlive = fields.getNode("keep_alive") == null
                ? null
                : fields.getParsed("keep_alive", Duration.ZERO, Quantities::parseDuration);
        return new SearchRequest(
                indices,
                search.body(),
                null,
                List.of(),
                search.allowPartialResults(),
                null,
                new SearchRequest.PointInTimeUse(pointInTime, keepAlive),
                search.owner(),
                search.caller());
    }

    /** As in Elasticsearch, a sort in a point in time ends with {@code _shard_doc}, unless {@code search_after} lacks its value. */
    private static void addTiebreaker(ObjectNode body) {
        List<JsonNode> definitions = JsonFields.toElements(body.get("sort"));
        List<SortKey> keys = HitOrder.parse(body.get("sort")).keys();
        JsonNode searchAfter = body.path("search_after");
        if (!definitions.isEmpty()
                && !keys.getLast().name().equals(SortKey.SHARD_DOCUMENT)
                && (searchAfter.isEmpty() || searchAfter.size() > keys.size())) {
            body.putArray("sort").addAll(definitions).add(SortKey.SHARD_DOCUMENT);
        }
    }

    /** Returns the indices of {@code pointInTime} that still exist. Throws status 403 unless the user may read them. */
    List<IndexMetadata> authorizePointInTime(PointInTime pointInTime) {
        ClusterMetadata metadata = catalog.getMetadataAccess().getMetadata();
        List<IndexMetadata> indices = pointInTime.resolveIndices(metadata);
        indices.forEach(
                index -> IndexResources.checkResolvedIndex(metadata, request::isIndexAllowed, index.name(), "_pit"));
        return indices;
    }

    private Selection resolveLocalIndices() {
        try {
            return new Selection(catalog.resolveLocalIndices(
                    parameters.apply("index"),
                    IndexOptions.parse(parameters),
                    new ReadPermission(request.getAuthorizer())));
        } catch (StoreException _) {
            // The error counts only if the confirmed metadata causes it too.
            return new Selection(/* isUnconfirmed= */ false, List.of(), AliasFilters.NONE, 0);
        }
    }

    SearchRequest createRequest(List<IndexMetadata> indices, ObjectNode body, @Nullable Duration scrollKeepAlive) {
        String searchType = parameters.apply("search_type");
        if (searchType != null && !searchType.equals("query_then_fetch")) {
            throw StoreException.ofIllegalArgument("[search_type] does not support [" + searchType + "]");
        }
        if (request.getBooleanParameter("rest_total_hits_as_int", false)) {
            body.putIfAbsent("track_total_hits", body.booleanNode(true));
            if (body.path("track_total_hits").asText().matches("\\d{1,9}")) {
                throw StoreException.ofIllegalArgument(
                        "[rest_total_hits_as_int] cannot show the lower bound that a number in [track_total_hits] gives");
            }
        }
        String routing = parameters.apply("routing");
        return new SearchRequest(
                indices,
                // A scroll modifies its body, which another attempt may need.
                scrollKeepAlive == null ? body : body.deepCopy(),
                parameters.apply("preference"),
                routing == null || routing.isEmpty() ? List.of() : List.of(routing.split(",")),
                parseAllowPartialResults(),
                scrollKeepAlive,
                null,
                request.getAuthorizer().describeQuotaOwner(),
                request.getAuthorizer().describeCaller());
    }

    private @Nullable Boolean parseAllowPartialResults() {
        String text = parameters.apply(ALLOW_PARTIAL_RESULTS.key());
        return text == null ? null : (text.isEmpty() || ALLOW_PARTIAL_RESULTS.parseValue(text));
    }
}
