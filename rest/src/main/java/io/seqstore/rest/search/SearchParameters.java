package io.seqstore.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.search.json.JsonFields;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the query parameters of a search into its body, where they take precedence. */
final class SearchParameters {
    static final List<String> TARGET = Stream.concat(
                    IndexOptions.PARAMETERS.stream(), Stream.of("routing", "preference"))
            .toList();
    static final List<String> QUERY = List.of("q", "df", "default_operator", "analyze_wildcard", "lenient");
    /** They tune Elasticsearch's execution, or shape the response. */
    static final List<String> EXECUTION = List.of(
            "search_type",
            "request_cache",
            "batched_reduce_size",
            "pre_filter_shard_size",
            "max_concurrent_shard_requests",
            "ccs_minimize_roundtrips",
            "allow_partial_search_results",
            "typed_keys",
            "rest_total_hits_as_int");

    static final List<String> BODY_SCALARS = List.of(
            "from",
            "size",
            "timeout",
            "track_total_hits",
            "track_scores",
            "version",
            "seq_no_primary_term",
            "explain",
            "terminate_after");
    static final List<String> BODY_LISTS = List.of("stored_fields", "docvalue_fields", "stats");
    static final List<String> HITS = List.of("sort", "scroll", "_source", "_source_includes", "_source_excludes");

    private SearchParameters() {}

    static void mergeQuery(RestRequest request, ObjectNode body) {
        if (request.getParameter("q") == null) {
            for (String name : QUERY) {
                if (request.getParameter(name) != null) {
                    throw StoreException.ofIllegalArgument("parameter [" + name + "] requires [q]");
                }
            }
            return;
        }
        ObjectNode query = body.putObject("query").putObject("query_string");
        for (String name : QUERY) {
            query.put(Map.of("q", "query", "df", "default_field").getOrDefault(name, name), getScalar(request, name));
        }
    }

    static void mergeAll(RestRequest request, ObjectNode body) {
        mergeQuery(request, body);
        BODY_SCALARS.stream()
                .filter(name -> request.getParameter(name) != null)
                .forEach(name -> body.put(name, getScalar(request, name)));
        BODY_LISTS.stream()
                .filter(name -> request.getParameter(name) != null)
                .forEach(name -> request.getListParameter(name).forEach(body.putArray(name)::add));
        if (request.getParameter("sort") != null) {
            List<JsonNode> bodyKeys = JsonFields.toElements(body.get("sort"));
            ArrayNode keys = body.putArray("sort").addAll(bodyKeys);
            for (String key : request.getListParameter("sort")) {
                int colon = key.lastIndexOf(':');
                keys.add(
                        colon < 0
                                ? body.textNode(key)
                                : body.objectNode().put(key.substring(0, colon), key.substring(colon + 1)));
            }
        }
        mergeSourceFilter(request, body);
    }

    private static @Nullable String getScalar(RestRequest request, String name) {
        String value = request.getParameter(name);
        return value != null && value.isEmpty() && !name.equals("q") ? "true" : value;
    }

    private static void mergeSourceFilter(RestRequest request, ObjectNode body) {
        String source = request.getParameter("_source", "");
        boolean isFlag = source.equals("true") || source.equals("false");
        List<String> includes = request.getListParameter(
                isFlag || request.getParameter("_source_includes") != null ? "_source_includes" : "_source");
        List<String> excludes = request.getListParameter("_source_excludes");
        if (!source.equals("false") && !(includes.isEmpty() && excludes.isEmpty())) {
            body.set("_source", Json.MAPPER.valueToTree(Map.of("includes", includes, "excludes", excludes)));
        } else if (isFlag) {
            body.put("_source", source.equals("true"));
        }
    }
}
