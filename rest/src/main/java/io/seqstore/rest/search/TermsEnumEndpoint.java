package io.seqstore.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.node.search.SearchService;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.http.TaskAction;
import io.seqstore.search.json.JsonFields;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;

/** {@code _terms_enum}: the first values of a keyword field that start with a prefix, found by a {@code terms} aggregation. */
record TermsEnumEndpoint(SearchService service, Catalog catalog) {
    void register(Router router) {
        router.addRoute(Privilege.READ, "GET,POST", "/{index}/_terms_enum")
                .acceptBody()
                .acceptParameters(IndexOptions.PARAMETERS)
                .markAsTask(TaskAction.TERMS_ENUM)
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
        ObjectNode query = body.putObject("query").putObject("bool").put("minimum_should_match", 1);
        query.putArray("filter").addAll(JsonFields.toElements(fields.getNode("index_filter")));
        int size = fields.getInt("size", 10, 1);
        fields.rejectUnreadKeys();
        SearchTargets targets = new SearchTargets(catalog, request);
        Map<String, List<String>> indexNamesByPrefix = groupByNormalizedPrefix(targets, field, prefix);
        indexNamesByPrefix.forEach((normalizedPrefix, indexNames) -> {
            String pattern = createPattern(normalizedPrefix, ignoresCase);
            query.withArrayProperty("should").addObject().putObject("regexp").put(field, pattern);
            ObjectNode group = body.withObjectProperty("aggs")
                    .putObject("group" + body.get("aggs").size());
            ObjectNode terms = indexNamesByPrefix.size() == 1
                    ? group
                    : group.putObject("aggs").putObject("terms");
            if (indexNamesByPrefix.size() > 1) {
                indexNames.forEach(group.putObject("filter").putObject("terms").putArray("_index")::add);
            }
            terms.putObject("terms")
                    .put("field", field)
                    .put("size", size)
                    .put("include", pattern)
                    .putObject("order")
                    .put("_key", "asc");
        });
        JsonNode search = targets.fetchResponse(service, body);
        ObjectNode response = Json.MAPPER
                .createObjectNode()
                .put("complete", search.at("/_shards/failed").asInt() == 0)
                .set("_shards", search.get("_shards"));
        Stream<String> terms = search.path("aggregations").findValuesAsText("key").stream();
        (indexNamesByPrefix.size() == 1
                        ? terms
                        : terms.distinct()
                                .sorted(Comparator.comparing(BytesRef::new))
                                .limit(size))
                .forEach(response.putArray("terms")::add);
        return RestResponse.ofJson(response);
    }

    /** Returns at least one group. The indices of a pattern can differ in the normalizer of {@code field}. */
    private Map<String, List<String>> groupByNormalizedPrefix(SearchTargets targets, String field, String prefix) {
        List<IndexMetadata> indices = targets.resolveIndicesIgnoringFilters();
        ClusterMetadata metadata = catalog.getMetadataAccess().getMetadata();
        Map<String, List<String>> groups = indices.stream()
                .collect(Collectors.groupingBy(
                        index -> MappedFieldsReader.getCatalog(metadata, index).getVariants(field).stream()
                                .findFirst()
                                .map(mapping -> mapping.normalizeTerm(prefix).utf8ToString())
                                .orElse(prefix),
                        Collectors.mapping(IndexMetadata::name, Collectors.toList())));
        return groups.isEmpty() ? Map.of(prefix, List.of()) : groups;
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
