package io.seqstore.search.mapping;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Cancellation;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The validated explicit mapping of an index. Immutable. Invalid input throws a status 400 {@link StoreException}. */
public final class Mapping {
    /** The dynamic fields of a restored or copied index, so that its documents get the types that they had. */
    static final String RESTORED_FIELDS = "_restored_fields";

    /** Enables {@link #isSiblingPath}. Only a node sets it, from feature level 4, and no client sees it. */
    public static final String TYPED_SIBLINGS = "_typed_siblings";

    static final String PASSTHROUGH_TYPE = "passthrough";

    /** They tune Elasticsearch's storage, and a field can have them too. */
    static final List<String> STORAGE_PARAMETERS = List.of("synthetic_source_keep", "time_series_dimension");

    static final Set<String> OBJECT_PARAMETERS =
            Set.of("type properties dynamic enabled subobjects include_in_parent include_in_root".split(" "));
    private static final Set<String> ROOT_PARAMETERS =
            Set.of(("properties dynamic enabled subobjects dynamic_templates "
                            + "date_detection numeric_detection dynamic_date_formats _meta _source _routing _data_stream_timestamp "
                            + RESTORED_FIELDS + " " + TYPED_SIBLINGS)
                    .split(" "));

    /** The most components of a field's path. It keeps a rendered mapping within the JSON nesting limit. */
    public static final int MAX_DEPTH = 100;

    public static final Mapping EMPTY = parse("{}");

    private final ObjectNode root;
    private final DynamicRules dynamicRules;
    private final Map<String, FieldMapping> fields = new LinkedHashMap<>();
    private final Map<String, String> aliases = new HashMap<>();
    private final Map<String, ObjectMode> objectModes = new HashMap<>();
    /** Whether the values of each nested object are also those of the root document. */
    private final Map<String, Boolean> nestedInclusions = new HashMap<>();

    /** The objects without subobjects. The root is "". */
    private final Set<String> flatObjects = new HashSet<>();
    /** The paths of the passthrough objects, by descending priority. */
    private final SortedMap<Integer, String> passthroughPaths = new TreeMap<>(Comparator.reverseOrder());

    private final Set<String> scalarObjects = new HashSet<>();
    private final List<FieldMapping> restoredFields = new ArrayList<>();
    private final ObjectMode rootMode;

    private Mapping(ObjectNode root) {
        this.root = root;
        validateParameters(root, ROOT_PARAMETERS, "the root mapping");
        JsonNode source = root.path("_source");
        if (!source.path("enabled").asBoolean(true)
                || source.path("mode").asText().equals("disabled")
                || !source.path("includes").isEmpty()
                || !source.path("excludes").isEmpty()) {
            throw createError("_source=" + source + " is not supported: the whole source is always stored");
        }
        if (root.path("_routing").path("required").asBoolean()) {
            throw createError("_routing.required=true is not supported");
        }
        dynamicRules = new DynamicRules(root);
        rootMode = addObject("", root, ObjectMode.DYNAMIC);
        Stream.concat(fields.keySet().stream(), objectModes.keySet().stream())
                .filter(Mapping::exceedsMaxDepth)
                .findFirst()
                .ifPresent(path -> {
                    throw createError("field [" + path + "] is nested more than " + MAX_DEPTH + " levels deep");
                });
        addRestoredFields(root.path(RESTORED_FIELDS));
    }

    /** An entry is a definition followed by its paths. Release 0.1.0 wrote an object with one path and its definition. */
    private void addRestoredFields(JsonNode entries) {
        SortedMap<String, JsonNode> definitions = new TreeMap<>();
        for (JsonNode entry : entries) {
            if (entry.isArray()) {
                JsonNode definition = normalizeDefinition(entry.path(0));
                entry.valueStream().skip(1).forEach(path -> definitions.put(path.asText(), definition));
            }
            entry.forEachEntry((name, definition) ->
                    restoredFields.add(FieldMapping.parseFieldOrObject(name, normalizeDefinition(definition))));
        }
        definitions.forEach(
                (path, definition) -> restoredFields.add(FieldMapping.parseFieldOrObject(path, definition)));
    }

    private Mapping(Mapping base, List<FieldMapping> containers) {
        root = base.root;
        dynamicRules = base.dynamicRules;
        rootMode = base.rootMode;
        fields.putAll(base.fields);
        aliases.putAll(base.aliases);
        objectModes.putAll(base.objectModes);
        nestedInclusions.putAll(base.nestedInclusions);
        scalarObjects.addAll(base.scalarObjects);
        flatObjects.addAll(base.flatObjects);
        passthroughPaths.putAll(base.passthroughPaths);
        for (FieldMapping container : containers) {
            if (!isDefined(container.name())) {
                addProperty(container.name(), container.definition(), getObjectMode(container.name()));
            }
        }
    }

    public static Mapping parse(String json) {
        return parse(readJson(json));
    }

    /** Parses the value of "mappings". Dotted names are expanded into objects. */
    public static Mapping parse(JsonNode json) {
        return new Mapping(composeJson(List.of(json))).validateAliases();
    }

    /** Combines the mappings of templates and a request. A later definition of a field replaces an earlier one. */
    public static Mapping compose(List<JsonNode> mappings) {
        ObjectNode root = composeJson(mappings);
        PathLimit.checkGrowth(EMPTY.root, root);
        rejectAddedMarker(EMPTY.root, root);
        return new Mapping(root).validateAliases();
    }

    /** Applies {@link PatternLimits} to a client's mappings. A stored template can already exceed them. */
    public static void checkPatternLimits(List<JsonNode> mappings) {
        PatternLimits.checkAddedPatterns(EMPTY.root, composeJson(mappings));
    }

    private static ObjectNode composeJson(List<JsonNode> mappings) {
        ObjectNode root = Json.MAPPER.createObjectNode();
        mappings.forEach(mapping -> MappingMerger.REPLACE.mergeRoot(root, mapping));
        return root;
    }

    /** Applies a PUT _mapping body, which may add fields but not change how a mapped field is indexed. */
    public Mapping merge(JsonNode update) {
        return mergeWithUnresolvedAliases(update).validateAliases();
    }

    /** As {@link #merge}, but the target of an alias may be unmapped. */
    Mapping mergeWithUnresolvedAliases(JsonNode update) {
        ObjectNode merged = root.deepCopy();
        MappingMerger.UPDATE.mergeRoot(merged, update);
        PathLimit.checkGrowth(root, merged);
        PatternLimits.checkAddedPatterns(root, merged);
        rejectAddedMarker(root, merged);
        return new Mapping(merged);
    }

    private static void rejectAddedMarker(JsonNode previous, JsonNode merged) {
        if (merged.has(TYPED_SIBLINGS) && !previous.has(TYPED_SIBLINGS)) {
            throw createError("parameter [" + TYPED_SIBLINGS + "] of the root mapping is not supported");
        }
    }

    /** Adds {@link #TYPED_SIBLINGS} if a flattened field can be in an object without subobjects. */
    public Mapping withTypedSiblings() {
        return hasTypedSiblings() || !MappingDefinitions.hasFlatNamesAndFlattenedField(root)
                ? this
                : new Mapping(root.deepCopy().put(TYPED_SIBLINGS, true));
    }

    public boolean hasTypedSiblings() {
        return root.has(TYPED_SIBLINGS);
    }

    /**
     * Returns whether {@code path} extends the name of a flattened field in an object without subobjects. It is a key of
     * that field until a dotted name beside the field gives it a type, which then applies to both spellings.
     */
    public boolean isSiblingPath(String path) {
        FieldMapping field = hasTypedSiblings() ? findEnclosingField(path) : null;
        return field != null && field.isFlattened() && isFlatName(field.name());
    }

    /** As {@link #getObjectMode}, but a {@link #isSiblingPath sibling} is a member of the object that has the flattened field. */
    public ObjectMode getMemberMode(String path) {
        String ancestor = path;
        if (isSiblingPath(path)) {
            while (getObjectMode(ancestor) == ObjectMode.FLATTENED) {
                ancestor = getParentPath(ancestor);
            }
        }
        return getObjectMode(ancestor);
    }

    private Mapping validateAliases() {
        aliases.forEach((name, target) -> {
            if (!fields.containsKey(target) && !fields.containsKey(getParentPath(target))) {
                throw createError("alias [" + name + "] has path=[" + target + "], which is not a mapped field");
            }
        });
        return this;
    }

    /** Returns a mapping in which the dynamic {@code containers} act as if they were explicit. Its JSON is unchanged. */
    public Mapping withContainers(List<FieldMapping> containers) {
        return containers.isEmpty() ? this : new Mapping(this, containers);
    }

    /**
     * Returns the JSON of an index that starts with the types of {@code dynamicFields}. It must fit one metadata
     * transaction, so each distinct definition is written once.
     */
    public ObjectNode toRestorableJson(DynamicFields dynamicFields) {
        ObjectNode json = toJson();
        ArrayNode entries = json.putArray(RESTORED_FIELDS);
        Map<JsonNode, ArrayNode> entriesByDefinition = new HashMap<>();
        for (DynamicField field : dynamicFields.getFields()) {
            entriesByDefinition
                    .computeIfAbsent(
                            field.getType().definition(),
                            definition -> entries.addArray().add(definition))
                    .add(field.getPath());
        }
        return json;
    }

    /** Returns the types that were passed to {@link #toRestorableJson}. */
    public List<FieldMapping> getRestoredFields() {
        return Collections.unmodifiableList(restoredFields);
    }

    /** Returns a copy of the normalized JSON. */
    public ObjectNode toJson() {
        return root.deepCopy().without(RESTORED_FIELDS);
    }

    /** Returns the JSON with {@code dynamicFields} added. Of conflicting definitions, the first is shown. */
    public ObjectNode toJson(Collection<FieldMapping> dynamicFields) {
        ObjectNode json = toJson();
        dynamicFields.forEach(field -> MappingMerger.KEEP.mergeProperty(json, field.name(), field.definition()));
        MappingMerger.normalizeProperties(json);
        return json;
    }

    /** A dynamic path can have scalars and members. Unless it is a flat name, JSON can define only one of the two, and the members are kept. */
    public List<FieldMapping> omitScalarsAtObjects(List<FieldMapping> dynamicFields) {
        NavigableSet<String> paths =
                dynamicFields.stream().map(FieldMapping::name).collect(Collectors.toCollection(TreeSet::new));
        return dynamicFields.stream()
                .filter(field -> field.isObject()
                        || isFlatName(field.name())
                        || paths.subSet(field.name() + ".", field.name() + "/").isEmpty())
                .toList();
    }

    /** Returns the leaf fields, without their multi-fields. */
    public Collection<FieldMapping> getFields() {
        return Collections.unmodifiableCollection(fields.values());
    }

    public @Nullable FieldMapping getField(String path) {
        return fields.get(path);
    }

    /** Returns the target path of each alias. */
    public Map<String, String> getAliases() {
        return Collections.unmodifiableMap(aliases);
    }

    /** Returns the objects whose members can also be named without the object's path, by descending priority. */
    public Collection<String> getPassthroughPaths() {
        return Collections.unmodifiableCollection(passthroughPaths.values());
    }

    /** Returns whether {@code path} is below an object without subobjects, where a prefix of a name is not an object. */
    public boolean isFlatName(String path) {
        return !flatObjects.isEmpty() && flatObjects.contains(findAncestor(getParentPath(path), flatObjects));
    }

    public boolean hasFlattenedField() {
        return objectModes.containsValue(ObjectMode.FLATTENED);
    }

    public DynamicRules getDynamicRules() {
        return dynamicRules;
    }

    public boolean isObject(String path) {
        return objectModes.containsKey(path) && !fields.containsKey(path);
    }

    /** Returns whether {@code path} is a field, an object or an alias, or lies below a field and is not its sibling. */
    public boolean isDefined(String path) {
        return fields.containsKey(path)
                || objectModes.containsKey(path)
                || aliases.containsKey(path)
                || (findEnclosingField(path) != null && !isSiblingPath(path));
    }

    /** Returns whether the object at {@code path} also takes scalars, as a dynamic field; see {@link #withScalarsAt}. */
    public boolean acceptsScalars(String path) {
        return scalarObjects.contains(path);
    }

    /**
     * Marks the objects whose paths had scalars too when they became explicit. JSON cannot define both, so the mark is the
     * default of {@code subobjects} as a string, which every release and Elasticsearch accept and ignore.
     */
    Mapping withScalarsAt(List<String> paths) {
        ObjectNode update = Json.MAPPER.createObjectNode();
        paths.forEach(
                path -> update.withObjectProperty("properties").putObject(path).put("subobjects", "true"));
        return paths.isEmpty() ? this : merge(update);
    }

    public boolean isNested(String path) {
        return nestedInclusions.containsKey(path);
    }

    /** Returns the innermost nested object above {@code path}, or "" if there is none. */
    public String getNestedPath(String path) {
        return findAncestor(getParentPath(path), nestedInclusions.keySet());
    }

    /** Returns whether only a {@code nested} query could see the values at {@code path}. */
    public boolean isHiddenByNesting(String path) {
        return !nestedInclusions.getOrDefault(getNestedPath(path), true);
    }

    /** Returns whether no query finds the values at {@code path}. */
    public boolean excludesPath(String path) {
        ObjectMode mode = getObjectMode(path);
        return mode == ObjectMode.DISABLED
                || ((mode == ObjectMode.STATIC || mode == ObjectMode.STRICT) && !isDefined(path))
                || isHiddenByNesting(path);
    }

    /** Returns the mode of the object at {@code path}, or else of its nearest mapped ancestor. The root is "". */
    public ObjectMode getObjectMode(String path) {
        return objectModes.getOrDefault(findAncestor(path, objectModes.keySet()), rootMode);
    }

    /** Returns the leaf field whose path is a proper prefix of {@code path}. Among flat names, only a container encloses others. */
    public @Nullable FieldMapping findEnclosingField(String path) {
        FieldMapping field = fields.get(findAncestor(getParentPath(path), fields.keySet()));
        return field != null && !field.isContainer() && isFlatName(field.name())
                ? findEnclosingField(field.name())
                : field;
    }

    /** Returns the longest of {@code path} and its ancestors that is in {@code definedPaths}, or "". */
    private static String findAncestor(String path, Set<String> definedPaths) {
        String ancestor = path;
        while (!ancestor.isEmpty() && !definedPaths.contains(ancestor)) {
            ancestor = getDefinableAncestor(ancestor);
        }
        return ancestor;
    }

    public static boolean exceedsMaxDepth(String path) {
        return path.length() >= MAX_DEPTH
                && path.chars().filter(character -> character == '.').count() >= MAX_DEPTH;
    }

    /** Returns the longest ancestor of {@code path} that is not too deep for a definition, or "". */
    static String getDefinableAncestor(String path) {
        Cancellation.recordWork(path.length());
        int end = 0;
        int depth = 0;
        // An alias can be one level below the deepest object.
        for (int dot = path.indexOf('.'); dot >= 0 && depth++ <= MAX_DEPTH; dot = path.indexOf('.', dot + 1)) {
            end = dot;
        }
        return path.substring(0, end);
    }

    public static String getParentPath(String path) {
        Cancellation.recordWork(path.length());
        return path.substring(0, Math.max(0, path.lastIndexOf('.')));
    }

    private ObjectMode addObject(String prefix, JsonNode object, ObjectMode inheritedMode) {
        ObjectMode mode = parseMode(object, inheritedMode);
        if (MappingMerger.hasFlatNames(object)) {
            flatObjects.add(getParentPath(prefix));
        } else if (!object.path("subobjects").asText("true").equals("true")) {
            throw createError("subobjects=" + object.get("subobjects") + " is not supported, expected true or false");
        }
        object.path("properties").forEachEntry((name, definition) -> addProperty(prefix + name, definition, mode));
        return mode;
    }

    private void addProperty(String path, JsonNode definition, ObjectMode parentMode) {
        String typeName = MappingMerger.getTypeName(definition);
        if (parentMode != ObjectMode.DYNAMIC && isFlatName(path)) {
            // A document may spell the name as objects, which would otherwise be skipped as unmapped.
            Stream.iterate(getParentPath(path), this::isImpliedObject, Mapping::getParentPath)
                    .forEach(prefix -> objectModes.putIfAbsent(prefix, parentMode));
        }
        if (typeName.equals("nested")) {
            nestedInclusions.put(
                    path,
                    definition.path("include_in_root").asBoolean()
                            || (definition.path("include_in_parent").asBoolean() && !isHiddenByNesting(path)));
        }
        if (MappingMerger.isObjectDefinition(definition)) {
            ObjectNode parameters = Json.MAPPER.createObjectNode().setAll((ObjectNode) definition);
            if (typeName.equals(PASSTHROUGH_TYPE)) {
                addPassthroughObject(path, parameters.remove("priority"));
            }
            validateParameters(parameters.remove(STORAGE_PARAMETERS), OBJECT_PARAMETERS, "object [" + path + "]");
            objectModes.put(path, addObject(path + ".", definition, parentMode));
            if ("true".equals(definition.path("subobjects").textValue())) {
                scalarObjects.add(path);
            }
        } else if (typeName.equals("alias")) {
            aliases.put(path, definition.path("path").asText());
        } else {
            addField(FieldMapping.parse(path, definition), parentMode);
        }
    }

    private boolean isImpliedObject(String path) {
        return !path.isEmpty() && isFlatName(path);
    }

    private void addPassthroughObject(String path, @Nullable JsonNode priority) {
        if (priority == null
                || priority.asInt(-1) < 0
                || passthroughPaths.putIfAbsent(priority.asInt(), path) != null) {
            throw createError("passthrough object [" + path + "] has priority=" + priority
                    + ", expected a non-negative integer that no other passthrough object has");
        }
    }

    private void addField(FieldMapping field, ObjectMode parentMode) {
        if (MappedFields.isMetadataName(field.name())) {
            throw createError("field [" + field.name() + "] is a metadata field and cannot be mapped");
        }
        if (fields.put(field.name(), field) != null) {
            throw createError("field [" + field.name() + "] is defined both by a dotted name and in an object");
        }
        if (field.isFlattened() && parentMode != ObjectMode.DISABLED) {
            objectModes.put(field.name(), ObjectMode.FLATTENED);
        } else if (field.kind() == FieldKind.UNINDEXED) {
            objectModes.put(field.name(), ObjectMode.DISABLED);
        }
    }

    private static ObjectMode parseMode(JsonNode object, ObjectMode inheritedMode) {
        if (inheritedMode == ObjectMode.DISABLED || !object.path("enabled").asBoolean(true)) {
            return ObjectMode.DISABLED;
        }
        String dynamic = object.path("dynamic").asText();
        return switch (dynamic) {
            case "" -> inheritedMode;
            case "true" -> ObjectMode.DYNAMIC;
            case "false" -> ObjectMode.STATIC;
            case "strict" -> ObjectMode.STRICT;
            default -> throw createError("dynamic=[" + dynamic + "] is not supported, expected true, false or strict");
        };
    }

    /** Validates the definition of a field or object, and expands the dotted names of its properties. */
    static JsonNode normalizeDefinition(JsonNode definition) {
        ObjectNode json = Json.MAPPER.createObjectNode();
        json.putObject("properties").set("*", definition);
        return parse(json).root.path("properties").path("*");
    }

    static JsonNode readJson(String json) {
        try {
            return Json.MAPPER.readTree(json);
        } catch (JsonProcessingException e) {
            throw createError("mapping is not valid JSON: " + e.getOriginalMessage());
        }
    }

    /** Reads a parameter that is absent, a string or an array of strings. */
    static List<String> readStrings(JsonNode value) {
        return value.isTextual()
                ? List.of(value.asText())
                : value.valueStream().map(JsonNode::asText).toList();
    }

    static void validateParameters(JsonNode definition, Set<String> supportedNames, String description) {
        definition.forEachEntry((name, _) -> {
            if (!supportedNames.contains(name)) {
                throw createError("parameter [" + name + "] of " + description + " is not supported");
            }
        });
    }

    static StoreException createError(String reason) {
        return new StoreException(400, "mapper_parsing_exception", reason);
    }
}
