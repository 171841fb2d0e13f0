package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.MetadataChange;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Resolves the analyzers and normalizers that a mapping names against {@code index.analysis.*}. A stored mapping has a
 * <em>binding</em>, the JSON text of the whole definition, in place of each custom name. A field definition alone thus
 * decides how its values are indexed, on every copy and in every snapshot. An instance serves one request.
 */
public final class AnalysisSettings {
    public static final String PREFIX = "index.analysis.";

    static final String NORMALIZER = "normalizer";

    private final SortedMap<String, String> settings;

    /** Each reference repeats its definition, and each mention of a component repeats that. */
    private long remainingCharacters = MetadataChange.MAX_TRANSACTION_BYTES;

    public AnalysisSettings(Map<String, String> settings) {
        this.settings = new TreeMap<>(settings);
    }

    /** Returns the value of a list setting. It is JSON if joining the elements with commas would be ambiguous. */
    public static String formatList(List<String> elements) {
        return elements.stream().anyMatch(element -> element.contains(",") || element.startsWith("["))
                ? Json.MAPPER.valueToTree(elements).toString()
                : String.join(",", elements);
    }

    /** Indexed terms depend on the analysis settings, so an update may only repeat them. */
    public static void rejectChanges(
            Map<String, String> current, Map<String, String> updated, List<String> removedKeys) {
        Stream.concat(updated.keySet().stream(), removedKeys.stream())
                .filter(key -> key.startsWith(PREFIX) && !Objects.equals(current.get(key), updated.get(key)))
                .findAny()
                .ifPresent(key -> {
                    throw StoreException.ofIllegalArgument(
                            "setting [" + key + "] cannot be changed on an existing index");
                });
    }

    static List<String> parseList(String value) {
        return value.startsWith("[\"")
                ? Mapping.readStrings(Mapping.readJson(value))
                : Stream.of(value.split(",", -1))
                        .filter(element -> !element.isEmpty())
                        .toList();
    }

    /** Returns a client's {@code mapping} with bindings. */
    public JsonNode bindMapping(JsonNode mapping) {
        return replaceReferences(mapping, this::bindName);
    }

    /** Returns a stored mapping or field definition with names in place of its bindings. */
    public static JsonNode unbindMapping(JsonNode mapping) {
        return replaceReferences(mapping, (_, reference) -> getName(reference));
    }

    static boolean isBinding(String reference) {
        return reference.startsWith("{");
    }

    private static String getName(String reference) {
        return isBinding(reference) ? Mapping.readJson(reference).path("name").asText() : reference;
    }

    /**
     * Returns a modified copy, or {@code mapping} itself if it has only built-in references.
     *
     * @param replacement receives "analyzer" or "normalizer", and the reference
     */
    private static JsonNode replaceReferences(JsonNode mapping, BinaryOperator<String> replacement) {
        if (MappingDefinitions.listDefinitions(mapping).stream()
                .allMatch(definition -> listCustomKeys(definition).isEmpty())) {
            return mapping;
        }
        JsonNode copy = mapping.deepCopy();
        for (ObjectNode definition : MappingDefinitions.listDefinitions(copy)) {
            listCustomKeys(definition)
                    .forEach(key -> definition.put(
                            key,
                            replacement.apply(
                                    key.replace("search_", ""),
                                    definition.get(key).asText())));
        }
        return copy;
    }

    /** Returns the parameters of {@code definition} that name no built-in analyzer or normalizer. */
    static List<String> listCustomKeys(JsonNode definition) {
        return Stream.of("analyzer", "search_analyzer", NORMALIZER)
                .filter(key -> definition.hasNonNull(key))
                .filter(key -> key.equals(NORMALIZER)
                        ? !definition.get(key).asText().equals("lowercase")
                        : !Analyzers.isBuiltIn(definition.get(key).asText()))
                .toList();
    }

    private String bindName(String kind, String name) {
        ObjectNode parameters = readParameters(kind, name);
        if (parameters.isEmpty()) {
            if (isBinding(name)) {
                throw StoreException.ofIllegalArgument(kind + " [" + name + "] is not defined");
            }
            return name;
        }
        ObjectNode binding = Json.MAPPER.createObjectNode().put("name", name).put("kind", kind);
        if (parameters.path("type").asText("custom").equals("custom")) {
            for (String componentKind : List.of("char_filter", "tokenizer", "filter")) {
                ArrayNode components = binding.putArray(componentKind);
                for (String componentName :
                        parseList(parameters.path(componentKind).asText())) {
                    ObjectNode component = readParameters(componentKind, componentName.strip());
                    components.add(component.isEmpty() ? component.put("type", componentName.strip()) : component);
                }
                parameters.remove(componentKind);
            }
        }
        return binding.set("parameters", parameters).toString();
    }

    /** The keys are sorted, so equal definitions have equal bindings. */
    private ObjectNode readParameters(String kind, String name) {
        String prefix = PREFIX + kind + "." + name + ".";
        ObjectNode parameters = Json.MAPPER.createObjectNode();
        settings.subMap(prefix, prefix + Character.MAX_VALUE).forEach((key, value) -> {
            parameters.put(key.substring(prefix.length()), value);
            remainingCharacters -= key.length() + value.length();
        });
        remainingCharacters -= prefix.length();
        if (remainingCharacters < 0) {
            throw StoreException.ofIllegalArgument(
                    "the mapping repeats the definitions of its analyzers and normalizers in more than "
                            + MetadataChange.MAX_TRANSACTION_BYTES + " characters");
        }
        return parameters;
    }
}
