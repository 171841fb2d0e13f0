package io.seqstore.rest.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.Wildcards;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@code filter_path} parameter, as it applies to one value of a response.
 *
 * @param includes remaining segments of each include pattern; an empty list has matched
 * @param excludes the same for the patterns that began with {@code -}
 */
public record FilterPath(Set<List<String>> includes, Set<List<String>> excludes) {
    private static final List<String> MATCHED = List.of();
    public static final FilterPath INCLUDE_ALL = new FilterPath(Set.of(MATCHED), Set.of());

    public static FilterPath parse(String patterns) {
        if (patterns.isEmpty()) {
            return INCLUDE_ALL;
        }
        Set<List<String>> includes = new HashSet<>();
        Set<List<String>> excludes = new HashSet<>();
        for (String pattern : patterns.strip().split("\\s*,\\s*")) {
            boolean isExclude = pattern.startsWith("-");
            (isExclude ? excludes : includes)
                    .add(Arrays.asList(pattern.substring(isExclude ? 1 : 0).split("\\.", -1)));
        }
        return new FilterPath(includes.isEmpty() ? Set.of(MATCHED) : includes, excludes);
    }

    /** Returns the filter for the value of the field {@code name}. */
    public FilterPath enterField(String name) {
        return includesSubtree()
                ? this
                : new FilterPath(advancePatterns(includes, name), advancePatterns(excludes, name));
    }

    /** Returns whether a scalar at this position is kept. */
    public boolean includesValue() {
        return includes.contains(MATCHED) && !excludes.contains(MATCHED);
    }

    public boolean includesSubtree() {
        return excludes.isEmpty() && includes.contains(MATCHED);
    }

    private static Set<List<String>> advancePatterns(Set<List<String>> patterns, String name) {
        Set<List<String>> remaining = new HashSet<>();
        for (List<String> pattern : patterns) {
            int start = 0;
            while (start < pattern.size() && pattern.get(start).equals("**")) {
                start++;
            }
            if (start == pattern.size()) {
                return Set.of(MATCHED);
            }
            if (start > 0) {
                remaining.add(pattern);
            }
            if (Wildcards.matches(pattern.get(start), name)) {
                remaining.add(pattern.subList(start + 1, pattern.size()));
            }
        }
        if (name.indexOf('.') >= 0) {
            // A dotted name also matches as nested fields.
            Set<List<String>> nested = patterns;
            for (String segment : name.split("\\.", -1)) {
                nested = advancePatterns(nested, segment);
            }
            remaining.addAll(nested);
        }
        return remaining;
    }

    /** Returns the kept parts of {@code value}, or null if there are none. */
    public @Nullable JsonNode filterValue(JsonNode value) {
        if (includesSubtree() || value.isEmpty()) {
            return includesValue() ? value : null;
        }
        if (includes.isEmpty()) {
            return null;
        }
        if (value.isArray()) {
            ArrayNode elements = Json.MAPPER.createArrayNode();
            for (JsonNode element : value) {
                JsonNode kept = filterValue(element);
                if (kept != null) {
                    elements.add(kept);
                }
            }
            return elements.isEmpty() ? null : elements;
        }
        ObjectNode fields = Json.MAPPER.createObjectNode();
        for (Map.Entry<String, JsonNode> field : value.properties()) {
            JsonNode kept = enterField(field.getKey()).filterValue(field.getValue());
            if (kept != null) {
                fields.set(field.getKey(), kept);
            }
        }
        return fields.isEmpty() ? null : fields;
    }
}
