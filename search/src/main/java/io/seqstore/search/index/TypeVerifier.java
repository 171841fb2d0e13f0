package io.seqstore.search.index;

import io.seqstore.search.index.segment.IndexLeaf;
import io.seqstore.search.index.segment.SegmentInfo;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.apache.lucene.index.FieldInfo;
import org.jspecify.annotations.Nullable;

/**
 * Compares the segments of one copy with the catalog of their index. A segment is <em>unsettled</em> if it has an untyped
 * value at a path that has a type or can get one, a flattened key whose path has a type, an undecided object that no longer is past the field limit, or a field that the catalog lacks. Searches that need such a path are
 * refused until the segment is indexed again or the catalog catches up. Both conditions are read from the segment itself,
 * so they survive merges, transfers and restarts. Thread-safe.
 */
final class TypeVerifier {
    /** @param settledCatalog a catalog under which all untyped paths of the segment are past the field limit */
    private record State(boolean hasUntypedValues, @Nullable WeakReference<MappedFields> settledCatalog) {}

    /** The segments whose fields are all in {@link #knownFields}. */
    private final Map<SegmentInfo, State> states = new WeakHashMap<>();

    /** The latest catalog that gives no flattened key of a segment a type. */
    private final Map<SegmentInfo, WeakReference<MappedFields>> keyCatalogs = new WeakHashMap<>();

    private DynamicFields knownFields = DynamicFields.EMPTY;
    private volatile boolean foundUnsettledSegment;

    // What the commit recorded, until the first verification.
    private List<SegmentInfo> committedTypedSegments = List.of();
    private long committedFieldsHash;

    boolean hasFoundUnsettledSegment() {
        return foundUnsettledSegment;
    }

    /** Such a segment becomes visible only after the catalog has its fields. */
    synchronized void recordLocalSegment(IndexLeaf segment, boolean mayHaveUntypedValues) {
        states.put(segment.getInfo(), new State(mayHaveUntypedValues, null));
    }

    /** A segment that was built for another copy has unconfirmed fields, so it is verified if it returns. */
    synchronized void forgetSegment(IndexLeaf segment) {
        states.remove(segment.getInfo());
    }

    /** Returns whether every value of {@code segment} is known to be in a field of the catalog. */
    synchronized boolean isTyped(IndexLeaf segment) {
        State state = states.get(segment.getInfo());
        return state != null && !state.hasUntypedValues;
    }

    /** Saves reading {@code segments} after a restart, if the dynamic fields still have {@code fieldsHash}. */
    synchronized void restoreTypedSegments(List<SegmentInfo> segments, long fieldsHash) {
        committedTypedSegments = segments;
        committedFieldsHash = fieldsHash;
    }

    /** Finds the unsettled ones among new local segments, so that they need no search to be indexed again. */
    synchronized void verifyUntypedValues(List<? extends IndexLeaf> segments, MappedFields catalog) {
        for (IndexLeaf segment : segments) {
            State state = states.get(segment.getInfo());
            if (state != null && !(hasSettledValues(segment, state, catalog) && hasSettledKeys(segment, catalog))) {
                foundUnsettledSegment = true;
            }
        }
    }

    /** Returns the result of {@link #verifySegments} if that would read no segment, and else null. */
    synchronized @Nullable ViewFields findTypedFields(ShardIndexState snapshot, MappedFields catalog) {
        boolean isTyped = catalog.getDynamicFields().equals(knownFields);
        for (int index = 0; isTyped && index < snapshot.readers.size(); index++) {
            IndexLeaf segment = snapshot.readers.get(index);
            isTyped = isTyped(segment) && hasVerifiedKeys(segment, catalog);
        }
        foundUnsettledSegment &= !isTyped;
        return isTyped ? new ViewFields(catalog, snapshot.readers, List.of(), List.of(), Set.of(), null) : null;
    }

    /** {@code snapshot} must include the tail, because its result replaces {@link #hasFoundUnsettledSegment}. */
    synchronized ViewFields verifySegments(ShardIndexState snapshot, MappedFields catalog) {
        ViewFields fields = verifySealedSegments(snapshot, catalog);
        foundUnsettledSegment = !fields.unsettledSegments().isEmpty();
        return fields;
    }

    /** Never resets {@link #hasFoundUnsettledSegment}, because a tail outside {@code snapshot} may be unsettled. */
    synchronized ViewFields verifySealedSegments(ShardIndexState snapshot, MappedFields catalog) {
        DynamicFields fields = catalog.getDynamicFields();
        if (!fields.equals(knownFields) && !fields.includes(knownFields)) {
            states.clear();
        }
        knownFields = fields;
        if (!committedTypedSegments.isEmpty() && committedFieldsHash == fields.computeHash()) {
            committedTypedSegments.forEach(info -> states.put(info, new State(false, null)));
        }
        committedTypedSegments = List.of();
        List<IndexLeaf> untypedSegments = new ArrayList<>();
        List<IndexLeaf> unsettledSegments = new ArrayList<>();
        Set<String> unknownNames = new HashSet<>();
        for (IndexLeaf segment : snapshot.readers) {
            State state = states.get(segment.getInfo());
            List<String> names = state == null ? findUnknownNames(segment, catalog) : List.of();
            if (state == null) {
                state = new State(
                        PathDictionary.ofUntypedPaths(List.of(segment)).hasPrefix("")
                                || PathDictionary.ofUndecidedObjects(List.of(segment))
                                        .hasPrefix(""),
                        null);
                if (names.isEmpty()) {
                    states.put(segment.getInfo(), state);
                }
            }
            if (state.hasUntypedValues) {
                untypedSegments.add(segment);
            }
            if (!names.isEmpty() || !hasSettledValues(segment, state, catalog) || !hasSettledKeys(segment, catalog)) {
                unsettledSegments.add(segment);
                unknownNames.addAll(names);
            }
        }
        if (!unsettledSegments.isEmpty()) {
            foundUnsettledSegment = true;
        }
        return new ViewFields(catalog, snapshot.readers, untypedSegments, unsettledSegments, unknownNames, null);
    }

    private boolean hasVerifiedKeys(IndexLeaf segment, MappedFields catalog) {
        if (catalog.listTypedSiblingPaths().isEmpty()) {
            return true;
        }
        WeakReference<MappedFields> verifiedCatalog = keyCatalogs.get(segment.getInfo());
        return verifiedCatalog != null && verifiedCatalog.refersTo(catalog);
    }

    private boolean hasSettledKeys(IndexLeaf segment, MappedFields catalog) {
        if (hasVerifiedKeys(segment, catalog)) {
            return true;
        }
        boolean settled = catalog.listTypedSiblingPaths().stream()
                .noneMatch(PathDictionary.ofFlattenedKeys(List.of(segment))::hasPath);
        if (settled) {
            keyCatalogs.put(segment.getInfo(), new WeakReference<>(catalog));
        }
        return settled;
    }

    private boolean hasSettledValues(IndexLeaf segment, State state, MappedFields catalog) {
        if (!state.hasUntypedValues || (state.settledCatalog != null && state.settledCatalog.refersTo(catalog))) {
            return true;
        }
        PathDictionary paths = PathDictionary.ofUntypedPaths(List.of(segment));
        PathDictionary keys = PathDictionary.ofFlattenedKeys(List.of(segment));
        boolean settled = catalog.isLimitReached()
                ? Stream.concat(
                                catalog.getMapping().getFields().stream(),
                                catalog.getDynamicFields().listVariants().stream())
                        .noneMatch(field -> paths.hasPath(field.name())
                                || (field.isFlattened()
                                        && field.equals(catalog.getMapping().getField(field.name()))
                                        && paths.anyPathMatches(
                                                field.name() + ".",
                                                path -> !catalog.getMapping().isSiblingPath(path)
                                                        || !keys.hasPath(path))))
                : !paths.hasPrefix("");
        DynamicFieldsBuilder fields = new DynamicFieldsBuilder(catalog);
        settled = settled
                && catalog.listUnchangedContainers().stream()
                        .noneMatch(container -> paths.anyPathMatches(
                                container.name() + ".", Mapping.EMPTY.withContainers(List.of(container))::excludesPath))
                && !PathDictionary.ofUndecidedObjects(List.of(segment))
                        .anyPathMatches("", path -> !fields.isPastLimit(path) || fields.excludesContainer(path));
        if (settled) {
            states.put(segment.getInfo(), new State(true, new WeakReference<>(catalog)));
        }
        return settled;
    }

    private static List<String> findUnknownNames(IndexLeaf segment, MappedFields catalog) {
        List<String> names = new ArrayList<>();
        for (FieldInfo info : segment.getFieldInfos()) {
            String name = info.name.substring(0, info.name.lastIndexOf('#'));
            if (!MappedFields.isMetadataName(name)
                    && catalog.collectVariants(name).stream()
                            .map(FieldMapping::getIndexedName)
                            .noneMatch(info.name::equals)) {
                names.add(name);
            }
        }
        return names;
    }
}
