package io.seqstore.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.IndexOptions;
import io.seqstore.node.search.SearchResult;
import io.seqstore.node.search.SearchService;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.search.fetch.RawJson;
import io.seqstore.search.query.JsonFields;
import io.seqstore.search.query.SearchTask;
import java.io.IOException;
import java.util.stream.Collectors;

/** {@code _terms_enum}: the first values of a keyword field that start with a prefix, found by a {@code terms} aggregation. */
record TermsEnumEndpoint(SearchService service, Catalog catalog) {
    void register(Router router) {
        router.addRoute(Privilege.READ, "GET,POST", "/{index}/_terms_enum")
                .acceptBody()
                .acceptParameters(IndexOptions.PARAMETERS)
                .handleBlocking(this::listTerms);
    }

    private RestResponse listTerms(RestRequest request) throws IOException, InterruptedException {
        JsonFields fields = new JsonFields("terms_enum", request.parseJsonBody());
        String field = fields.requireString("field");
        String prefix = fields.getString("string", "");
        boolean ignoresCase = fields.getBoolean("case_insensitive", false);
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("size", 0)
                .put("track_total_hits", false)
                .put("timeout", fields.getString("timeout"));
        ArrayNode filters = body.putObject("query")
                .putObject("bool")
                .putArray("filter")
                .addAll(JsonFields.toElements(fields.getNode("index_filter")));
        filters.addObject().putObject("regexp").put(field, createPattern(prefix, ignoresCase));
        body.putObject("aggs")
                .putObject("terms")
                .putObject("terms")
                .put("field", field)
                .put("size", fields.getInt("size", 10, 1))
                .put("include", createPattern(prefix, ignoresCase))
                .putObject("order")
                .put("_key", "asc");
        fields.rejectUnreadKeys();
        try (SearchTask task = service.createTask()) {
            request.addDisconnectListener(task::cancel);
            SearchResult result = new SearchTargets(catalog, request).executeSearch(service, body, null, task);
            JsonNode search = Json.MAPPER.readTree(
                    RawJson.renderObject(task, generator -> result.renderFields(generator, false, false)));
            ObjectNode response = Json.MAPPER
                    .createObjectNode()
                    .put("complete", search.at("/_shards/failed").asInt() == 0)
                    .set("_shards", search.get("_shards"));
            search.at("/aggregations/terms/buckets").findValuesAsText("key").forEach(response.putArray("terms")::add);
            return RestResponse.ofJson(response);
        }
    }

    private static String createPattern(String prefix, boolean ignoresCase) {
        return prefix.codePoints()
                .mapToObj(codePoint -> !Character.isLetterOrDigit(codePoint)
                        ? "\\" + Character.toString(codePoint)
                        : ignoresCase
                                ? "[%c%c%c]"
                                        .formatted(
                                                codePoint,
                                                Character.toLowerCase(codePoint),
                                                Character.toUpperCase(codePoint))
                                : Character.toString(codePoint))
                .collect(Collectors.joining("", "", ".*"));
    }
}
