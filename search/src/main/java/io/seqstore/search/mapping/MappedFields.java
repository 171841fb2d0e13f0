package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Cancellation;
import io.seqstore.common.Json;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one index: its latest explicit mapping and its decided dynamic fields. Immutable. It adds no state per
 * field, because a node can have thousands of catalogs.
 */
public final class MappedFields {
    /** The paths of a document's values that were not indexed. */
    public static final FieldMapping IGNORED = createField("_ignored", "keyword");

    public static final FieldMapping ROUTING = createField("_routing", "keyword");
    public static final FieldMapping SEQ_NO = createField("_seq_no", "long");

    /** The mapping version of a document, unless it is 0. No query can use this name, which is merely a reserved one. */
    public static final FieldMapping MAPPING_VERSION = createField("_version", "long");

    /** Keeps the dynamic fields of an index within one metadata transaction, whatever its field limit. */
    static final long MAX_PATH_BYTES = 2 << 20;

    /** One document can have every path, and building its segment takes about 5 KB for each one that has a type. */
    private static final long MAX_PATH_COUNT = Runtime.getRuntime().maxMemory() / (16 << 10);

    private static final long MAX_DEFINITION_BYTES = Runtime.getRuntime().maxMemory() / 64;

    /** A restore keeps every type, so it may use the reserve of {@link #MAX_PATH_COUNT}. */
    public static final long MAX_RESTORED_PATH_COUNT = 4 * MAX_PATH_COUNT;

    private final Mapping explicitMapping;
    private final Mapping mapping;
    private final DynamicFields dynamicFields;
    private final int fieldLimit;
    private final Supplier<List<Mapping>> versions;
    private volatile @Nullable List<RuleRange> ruleRanges;
    private volatile @Nullable List<String> typedSiblingPaths;

    /** For an index with one mapping version. */
    public MappedFields(Mapping explicitMapping, DynamicFields dynamicFields, int fieldLimit) {
        this(explicitMapping, () -> List.of(explicitMapping), dynamicFields, fieldLimit);
    }

    /**
     * @param versions returns every version of {@code explicitMapping}, from 0; few searches need them
     * @param fieldLimit the number of dynamic paths at which no further one gets a type
     */
    public MappedFields(
            Mapping explicitMapping, Supplier<List<Mapping>> versions, DynamicFields dynamicFields, int fieldLimit) {
        this.explicitMapping = explicitMapping;
        this.versions = versions;
        mapping = explicitMapping.withContainers(dynamicFields.getContainers());
        this.dynamicFields = dynamicFields;
        this.fieldLimit = fieldLimit;
    }

    /** Returns a field of {@code typeName} with default parameters. */
    public static FieldMapping createField(String name, String typeName) {
        return FieldMapping.parse(name, Json.MAPPER.createObjectNode().put("type", typeName));
    }

    public static FieldMapping createTextField(String name, boolean hasNorms) {
        return FieldMapping.parse(
                name, Json.MAPPER.createObjectNode().put("type", "text").put("norms", hasNorms));
    }

    /** Returns the keyword field for the key of {@code flattened} whose full path is {@code path}. */
    public static FieldMapping createKeyField(FieldMapping flattened, String path) {
        ObjectNode definition = flattened.definition().deepCopy();
        return FieldMapping.parse(path, definition.put("type", "keyword").remove(List.of("fields", "copy_to")));
    }

    /** Returns whether {@code name} is reserved. A source member with such a name is not indexed. */
    public static boolean isMetadataName(String name) {
        return switch (name) {
            case "_id", "_index", "_ignored", "_routing", "_seq_no", "_source", "_version", "_primary_term" -> true;
            case KeyedFields.FLATTENED_PATHS_NAME, KeyedFields.UNTYPED_NAME, KeyedFields.VALUES_NAME -> true;
            default -> false;
        };
    }

    /** Returns the explicit mapping with the containers that dynamic templates defined. */
    public Mapping getMapping() {
        return mapping;
    }

    /** Returns the dynamic rules of all mapping versions, in order. An untyped value follows those of its document. */
    public List<RuleRange> getRuleRanges() {
        List<RuleRange> ranges = ruleRanges;
        if (ranges == null) {
            ranges = RuleRange.groupVersions(versions.get());
            ruleRanges = ranges;
        }
        return ranges;
    }

    /** Returns whether no mapping update has added or changed the field or multi-field {@code path}, or the mode of the object that adds it. Earlier documents would lack its new form. */
    public boolean hasOriginalDefinition(String path) {
        String parentPath = Mapping.getParentPath(path);
        FieldMapping parent = explicitMapping.getField(parentPath);
        String definedPath = parent != null && !parent.isObject() ? parentPath : path;
        return versions.get().stream()
                .allMatch(version -> Objects.equals(
                                version.getField(definedPath), explicitMapping.getField(definedPath))
                        && (version.getField(definedPath) != null
                                || version.getObjectMode(definedPath) == explicitMapping.getObjectMode(definedPath)));
    }

    public DynamicFields getDynamicFields() {
        return dynamicFields;
    }

    /** Returns the JSON of {@code _mapping}. It omits a field that was decided after its object stopped being dynamic. */
    public ObjectNode toMappingJson() {
        ObjectNode json = mapping.toJson(mapping.omitScalarsAtObjects(dynamicFields.listVariants()).stream()
                .filter(field -> explicitMapping.isDefined(field.name())
                        || !EnumSet.of(ObjectMode.STATIC, ObjectMode.STRICT)
                                .contains(explicitMapping.getObjectMode(field.name())))
                .toList());
        return json.without(Mapping.TYPED_SIBLINGS);
    }

    /** As {@link #toMappingJson}, but also lists the dynamic fields, so that an update of another index leaves them dynamic. */
    public ObjectNode toCopyableMappingJson() {
        DynamicFields listedFields = new DynamicFields(dynamicFields.getFields().stream()
                .filter(field -> mapping.getField(field.getPath()) == null)
                .toList());
        return toMappingJson()
                .set(
                        Mapping.RESTORED_FIELDS,
                        mapping.toRestorableJson(listedFields).get(Mapping.RESTORED_FIELDS));
    }

    /** Returns the dynamic containers whose definition applies to every operation, because no update can have changed it. */
    public List<FieldMapping> listUnchangedContainers() {
        return dynamicFields.getContainers().stream()
                .filter(container -> !explicitMapping.isDefined(container.name())
                        || mapping.getObjectMode(container.name()) == ObjectMode.DISABLED)
                .toList();
    }

    /** Returns whether {@code path} has no type and can get none. */
    public boolean isPastLimit(String path) {
        return isLimitReached() && !hasDefinition(path);
    }

    public boolean isLimitReached() {
        return isLimitReached(
                dynamicFields.getFields().size(), dynamicFields.getPathBytes(), dynamicFields.getDefinitionBytes());
    }

    boolean isLimitReached(int pathCount, long pathBytes, long definitionBytes) {
        return pathCount >= Math.min(fieldLimit, MAX_PATH_COUNT)
                || pathBytes >= MAX_PATH_BYTES
                || definitionBytes >= MAX_DEFINITION_BYTES;
    }

    boolean hasDefinition(String path) {
        return mapping.getField(path) != null || dynamicFields.findField(path) != null || isKeyOnly(path);
    }

    /** Returns whether {@code path} is a key of a flattened field and can get no dynamic type. */
    boolean isKeyOnly(String path) {
        return findFlattenedField(path) != null && !mapping.isSiblingPath(path);
    }

    /** Returns whether {@code path}, whose dynamic variants are {@code variants}, has stopped being a key of a flattened field. */
    boolean isTypedSibling(String path, List<FieldMapping> variants) {
        return !variants.isEmpty() && !variants.getFirst().isContainer() && mapping.isSiblingPath(path);
    }

    /** Returns the {@link Mapping#isSiblingPath siblings} that have a dynamic type. */
    public List<String> listTypedSiblingPaths() {
        List<String> paths = mapping.hasTypedSiblings() ? typedSiblingPaths : List.of();
        if (paths == null) {
            paths = dynamicFields.getFields().stream()
                    .filter(field -> isTypedSibling(field.getPath(), field.variants()))
                    .map(DynamicField::getPath)
                    .toList();
            typedSiblingPaths = paths;
        }
        return paths;
    }

    /** Returns whether {@code name} refers to a key of a flattened field, provided that a document has that key. */
    public boolean hasPrecedingKey(String name) {
        return listCandidatePaths(name).stream()
                .takeWhile(path -> collectVariants(path).isEmpty())
                .anyMatch(path -> findFlattenedField(path) != null);
    }

    /** Returns the full names, short names and aliases of the flattened fields. */
    public List<String> listFlattenedNames() {
        List<String> names = new ArrayList<>();
        for (FieldMapping field : mapping.getFields()) {
            if (field.isFlattened()) {
                names.add(field.name());
                mapping.getPassthroughPaths().stream()
                        .filter(objectPath -> field.name().startsWith(objectPath + "."))
                        .forEach(objectPath -> names.add(field.name().substring(objectPath.length() + 1)));
            }
        }
        mapping.getAliases().forEach((alias, target) -> {
            if (mapping.getObjectMode(target) == ObjectMode.FLATTENED) {
                names.add(alias);
            }
        });
        return names;
    }

    /** Returns the {@link #listCandidatePaths candidates} of {@code name} that are keys of flattened fields. */
    public List<String> listKeyPaths(String name) {
        return listCandidatePaths(name).stream()
                .filter(path -> findFlattenedField(path) != null
                        && collectVariants(path).isEmpty())
                .toList();
    }

    /** Returns the names of all fields, multi-fields and aliases, without the metadata fields. */
    public Set<String> listFieldNames() {
        Set<String> names = listFieldPaths();
        names.addAll(listAliasNames());
        return names;
    }

    private Set<String> listFieldPaths() {
        Set<String> paths = new LinkedHashSet<>();
        mapping.getFields().forEach(field -> addNames(field, paths));
        dynamicFields.getFields().forEach(field -> field.variants().forEach(variant -> addNames(variant, paths)));
        return paths;
    }

    /** Returns the aliases that have a target, and the short names of the members of passthrough objects. */
    public List<String> listAliasNames() {
        Stream<String> shortNames = mapping.getPassthroughPaths().stream()
                .flatMap(objectPath -> listFieldPaths().stream()
                        .filter(path -> path.startsWith(objectPath + "."))
                        .map(path -> path.substring(objectPath.length() + 1)))
                .filter(name -> !isMetadataName(name));
        return Stream.concat(mapping.getAliases().keySet().stream(), shortNames)
                .filter(name -> !getVariants(name).isEmpty())
                .toList();
    }

    /** Returns whether the listed {@code name} stands for a member of a passthrough object. */
    public boolean isShortName(String name) {
        return listCandidatePaths(name).size() > 1 && collectVariants(name).isEmpty();
    }

    /** Returns the paths that {@code name} can refer to, by descending precedence. */
    public List<String> listCandidatePaths(String name) {
        String target = resolveAlias(name);
        return target.equals(name) ? listPassthroughPaths(name) : List.of(target);
    }

    /** Returns {@code name}, and then its path in each passthrough object. */
    public List<String> listPassthroughPaths(String name) {
        List<String> paths = new ArrayList<>(List.of(name));
        mapping.getPassthroughPaths().forEach(objectPath -> paths.add(objectPath + "." + name));
        return paths;
    }

    /** Returns the target of an alias or of a key below the alias of a flattened field, or else {@code name}. */
    private String resolveAlias(String name) {
        Map<String, String> aliases = mapping.getAliases();
        for (String path = name; !path.isEmpty() && !aliases.isEmpty(); path = Mapping.getDefinableAncestor(path)) {
            String target = aliases.get(path);
            if (target != null && (path.equals(name) || mapping.getObjectMode(target) == ObjectMode.FLATTENED)) {
                return target + name.substring(path.length());
            }
        }
        return name;
    }

    /** Returns the variants of a field, multi-field, alias or metadata field. The first is its type. */
    public List<FieldMapping> getVariants(String name) {
        return switch (name) {
            case "_ignored" -> List.of(IGNORED);
            case "_routing" -> List.of(ROUTING);
            case "_seq_no" -> List.of(SEQ_NO);
            default -> findFirstVariants(listCandidatePaths(name));
        };
    }

    private List<FieldMapping> findFirstVariants(List<String> paths) {
        for (String path : paths) {
            List<FieldMapping> variants = collectVariants(path);
            if (!variants.isEmpty()) {
                return variants;
            }
        }
        return List.of();
    }

    /** Returns the flattened field of which {@code path} is a key. */
    public @Nullable FieldMapping findFlattenedField(String path) {
        FieldMapping field = mapping.findEnclosingField(path);
        return field != null && field.isFlattened() ? field : null;
    }

    /** Returns the formats in which a date field takes values: its own and, if it is dynamic, those of date detection. */
    public String getInputDatePattern(FieldMapping field) {
        return mapping.isDefined(field.name()) && !mapping.acceptsScalars(field.name())
                ? field.dateFormat().getPattern()
                : mapping.getDynamicRules().appendDateFormats(field.dateFormat());
    }

    public boolean isMultiField(FieldMapping field) {
        return getVariants(Mapping.getParentPath(field.name())).stream()
                .anyMatch(parent -> parent.multiFields().contains(field));
    }

    /** Returns the variants that are indexed under {@code name}, even if that has become an alias since. */
    public List<FieldMapping> collectVariants(String name) {
        List<FieldMapping> variants = new ArrayList<>(1);
        int maxAncestorLength = Mapping.getDefinableAncestor(name).length();
        for (int dot = name.indexOf('.', 1); dot >= 0 && dot <= maxAncestorLength; dot = name.indexOf('.', dot + 1)) {
            collectMatches(name.substring(0, dot), name, variants);
        }
        collectMatches(name, name, variants);
        return variants;
    }

    /** Adds the fields and multi-fields called {@code name} that are defined at {@code path}. */
    private void collectMatches(String path, String name, List<FieldMapping> variants) {
        Cancellation.recordWork(path.length());
        FieldMapping explicitField = mapping.getField(path);
        if (explicitField != null) {
            addMatches(explicitField, name, variants);
        }
        DynamicField dynamicField = dynamicFields.findField(path);
        if (dynamicField != null) {
            dynamicField.listIndexedVariants().forEach(field -> addMatches(field, name, variants));
        }
    }

    private static void addMatches(FieldMapping field, String name, List<FieldMapping> variants) {
        if (!field.name().equals(name)) {
            field.multiFields().forEach(multiField -> addMatches(multiField, name, variants));
        } else if (!field.isObject()
                && variants.stream()
                        .noneMatch(
                                variant -> variant.kind() == field.kind() && variant.pathKind() == field.pathKind())) {
            variants.add(field);
        }
    }

    private static void addNames(FieldMapping field, Set<String> names) {
        if (!field.isObject()) {
            names.add(field.name());
            field.multiFields().forEach(multiField -> addNames(multiField, names));
        }
    }
}
