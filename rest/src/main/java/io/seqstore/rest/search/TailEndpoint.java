package io.seqstore.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.settings.Quantities;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.search.SearchResult;
import io.seqstore.node.search.SearchService;
import io.seqstore.node.search.TailSearch;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.http.TaskAction;
import io.seqstore.search.fetch.RawJson;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** {@code POST /TARGET/_tail}. */
record TailEndpoint(SearchService service, Catalog catalog) {
    private static final List<String> SEARCH_KEYS = List.of("query", "_source", "fields", "highlight");
    private static final int DEFAULT_SIZE = 1000;
    private static final Duration MAX_WAIT = Duration.ofMinutes(1);

    /** Half of the default refresh interval, by which a view may lag anyway. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    void register(Router router) {
        router.addRoute(Privilege.READ, "GET,POST", "/_tail", "/{index}/_tail")
                .acceptBody()
                .acceptParameters(IndexOptions.PARAMETERS)
                .markAsTask(TaskAction.TAIL)
                .handleBlocking(this::readPage);
    }

    private RestResponse readPage(RestRequest request) throws IOException, InterruptedException {
        FeatureLevels.requireLevel(getMetadata(), Release.FEATURE_LEVEL_0_4_0, "[_tail]");
        ObjectNode body = request.parseJsonBody();
        JsonFields fields = new JsonFields("tail", body);
        String cursor = fields.getNode("cursor") == null ? null : fields.requireString("cursor");
        int size = fields.getInt("size", DEFAULT_SIZE, cursor == null ? 0 : 1);
        String timeField = fields.getString("time_field", "@timestamp");
        Duration wait = fields.getParsed("wait", Duration.ZERO, Quantities::parseDuration);
        if (wait.isNegative() || wait.compareTo(MAX_WAIT) > 0) {
            throw StoreException.ofIllegalArgument("[wait] must be from [0s] to [" + MAX_WAIT.toSeconds()
                    + "s], but is [" + body.get("wait").asText() + "]");
        }
        SEARCH_KEYS.forEach(fields::ignoreKeys);
        fields.rejectUnreadKeys();
        ObjectNode options = body.deepCopy().retain(SEARCH_KEYS);
        long deadlineNanos = System.nanoTime() + (cursor == null ? 0 : wait.toNanos());
        while (true) {
            try (SearchTask task = SearchEndpoints.createTask(service, request)) {
                task.checkActive();
                TailSearch.Page page = null;
                SearchResult result;
                // Only a full page may have has_more, so the next round fills the last page of a backlog.
                do {
                    int remainingSize = size - (page == null ? 0 : page.hits().size());
                    TailSearch tail = new TailSearch(cursor, getMetadata());
                    result = new SearchTargets(catalog, request)
                            .executeSearch(
                                    service,
                                    tail.createBody(options.put("size", remainingSize), timeField),
                                    null,
                                    task);
                    TailSearch.Page part = tail.createPage(result, remainingSize, getMetadata());
                    page = page == null ? part : page.appendPage(part);
                    cursor = page.cursor();
                } while (page.hasMore() && page.hits().size() < size);
                if (!page.hits().isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
                    return SearchEndpoints.createResponse(service, request, renderPage(page, result, task));
                }
            }
            Thread.sleep(Duration.ofNanos(Math.clamp(deadlineNanos - System.nanoTime(), 0, POLL_INTERVAL.toNanos())));
            request.renewAuthorization().join();
        }
    }

    private ClusterMetadata getMetadata() {
        return catalog.getMetadataAccess().getMetadata();
    }

    private static byte[] renderPage(TailSearch.Page page, SearchResult result, SearchTask task) throws IOException {
        return RawJson.renderObject(task, generator -> {
            generator.writeArrayFieldStart("hits");
            for (TailSearch.TimedHit hit : page.hits()) {
                RawJson.writeValue(generator, hit.json());
            }
            generator.writeEndArray();
            generator.writeStringField("cursor", page.cursor());
            generator.writeBooleanField("has_more", page.hasMore());
            result.renderShards(generator);
        });
    }
}
