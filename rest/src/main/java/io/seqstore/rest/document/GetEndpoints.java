package io.seqstore.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.read.Document;
import io.seqstore.node.read.GetService;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.search.fetch.SourceFilter;
import io.seqstore.search.json.JsonFields;
import io.seqstore.transport.BusyPolling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads by id: {@code _doc}, {@code _source} and {@code _mget}. */
public final class GetEndpoints {
    /** A get always returns the latest version, so {@code realtime} cannot change it, and {@code refresh} affects only searches. */
    private static final List<String> PARAMETERS =
            List.of("routing", "preference", "realtime", "refresh", "_source", "_source_includes", "_source_excludes");
    /** A result is held as read, in the response, and in the socket's buffer. */
    private static final long COPIES_PER_RESULT = 3;

    /** Each window of an {@code _mget} waits for a read barrier. */
    private static final int MAX_CONCURRENT_GETS = 256;

    private static final int MAX_DOCUMENTS_PER_REQUEST = 100_000;

    private final MetadataAccess metadataAccess;
    private final GetService getService;
    private final BusyPolling busyPolling;
    private final Function<Collection<ShardId>, CompletableFuture<?>> refresher;

    /** @param filter null to omit the source */
    private record Lookup(
            String indexName,
            String id,
            @Nullable String routing,
            @Nullable SourceFilter filter) {
        boolean returnsWholeSource() {
            return filter != null && filter.includesAll();
        }
    }

    private record Result(Lookup lookup, String indexName, Optional<Document> document) {
        int estimateJsonBytes() {
            return 128
                    + indexName.length()
                    + lookup.id.length()
                    + (document.isPresent() ? document.get().source().length : 0);
        }
    }

    public GetEndpoints(
            MetadataAccess metadataAccess,
            GetService getService,
            BusyPolling busyPolling,
            Function<Collection<ShardId>, CompletableFuture<?>> refresher) {
        this.refresher = refresher;
        this.busyPolling = busyPolling;
        this.metadataAccess = metadataAccess;
        this.getService = getService;
    }

    public void register(Router router) {
        router.addRoute(Privilege.READ, "GET", "/{index}/_doc/{id}")
                .acceptParameters(PARAMETERS)
                .handleAsync(request -> readDocument(request, GetEndpoints::renderDocument));
        router.addRoute(Privilege.READ, "GET", "/{index}/_source/{id}")
                .acceptParameters(PARAMETERS)
                .handleAsync(request -> readDocument(request, GetEndpoints::renderSource));
        router.addRoute(Privilege.READ, "GET,POST", "/_mget", "/{index}/_mget")
                .acceptBody()
                .acceptParameters(PARAMETERS)
                .handleBlocking(this::readDocuments);
    }

    private CompletableFuture<RestResponse> readDocument(RestRequest request, Function<Result, RestResponse> renderer) {
        busyPolling.recordRequest(System.nanoTime());
        Lookup lookup = new Lookup(
                IndexNames.resolveDateMath(request.getRequiredParameter("index")),
                request.getRequiredParameter("id"),
                WriteHeader.parseRouting(request.getParameter("routing")),
                parseSourceParameters(request));
        CompletableFuture<Result> result = fetchMetadata(lookup.indexName)
                .thenCompose(
                        metadata -> new RequestReader(request).executeLookup(metadata, lookup, request.getEventLoop()));
        return lookup.filter == null || lookup.filter.includesAll()
                ? result.thenApply(renderer)
                : result.thenApplyAsync(renderer, request.createCancellableExecutor());
    }

    /** Only current metadata can tell that an index does not exist, or which index an alias names. */
    private CompletableFuture<ClusterMetadata> fetchMetadata(String indexName) {
        ClusterMetadata local = metadataAccess.getMetadata();
        return local.findIndex(indexName) != null
                ? CompletableFuture.completedFuture(local)
                : metadataAccess.fetchConfirmedMetadata();
    }

    /** Executes the lookups of one request. Thread-safe. */
    private final class RequestReader {
        private final RestRequest request;
        private final boolean refreshesShards;
        private final Map<ShardId, CompletableFuture<?>> refreshes = new ConcurrentHashMap<>();

        /** The shards that have used up their retries. Each further window of lookups would wait for them again. */
        private final Map<ShardId, StoreException> unavailableShards = new ConcurrentHashMap<>();

        RequestReader(RestRequest request) {
            this.request = request;
            refreshesShards = request.getBooleanParameter("refresh", false);
        }

        CompletableFuture<Result> executeLookup(ClusterMetadata metadata, Lookup lookup, Executor executor) {
            IndexMetadata index = new IndexResolver(metadata, IndexOptions.DEFAULT, request::isIndexAllowed)
                    .resolveSingleIndex(lookup.indexName);
            ShardId shardId = GetService.getShardId(index, lookup.id, lookup.routing);
            StoreException earlierFailure = unavailableShards.get(shardId);
            if (earlierFailure != null) {
                return CompletableFuture.failedFuture(earlierFailure);
            }
            CompletableFuture<Result> read = getService
                    .getDocument(index, lookup.id, lookup.routing, request.getParameter("preference"), executor)
                    .whenComplete((_, failure) -> {
                        if (failure != null && StoreException.from(failure).getStatus() == 503) {
                            unavailableShards.put(shardId, StoreException.from(failure));
                        }
                    })
                    .thenApply(document -> {
                        Result result = new Result(lookup, index.name(), document);
                        request.getBody().reserveMemory(COPIES_PER_RESULT * result.estimateJsonBytes());
                        return result;
                    });
            return refreshesShards
                    ? read.thenCombine(
                            refreshes.computeIfAbsent(shardId, _ -> refresher.apply(List.of(shardId))),
                            (result, _) -> result)
                    : read;
        }
    }

    private RestResponse readDocuments(RestRequest request) {
        List<Lookup> lookups = parseLookups(request);
        RequestReader reader = new RequestReader(request);
        Map<String, CompletableFuture<ClusterMetadata>> metadataByName = new HashMap<>();
        ArrayDeque<CompletableFuture<Result>> pendingResults = new ArrayDeque<>();
        JsonOutput output = new JsonOutput(4096).appendRaw("{\"docs\":[");
        int unavailableCount = 0;
        boolean returnsWholeSources = lookups.stream().allMatch(Lookup::returnsWholeSource);
        int windowSize = MAX_CONCURRENT_GETS;
        for (int i = 0; i < lookups.size(); ) {
            while (pendingResults.size() < windowSize && i + pendingResults.size() < lookups.size()) {
                Lookup lookup = lookups.get(i + pendingResults.size());
                pendingResults.add(metadataByName
                        .computeIfAbsent(lookup.indexName, this::fetchMetadata)
                        .thenCompose(metadata -> {
                            WriteHeader.validateKey("_id", lookup.id);
                            return reader.executeLookup(metadata, lookup, Runnable::run);
                        }));
            }
            String separator = i == 0 ? "" : ",";
            try {
                Result result = pendingResults.remove().join();
                int startOffset = output.appendRaw(separator).getLength();
                appendDocument(output, result);
                int omittedBytes = result.estimateJsonBytes() - (output.getLength() - startOffset);
                request.getBody().releaseMemory(COPIES_PER_RESULT * Math.max(0, omittedBytes));
            } catch (CompletionException failure) {
                StoreException error = StoreException.from(failure);
                boolean exceedsMemory = error.getStatus() == 413 || error.getStatus() == 429;
                if (exceedsMemory && !returnsWholeSources && windowSize > 1) {
                    // A result holds its whole source until it is rendered, so a smaller window may fit.
                    discardResults(request, pendingResults);
                    windowSize /= 4;
                    continue;
                }
                unavailableCount += error.getStatus() == 503 ? 1 : 0;
                boolean isPinnedCopyUnavailable = unavailableCount == lookups.size()
                        && getService.isRestrictive(request.getParameter("preference"));
                if (isPinnedCopyUnavailable || exceedsMemory) {
                    throw error;
                }
                ObjectNode item = Json.MAPPER
                        .createObjectNode()
                        .put("_index", lookups.get(i).indexName)
                        .put("_id", lookups.get(i).id);
                item.set("error", RestResponse.createErrorBody(error).get("error"));
                String json = item.toString();
                request.getBody().reserveMemory(COPIES_PER_RESULT * json.length());
                output.appendRaw(separator).appendRaw(json);
            }
            i++;
        }
        return output.appendRaw("]}").toResponse(200, false);
    }

    private static void discardResults(RestRequest request, ArrayDeque<CompletableFuture<Result>> results) {
        while (!results.isEmpty()) {
            int byteCount = results.remove()
                    .thenApply(Result::estimateJsonBytes)
                    .exceptionally(_ -> 0)
                    .join();
            request.getBody().releaseMemory(COPIES_PER_RESULT * byteCount);
        }
    }

    private static List<Lookup> parseLookups(RestRequest request) {
        JsonFields body = new JsonFields("mget", request.parseJsonBodyWithNumbersAsText());
        List<JsonNode> documents = new ArrayList<>(JsonFields.toElements(body.getNode("docs")));
        body.getStrings("ids").stream()
                .limit(MAX_DOCUMENTS_PER_REQUEST + 1)
                .forEach(id -> documents.add(Json.MAPPER.createObjectNode().put("_id", id)));
        body.rejectUnreadKeys();
        if (documents.isEmpty() || documents.size() > MAX_DOCUMENTS_PER_REQUEST) {
            throw WriteHeader.createValidationError(
                    "[docs] and [ids] must name 1 to " + MAX_DOCUMENTS_PER_REQUEST + " documents");
        }
        String defaultIndexName = request.getParameter("index");
        SourceFilter defaultFilter = parseSourceParameters(request);
        List<Lookup> lookups = new ArrayList<>();
        Map<String, String> resolvedNames = new HashMap<>();
        for (JsonNode document : documents) {
            JsonFields fields = new JsonFields("docs", document);
            String indexName = defaultIndexName == null
                    ? fields.requireString("_index")
                    : fields.getString("_index", defaultIndexName);
            String id = fields.requireString("_id");
            JsonNode source = fields.getNode("_source");
            lookups.add(new Lookup(
                    resolvedNames.computeIfAbsent(indexName, IndexNames::resolveDateMath),
                    id,
                    WriteHeader.parseRouting(fields.getString("routing", request.getParameter("routing", ""))),
                    source == null ? defaultFilter : SourceFilter.parse(source)));
            fields.rejectUnreadKeys();
        }
        return lookups;
    }

    private static @Nullable SourceFilter parseSourceParameters(RestRequest request) {
        String source = request.getParameter("_source", "true");
        boolean listsFields = !source.equals("true") && request.getParameter("_source_includes") == null;
        return source.equals("false")
                ? null
                : new SourceFilter(
                        request.getListParameter(listsFields ? "_source" : "_source_includes"),
                        request.getListParameter("_source_excludes"));
    }

    private static byte[] filterSource(SourceFilter filter, Document document) {
        try {
            return filter.filterSource(document.source());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static RestResponse renderDocument(Result result) {
        JsonOutput output = new JsonOutput(result.estimateJsonBytes());
        appendDocument(output, result);
        return output.toResponse(result.document.isPresent() ? 200 : 404, false);
    }

    private static RestResponse renderSource(Result result) {
        Document document = result.document.orElseThrow(() -> new StoreException(
                404,
                "resource_not_found_exception",
                "Document not found [" + result.indexName + "]/[" + result.lookup.id + "]"));
        if (result.lookup.filter == null) {
            throw WriteHeader.createValidationError("[_source] cannot be false on the _source endpoint");
        }
        return RestResponse.ofBytes(200, RestResponse.JSON_TYPE, filterSource(result.lookup.filter, document));
    }

    private static void appendDocument(JsonOutput output, Result result) {
        output.appendRaw("{\"_index\":\"")
                .appendEscaped(result.indexName)
                .appendRaw("\",\"_id\":\"")
                .appendEscaped(result.lookup.id);
        if (result.document.isEmpty()) {
            output.appendRaw("\",\"found\":false}");
            return;
        }
        Document document = result.document.get();
        output.appendRaw("\",\"_version\":").appendNumber(document.version());
        output.appendRaw(",\"_seq_no\":").appendNumber(document.seqNo());
        output.appendRaw(",\"_primary_term\":").appendNumber(document.term());
        if (document.routing() != null) {
            output.appendRaw(",\"_routing\":\"")
                    .appendEscaped(document.routing())
                    .appendRaw("\"");
        }
        output.appendRaw(",\"found\":true");
        if (result.lookup.filter != null) {
            output.appendRaw(",\"_source\":").appendRaw(filterSource(result.lookup.filter, document));
        }
        output.appendRaw("}");
    }
}
