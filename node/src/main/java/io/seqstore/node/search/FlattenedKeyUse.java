package io.seqstore.node.search;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.mapping.MappedFields;
import java.util.Set;

/** Tells whether a search without matches depends on the keys of a flattened field, which only segments record. */
final class FlattenedKeyUse {
    /** These treat an unmapped field as a string, which a flattened key is, unless {@code missing} has another type. */
    private static final Set<String> STRING_OPERATIONS =
            Set.of("terms", "rare_terms", "significant_terms", "cardinality", "value_count", "missing", "exists");

    private FlattenedKeyUse() {}

    /** Returns whether the sort or the aggregations of {@code body} can have another type or status if a key exists. */
    static boolean dependsOnKeys(JsonNode body, MappedFields catalog) {
        return catalog.getMapping().hasFlattenedField()
                && (hasTypedSort(body.path("sort"), catalog)
                        || hasTypedUse("", body.path("aggs"), catalog)
                        || hasTypedUse("", body.path("aggregations"), catalog));
    }

    /** A sort without options is on a string either way. */
    private static boolean hasTypedSort(JsonNode sort, MappedFields catalog) {
        return sort.isArray()
                ? sort.valueStream().anyMatch(element -> hasTypedSort(element, catalog))
                : sort.propertyStream()
                        .anyMatch(member -> member.getValue().isObject() && catalog.hasPrecedingKey(member.getKey()));
    }

    /** @param operation the name of the member that has {@code options} */
    private static boolean hasTypedUse(String operation, JsonNode options, MappedFields catalog) {
        if (options.isArray()) {
            return options.valueStream().anyMatch(element -> hasTypedUse(operation, element, catalog));
        }
        if (options.path("field").isTextual()) {
            boolean isStringUse = STRING_OPERATIONS.contains(operation)
                    && !options.has("format")
                    && (!options.has("missing") || options.get("missing").isTextual());
            return !isStringUse && catalog.hasPrecedingKey(options.get("field").asText());
        }
        if (operation.equals("composite") && options.has("after")) {
            return options.findValuesAsText("field").stream().anyMatch(catalog::hasPrecedingKey);
        }
        return options.propertyStream().anyMatch(member -> hasTypedUse(member.getKey(), member.getValue(), catalog));
    }
}
