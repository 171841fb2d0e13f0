package io.seqstore.rest.search;

import com.fasterxml.jackson.core.JsonGenerator;
import io.seqstore.common.Wildcards;
import io.seqstore.search.mapping.DynamicField;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * The response of {@code _field_caps}. Indices share the objects of equal fields, so each distinct field is examined once,
 * and an index costs one bit per field.
 */
final class FieldCapabilities {
    /** An estimate of the heap for one distinct field and its multi-field, apart from their names and bit sets. */
    private static final int FIELD_BYTES = 500;

    /** One type of a field, and the indices in which it has that type. */
    private static final class Capability {
        final BitSet indices = new BitSet();
        boolean searchable = true;
        boolean aggregatable = true;
    }

    private final List<String> indexNames;
    private final List<MappedFields> catalogs;
    private final List<String> patterns;
    private final SortedMap<String, Map<String, Capability>> typesByField = new TreeMap<>();

    private final Set<String> dynamicNames = new HashSet<>();

    /** For each path, the indices in which it encloses a matching field. */
    private final Map<String, BitSet> enclosingPaths = new HashMap<>();

    /** For each path, the indices in which it is a field, whether or not it matches. */
    private final Map<String, BitSet> fieldPaths = new HashMap<>();

    /** @param memoryReserver receives the size of what is about to be allocated */
    FieldCapabilities(Map<String, MappedFields> catalogsByIndex, List<String> patterns, LongConsumer memoryReserver) {
        this.indexNames = List.copyOf(catalogsByIndex.keySet());
        this.catalogs = List.copyOf(catalogsByIndex.values());
        this.patterns = patterns;
        addMetadataFields();
        groupIndicesByField(memoryReserver).forEach(this::addFieldAndMultiFields);
        addAliases();
        addObjects();
    }

    /** Returns the searchable fields that no index has as a dynamic field. Only those can have had no value. */
    List<String> listMappedFields() {
        return typesByField.entrySet().stream()
                .filter(field -> !MappedFields.isMetadataName(field.getKey())
                        && !dynamicNames.contains(field.getKey())
                        && field.getValue().values().stream().allMatch(capability -> capability.searchable))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Also removes the objects that are left without a field. */
    void removeFields(List<String> names) {
        for (String name : names) {
            typesByField.remove(name);
            for (String path = Mapping.getParentPath(name); !path.isEmpty(); path = Mapping.getParentPath(path)) {
                // A slash follows the dot in sort order.
                if (!fieldPaths.containsKey(path)
                        && typesByField.subMap(path + ".", path + "/").isEmpty()) {
                    typesByField.remove(path);
                }
            }
        }
    }

    /** @param types the types to show, or an empty list for all */
    void writeResponse(JsonGenerator generator, List<String> types, boolean includesUnmapped) throws IOException {
        generator.writeStartObject();
        generator.writeObjectField("indices", indexNames);
        generator.writeObjectFieldStart("fields");
        for (Map.Entry<String, Map<String, Capability>> field : typesByField.entrySet()) {
            Map<String, Capability> capabilities = new TreeMap<>(field.getValue());
            capabilities.keySet().removeIf(type -> !types.isEmpty() && !types.contains(type));
            if (!capabilities.isEmpty()) {
                if (includesUnmapped) {
                    addUnmappedType(capabilities);
                }
                writeField(generator, field.getKey(), capabilities);
            }
        }
        generator.writeEndObject();
        generator.writeEndObject();
    }

    private void addMetadataFields() {
        BitSet allIndices = new BitSet();
        allIndices.set(0, catalogs.size());
        for (String name : List.of("_id", "_index", "_ignored", "_routing", "_seq_no", "_source")) {
            if (Wildcards.matchesAny(patterns, name)) {
                boolean searchable = !name.equals("_source");
                addCapability(name, name, searchable, searchable && !name.equals("_id"), allIndices);
            }
        }
    }

    private Map<FieldMapping, BitSet> groupIndicesByField(LongConsumer memoryReserver) {
        IdentityHashMap<FieldMapping, BitSet> indicesByField = new IdentityHashMap<>();
        for (int number = 0; number < catalogs.size(); number++) {
            Mapping mapping = catalogs.get(number).getMapping();
            List<FieldMapping> fields = new ArrayList<>(mapping.getFields());
            for (DynamicField field : catalogs.get(number).getDynamicFields().getFields()) {
                dynamicNames.add(field.getPath());
                FieldMapping explicitField = mapping.getField(field.getPath());
                for (FieldMapping variant :
                        field.getType().isTimestamp() ? field.listIndexedVariants() : field.variants()) {
                    if (explicitField == null || explicitField.kind() != variant.kind()) {
                        fields.add(variant);
                    }
                }
            }
            long addedBytes = 0;
            for (FieldMapping field : fields) {
                BitSet indices = indicesByField.computeIfAbsent(field, _ -> new BitSet());
                addedBytes +=
                        indices.isEmpty() ? FIELD_BYTES + 4L * field.name().length() + catalogs.size() / 2 : 0;
                indices.set(number);
            }
            memoryReserver.accept(addedBytes);
        }
        return indicesByField;
    }

    private void addFieldAndMultiFields(FieldMapping field, BitSet indices) {
        if (!field.isObject()) {
            addField(field.name(), field, indices);
            field.multiFields().forEach(multiField -> addFieldAndMultiFields(multiField, indices));
        }
    }

    private void addAliases() {
        for (int number = 0; number < catalogs.size(); number++) {
            MappedFields catalog = catalogs.get(number);
            BitSet index = new BitSet();
            index.set(number);
            for (String alias : catalog.listAliasNames()) {
                catalog.getVariants(alias).forEach(field -> addField(alias, field, index));
            }
        }
    }

    private void addField(String name, FieldMapping field, BitSet indices) {
        fieldPaths.computeIfAbsent(name, _ -> new BitSet()).or(indices);
        if (Wildcards.matchesAny(patterns, name)) {
            addCapability(name, getTypeFamily(field), field.isSearchable(), field.isAggregatable(), indices);
            for (String path = Mapping.getParentPath(name); !path.isEmpty(); path = Mapping.getParentPath(path)) {
                enclosingPaths.computeIfAbsent(path, _ -> new BitSet()).or(indices);
            }
        }
    }

    private void addObjects() {
        enclosingPaths.forEach((path, indices) -> {
            indices.andNot(fieldPaths.getOrDefault(path, new BitSet()));
            BitSet nestedIndices = new BitSet();
            indices.stream()
                    .filter(number -> catalogs.get(number).getMapping().isNested(path))
                    .forEach(nestedIndices::set);
            indices.andNot(nestedIndices);
            addCapability(path, "nested", false, false, nestedIndices);
            addCapability(path, "object", false, false, indices);
        });
    }

    private void addCapability(String name, String type, boolean searchable, boolean aggregatable, BitSet indices) {
        if (!indices.isEmpty()) {
            Capability capability = typesByField
                    .computeIfAbsent(name, _ -> new TreeMap<>())
                    .computeIfAbsent(type, _ -> new Capability());
            capability.indices.or(indices);
            capability.searchable &= searchable;
            capability.aggregatable &= aggregatable;
        }
    }

    private void addUnmappedType(Map<String, Capability> capabilities) {
        Capability unmapped = new Capability();
        unmapped.searchable = false;
        unmapped.aggregatable = false;
        unmapped.indices.set(0, catalogs.size());
        capabilities.values().forEach(capability -> unmapped.indices.andNot(capability.indices));
        if (!unmapped.indices.isEmpty()) {
            capabilities.put("unmapped", unmapped);
        }
    }

    private static String getTypeFamily(FieldMapping field) {
        return switch (field.typeName()) {
            case "constant_keyword", "wildcard" -> "keyword";
            case "match_only_text", "pattern_text" -> "text";
            default -> field.typeName();
        };
    }

    private void writeField(JsonGenerator generator, String name, Map<String, Capability> capabilities)
            throws IOException {
        generator.writeObjectFieldStart(name);
        for (Map.Entry<String, Capability> entry : capabilities.entrySet()) {
            Capability capability = entry.getValue();
            generator.writeObjectFieldStart(entry.getKey());
            generator.writeStringField("type", entry.getKey());
            generator.writeBooleanField("metadata_field", MappedFields.isMetadataName(name));
            generator.writeBooleanField("searchable", capability.searchable);
            generator.writeBooleanField("aggregatable", capability.aggregatable);
            if (capabilities.size() > 1) {
                generator.writeObjectField(
                        "indices",
                        capability.indices.stream().mapToObj(indexNames::get).toList());
            }
            generator.writeEndObject();
        }
        generator.writeEndObject();
    }
}
