package io.seqstore.search.index.document;

import io.seqstore.search.mapping.DynamicField;
import io.seqstore.search.mapping.FieldMapping;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The dynamic fields of a shard, which grow as its operations are parsed in sequence order. */
final class DynamicFields {
    private final List<DynamicField> fields = new ArrayList<>();
    private final NavigableMap<String, List<FieldMapping>> variantsByPath = new TreeMap<>();
    private final List<FieldMapping> containers = new ArrayList<>();
    private final List<DynamicField> recordedFields;
    private long currentSeqNo;

    DynamicFields(List<DynamicField> initialFields, List<DynamicField> recordedFields) {
        this.recordedFields = recordedFields;
        initialFields.forEach(this::appendField);
    }

    /** Adds the recorded fields of the operations before {@code seqNo} that compaction has dropped. */
    void startOperation(long seqNo) {
        currentSeqNo = seqNo;
        while (fields.size() < recordedFields.size()
                && recordedFields.get(fields.size()).seqNo() < seqNo) {
            appendField(recordedFields.get(fields.size()));
        }
    }

    List<DynamicField> getFields() {
        return List.copyOf(fields);
    }

    int getFieldCount() {
        return fields.size();
    }

    List<FieldMapping> getVariants(String path) {
        return variantsByPath.getOrDefault(path, List.of());
    }

    /** Returns the fields that decide what happens to the paths below them. */
    List<FieldMapping> getContainers() {
        return containers;
    }

    /** Returns whether no field is at or below {@code path}. */
    boolean isUnused(String path) {
        String nextPath = variantsByPath.ceilingKey(path + ".");
        return !variantsByPath.containsKey(path) && (nextPath == null || !nextPath.startsWith(path + "."));
    }

    /** Adds a field that the current operation introduces. */
    void addField(FieldMapping field) {
        appendField(new DynamicField(field, currentSeqNo));
    }

    private void appendField(DynamicField field) {
        FieldMapping mapping = field.mapping();
        if (mapping.isContainer() && isUnused(mapping.name())) {
            containers.add(mapping);
        }
        fields.add(field);
        variantsByPath.computeIfAbsent(mapping.name(), _ -> new ArrayList<>(1)).add(mapping);
    }
}
