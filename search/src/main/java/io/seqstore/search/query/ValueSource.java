package io.seqstore.search.query;

import io.seqstore.common.StoreException;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.FieldKind;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The doc values of a field in one shard. Integer and floating-point variants of a dynamic field read as one column. */
public final class ValueSource {
    final QueryContext context;
    final List<SearchField> variants;
    final @Nullable TypedValue missingValue;
    private final FieldFormat format;

    private ValueSource(
            QueryContext context, List<SearchField> variants, FieldFormat format, @Nullable TypedValue missingValue) {
        this.context = context;
        this.variants = variants;
        this.format = format;
        this.missingValue = missingValue;
    }

    /** A field that the shard lacks has no values and has {@code unmappedType}. */
    public static ValueSource resolve(QueryContext context, String name, ValueType unmappedType) {
        return resolve(context, name, unmappedType, null);
    }

    private static ValueSource resolve(
            QueryContext context, String name, ValueType unmappedType, @Nullable String numericAggregation) {
        List<SearchField> allVariants = context.getView().getFieldVariants(name);
        if (allVariants.isEmpty() && FieldCatalog.isMetadataName(name)) {
            if (!name.equals("_index") || numericAggregation != null) {
                throw StoreException.ofIllegalArgument("sorting and aggregating on [" + name + "] is not supported");
            }
            return new ValueSource(
                    context,
                    List.of(),
                    new FieldFormat(ValueType.STRING, null),
                    TypedValue.ofBytes(
                            ValueType.STRING, new BytesRef(context.getIndex().name())));
        }
        List<SearchField> variants = allVariants.stream()
                .filter(field -> field.getMapping().isAggregatable()
                        && (numericAggregation == null || field.getKind().isNumeric()))
                .toList();
        String use = (numericAggregation == null ? "values of " : "numbers of ") + name;
        if (variants.isEmpty()) {
            if (!allVariants.isEmpty()) {
                context.reportTypeError(
                        allVariants.getFirst(), use, createTypeError(allVariants.getFirst(), numericAggregation));
            }
            return new ValueSource(context, variants, new FieldFormat(unmappedType, null), null);
        }
        context.getFieldErrors().recordValidUse(use);
        List<SearchField> numbers = variants.stream()
                .filter(field ->
                        field.getKind() == FieldKind.LONG || field.getKind().isFloatingPoint())
                .toList();
        return numbers.size() > 1
                ? new ValueSource(context, numbers, new FieldFormat(ValueType.DOUBLE, null), null)
                : new ValueSource(context, variants.subList(0, 1), FieldFormat.ofField(variants.getFirst()), null);
    }

    public static ValueSource resolveNumeric(
            QueryContext context, String name, ValueType unmappedType, String aggregationType) {
        return resolve(context, name, unmappedType, aggregationType);
    }

    private static StoreException createTypeError(SearchField field, @Nullable String aggregationType) {
        if (field.isUntyped()) {
            return StoreException.ofIllegalArgument("Field [" + field.getName()
                    + "] is past [index.mapping.total_fields.limit], so it has no type for sorting or aggregations;"
                    + " raise the limit or map the field");
        }
        return StoreException.ofIllegalArgument(
                "Field [" + field.getName() + "] of type [" + field.getMapping().typeName() + "] "
                        + (field.getMapping().isAggregatable()
                                ? "is not supported for aggregation [" + aggregationType + "]"
                                : "has no doc values for sorting or aggregations; use a keyword field instead"));
    }

    /** Refuses a {@code format} that the values would ignore. */
    public void checkFormat(@Nullable String pattern) {
        if (pattern != null && !variants.isEmpty()) {
            context.checkFormat(variants.getFirst(), !getType().isBinary() && getType() != ValueType.BOOLEAN);
        }
    }

    /** Returns a source in which a document without values has {@code value}. */
    public ValueSource withMissing(TypedValue value) {
        return missingValue != null ? this : new ValueSource(context, variants, format, value);
    }

    /** Returns a source that reads an integer field as floating-point numbers. Other types are unchanged. */
    public ValueSource widenIntegers() {
        return getType() == ValueType.LONG
                ? new ValueSource(context, variants, new FieldFormat(ValueType.DOUBLE, null), null)
                : this;
    }

    /** Returns a source that reads nanoseconds as milliseconds, the precision of bucket keys. Other types are unchanged. */
    public ValueSource truncateNanoseconds() {
        return getType() == ValueType.DATE_NANOS
                ? new ValueSource(
                        context, variants, new FieldFormat(ValueType.DATE, format.datePattern(), format.locale()), null)
                : this;
    }

    /** Returns whether the values that have a fraction are floats. */
    public boolean hasFloatFractions() {
        return variants.stream()
                .map(SearchField::getKind)
                .filter(FieldKind::isFloatingPoint)
                .toList()
                .equals(List.of(FieldKind.FLOAT));
    }

    /** Returns whether this shard can contribute a value. */
    public boolean isMapped() {
        return !variants.isEmpty() || missingValue != null;
    }

    public ValueType getType() {
        return format.type();
    }

    public FieldFormat getFormat() {
        return format;
    }

    public @Nullable FieldFormat getResultFormat() {
        return isMapped() ? format : null;
    }

    public long getNowMillis() {
        return context.getNowMillis();
    }
}
