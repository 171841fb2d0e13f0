package io.seqstore.search.aggregation.pipeline;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The names that a {@code buckets_path} can continue with below one aggregation. */
public record PathScope(Kind kind, Map<String, PathScope> children) {
    public enum Kind {
        METRIC,
        SINGLE_BUCKET,
        MULTI_BUCKET
    }

    /** Returns the scope of a bucket that has the aggregations {@code definitions}. */
    public static PathScope ofBucket(JsonNode definitions) {
        Map<String, PathScope> children = new HashMap<>();
        definitions.forEachEntry((name, definition) -> children.put(
                name,
                new PathScope(
                        getKind(definition),
                        ofBucket(definition.path(definition.hasNonNull("aggs") ? "aggs" : "aggregations")).children)));
        Stream.of("_count", "_key", "doc_count", "key")
                .forEach(name -> children.putIfAbsent(name, new PathScope(Kind.METRIC, Map.of())));
        return new PathScope(Kind.SINGLE_BUCKET, children);
    }

    private static Kind getKind(JsonNode definition) {
        if (Stream.of("filter", "missing", "sampler", "random_sampler").anyMatch(definition::has)) {
            return Kind.SINGLE_BUCKET;
        }
        return Stream.of(
                                "terms",
                                "multi_terms",
                                "rare_terms",
                                "categorize_text",
                                "composite",
                                "filters",
                                "histogram",
                                "date_histogram",
                                "auto_date_histogram",
                                "range",
                                "date_range")
                        .anyMatch(definition::has)
                ? Kind.MULTI_BUCKET
                : Kind.METRIC;
    }

    /** Returns the longest name of a child that is {@code element} or precedes a dot in it. Throws status 400 if there is none. */
    String resolveName(String element) {
        return children.keySet().stream()
                .filter(name -> element.equals(name) || element.startsWith(name + "."))
                .max(Comparator.comparingInt(String::length))
                .orElseThrow(() -> StoreException.ofIllegalArgument(
                        "[buckets_path] names an unknown aggregation [" + element + "]"));
    }

    PathScope getChild(String name) {
        return requireNonNull(children.get(name));
    }

    PathScope selectBucket() {
        return kind == Kind.MULTI_BUCKET ? new PathScope(Kind.SINGLE_BUCKET, children) : this;
    }
}
