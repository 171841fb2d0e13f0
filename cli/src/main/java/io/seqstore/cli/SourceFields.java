package io.seqstore.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reads the source of a hit as dotted paths and their values. */
final class SourceFields {
    private SourceFields() {}

    static Map<String, JsonNode> flattenSource(JsonNode hit) {
        Map<String, JsonNode> fields = new LinkedHashMap<>();
        addFields("", hit.path("_source"), fields);
        return fields;
    }

    static String formatValue(JsonNode value) {
        return value.isTextual() ? value.asText() : value.toString();
    }

    private static void addFields(String prefix, JsonNode object, Map<String, JsonNode> fields) {
        object.forEachEntry((name, value) -> {
            if (value.isObject()) {
                addFields(prefix + name + ".", value, fields);
            } else {
                fields.put(prefix + name, value);
            }
        });
    }
}
