package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks a mapping update against the dynamic fields of its index. */
public final class MappingUpdates {
    private MappingUpdates() {}

    /**
     * Returns the updated mapping. Each dynamic field that the update redefines becomes explicit first, so it keeps its multi-fields, and a change of its type throws a status 400 error.
     * One that it only restates stays dynamic, because an explicit field takes no variants and no paths below it.
     */
    public static Mapping applyUpdate(Mapping current, List<FieldMapping> dynamicFields, JsonNode update) {
        return applyUpdate(current, dynamicFields, List.of(), update);
    }

    /** @param addedFields the fields that {@link #addListedFields} has accepted */
    public static Mapping applyUpdate(
            Mapping current, List<FieldMapping> dynamicFields, List<FieldMapping> addedFields, JsonNode body) {
        JsonNode update = omitBlankPaths(omitBlankPaths(body, dynamicFields), addedFields);
        Mapping requested = current.mergeWithUnresolvedAliases(update);
        Set<String> aliasTargets = Set.copyOf(requested.getAliases().values());
        // Of a path with scalars and members, the update can restate either.
        Set<String> restatedScalars = dynamicFields.stream()
                .filter(field -> !field.isContainer()
                        && requested.getField(field.name()) != null
                        && !current.isDefined(field.name()))
                .map(FieldMapping::name)
                .collect(Collectors.toSet());
        Set<String> scalarsWithMembers = new TreeSet<>();
        List<FieldMapping> definableFields = new ArrayList<>();
        for (FieldMapping field : dynamicFields) {
            FieldMapping enclosingField = requested.findEnclosingField(field.name());
            if (enclosingField != null && restatedScalars.contains(enclosingField.name())) {
                scalarsWithMembers.add(enclosingField.name());
            } else {
                definableFields.add(field);
            }
        }
        if (!addedFields.isEmpty()) {
            // A copied mapping shows such a path as an object, and restates its scalars only in the list.
            Set<FieldMapping> listedFields = Set.copyOf(parseListedFields(body));
            definableFields.removeIf(
                    field -> !field.isContainer() && requested.isObject(field.name()) && listedFields.contains(field));
        }
        Set<String> decimalPaths = dynamicFields.stream()
                .filter(field -> field.asDynamic().kind() == FieldKind.DOUBLE)
                .map(FieldMapping::name)
                .collect(Collectors.toSet());
        List<FieldMapping> redefinedFields = requested.omitScalarsAtObjects(definableFields).stream()
                .filter(field -> requested.isDefined(field.name())
                        || (field.isContainer() && requested.isSiblingPath(field.name()))
                        || !requested.getNestedPath(field.name()).equals(current.getNestedPath(field.name()))
                        || needsDefinition(requested, field.name())
                        || isAliasTarget(field, aliasTargets))
                .map(field -> requested.isDefined(field.name())
                        ? field
                        : createLosslessField(field, decimalPaths.contains(field.name())))
                .toList();
        Mapping merged = Mapping.parse(current.toJson(redefinedFields)).merge(update);
        // Only the first variant of a path can make it a container.
        Set<String> paths = new HashSet<>();
        Mapping previous = current.withContainers(dynamicFields.stream()
                .filter(field -> paths.add(field.name()) && field.isContainer())
                .toList());
        ObjectNode json = merged.toJson();
        for (FieldMapping field :
                Stream.concat(redefinedFields.stream(), addedFields.stream()).toList()) {
            if (hasSameDefinition(merged, field)
                    && !previous.isDefined(field.name())
                    && merged.getMemberMode(field.name()) == ObjectMode.DYNAMIC
                    && field.getConstantValue() == null
                    && !isAliasTarget(field, aliasTargets)) {
                removeProperty(json, field.name(), 0, previous);
            }
        }
        Mapping updated = Mapping.parse(json);
        for (String path : scalarsWithMembers) {
            if (updated.getField(path) != null) {
                throw StoreException.ofIllegalArgument("field [" + path
                        + "] cannot become explicit, because it is also an object with indexed members");
            }
        }
        return updated.withScalarsAt(dynamicFields.stream()
                .filter(field -> !field.isContainer())
                .map(FieldMapping::name)
                .filter(updated::isObject)
                .toList());
    }

    /**
     * Adds to {@code builder}, and returns, the new fields that {@code update} both defines and lists as dynamic; see
     * {@link MappedFields#toCopyableMappingJson}. One that is past the field limit becomes explicit instead.
     */
    public static List<FieldMapping> addListedFields(DynamicFieldsBuilder builder, JsonNode update) {
        if (!update.has(Mapping.RESTORED_FIELDS)) {
            return List.of();
        }
        List<FieldMapping> listedFields = parseListedFields(update);
        Mapping requested = Mapping.parse(omitBlankPaths(update, listedFields));
        List<FieldMapping> addedFields = new ArrayList<>();
        for (FieldMapping field : listedFields) {
            String path = field.name();
            if ((hasSameDefinition(requested, field) || requested.isObject(path) || restatesBlankPath(update, field))
                    && !field.isContainer()
                    && !path.isBlank()
                    && !MappedFields.isMetadataName(path)
                    && !builder.hasDefinition(path)
                    && builder.proposeField(field, 0)) {
                addedFields.add(field);
            }
        }
        return addedFields;
    }

    /** Returns the explicit form of a dynamic field for which the update names no type. It indexes values as before. */
    private static FieldMapping createLosslessField(FieldMapping field, boolean hasDecimals) {
        if (field.isTimestamp()) {
            return field.asDynamic();
        }
        return hasDecimals && (field.kind().isInteger() || field.typeName().equals("float"))
                ? FieldMapping.parse(
                        field.name(), field.definition().<ObjectNode>deepCopy().put("type", "double"))
                : field;
    }

    private static List<FieldMapping> parseListedFields(JsonNode update) {
        return Mapping.parse(Json.MAPPER
                        .createObjectNode()
                        .<JsonNode>set(Mapping.RESTORED_FIELDS, update.get(Mapping.RESTORED_FIELDS)))
                .getRestoredFields();
    }

    /** A dynamic path, such as "No.", can have a blank component, which no explicit one can. */
    private static JsonNode omitBlankPaths(JsonNode update, List<FieldMapping> dynamicFields) {
        List<FieldMapping> omittedFields = dynamicFields.stream()
                .filter(field -> restatesBlankPath(update, field))
                .toList();
        if (omittedFields.isEmpty()) {
            return update;
        }
        ObjectNode result = update.deepCopy();
        omittedFields.forEach(field -> removeProperty(result, field.name(), 0, Mapping.EMPTY));
        return result;
    }

    private static boolean restatesBlankPath(JsonNode update, FieldMapping field) {
        if (!hasBlankComponent(field.name()) || Mapping.exceedsMaxDepth(field.name())) {
            return false;
        }
        JsonNode definition = update;
        for (String name : field.name().split("\\.", -1)) {
            definition = definition.path("properties").path(name);
        }
        return definition.equals(field.definition());
    }

    private static boolean hasBlankComponent(String path) {
        return Arrays.stream(path.split("\\.", -1)).anyMatch(String::isBlank);
    }

    private static boolean hasSameDefinition(Mapping mapping, FieldMapping field) {
        FieldMapping explicitField = mapping.getField(field.name());
        return explicitField != null && explicitField.definition().equals(field.definition());
    }

    private static boolean isAliasTarget(FieldMapping field, Set<String> aliasTargets) {
        return aliasTargets.contains(field.name())
                || field.multiFields().stream().anyMatch(multiField -> isAliasTarget(multiField, aliasTargets));
    }

    /** Removes {@code path}, from {@code nameOffset} on, and the objects that exist only for it and not in {@code previous}. */
    private static void removeProperty(ObjectNode object, String path, int nameOffset, Mapping previous) {
        ObjectNode properties = object.withObjectProperty("properties");
        int dotIndex = path.indexOf('.', nameOffset);
        if (dotIndex < 0 || MappingMerger.hasFlatNames(object)) {
            properties.remove(path.substring(nameOffset));
        } else {
            String name = path.substring(nameOffset, dotIndex);
            removeProperty(properties.withObjectProperty(name), path, dotIndex + 1, previous);
            if (properties.path(name).isEmpty() && !previous.isDefined(path.substring(0, dotIndex))) {
                properties.remove(name);
            }
        }
        if (properties.isEmpty()) {
            object.remove("properties");
        }
    }

    /** Returns whether {@code path} is indexed only if it is explicit, and is a valid name for an explicit field. */
    private static boolean needsDefinition(Mapping mapping, String path) {
        ObjectMode mode = mapping.getMemberMode(path);
        return (mode == ObjectMode.STATIC || mode == ObjectMode.STRICT) && !hasBlankComponent(path);
    }
}
