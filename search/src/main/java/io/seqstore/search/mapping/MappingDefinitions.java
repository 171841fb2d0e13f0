package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Traverses the JSON of a mapping, which need not be valid. */
public final class MappingDefinitions {
    private MappingDefinitions() {}

    /** Returns {@code mapping} and its definitions of objects, fields and multi-fields, also those of dynamic templates. */
    static List<ObjectNode> listDefinitions(JsonNode mapping) {
        List<ObjectNode> definitions = new ArrayList<>();
        collectDefinitions(mapping, definitions);
        return definitions;
    }

    private static void collectDefinitions(JsonNode json, List<ObjectNode> definitions) {
        if (!(json instanceof ObjectNode definition)) {
            return;
        }
        definitions.add(definition);
        collectDefinitions(definition.path("_doc"), definitions);
        definition.path("properties").forEach(child -> collectDefinitions(child, definitions));
        definition.path("fields").forEach(child -> collectDefinitions(child, definitions));
        definition
                .path(Mapping.RESTORED_FIELDS)
                .forEach(entry -> entry.forEach(child -> collectDefinitions(child, definitions)));
        definition
                .path("dynamic_templates")
                .valueStream()
                .flatMap(JsonNode::valueStream)
                // A template without conditions is never applied.
                .filter(template -> template.size() > 1)
                .forEach(template -> collectDefinitions(template.path("mapping"), definitions));
    }

    static boolean hasFlatNamesAndFlattenedField(JsonNode mapping) {
        List<ObjectNode> definitions = listDefinitions(mapping);
        return definitions.stream().anyMatch(MappingMerger::hasFlatNames)
                && definitions.stream().map(MappingMerger::getTypeName).anyMatch(FieldMapping::isFlattenedType);
    }

    /** Names something in {@code mapping} that release 0.3.0 cannot parse. */
    public static Optional<String> findFeatureOfLevel3(JsonNode mapping) {
        List<String> features = new ArrayList<>();
        // In a dynamic template, a definition with only the parameters of a field is a field.
        List<JsonNode> templateDefinitions = mapping.findValues("mapping").stream()
                .filter(definition -> Mapping.OBJECT_PARAMETERS.stream().noneMatch(definition::has))
                .toList();
        for (ObjectNode definition : listDefinitions(mapping)) {
            AnalysisSettings.listCustomKeys(definition).forEach(key -> features.add("a custom [" + key + "]"));
            if (FieldMapping.isUnindexedType(MappingMerger.getTypeName(definition))) {
                continue; // Such a field takes any parameter.
            }
            if (MappingMerger.getTypeName(definition).equals("pattern_text")) {
                features.add("the type [pattern_text]");
            }
            if (MappingMerger.hasFlatNames(definition)) {
                features.add("[passthrough] or [subobjects]");
            }
            boolean isObject =
                    MappingMerger.isObjectDefinition(definition) && !templateDefinitions.contains(definition);
            if (definition.has("synthetic_source_keep") || (isObject && definition.has("time_series_dimension"))) {
                features.add("[synthetic_source_keep], or [time_series_dimension] on an object,");
            }
        }
        return features.stream().findFirst();
    }
}
