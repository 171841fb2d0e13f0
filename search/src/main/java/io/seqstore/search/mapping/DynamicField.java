package io.seqstore.search.mapping;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An entry of a shard's list of dynamic fields. The list only grows, and is the same on every copy.
 *
 * @param seqNo the operation that introduced the field, or -1 if the index was restored with it
 */
public record DynamicField(FieldMapping mapping, long seqNo) {
    public static List<DynamicField> readList(WireReader reader) {
        return reader.readList(input -> new DynamicField(FieldMapping.readFrom(input), input.readSignedVarLong()));
    }

    public static WireWriter writeList(List<DynamicField> fields, WireWriter writer) {
        return writer.writeCollection(fields, (field, output) -> {
            field.mapping.writeTo(output);
            output.writeSignedVarLong(field.seqNo);
        });
    }

    /** Returns those of {@code fields} that the operations up to {@code seqNo} introduced. */
    public static List<DynamicField> selectUpTo(List<DynamicField> fields, long seqNo) {
        return fields.stream().takeWhile(field -> field.seqNo <= seqNo).toList();
    }

    /**
     * Returns whether operations that add nothing to the first {@code knownCount} of {@code fields} are indexed alike with
     * and without the others.
     */
    public static boolean isIndependentSuffix(List<DynamicField> fields, int knownCount) {
        Set<String> knownPaths = fields.stream()
                .limit(knownCount)
                .map(field -> field.mapping.name())
                .collect(Collectors.toSet());
        return fields.stream()
                .skip(knownCount)
                .noneMatch(field -> field.mapping.isContainer() || knownPaths.contains(field.mapping.name()));
    }
}
