package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.List;

/** Checks a mapping update against the dynamic fields of its index. */
public final class MappingUpdates {
    private MappingUpdates() {}

    /**
     * Returns the updated mapping. Each dynamic field that the update redefines becomes explicit first, so it keeps its multi-fields, and a change of its type throws a status 400 error.
     */
    public static Mapping applyUpdate(Mapping current, List<FieldMapping> dynamicFields, JsonNode update) {
        Mapping requested = current.merge(update);
        List<FieldMapping> redefinedFields = Mapping.omitScalarsAtObjects(dynamicFields).stream()
                .filter(field -> requested.isDefined(field.name())
                        || !requested.getNestedPath(field.name()).equals(current.getNestedPath(field.name()))
                        || needsDefinition(requested, field.name()))
                .toList();
        Mapping updated = Mapping.parse(current.toJson(redefinedFields)).merge(update);
        return updated.withScalarsAt(dynamicFields.stream()
                .filter(field -> !field.isContainer())
                .map(FieldMapping::name)
                .filter(updated::isObject)
                .toList());
    }

    /** Returns whether {@code path} is indexed only if it is explicit, and is a valid name for an explicit field. */
    private static boolean needsDefinition(Mapping mapping, String path) {
        ObjectMode mode = mapping.getObjectMode(path);
        return (mode == ObjectMode.STATIC || mode == ObjectMode.STRICT)
                && Arrays.stream(path.split("\\.", -1)).noneMatch(String::isBlank);
    }
}
