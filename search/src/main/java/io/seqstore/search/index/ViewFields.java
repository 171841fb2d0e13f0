package io.seqstore.search.index;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.search.index.segment.IndexLeaf;
import io.seqstore.search.mapping.DynamicRules;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.KeyedFields;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.RuleRange;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Resolves field names in one view: through the catalog, and else through the {@link KeyedFields} of its segments. A name
 * or pattern whose values are in an unsettled segment, as {@link TypeVerifier} defines that, throws status 503.
 *
 * @param unknownNames the fields that segments have and the catalog lacks
 * @param ruleRange see {@link #withRuleRange}; null to read all untyped values by the latest rules
 */
public record ViewFields(
        MappedFields catalog,
        List<IndexLeaf> segments,
        List<IndexLeaf> untypedSegments,
        List<IndexLeaf> unsettledSegments,
        Set<String> unknownNames,
        @Nullable RuleRange ruleRange) {
    public static final String UNDECIDED_ERROR_TYPE = "field_type_undecided_exception";

    /** Reads untyped paths by the rules of {@code range}. A path has only the values that were indexed by an equal definition. */
    public ViewFields withRuleRange(RuleRange range) {
        return new ViewFields(catalog, segments, untypedSegments, unsettledSegments, unknownNames, range);
    }

    public DynamicRules getRules() {
        return ruleRange == null ? catalog.getMapping().getDynamicRules() : ruleRange.rules();
    }

    /** Returns the ranges that define the untyped {@code name} as {@link #ruleRange} does, or null if all of them do. */
    public @Nullable List<RuleRange> findEquivalentRanges(String name) {
        if (ruleRange == null) {
            return null;
        }
        Set<JsonNode> definitions = collectDefinitions(name);
        List<RuleRange> ranges = catalog.getRuleRanges().stream()
                .filter(range -> range.equals(ruleRange)
                        || withRuleRange(range).collectDefinitions(name).equals(definitions))
                .toList();
        return ranges.size() == catalog.getRuleRanges().size() ? null : ranges;
    }

    private Set<JsonNode> collectDefinitions(String name) {
        return streamDefinitions(name).map(FieldMapping::definition).collect(Collectors.toSet());
    }

    /** Returns the variants of a field, multi-field, alias, flattened key or untyped path. The first is its type. */
    public List<SearchField> getVariants(String name) {
        if (MappedFields.isMetadataName(name)) {
            if (name.equals(MappedFields.IGNORED.name()) && hasUndecidedPath("")) {
                throw createUndecidedError(name);
            }
            return catalog.getVariants(name).stream().map(SearchField::new).toList();
        }
        for (String path : orderCandidatePaths(name, this::hasFlattenedKey)) {
            List<SearchField> variants = getPathVariants(name, path);
            // Each shard has other untyped paths, so those must not hide a field of the catalog.
            if (!variants.isEmpty()
                    && (!variants.getFirst().isUntyped()
                            || catalog.getVariants(name).isEmpty())) {
                return variants;
            }
        }
        return List.of();
    }

    /**
     * As {@link MappedFields#listCandidatePaths}. A flattened field resolves every key, so one that {@code isKeyPresent}
     * rejects is last, where it hides no other path.
     */
    public List<String> orderCandidatePaths(String name, Predicate<String> isKeyPresent) {
        List<String> paths = catalog.listCandidatePaths(name);
        List<String> keyPaths = paths.size() == 1 ? List.of() : catalog.listKeyPaths(name);
        if (keyPaths.isEmpty()
                || (keyPaths.size() == 1
                        && !catalog.isLimitReached()
                        && catalog.getVariants(name).isEmpty())) {
            return paths;
        }
        List<String> absentPaths =
                keyPaths.stream().filter(isKeyPresent.negate()).toList();
        if (!unsettledSegments.isEmpty()) {
            // This throws for a key whose values are not indexed as such yet.
            absentPaths.forEach(path -> getPathVariants(name, path));
        }
        return Stream.concat(paths.stream().filter(path -> !absentPaths.contains(path)), absentPaths.stream())
                .toList();
    }

    /** Deleted documents do not count, because merges remove them at different times on each copy. */
    public boolean hasFlattenedKey(String path) {
        return PathDictionary.ofFlattenedKeys(segments).hasLivePath(path);
    }

    /** Passes the full paths of the keys of the flattened field {@code name}, possibly more than once. */
    public void forEachFlattenedKey(String name, Consumer<String> consumer) {
        PathDictionary.ofFlattenedKeys(segments).forEachPath(name + ".", consumer);
    }

    /** As {@link #getVariants}, for a full path, which is no alias or short name. */
    public List<SearchField> getPathVariants(String path) {
        return getPathVariants(path, path);
    }

    private List<SearchField> getPathVariants(String name, String path) {
        List<SearchField> variants = new ArrayList<>();
        catalog.collectVariants(path).forEach(field -> variants.add(new SearchField(field)));
        if (!unsettledSegments.isEmpty()) {
            // A field without variants can be a flattened field, or a key of one.
            boolean mayBeFlattened =
                    variants.isEmpty() || variants.getFirst().getMapping().isFlattened();
            boolean isUnknown = variants.isEmpty()
                    ? streamPathAndAncestors(path).anyMatch(unknownNames::contains)
                    : unknownNames.contains(path);
            requireSettled(name, path, mayBeFlattened && hasUndecidedPath(path + "."), isUnknown);
        }
        FieldMapping flattened = variants.isEmpty() ? catalog.findFlattenedField(path) : null;
        if (!untypedSegments.isEmpty() && catalog.isPastLimit(path)) {
            List<IndexLeaf> pathSegments = untypedSegments.stream()
                    .filter(segment -> {
                        PathDictionary paths = PathDictionary.ofUntypedPaths(List.of(segment));
                        return paths.hasPath(path) || paths.hasPath(Mapping.getParentPath(path));
                    })
                    .toList();
            if (!pathSegments.isEmpty()) {
                List<RuleRange> ranges = findEquivalentRanges(path);
                variants.addAll(createUntypedVariants(
                        path, kind -> hasUntypedValues(pathSegments, createDefaultField(path, kind), ranges)));
            }
        }
        // An untyped keyword has the same terms as the key.
        if (flattened != null && variants.stream().noneMatch(variant -> variant.getKind() == FieldKind.KEYWORD)) {
            variants.add(SearchField.ofFlattenedKey(MappedFields.createKeyField(flattened, path)));
        }
        return variants;
    }

    /** Returns the names in the catalog that match {@code pattern}. */
    public List<String> expandPattern(String pattern) {
        if (!unsettledSegments.isEmpty()) {
            for (String prefix : catalog.listPassthroughPaths(getLiteralPrefix(pattern))) {
                requireSettled(
                        pattern,
                        prefix,
                        hasUndecidedPath(prefix),
                        unknownNames.stream()
                                .anyMatch(name -> name.startsWith(prefix) || prefix.startsWith(name + ".")));
            }
        }
        return catalog.listFieldNames().stream()
                .filter(name -> Wildcards.matches(pattern, name))
                .toList();
    }

    /**
     * Passes the matching names that are not in the catalog, possibly more than once. There can be millions. The keys of a
     * flattened field that matches are omitted, since that field has the same values. For {@code *}, use {@link
     * UntypedPathCursor} instead.
     */
    public void forEachKeyedName(String pattern, Consumer<String> consumer) {
        if (pattern.equals("*")) {
            return;
        }
        String prefix = getLiteralPrefix(pattern);
        Consumer<String> filter = filterNames(pattern, consumer);
        PathDictionary keys = PathDictionary.ofFlattenedKeys(segments);
        for (FieldMapping field : catalog.getMapping().getFields()) {
            if (field.isFlattened() && !Wildcards.matches(pattern, field.name())) {
                String keyPrefix = field.name() + ".";
                if (keyPrefix.startsWith(prefix) || prefix.startsWith(keyPrefix)) {
                    keys.forEachPath(keyPrefix.startsWith(prefix) ? keyPrefix : prefix, filter);
                }
            }
        }
        forEachUntypedName(pattern, consumer);
    }

    /** Passes the matching full and short names of untyped paths and their multi-fields, possibly more than once. */
    public void forEachUntypedName(String pattern, Consumer<String> consumer) {
        Consumer<String> filter = filterNames(pattern, consumer);
        forEachUntypedPath(
                getLiteralPrefix(pattern), path -> listUntypedNames(path).forEach(filter));
        forEachUntypedShortName(pattern, consumer);
    }

    /** Returns whether {@code pattern} matches the short name of an untyped member of a passthrough object. */
    public boolean hasUntypedShortName(String pattern) {
        boolean[] isFound = {false};
        forEachUntypedShortName(pattern, _ -> isFound[0] = true);
        return isFound[0];
    }

    private void forEachUntypedShortName(String pattern, Consumer<String> consumer) {
        Consumer<String> filter = filterNames(pattern, consumer);
        for (String objectPath : catalog.getMapping().getPassthroughPaths()) {
            String objectPrefix = objectPath + ".";
            forEachUntypedPath(objectPrefix + getLiteralPrefix(pattern), path -> {
                if (path.startsWith(objectPrefix)) {
                    listUntypedNames(path).forEach(name -> filter.accept(name.substring(objectPrefix.length())));
                }
            });
        }
    }

    private static Consumer<String> filterNames(String pattern, Consumer<String> consumer) {
        return name -> {
            if (Wildcards.matches(pattern, name)) {
                consumer.accept(name);
            }
        };
    }

    /** Passes the matching multi-fields of the untyped paths that do not match themselves, possibly more than once. */
    public void forEachUntypedMultiField(String pattern, Consumer<String> consumer) {
        forEachUntypedPath(getLiteralPrefix(pattern), path -> {
            if (!Wildcards.matches(pattern, path)) {
                listUntypedNames(path).stream()
                        .filter(name -> Wildcards.matches(pattern, name))
                        .forEach(consumer);
            }
        });
    }

    /** Returns {@code path} and the multi-fields that its untyped values can have. */
    public List<String> listUntypedNames(String path) {
        return streamCandidates(path).map(FieldMapping::name).distinct().toList();
    }

    public boolean isMultiField(SearchField field) {
        String parentPath = Mapping.getParentPath(field.getName());
        return field.isUntyped()
                ? PathDictionary.ofUntypedPaths(untypedSegments).hasPath(parentPath)
                        && listUntypedNames(parentPath).contains(field.getName())
                : catalog.isMultiField(field.getMapping());
    }

    /** Passes the paths that start with {@code prefix}, or whose multi-fields can. */
    private void forEachUntypedPath(String prefix, Consumer<String> expansion) {
        PathDictionary untypedPaths = PathDictionary.ofUntypedPaths(untypedSegments);
        untypedPaths.forEachPath(prefix, expansion);
        if (untypedPaths.hasPath(Mapping.getParentPath(prefix))) {
            expansion.accept(Mapping.getParentPath(prefix));
        }
    }

    /** Returns whether {@code _ignored} names {@code path} in a live document. */
    public boolean hasIgnoredValues(String path) {
        return new PathDictionary(segments, MappedFields.IGNORED).hasLivePath(path);
    }

    /** Returns whether the catalog may lack paths that have values. */
    public boolean hasKeyedValues() {
        return !listPathFields().isEmpty();
    }

    /** Returns the keyword fields whose terms are the paths of the values that are not in a field of the catalog. */
    public List<SearchField> listPathFields() {
        List<SearchField> fields = new ArrayList<>();
        if (catalog.getMapping().hasFlattenedField()) {
            fields.add(new SearchField(KeyedFields.FLATTENED_PATHS));
        }
        if (!untypedSegments.isEmpty()) {
            fields.add(new SearchField(KeyedFields.UNTYPED_PATHS));
        }
        return fields;
    }

    /** Throws status 503 unless the catalog has every field of the view that is not past the limit. */
    public void requireAllSettled() {
        if (!unsettledSegments.isEmpty()) {
            throw createUndecidedError("*");
        }
    }

    /** Multi-fields take the values of {@code path} from its ancestors, and a template's copy_to from any path. */
    private void requireSettled(String name, String path, boolean hasUndecidedDescendant, boolean isUnknown) {
        PathDictionary paths = PathDictionary.ofUntypedPaths(unsettledSegments);
        PathDictionary objects = PathDictionary.ofUndecidedObjects(unsettledSegments);
        PathDictionary keys = PathDictionary.ofFlattenedKeys(unsettledSegments);
        if (hasUndecidedDescendant
                || isUnknown
                || streamPathAndAncestors(path)
                        .anyMatch(ancestor ->
                                catalog.listTypedSiblingPaths().contains(ancestor) && keys.hasPath(ancestor))
                || streamPathAndAncestors(path).anyMatch(objects::hasPath)
                || Stream.concat(
                                catalog.getMapping().getFields().stream(),
                                catalog.getDynamicFields().listVariants().stream())
                        .anyMatch(field -> field.getCopyTargets().stream()
                                        .anyMatch(target -> (path + ".").startsWith(target + "."))
                                && (paths.hasPath(field.name())
                                        || keys.hasPath(field.name())
                                        || paths.hasPrefix(field.name() + ".")
                                        || streamPathAndAncestors(field.name()).anyMatch(objects::hasPath)))
                || (catalog.getMapping().getDynamicRules().hasTemplateParameter("copy_to")
                        && (paths.hasPrefix("") || objects.hasPrefix("")))
                || streamPathAndAncestors(path)
                        .anyMatch(ancestor -> mayLoseUntypedValues(ancestor) && paths.hasPath(ancestor))) {
            throw createUndecidedError(name);
        }
    }

    private static Stream<String> streamPathAndAncestors(String path) {
        return Stream.iterate(path, ancestor -> !ancestor.isEmpty(), Mapping::getParentPath);
    }

    private boolean hasUndecidedPath(String prefix) {
        return PathDictionary.ofUndecidedObjects(unsettledSegments).hasPrefix(prefix)
                || PathDictionary.ofUntypedPaths(unsettledSegments).anyPathMatches(prefix, this::mayLoseUntypedValues);
    }

    /** Past the limit, those of a sibling can still become keys of its flattened field. */
    private boolean mayLoseUntypedValues(String path) {
        return !catalog.isPastLimit(path) || catalog.getMapping().isSiblingPath(path);
    }

    private static StoreException createUndecidedError(String name) {
        return new StoreException(
                503,
                UNDECIDED_ERROR_TYPE,
                "field [" + name
                        + "] has values that are not yet indexed under a type; deciding one needs a controller quorum");
    }

    private static String getLiteralPrefix(String pattern) {
        return pattern.split("\\*", 2)[0];
    }

    /** Deleted documents do not count, because merges remove them at different times on each copy. */
    private static boolean hasUntypedValues(
            List<IndexLeaf> pathSegments, FieldMapping field, @Nullable List<RuleRange> ranges) {
        PathDictionary terms = new PathDictionary(pathSegments, KeyedFields.getSegmentField(field));
        BytesRef prefix = new BytesRef(KeyedFields.computePresencePrefix(field));
        return ranges == null ? terms.hasLiveDocument(prefix) : terms.hasLiveDocument(prefix, ranges);
    }

    private static FieldMapping createDefaultField(String path, FieldKind kind) {
        return MappedFields.createField(path, kind.name().toLowerCase(Locale.ROOT));
    }

    /** A value can have a kind that the rules do not define, such as a wider one, so {@code kindFilter} receives every kind. */
    public List<SearchField> createUntypedVariants(String path, Predicate<FieldKind> kindFilter) {
        List<SearchField> variants = new ArrayList<>();
        Map<FieldKind, FieldMapping> candidates = new EnumMap<>(FieldKind.class);
        for (FieldKind kind : FieldKind.values()) {
            if (kind != FieldKind.UNINDEXED && kindFilter.test(kind)) {
                candidates.put(kind, createDefaultField(path, kind));
            }
        }
        streamDefinitions(path).toList().reversed().forEach(field -> candidates.replace(field.kind(), field));
        for (FieldMapping field : candidates.values()) {
            // A query adds only the latest formats of date detection.
            ObjectNode definition = (ruleRange != null && field.kind().isDate()
                            ? getRules().addDateFormats(field)
                            : field)
                    .definition()
                    .deepCopy();
            FieldMapping variant =
                    FieldMapping.parse(path, definition.put("index", true).put("doc_values", false));
            // Only a multi-field keeps the precision of a float.
            variants.add(SearchField.ofUntypedPath(field.kind() == FieldKind.FLOAT ? variant : variant.asDynamic()));
        }
        return variants;
    }

    private Stream<FieldMapping> streamDefinitions(String name) {
        return Stream.concat(
                        streamCandidates(Mapping.getParentPath(name)),
                        streamCandidates(name).map(FieldMapping::asDynamic))
                .filter(field -> field.name().equals(name));
    }

    /** Returns the fields and multi-fields that the dynamic rules can give to values at {@code path}. */
    public Stream<FieldMapping> streamCandidates(String path) {
        DynamicRules rules = getRules();
        return rules.listValueTypes().stream()
                .map(type -> rules.createField(path, type))
                .flatMap(field -> Stream.concat(Stream.of(field), field.multiFields().stream()));
    }
}
