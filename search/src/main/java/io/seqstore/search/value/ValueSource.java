package io.seqstore.search.value;

import io.seqstore.common.StoreException;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.query.QueryContext;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The doc values of a field in one shard. Integer and floating-point variants of a dynamic field read as one column. */
public final class ValueSource {
    final QueryContext context;
    final List<SearchField> variants;
    final @Nullable TypedValue missingValue;
    private final FieldFormat format;

    /** Records what the values depend on, once a segment is read. A shard without matches then assumes nothing. */
    final Runnable assumption;

    private ValueSource(
            QueryContext context,
            List<SearchField> variants,
            FieldFormat format,
            @Nullable TypedValue missingValue,
            Runnable assumption) {
        this.context = context;
        this.variants = variants;
        this.format = format;
        this.missingValue = missingValue;
        this.assumption = assumption;
    }

    /**
     * A field that the shard lacks has no values. Its format is that of other shards, if known, or else {@code unmappedType}.
     * Throws status 400 if the field has no doc values.
     */
    public static ValueSource resolve(QueryContext context, String name, ValueType unmappedType) {
        List<SearchField> allVariants = context.resolveVariants(name);
        FieldTypes types = context.getFieldTypes();
        if (name.equals("_index")) {
            return ofConstant(context, name, context.getIndex().name());
        }
        if (allVariants.isEmpty()) {
            if (MappedFields.isMetadataName(name)) {
                throw StoreException.ofIllegalArgument("[" + name + "] has no doc values");
            }
            return ofUnmappedField(context, name, unmappedType);
        }
        SearchField first = allVariants.getFirst();
        if (!first.getMapping().isAggregatable()) {
            throw createTypeError(
                    first,
                    first.isUntyped()
                            ? "is past [index.mapping.total_fields.limit] or the number of fields that the heap allows, so it cannot be sorted or aggregated; raise the limit or map the field"
                            : first.getMapping().definition().path("fielddata").asBoolean()
                                    ? "has [fielddata], which is not supported for sorting or aggregations; use a keyword field, with a normalizer if needed"
                                    : "has no doc values for sorting or aggregations; use a keyword field instead");
        }
        if (first.isFlattenedKey() && !context.getView().getFields().hasFlattenedKey(first.getName())) {
            // A flattened field resolves every key, and an absent one must not conflict with the type in another index.
            context.getFieldErrors().recordValidUse("sort by " + name);
            return ofUnmappedField(context, name, unmappedType);
        }
        List<SearchField> variants = isNumber(first)
                ? allVariants.stream().filter(ValueSource::isNumber).toList()
                : List.of(first);
        PreviousReleaseValues.Conversion conversion = findConversion(context, first);
        FieldFormat format = variants.size() > 1
                ? FieldFormat.ofType(ValueType.DOUBLE)
                : conversion != null ? FieldFormat.ofType(conversion.type()) : FieldFormat.ofField(first);
        if (variants.stream().allMatch(variant -> variant.getKind().isInteger())) {
            // Bucket keys then show as integers.
            variants.forEach(variant -> types.recordFormat(name, FieldFormat.ofField(variant)));
        } else {
            types.recordFormat(name, format);
        }
        if (variants.size() < allVariants.size()) {
            types.recordIncompleteField(name);
        }
        if (first.getKind().isDate() && context.getView().getFields().hasIgnoredValues(first.getName())) {
            types.recordUnreadableDates(first.getName());
        }
        return new ValueSource(context, variants, format, null, () -> {});
    }

    static PreviousReleaseValues.@Nullable Conversion findConversion(QueryContext context, SearchField variant) {
        PreviousReleaseValues values = context.findPreviousReleaseValues();
        return values == null ? null : values.findConversion(variant);
    }

    /** As {@link #resolve}, but a field without doc values has no values. */
    public static ValueSource resolveIfSortable(QueryContext context, String name, ValueType unmappedType) {
        List<SearchField> variants = context.resolveVariants(name);
        return variants.isEmpty() || variants.getFirst().getMapping().isAggregatable()
                ? resolve(context, name, unmappedType)
                : ofUnmappedField(context, name, unmappedType);
    }

    private static ValueSource ofUnmappedField(QueryContext context, String name, ValueType unmappedType) {
        FieldFormat format = context.getFieldTypes().findFormat(name);
        return new ValueSource(
                context,
                List.of(),
                Objects.requireNonNullElse(format, FieldFormat.ofType(unmappedType)),
                null,
                () -> {});
    }

    /** As {@link #resolve}, but also throws unless the values are numbers, dates or booleans. */
    public static ValueSource resolveNumeric(
            QueryContext context, String name, ValueType unmappedType, String aggregationType) {
        SearchField field = context.resolveVariants(name).stream().findFirst().orElse(null);
        if (name.equals("_index")) {
            throw StoreException.ofIllegalArgument(
                    "[_index] is not supported for aggregation [" + aggregationType + "]");
        }
        if (field != null && field.isFlattenedKey() && !context.hasFlattenedKey(field.getName())) {
            return ofUnmappedField(context, name, unmappedType);
        }
        if (field != null
                && field.getMapping().isAggregatable()
                && !field.getKind().isNumeric()) {
            throw createTypeError(field, "is not supported for aggregation [" + aggregationType + "]");
        }
        return resolve(context, name, unmappedType);
    }

    /** Returns the {@code _ignored} paths that are indexed so far, even if some fields are undecided. */
    public static ValueSource ofIgnoredPaths(QueryContext context) {
        return new ValueSource(
                context,
                List.of(new SearchField(MappedFields.IGNORED)),
                FieldFormat.ofType(ValueType.STRING),
                null,
                () -> {});
    }

    public static ValueSource ofSeqNos(QueryContext context) {
        return new ValueSource(
                context,
                List.of(new SearchField(MappedFields.SEQ_NO)),
                FieldFormat.ofType(ValueType.LONG),
                null,
                () -> {});
    }

    /** Returns a source in which every document has {@code text}. */
    public static ValueSource ofConstant(QueryContext context, String name, String text) {
        FieldFormat format = FieldFormat.ofType(ValueType.STRING);
        context.getFieldTypes().recordFormat(name, format);
        return new ValueSource(
                context, List.of(), format, TypedValue.ofBytes(ValueType.STRING, new BytesRef(text)), () -> {});
    }

    private static boolean isNumber(SearchField field) {
        return field.getMapping().isAggregatable() && field.getKind().isNumber();
    }

    private static StoreException createTypeError(SearchField field, String reason) {
        return StoreException.ofIllegalArgument(
                "Field [" + field.getName() + "] of type [" + field.getMapping().typeName() + "] " + reason);
    }

    /** Refuses a {@code format} that the values would ignore. */
    public void checkFormat(@Nullable String pattern) {
        if (pattern != null && !variants.isEmpty() && (getType().isBinary() || getType() == ValueType.BOOLEAN)) {
            throw createTypeError(variants.getFirst(), "does not support [format]");
        }
    }

    /** Returns a source in which a document without values has {@code value}. */
    public ValueSource withMissing(TypedValue value) {
        return missingValue != null ? this : new ValueSource(context, variants, format, value, assumption);
    }

    /** Returns a source with the unconverted values of one variant. */
    ValueSource selectVariant(SearchField variant) {
        return new ValueSource(context, List.of(variant), FieldFormat.ofField(variant), null, () -> {});
    }

    /** Returns a source that converts its numbers or dates to {@code type}. */
    public ValueSource withType(ValueType type) {
        return new ValueSource(context, variants, format.withType(type), missingValue, assumption);
    }

    /** Returns whether the variants and a whole missing value have several numeric types, which {@link ValueColumn#values} converts to one type. */
    public boolean hasSeveralTypes() {
        return variants.size() > 1
                || (missingValue != null
                        && getType() == ValueType.DOUBLE
                        && missingValue.toDouble() % 1 == 0
                        && !variants.isEmpty()
                        && variants.getFirst().getKind().isInteger());
    }

    /** Returns a source that runs {@code recorder} before it reads a segment. */
    public ValueSource withAssumption(Runnable recorder) {
        return new ValueSource(context, variants, format, missingValue, recorder);
    }

    /** Returns whether this shard can contribute a value. */
    public boolean isMapped() {
        return !variants.isEmpty() || missingValue != null;
    }

    public boolean hasMissingValue() {
        return missingValue != null;
    }

    public ValueType getType() {
        return format.type();
    }

    public FieldFormat getFormat() {
        return format;
    }

    public long getNowMillis() {
        return context.getNowMillis();
    }
}
