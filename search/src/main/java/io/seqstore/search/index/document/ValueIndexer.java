package io.seqstore.search.index.document;

import io.seqstore.search.index.document.JsonScalar.ScalarType;
import io.seqstore.search.index.document.PathNode.Role;
import io.seqstore.search.index.document.ValueEncoder.Coercion;
import io.seqstore.search.mapping.DynamicRules;
import io.seqstore.search.mapping.DynamicRules.ValueType;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.KeyedFields;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.NumericStrings;
import io.seqstore.search.mapping.ZoneNames;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Passes each scalar to the field that can hold it, reports the others as ignored, and bounds a document's values. */
final class ValueIndexer {
    // Multi-fields, copy_to, null_value and _ignored multiply a source. These limits bound the memory of one document.
    private static final int MAX_IGNORED_REPORTS = 1000;
    private static final int VALUE_OVERHEAD_BYTES = 8;
    private static final long VALUE_BYTES_PER_SOURCE_BYTE = 6;
    private static final int EXTRA_VALUE_BYTES = 1 << 20;

    /** Stands for an object at {@code @timestamp}. No date format reads it. */
    private static final String OBJECT_TEXT = "{}";

    /** How one type of value is indexed at a dynamic path whose own type cannot hold it. */
    record Fallback(@Nullable ValueEncoder encoder, boolean untyped, boolean isSiblingPastLimit) {
        long estimateExcessBytes() {
            return encoder == null ? 0 : encoder.field.estimateExcessBytes();
        }
    }

    private final DynamicRules rules;
    private final TypeSelector types;
    private final DocumentSink sink;
    private final KeyedSink keyedSink;
    private final ValueEncoder ignoredPaths;
    private final Set<String> lateIgnoredFields = new HashSet<>();
    private final ValueEncoder flattenedPaths;
    private final ValueEncoder untypedPaths;
    private final ValueEncoder undecidedObjects;
    private @Nullable String lastUndecidedObject;

    private @Nullable PathNode lastKeyedNode;
    private int ignoredReportCount;
    private boolean hasTimestampObject;
    private long remainingValueBytes;

    /** Null once {@link #remainingValueBytes} includes the part that depends on it. Few documents need that part. */
    private @Nullable IntSupplier sourceLength;

    /** Returns when the current document was written, in epoch milliseconds. Null if the index estimates no timestamps. */
    private @Nullable LongSupplier writeTimes;

    ValueIndexer(DynamicRules rules, TypeSelector types, DocumentSink sink) {
        this.rules = rules;
        this.types = types;
        this.sink = sink;
        keyedSink = new KeyedSink(sink);
        ignoredPaths = new ValueEncoder(MappedFields.IGNORED, sink);
        flattenedPaths = new ValueEncoder(KeyedFields.FLATTENED_PATHS, sink);
        untypedPaths = new ValueEncoder(KeyedFields.UNTYPED_PATHS, sink);
        undecidedObjects = new ValueEncoder(KeyedFields.UNDECIDED_OBJECTS, sink);
    }

    /** Precedes the first document. */
    void enableTimestampEstimates(LongSupplier writeTimes) {
        this.writeTimes = writeTimes;
    }

    private boolean estimatesValuesOf(ValueEncoder encoder) {
        return writeTimes != null
                && encoder.field.isTimestamp()
                && encoder.field.kind().isDate();
    }

    void startDocument(IntSupplier sourceLength) {
        lastKeyedNode = null;
        lastUndecidedObject = null;
        ignoredReportCount = 0;
        if (!lateIgnoredFields.isEmpty()) {
            lateIgnoredFields.clear();
        }
        hasTimestampObject = false;
        remainingValueBytes = EXTRA_VALUE_BYTES;
        this.sourceLength = sourceLength;
    }

    /** Returns whether no document can reach its limit that passes each of {@code valueCount} values to {@code fieldCount} plain fields. */
    static boolean isWithinAnyLimit(int fieldCount, int valueCount, int sourceBytes) {
        return fieldCount * ((long) VALUE_OVERHEAD_BYTES * valueCount + sourceBytes) <= EXTRA_VALUE_BYTES;
    }

    /** Counts a value that the caller passes to {@code fieldCount} plain fields, unless that needs a look at the limit. */
    boolean tryReserveValues(int fieldCount, int length) {
        long bytes = (long) fieldCount * (VALUE_OVERHEAD_BYTES + length);
        if (bytes > remainingValueBytes) {
            return false;
        }
        remainingValueBytes -= bytes;
        return true;
    }

    /** Returns whether a JSON null at {@code node} indexes nothing, whichever type a later value gives its path. */
    boolean ignoresNull(PathNode node) {
        if (node.encoder == null) {
            return node.role != Role.DYNAMIC
                    || !(node.flattenedPath != null
                            || rules.hasTemplateParameter("null_value")
                            || rules.hasTemplateParameter("copy_to")
                            || types.hasLaterMapping(node.path));
        }
        List<ValueEncoder> encoders = node.listPlainEncoders();
        return encoders != null && encoders.stream().allMatch(encoder -> encoder.field.getNullValue() == null);
    }

    void finishDocument() {
        keyedSink.flushTexts();
    }

    boolean isDocumentFull() {
        return remainingValueBytes < 0;
    }

    void assignField(PathNode node, FieldMapping field) {
        node.encoder = node.role == Role.DYNAMIC
                ? createEncoder(
                        node,
                        field.isTimestamp() ? rules.addDateFormats(field.asDynamic()) : field.asDynamic(),
                        sink,
                        Coercion.LOSSLESS)
                : createEncoder(
                        node,
                        field,
                        node.role == Role.FLATTENED_KEY ? keyedSink : sink,
                        node.role == Role.EXPLICIT ? Coercion.EXPLICIT : Coercion.DYNAMIC);
        node.copyTargets = field.getCopyTargets().toArray(String[]::new);
    }

    void indexValue(PathNode node, JsonScalar value) {
        // Nothing records a null, so a copy that indexed it before the later mapping could not apply its null_value.
        if (value.type == ScalarType.NULL
                && node.role == Role.DYNAMIC
                && types.hasLaterMapping(node.path)
                && detectType(node, value) == null) {
            return;
        }
        ValueEncoder encoder = node.encoder;
        if (encoder == null || !encodeWithMultiFields(encoder, value)) {
            indexOtherValue(node, value);
        } else if (node.role == Role.FLATTENED_KEY
                && (value.type != ScalarType.NULL || encoder.field.getNullValue() != null)) {
            recordPath(node, flattenedPaths);
        }
    }

    /** Has the document indexed again once the object is decided or excluded. */
    void recordUndecidedObject(String path) {
        if (!path.equals(lastUndecidedObject)) {
            lastUndecidedObject = path;
            encodeWithinLimit(undecidedObjects, JsonScalar.ofString(path));
        }
    }

    void reportIgnored(String path) {
        reportIgnored(path, /* isField= */ path.equals(FieldMapping.TIMESTAMP_NAME));
    }

    /** ES|QL takes the reports of a field as complete, and the mapping bounds their number, so one is made even past the limit. */
    private void reportIgnored(String path, boolean isField) {
        if (ignoredReportCount++ < MAX_IGNORED_REPORTS || (isField && lateIgnoredFields.add(path))) {
            ignoredPaths.encodeValue(
                    JsonScalar.ofString(PathResolver.truncatePath(path, PathResolver.MAX_PATH_LENGTH)));
        }
    }

    /** Handles the first value of a dynamic path, and values that the type of a path cannot hold. */
    private void indexOtherValue(PathNode node, JsonScalar value) {
        if (node.role == Role.DYNAMIC && node.encoder == null && assignDynamicType(node, value)) {
            indexValue(node, value);
            return;
        }
        ValueEncoder encoder = node.encoder;
        // A keyword refuses only what its mapping excludes, and the timestamp has no variants.
        boolean hasFallback = node.role == Role.DYNAMIC
                && (encoder == null || (encoder.field.kind() != FieldKind.KEYWORD && !encoder.field.isTimestamp()));
        if (node.role == Role.SKIPPED
                || (hasFallback && indexUnderOwnType(node, value))
                || value.type == ScalarType.NULL) {
            return;
        }
        if (!indexEstimate(node, value)) {
            reportIgnored(node.ignoredPath, /* isField= */ encoder != null);
        }
        if (encoder != null) {
            indexMultiFields(encoder, value);
        } else {
            indexIgnoredUntypedValue(node, value);
        }
    }

    /** Indexes the most likely time if {@code node} is the timestamp. Returns whether {@code value} is then as good as read. */
    private boolean indexEstimate(PathNode node, JsonScalar value) {
        Fallback untyped = node.encoder == null ? node.fallbacks.get(ValueType.STRING) : null;
        ValueEncoder encoder = untyped == null ? node.encoder : untyped.encoder;
        return encoder != null
                && estimatesValuesOf(encoder)
                && encoder.encodeEstimate(
                        value,
                        Instant.ofEpochMilli(Objects.requireNonNull(writeTimes).getAsLong()));
    }

    /** Gives the document the time of its write, once for all objects at {@code node}. The caller reports an object that a mapping refuses. */
    void indexTimestampObject(PathNode node) {
        if (writeTimes == null || hasTimestampObject) {
            return;
        }
        hasTimestampObject = true;
        JsonScalar value = JsonScalar.ofString(OBJECT_TEXT);
        if (node.role == Role.DYNAMIC) {
            if (node.encoder == null && !assignDynamicType(node, value)) {
                indexAsType(node, ValueType.STRING, value);
            }
            reportIgnored(node.path);
        }
        indexEstimate(node, value);
    }

    /** As at a typed path, the multi-fields and copy_to targets receive a value that their field refuses. */
    private void indexIgnoredUntypedValue(PathNode node, JsonScalar value) {
        Fallback fallback = node.fallbacks.get(ValueType.STRING);
        if (fallback == null || !fallback.untyped || fallback.encoder == null) {
            return;
        }
        indexMultiFields(fallback.encoder, value);
        node.copyTargets = fallback.encoder.field.getCopyTargets().toArray(String[]::new);
    }

    private boolean assignDynamicType(PathNode node, JsonScalar value) {
        if (!node.fallbacks.isEmpty()) {
            return false;
        }
        FieldMapping field = types.findType(node.path);
        if (field == null) {
            // Only the proposal differs from that of a string, so all releases index the value alike under the decided
            // type.
            ValueType valueType = value.isNonFiniteDouble() ? ValueType.DOUBLE : detectType(node, value);
            FieldMapping proposed = valueType == null ? null : createField(node, valueType);
            field = proposed != null && types.proposeField(proposed) ? proposed : null;
        }
        if (field != null) {
            assignField(node, field);
        }
        return field != null;
    }

    /** Returns null for a JSON null, unless a dynamic template gives it a {@code null_value}. */
    private @Nullable ValueType detectType(PathNode node, JsonScalar value) {
        return switch (value.type) {
            case INTEGER -> ValueType.LONG;
            case DECIMAL -> types.detectNumberType(value.getText());
            case BOOLEAN -> ValueType.BOOLEAN;
            case STRING -> rules.detectType(value.getText());
            case NULL ->
                !rules.hasTemplateParameter("null_value")
                        ? null
                        : rules.listValueTypes().stream()
                                .filter(type ->
                                        rules.createField(node.path, type).getNullValue() != null)
                                .findFirst()
                                .orElse(null);
        };
    }

    /** A value that its own type cannot hold either, such as 1e999, is indexed as a string. */
    private boolean indexUnderOwnType(PathNode node, JsonScalar value) {
        ValueType ownType = isNumericString(node, value)
                ? types.detectNumberType(value.getText().trim().replaceFirst("^\\+", ""))
                : detectType(node, value);
        return ownType != null
                && (indexAsType(node, ownType, value)
                        || (value.type != ScalarType.NULL && indexAsType(node, ValueType.STRING, value)));
    }

    /** Returns whether {@code value} is a string that the type of its path reads as a number. */
    private static boolean isNumericString(PathNode node, JsonScalar value) {
        return value.type == ScalarType.STRING
                && node.encoder != null
                && node.encoder.field.kind().isNumber()
                && node.encoder.field.isCoercing()
                && NumericStrings.isDecimal(value.getText());
    }

    private boolean indexAsType(PathNode node, ValueType valueType, JsonScalar value) {
        Fallback fallback = node.fallbacks.computeIfAbsent(valueType, _ -> createFallback(node, valueType));
        if (fallback.untyped && !node.hiddenByNesting) {
            if (fallback.isSiblingPastLimit && !node.equals(lastKeyedNode)) {
                // TypeVerifier tells it by this term from a key that was indexed before its flattened field existed.
                encodeWithinLimit(flattenedPaths, node.getPathValue());
            }
            recordPath(node, untypedPaths);
            if (fallback.encoder != null && fallback.encoder.field.isContainer()) {
                recordUndecidedObject(node.path);
            }
        }
        if (fallback.encoder == null) {
            return false;
        }
        if (!encodeWithMultiFields(fallback.encoder, value)) {
            // The number becomes a string, which queries compare as a number only if the path has a numeric kind.
            if (fallback.untyped
                    && !node.hiddenByNesting
                    && (valueType.equals(ValueType.LONG) || valueType.equals(ValueType.DOUBLE))
                    && fallback.encoder.field.kind().isNumber()) {
                keyedSink.recordKind(fallback.encoder.field);
            }
            return false;
        }
        if (node.encoder == null) {
            node.copyTargets = fallback.encoder.field.getCopyTargets().toArray(String[]::new);
        }
        return true;
    }

    private FieldMapping createField(PathNode node, ValueType valueType) {
        if (node.undecidedContainer != null && node.undecidedContainer.isFlattened()) {
            return MappedFields.createKeyField(node.undecidedContainer, node.path);
        }
        FieldMapping field = rules.createField(node.path, valueType);
        return field.isContainer() && node.encoder == null && types.excludesContainer(node.path)
                ? Mapping.EMPTY.getDynamicRules().createField(node.path, valueType)
                : field;
    }

    private Fallback createFallback(PathNode node, ValueType valueType) {
        FieldMapping field = createField(node, valueType);
        FieldMapping widened = rules.widenField(field, valueType);
        FieldMapping variant = types.findVariant(node.path, widened.kind());
        if (variant != null
                || (node.encoder != null && types.proposeField(field.kind() == widened.kind() ? field : widened))) {
            FieldMapping target = variant != null ? rules.widenField(variant, valueType) : widened;
            FieldMapping indexed = target.asVariantOf(Objects.requireNonNull(types.findType(node.path)))
                    .asDynamic();
            // If a dynamic template gives fractions an integer type, this encoder truncates them.
            return new Fallback(createEncoder(node, indexed, sink, Coercion.DYNAMIC), false, false);
        }
        return types.selectUntyped(node.path)
                ? new Fallback(
                        createEncoder(node, widened.asDynamic(), keyedSink, Coercion.DYNAMIC),
                        true,
                        types.isSiblingPastLimit(node.path))
                : new Fallback(null, false, false);
    }

    private ValueEncoder createEncoder(PathNode node, FieldMapping field, DocumentSink target, Coercion coercion) {
        ValueEncoder encoder = new ValueEncoder(field, node.hiddenByNesting ? null : target, coercion);
        encoder.declareSourcePath(target, node.hasPlainPath && !node.hasUnindexedSpelling ? node.path : null);
        if (estimatesValuesOf(encoder)) {
            encoder.setZoneNames(ZoneNames.UNAMBIGUOUS);
        }
        return encoder;
    }

    /** The values of an array are consecutive, so a long path is counted once. */
    private void recordPath(PathNode node, ValueEncoder paths) {
        if (!node.equals(lastKeyedNode) && !node.hiddenByNesting) {
            lastKeyedNode = node;
            encodeWithinLimit(paths, node.getPathValue());
        }
    }

    private boolean encodeWithMultiFields(ValueEncoder encoder, JsonScalar value) {
        if (!encodeWithinLimit(encoder, value)) {
            return false;
        }
        indexMultiFields(encoder, value);
        return true;
    }

    /** Past the document's limit, values are dropped, and {@code _ignored} names {@code _source}. */
    private boolean encodeWithinLimit(ValueEncoder encoder, JsonScalar value) {
        long previousBytes = remainingValueBytes;
        remainingValueBytes -= VALUE_OVERHEAD_BYTES + encoder.measureValue(value, previousBytes);
        if (remainingValueBytes >= 0) {
            return encoder.encodeValue(value);
        }
        if (sourceLength != null) {
            remainingValueBytes = previousBytes + VALUE_BYTES_PER_SOURCE_BYTE * sourceLength.getAsInt();
            sourceLength = null;
            return encodeWithinLimit(encoder, value);
        }
        // The field no longer has every scalar of its path.
        sink.declareSourcePath(encoder.field, null);
        return previousBytes < 0 || ignoredPaths.encodeValue(JsonScalar.ofString("_source"));
    }

    private void indexMultiFields(ValueEncoder parent, JsonScalar value) {
        for (ValueEncoder multiField : parent.multiFields) {
            if (!encodeWithinLimit(multiField, value)) {
                reportIgnored(multiField.field.name(), /* isField= */ true);
            }
            indexMultiFields(multiField, value);
        }
    }
}
