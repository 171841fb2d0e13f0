package io.seqstore.search.index.document;

import io.seqstore.search.mapping.FieldMapping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The dynamic fields of a shard, which grow as its operations are parsed in sequence order. */
final class DynamicFields {
    private final List<FieldMapping> fields = new ArrayList<>();
    private final Map<String, List<FieldMapping>> variantsByPath = new HashMap<>();
    private final int fieldLimit;

    DynamicFields(List<FieldMapping> initialFields, int fieldLimit) {
        this.fieldLimit = fieldLimit;
        initialFields.forEach(this::addField);
    }

    List<FieldMapping> getFields() {
        return List.copyOf(fields);
    }

    List<FieldMapping> getVariants(String path) {
        return variantsByPath.getOrDefault(path, List.of());
    }

    boolean isFull() {
        return fields.size() >= fieldLimit;
    }

    void addField(FieldMapping field) {
        fields.add(field);
        variantsByPath.computeIfAbsent(field.name(), _ -> new ArrayList<>(1)).add(field);
    }
}
