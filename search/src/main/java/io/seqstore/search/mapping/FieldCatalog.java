package io.seqstore.search.mapping;

import io.seqstore.common.Json;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The fields of one shard: its explicit mapping, and the dynamic fields in the order in which its operations introduced
 * them. Immutable. A path has one <em>variant</em> for each kind of value that its first variant could not hold.
 */
public final class FieldCatalog {
    /** The paths of a document's values that were not indexed. */
    public static final FieldMapping IGNORED = createField("_ignored", "keyword");

    public static final FieldMapping ROUTING = createField("_routing", "keyword");
    public static final FieldMapping SEQ_NO = createField("_seq_no", "long");

    private final Mapping mapping;
    private final List<FieldMapping> dynamicFields;
    private final Map<String, List<FieldMapping>> variantsByName = new LinkedHashMap<>();

    public FieldCatalog(Mapping explicitMapping, List<FieldMapping> dynamicFields) {
        mapping = explicitMapping.withContainers(
                dynamicFields.stream().filter(FieldMapping::isObject).toList());
        this.dynamicFields = List.copyOf(dynamicFields);
        mapping.getFields().forEach(this::addVariant);
        dynamicFields.stream().filter(field -> !field.isObject()).forEach(this::addVariant);
        mapping.getAliases().forEach((name, target) -> {
            if (variantsByName.containsKey(target)) {
                variantsByName.put(name, getVariants(target));
            }
        });
    }

    /** Returns a field of {@code typeName} with default parameters. */
    public static FieldMapping createField(String name, String typeName) {
        return FieldMapping.parse(name, Json.MAPPER.createObjectNode().put("type", typeName));
    }

    /** Returns whether {@code name} is reserved. A source member with such a name is not indexed. */
    public static boolean isMetadataName(String name) {
        return switch (name) {
            case "_id", "_index", "_ignored", "_routing", "_seq_no", "_source", "_version", "_primary_term" -> true;
            default -> false;
        };
    }

    public static void writeFields(List<FieldMapping> fields, WireWriter writer) {
        writer.writeCollection(fields, FieldMapping::writeTo);
    }

    public static List<FieldMapping> readFields(WireReader reader) {
        return reader.readList(FieldMapping::readFrom);
    }

    /** Returns the explicit mapping with the objects that dynamic templates defined. */
    public Mapping getMapping() {
        return mapping;
    }

    /** Returns the dynamic fields, without their multi-fields. */
    public List<FieldMapping> getDynamicFields() {
        return dynamicFields;
    }

    /** Returns the names of all fields, multi-fields and aliases, without the metadata fields. */
    public Set<String> getFieldNames() {
        return Collections.unmodifiableSet(variantsByName.keySet());
    }

    /** Returns the variants of a field, multi-field, alias or metadata field; the explicit or oldest one is first. */
    public List<FieldMapping> getVariants(String name) {
        return switch (name) {
            case "_ignored" -> List.of(IGNORED);
            case "_routing" -> List.of(ROUTING);
            case "_seq_no" -> List.of(SEQ_NO);
            default -> Collections.unmodifiableList(variantsByName.getOrDefault(name, List.of()));
        };
    }

    public boolean isMultiField(FieldMapping field) {
        return getVariants(Mapping.getParentPath(field.name())).stream()
                .anyMatch(parent -> parent.multiFields().contains(field));
    }

    private void addVariant(FieldMapping field) {
        List<FieldMapping> variants = variantsByName.computeIfAbsent(field.name(), _ -> new ArrayList<>(1));
        if (variants.stream().noneMatch(variant -> variant.kind() == field.kind())) {
            variants.add(field);
        }
        field.multiFields().forEach(this::addVariant);
    }
}
