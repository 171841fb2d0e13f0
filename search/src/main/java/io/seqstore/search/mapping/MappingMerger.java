package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Cancellation;
import io.seqstore.common.StoreException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges mapping JSON into a normalized tree. The constants differ in how they treat a field defined twice. */
enum MappingMerger {
    /** The later definition applies. */
    REPLACE,
    /** The earlier definition applies. */
    KEEP,
    /** The definitions must be compatible. */
    UPDATE;

    private static final Set<String> OBJECT_TYPES = Set.of("object", "nested", Mapping.PASSTHROUGH_TYPE);
    private static final Map<String, String> FINAL_OBJECT_DEFAULTS = Map.of(
            "type",
            "object",
            "enabled",
            "true",
            "include_in_parent",
            "false",
            "include_in_root",
            "false",
            "subobjects",
            "true");
    private static final Set<String> UPDATABLE_PARAMETERS = Set.of(
            "fields ignore_above ignore_malformed meta search_analyzer coerce copy_to eager_global_ordinals fielddata path"
                    .split(" "));

    static boolean isObjectDefinition(JsonNode definition) {
        return OBJECT_TYPES.contains(getTypeName(definition));
    }

    static String getTypeName(JsonNode definition) {
        return definition.path("type").asText("object");
    }

    /** Returns whether the dots in the names of the object's properties are plain characters. */
    static boolean hasFlatNames(JsonNode object) {
        return object.path("subobjects").asText().equals("false")
                || getTypeName(object).equals(Mapping.PASSTHROUGH_TYPE);
    }

    private static boolean isPlainObject(JsonNode definition) {
        return getTypeName(definition).equals("object")
                && definition
                        .propertyStream()
                        .allMatch(entry -> Set.of("type", "properties").contains(entry.getKey()));
    }

    /** Sorts the properties, and omits the type that they imply, as Elasticsearch does. */
    static void normalizeProperties(JsonNode object) {
        if (object.get("properties") instanceof ObjectNode properties) {
            if (getTypeName(object).equals("object")) {
                ((ObjectNode) object).remove("type");
            }
            Map<String, JsonNode> sorted = new TreeMap<>();
            properties.forEachEntry(sorted::put);
            properties.removeAll().setAll(sorted);
            properties.forEach(MappingMerger::normalizeProperties);
        }
    }

    void mergeRoot(ObjectNode target, JsonNode source) {
        if (!source.isMissingNode() && !source.isNull()) {
            mergeObject(target, "mappings", source.size() == 1 && source.has("_doc") ? source.get("_doc") : source);
            normalizeProperties(target);
        }
    }

    void mergeProperty(ObjectNode parent, String name, JsonNode definition) {
        requireObject(name, definition);
        Cancellation.recordWork(name.length());
        if (Mapping.exceedsMaxDepth(name)) {
            throw Mapping.createError("a field name has more than " + Mapping.MAX_DEPTH + " components");
        }
        int dotIndex = name.indexOf('.');
        if (hasFlatNames(parent) && isPlainObject(definition)) {
            definition
                    .path("properties")
                    .forEachEntry((child, value) -> mergeProperty(parent, name + "." + child, value));
            return;
        }
        if (dotIndex >= 0 && !hasFlatNames(parent)) {
            ObjectNode wrapper = parent.objectNode();
            wrapper.putObject("properties").set(name.substring(dotIndex + 1), definition);
            mergeProperty(parent, name.substring(0, dotIndex), wrapper);
            return;
        }
        if (this != KEEP && Stream.of(name.split("\\.", -1)).anyMatch(String::isBlank)) {
            throw Mapping.createError("a field name, or a part of a dotted field name, is empty");
        }
        ObjectNode properties = parent.withObjectProperty("properties");
        ObjectNode existing = (ObjectNode) properties.get(name);
        if (existing != null && isObjectDefinition(existing) && isObjectDefinition(definition)) {
            mergeObject(existing, name, definition);
        } else if (existing == null || this == REPLACE) {
            if (isObjectDefinition(definition)) {
                (this == KEEP ? KEEP : REPLACE).mergeObject(properties.putObject(name), name, definition);
            } else {
                properties.set(name, definition.deepCopy());
            }
        } else if (this == UPDATE) {
            updateField(existing, name, definition);
        }
    }

    private void mergeObject(ObjectNode target, String name, JsonNode source) {
        requireObject(name, source);
        boolean hadFlatNames = hasFlatNames(target);
        source.forEachEntry((key, value) -> {
            if (key.equals("properties")) {
                requireObject(name + ".properties", value);
            } else if (key.equals("dynamic_templates")) {
                mergeTemplates(target, value);
            } else if (this == UPDATE
                    && FINAL_OBJECT_DEFAULTS.containsKey(key)
                    && !target.path(key).asText(FINAL_OBJECT_DEFAULTS.get(key)).equals(value.asText())) {
                throw StoreException.ofIllegalArgument(
                        "parameter [" + key + "] of [" + name + "] cannot be changed to [" + value.asText() + "]");
            } else if (this != KEEP || !target.has(key)) {
                target.set(key, value.deepCopy());
            }
        });
        if (hadFlatNames != hasFlatNames(target) && target.has("properties")) {
            mergeProperties(target, target.remove("properties"));
        }
        mergeProperties(target, source.path("properties"));
    }

    private void mergeProperties(ObjectNode target, JsonNode properties) {
        properties.forEachEntry((name, definition) -> mergeProperty(target, name, definition));
    }

    private void mergeTemplates(ObjectNode target, JsonNode templates) {
        if (this == UPDATE) {
            target.remove("dynamic_templates");
        }
        Map<String, JsonNode> templatesByName = new LinkedHashMap<>();
        for (JsonNode list : List.of(target.path("dynamic_templates"), templates)) {
            for (JsonNode template : list) {
                if (!list.isArray() || !template.isObject() || template.size() != 1) {
                    throw Mapping.createError("[dynamic_templates] must be an array of objects with one member each");
                }
                templatesByName.put(template.fieldNames().next(), template.deepCopy());
            }
        }
        target.putArray("dynamic_templates").addAll(templatesByName.values());
    }

    private static void updateField(ObjectNode existing, String name, JsonNode update) {
        Set<String> keys = new TreeSet<>();
        existing.fieldNames().forEachRemaining(keys::add);
        update.fieldNames().forEachRemaining(keys::add);
        keys.removeAll(UPDATABLE_PARAMETERS);
        String existingType = getTypeName(existing);
        String updatedType = getTypeName(update);
        if (!existingType.equals(updatedType)) {
            throw StoreException.ofIllegalArgument("mapper [" + name + "] cannot be changed from type [" + existingType
                    + "] to [" + updatedType + "]");
        }
        for (String key : keys) {
            if (!Objects.equals(getEffectiveValue(existing, key), getEffectiveValue(update, key))) {
                throw StoreException.ofIllegalArgument("Mapper for [" + name
                        + "] conflicts with existing mapper: Cannot update parameter [" + key
                        + "] from ["
                        + AnalysisSettings.unbindMapping(existing).path(key).asText("default") + "] to ["
                        + AnalysisSettings.unbindMapping(update).path(key).asText("default") + "]");
            }
        }
        // An omitted parameter returns to its default, whereas an omitted multi-field stays.
        existing.remove(UPDATABLE_PARAMETERS.stream()
                .filter(key -> !key.equals("fields"))
                .toList());
        update.forEachEntry((key, value) -> {
            if (UPDATABLE_PARAMETERS.contains(key) && !key.equals("fields")) {
                existing.set(key, value.deepCopy());
            }
        });
        update.path("fields").forEachEntry((key, value) -> {
            if (existing.path("fields").get(key) instanceof ObjectNode multiField) {
                updateField(multiField, name + "." + key, value);
            } else {
                existing.withObjectProperty("fields").set(key, value.deepCopy());
            }
        });
    }

    /** Returns equal objects for all spellings of a parameter's value, including the omission of its default. */
    private static @Nullable Object getEffectiveValue(JsonNode definition, String parameter) {
        String typeName = getTypeName(definition);
        if (!definition.hasNonNull(parameter)) {
            return getDefaultValue(typeName, parameter);
        }
        JsonNode value = definition.get(parameter);
        boolean isDecimal = parameter.equals("scaling_factor")
                || (parameter.equals("null_value") && (typeName.endsWith("float") || typeName.equals("double")));
        if (isDecimal && !Double.isNaN(value.asDouble(Double.NaN))) {
            return Double.toString(value.asDouble());
        }
        String text = value.asText();
        return switch (parameter) {
            case "analyzer" -> text.equals("default") ? Analyzers.STANDARD : text;
            case "locale" -> text.replace('_', '-');
            case "index_prefixes" ->
                List.of(
                        value.path("min_chars").asInt(2),
                        value.path("max_chars").asInt(5));
            // OpenSearch has one default for both date types.
            case "format" -> text.equals(DateFormat.DEFAULT.getPattern()) ? getDefaultValue(typeName, parameter) : text;
            default -> value.isValueNode() ? text : value;
        };
    }

    private static @Nullable String getDefaultValue(String typeName, String parameter) {
        return switch (parameter) {
            case "index" -> "true";
            case "store", "index_phrases", "time_series_dimension" -> "false";
            case "doc_values" -> Boolean.toString(!typeName.endsWith("text") && !typeName.equals("binary"));
            case "norms" -> Boolean.toString(typeName.equals("text"));
            case "index_options" -> typeName.equals("text") ? "positions" : "docs";
            case "analyzer" -> Analyzers.STANDARD;
            case "term_vector" -> "no";
            case "position_increment_gap" -> "100";
            case "format" ->
                (typeName.equals("date_nanos") ? DateFormat.DEFAULT_NANOS : DateFormat.DEFAULT).getPattern();
            default -> null;
        };
    }

    private static void requireObject(String name, JsonNode value) {
        if (!value.isObject()) {
            throw Mapping.createError("[" + name + "] must be an object, but is " + value);
        }
    }
}
