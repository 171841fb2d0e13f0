package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Resolves the analyzers and normalizers that a mapping names against {@code index.analysis.*}. A stored mapping has a
 * <em>binding</em>, the JSON text of the whole definition, in place of each custom name. A field definition alone thus
 * decides how its values are indexed, on every copy and in every snapshot.
 */
public final class AnalysisSettings {
    public static final String PREFIX = "index.analysis.";

    static final String NORMALIZER = "normalizer";

    private final Map<String, String> settings;

    public AnalysisSettings(Map<String, String> settings) {
        this.settings = settings;
    }

    /** Returns the value of a list setting. It is JSON if joining the elements with commas would be ambiguous. */
    public static String formatList(List<String> elements) {
        return elements.stream().anyMatch(element -> element.contains(",") || element.startsWith("["))
                ? Json.MAPPER.valueToTree(elements).toString()
                : String.join(",", elements);
    }

    static List<String> parseList(String value) {
        return value.startsWith("[\"")
                ? Mapping.readStrings(Mapping.readJson(value))
                : Stream.of(value.split(",", -1))
                        .filter(element -> !element.isEmpty())
                        .toList();
    }

    /** Returns a copy of a client's {@code mapping} with bindings. */
    public JsonNode bindMapping(JsonNode mapping) {
        return replaceReferences(mapping.deepCopy(), this::bindName);
    }

    /** Returns a copy of a stored mapping or field definition with names in place of its bindings. */
    public static ObjectNode unbindMapping(JsonNode mapping) {
        return (ObjectNode) replaceReferences(mapping.deepCopy(), (_, reference) -> getName(reference));
    }

    static boolean isBinding(String reference) {
        return reference.startsWith("{");
    }

    private static String getName(String reference) {
        return isBinding(reference) ? Mapping.readJson(reference).path("name").asText() : reference;
    }

    /** @param replacement receives "analyzer" or "normalizer", and the reference */
    private static JsonNode replaceReferences(JsonNode definition, BinaryOperator<String> replacement) {
        if (definition instanceof ObjectNode object) {
            for (String key : List.of("analyzer", "search_analyzer", NORMALIZER)) {
                if (object.hasNonNull(key)) {
                    object.put(
                            key,
                            replacement.apply(
                                    key.replace("search_", ""), object.get(key).asText()));
                }
            }
            Stream.of(
                            Stream.of(object.path("_doc")),
                            object.path("properties").valueStream(),
                            object.path("fields").valueStream(),
                            object.path("dynamic_templates")
                                    .valueStream()
                                    .flatMap(JsonNode::valueStream)
                                    .map(template -> template.path("mapping")))
                    .flatMap(children -> children)
                    .forEach(child -> replaceReferences(child, replacement));
        }
        return definition;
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
        settings.keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .sorted()
                .forEach(key -> parameters.put(key.substring(prefix.length()), settings.get(key)));
        return parameters;
    }
}
