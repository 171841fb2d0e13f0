package io.seqstore.rest.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.name.IndexResources;
import io.seqstore.node.search.DistributedSearch;
import io.seqstore.node.search.SearchRequest;
import io.seqstore.node.search.SearchResult;
import io.seqstore.node.search.SearchService;
import io.seqstore.node.write.BulkResults;
import io.seqstore.node.write.BulkWrite;
import io.seqstore.node.write.WriteService;
import io.seqstore.rest.http.BackgroundTasks;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.http.TaskAction;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** {@code _delete_by_query}: scrolls over the matches and deletes each on the condition that it has not changed since. */
record DeleteByQueryEndpoint(
        SearchService service,
        Catalog catalog,
        WriteService writeService,
        BackgroundTasks backgroundTasks,
        String nodeName) {
    private static final Duration RESULT_KEEP_ALIVE = Duration.ofDays(30);

    void register(Router router) {
        router.addRoute(Privilege.DELETE_DOC, "POST", "/{index}/_delete_by_query")
                .acceptBody()
                .acceptParameters(SearchParameters.TARGET)
                .acceptParameters(SearchParameters.QUERY)
                .acceptParameters(
                        "conflicts",
                        "max_docs",
                        "refresh",
                        "scroll",
                        "scroll_size",
                        "timeout",
                        "wait_for_completion",
                        "slices",
                        "request_cache")
                .markAsTask(TaskAction.DELETE_BY_QUERY)
                .handleBlocking(this::deleteByQuery);
    }

    private RestResponse deleteByQuery(RestRequest request) throws IOException, InterruptedException {
        ObjectNode requestBody = request.parseJsonBody();
        SearchParameters.mergeQuery(request, requestBody);
        String maxDocs = request.getParameter("max_docs");
        if (maxDocs != null && !requestBody.path("max_docs").asText(maxDocs).equals(maxDocs)) {
            throw StoreException.ofIllegalArgument("[max_docs] is [" + maxDocs + "] in the URL, but ["
                    + requestBody.get("max_docs") + "] in the body");
        }
        Stream.of("conflicts", "max_docs", "wait_for_completion")
                .filter(name -> request.getParameter(name) != null)
                .forEach(name -> requestBody.put(name, request.getParameter(name)));
        JsonFields fields = new JsonFields("delete_by_query", requestBody);
        fields.ignoreKeys("_source");
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("size", request.getIntParameter("scroll_size", 1000))
                .put("sort", "_doc")
                .put("_source", false)
                .put("seq_no_primary_term", true)
                .set("query", fields.requireNode("query"));
        Deletion deletion = new Deletion(
                fields.getInt("max_docs", Integer.MAX_VALUE, 1),
                fields.getChoice("conflicts", "abort", "proceed").equals("abort"),
                request.getDurationParameter("timeout", Duration.ofMinutes(1)));
        boolean waitsForCompletion = fields.getBoolean("wait_for_completion", true);
        fields.rejectUnreadKeys();
        boolean refreshes = request.getBooleanParameter("refresh", false);
        SearchTargets targets = new SearchTargets(catalog, request);
        SearchRequest searchRequest =
                targets.resolveRequest(body, request.getDurationParameter("scroll", Duration.ofMinutes(5)));
        ClusterMetadata metadata = catalog.getMetadataAccess().getMetadata();
        for (IndexMetadata index : searchRequest.indices()) {
            // The counts in the response reveal what the documents contain.
            IndexResources.checkResolvedIndex(
                    metadata,
                    name -> request.getAuthorizer().isAllowed(Privilege.READ, name),
                    index.name(),
                    String.valueOf(request.getParameter("index")));
        }
        if (waitsForCompletion) {
            return runDeletion(request, deletion, searchRequest, refreshes);
        }
        FeatureLevels.requireLevel(metadata, Release.FEATURE_LEVEL_0_4_0, "[wait_for_completion=false]");
        BackgroundTasks.Entry entry =
                backgroundTasks.startTask(TaskAction.DELETE_BY_QUERY, request, metadata, detached -> {
                    // The parsed query outlives the reservation of its request.
                    detached.getBody()
                            .reserveOverhead((long) Json.TREE_BYTES_PER_JSON_BYTE
                                    * detached.getBody().getLength());
                    return runDeletion(detached, deletion, searchRequest, refreshes);
                });
        backgroundTasks.retainTask(entry, RESULT_KEEP_ALIVE);
        return RestResponse.ofJson(Json.MAPPER.createObjectNode().put("task", nodeName + ":" + entry.task.id()));
    }

    private RestResponse runDeletion(
            RestRequest request, Deletion deletion, SearchRequest searchRequest, boolean refreshes)
            throws IOException, InterruptedException {
        request.addCancellationListener(deletion::cancel);
        try {
            deletion.deleteMatches(searchRequest, request);
            if (refreshes) {
                service.refreshShards(deletion.changedShards).join();
            }
        } catch (StoreException | CompletionException failure) {
            StoreException cause = StoreException.from(failure);
            if (deletion.correctStatus(cause.getStatus()) == cause.getStatus()) {
                throw failure;
            }
            throw StoreException.ofUnavailableShard(
                    "failed after deleted=" + deletion.deletedCount + " documents: " + cause.getReason());
        }
        return deletion.createResponse();
    }

    private final class Deletion {
        private final long startNanos = System.nanoTime();
        private final long maxDeletedCount;
        private final boolean abortsOnConflict;
        private final Duration writeTimeout;
        private final Set<ShardId> changedShards = new HashSet<>();
        private final ArrayNode failures = Json.MAPPER.createArrayNode();
        private long totalCount;
        private long deletedCount;
        private long conflictCount;
        private int batchCount;
        private volatile boolean isCancelled;
        private volatile @Nullable SearchTask pageTask;

        Deletion(long maxDeletedCount, boolean abortsOnConflict, Duration writeTimeout) {
            this.maxDeletedCount = maxDeletedCount == Integer.MAX_VALUE ? Long.MAX_VALUE : maxDeletedCount;
            this.abortsOnConflict = abortsOnConflict;
            this.writeTimeout = writeTimeout;
        }

        /** Stops before the next batch. Any thread may call this. */
        void cancel() {
            isCancelled = true;
            SearchTask task = pageTask;
            if (task != null) {
                task.cancel();
            }
        }

        /** Stops before the next batch once the credential of {@code restRequest} has changed. */
        void deleteMatches(SearchRequest request, RestRequest restRequest) throws IOException, InterruptedException {
            Map<String, IndexMetadata> indices =
                    request.indices().stream().collect(Collectors.toMap(IndexMetadata::name, index -> index));
            try (DistributedSearch search = service.openSearch(request)) {
                List<JsonNode> hits = List.of();
                while (failures.isEmpty() && deletedCount < maxDeletedCount) {
                    hits = hits.isEmpty() ? readNextPage(search) : hits;
                    if (hits.isEmpty() || isCancelled) {
                        break;
                    }
                    restRequest.confirmAuthorization();
                    // The rest of the page replaces the hits that turn out to conflict.
                    int hitCount = (int) Math.min(hits.size(), maxDeletedCount - deletedCount);
                    deleteHits(hits.subList(0, hitCount), indices);
                    hits = hits.subList(hitCount, hits.size());
                    FaultPoints.hit("delete_by_query.hits_deleted");
                }
            }
        }

        private List<JsonNode> readNextPage(DistributedSearch search) throws IOException, InterruptedException {
            try (SearchTask task = service.createTask()) {
                pageTask = task;
                if (isCancelled) {
                    return List.of();
                }
                SearchResult page = search.executePage(task);
                totalCount = Math.min(maxDeletedCount, page.getTotalHits());
                List<JsonNode> hits = new ArrayList<>();
                for (BytesRef hit : page.getRenderedHits()) {
                    hits.add(Json.MAPPER.readTree(hit.bytes, hit.offset, hit.length));
                }
                return hits;
            } catch (StoreException failure) {
                if (isCancelled) {
                    return List.of();
                }
                if (failure.getType().equals("search_context_missing_exception")) {
                    throw StoreException.ofUnavailableShard(
                            "a node lost the search after deleted=" + deletedCount + " documents; repeat the request");
                }
                throw failure;
            }
        }

        private void deleteHits(List<JsonNode> hits, Map<String, IndexMetadata> indices) {
            BulkWrite bulk = new BulkWrite();
            for (JsonNode hit : hits) {
                WriteItem item = new WriteItem(
                        WriteAction.DELETE,
                        hit.path("_id").asText(),
                        hit.path("_routing").textValue(),
                        hit.path("_seq_no").asLong(),
                        hit.path("_primary_term").asLong(),
                        VersionType.INTERNAL,
                        0);
                bulk.addItem(requireNonNull(indices.get(hit.path("_index").asText())), item, new byte[0], 0, 0);
            }
            BulkResults results = writeService.executeBulk(bulk, writeTimeout).join();
            changedShards.addAll(results.getShardIds());
            batchCount++;
            for (int index = 0; index < hits.size(); index++) {
                if (results.getOutcome(index) == WriteOutcome.FAILED) {
                    recordFailure(hits.get(index), results.getFailure(index));
                } else {
                    deletedCount++;
                }
            }
        }

        private void recordFailure(JsonNode hit, StoreException error) {
            boolean isConflict = error.getStatus() == 409;
            conflictCount += isConflict ? 1 : 0;
            if (!isConflict || abortsOnConflict) {
                failures.addObject()
                        .put("index", hit.path("_index").asText())
                        .put("id", hit.path("_id").asText())
                        .put("status", error.getStatus())
                        .putObject("cause")
                        .put("type", error.getType())
                        .put("reason", error.getReason());
            }
        }

        /** A 429 promises that the request had no effect, and a 404 that its target does not exist. */
        int correctStatus(int status) {
            return status == 404 || (status == 429 && deletedCount > 0) ? 503 : status;
        }

        RestResponse createResponse() {
            ObjectNode response = Json.MAPPER
                    .createObjectNode()
                    .put("took", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos))
                    .put("timed_out", false)
                    .put("total", totalCount)
                    .put("deleted", deletedCount)
                    .put("batches", batchCount)
                    .put("version_conflicts", conflictCount)
                    .put("noops", 0)
                    .put("throttled_millis", 0)
                    .put("requests_per_second", -1.0)
                    .put("throttled_until_millis", 0);
            if (isCancelled) {
                response.put("canceled", "by user request");
            }
            response.putObject("retries").put("bulk", 0).put("search", 0);
            return RestResponse.ofJson(
                    failures.valueStream()
                            .mapToInt(failure ->
                                    correctStatus(failure.path("status").asInt()))
                            .max()
                            .orElse(200),
                    response.set("failures", failures));
        }
    }
}
