package io.seqstore.search.query.field;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.ViewFields;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.value.ValueFormat;
import java.time.ZoneOffset;
import java.util.function.Function;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A range on one variant. Strings beside numbers or dates are not compared as text, which would add false matches. */
public record RangeQuery(QueryContext context, Function<SearchField, RangeBounds> boundsByField, boolean lenient)
        implements VariantQuery {
    /** Up to three bytes of UTF-8, in two copies. */
    private static final long BYTES_PER_BOUND_CHARACTER = 6;

    @Override
    public Query createQuery(SearchField field) {
        RangeBounds bounds = boundsByField.apply(field);
        if (field.getKind().isDate() && field.getMapping().pathKind() == null && hasUnreadableDates(field.getName())) {
            context.getFieldTypes().recordUnreadableDates(field.getName());
        }
        try {
            return field.getKind().isNumeric()
                    ? NumericRange.resolve(context, field, bounds).toQuery(context, field)
                    : new BudgetedTermsQuery(
                            field.newTermRangeQuery(
                                    encodeBound(field, bounds.lower()),
                                    encodeBound(field, bounds.upper()),
                                    bounds.includesLower(),
                                    bounds.includesUpper()),
                            context);
        } catch (StoreException error) {
            throw error.getStatus() == 400 ? new UnknownMatchException(error) : error;
        }
    }

    @Override
    public Query createSecondaryQuery(SearchField field, boolean isTypedOperand) {
        RangeBounds bounds = boundsByField.apply(field);
        if (isTypedOperand) {
            return NumericStringsQuery.matchRange(context, field, bounds);
        }
        if (lenient && !bounds.hasNumberOrDate()) {
            return createQuery(field);
        }
        throw StoreException.ofIllegalArgument("the bounds do not fit the type of field [" + field.getName() + "]");
    }

    private boolean hasUnreadableDates(String name) {
        ViewFields fields = context.getView().getFields();
        return fields.hasIgnoredValues(name)
                || fields.catalog().getVariants(name).stream()
                        .anyMatch(variant -> !variant.kind().isDate());
    }

    private @Nullable BytesRef encodeBound(SearchField field, @Nullable JsonNode bound) {
        if (bound == null) {
            return null;
        }
        context.reserveBytes(BYTES_PER_BOUND_CHARACTER * bound.asText().length());
        return field.getKind() == FieldKind.IP
                ? ValueFormat.ofField(field, null, ZoneOffset.UTC).parseAddress(bound.asText())
                : field.normalizeTerm(bound.asText());
    }
}
