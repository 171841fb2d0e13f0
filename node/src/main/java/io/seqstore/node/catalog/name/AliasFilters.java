package io.seqstore.node.catalog.name;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * The filters that restrict a read of some indices.
 *
 * @param filtersByIndex has only the indices that are reached through no name without a filter. A document must match one of them.
 */
public record AliasFilters(Map<String, Set<String>> filtersByIndex) {
    public static final AliasFilters NONE = new AliasFilters(Map.of());

    /** Throws a 400 if there is a filter, for a read that cannot apply one. */
    public void requireNoFilter() {
        if (!filtersByIndex.isEmpty()) {
            throw StoreException.ofIllegalArgument(
                    "this request does not support an alias with a [filter]; use _search, or name the index");
        }
    }

    /**
     * Returns a search body that matches only what both {@code body} and the filters match, with the same scores and highlights.
     *
     * @param memoryReserver receives the size of the parsed filters before they are allocated
     */
    public ObjectNode applyFilters(ObjectNode body, List<IndexMetadata> indices, LongConsumer memoryReserver) {
        if (filtersByIndex.isEmpty()) {
            return body;
        }
        refuseEmptyTermsBuckets(body);
        Map<Set<String>, List<String>> indexNamesByFilters = new LinkedHashMap<>();
        indices.forEach(index -> indexNamesByFilters
                .computeIfAbsent(filtersByIndex.getOrDefault(index.name(), Set.of()), _ -> new ArrayList<>())
                .add(index.name()));
        memoryReserver.accept(Json.TREE_BYTES_PER_JSON_BYTE
                * indexNamesByFilters.keySet().stream()
                        .flatMap(Set::stream)
                        .mapToLong(String::length)
                        .sum());

        ObjectNode filtered = Json.MAPPER.createObjectNode().setAll(body);
        ObjectNode query = filtered.putObject("query").putObject("bool");
        query.set(
                "must",
                body.hasNonNull("query")
                        ? body.get("query")
                        : Json.MAPPER.createObjectNode().set("match_all", query.objectNode()));
        if (body.get("highlight") instanceof ObjectNode highlight && !highlight.hasNonNull("highlight_query")) {
            filtered.set("highlight", highlight.deepCopy().set("highlight_query", query.get("must")));
        }
        ArrayNode alternatives = query.putObject("filter").putObject("bool").putArray("should");
        indexNamesByFilters.forEach((filters, indexNames) -> {
            ArrayNode conditions = alternatives.addObject().putObject("bool").putArray("filter");
            indexNames.forEach(conditions.addObject().putObject("terms").putArray("_index")::add);
            if (!filters.isEmpty()) {
                ArrayNode anyFilter = conditions.addObject().putObject("bool").putArray("should");
                filters.forEach(filter -> anyFilter.add(parseFilter(filter)));
            }
        });
        return filtered;
    }

    private static void refuseEmptyTermsBuckets(JsonNode parent) {
        for (String key : List.of("aggs", "aggregations")) {
            for (JsonNode aggregation : parent.path(key)) {
                JsonNode minDocumentCount = aggregation.path("terms").path("min_doc_count");
                if (minDocumentCount.asInt(1) == 0) {
                    throw StoreException.ofIllegalArgument(
                            "[terms] with min_doc_count=0 lists the values of all documents, so it does not support an alias with a [filter]");
                }
                refuseEmptyTermsBuckets(aggregation);
            }
        }
    }

    static JsonNode parseFilter(String json) {
        try {
            return Json.MAPPER.readTree(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
