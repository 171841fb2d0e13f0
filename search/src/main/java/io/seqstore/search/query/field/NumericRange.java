package io.seqstore.search.query.field;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.query.Queries;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.value.ValueFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.NumericUtils;

/** An inclusive range of a numeric field's column values. It is empty if {@code lower} exceeds {@code upper}. */
record NumericRange(long lower, long upper) {
    private static final NumericRange EMPTY = new NumericRange(0, -1);

    static NumericRange resolve(QueryContext context, SearchField field, RangeBounds bounds) {
        return resolve(context.getView().getCatalog(), context.getNowMillis(), field, bounds);
    }

    static NumericRange resolve(MappedFields catalog, long nowMillis, SearchField field, RangeBounds bounds) {
        ValueFormat format = field.getKind().isDate() && bounds.datePattern() != null
                ? ValueFormat.ofField(field, bounds.datePattern(), bounds.zone())
                : ValueFormat.ofInput(field, catalog, bounds.zone());
        BigDecimal lower = BigDecimal.valueOf(Long.MIN_VALUE);
        BigDecimal upper = BigDecimal.valueOf(Long.MAX_VALUE);
        if (bounds.lower() != null) {
            BigDecimal bound = encodeBound(field, format, bounds.lower(), nowMillis, !bounds.includesLower());
            lower = lower.max(
                    bounds.includesLower()
                            ? bound.setScale(0, RoundingMode.CEILING)
                            : bound.setScale(0, RoundingMode.FLOOR).add(BigDecimal.ONE));
        }
        if (bounds.upper() != null) {
            BigDecimal bound = encodeBound(field, format, bounds.upper(), nowMillis, bounds.includesUpper());
            upper = upper.min(
                    bounds.includesUpper()
                            ? bound.setScale(0, RoundingMode.FLOOR)
                            : bound.setScale(0, RoundingMode.CEILING).subtract(BigDecimal.ONE));
        }
        return lower.compareTo(upper) > 0 ? EMPTY : new NumericRange(lower.longValue(), upper.longValue());
    }

    /** The result can lie between two column values, or outside their range. */
    private static BigDecimal encodeBound(
            SearchField field, ValueFormat format, JsonNode bound, long nowMillis, boolean roundUp) {
        String text = bound.asText();
        return switch (field.getKind()) {
            case LONG, UNSIGNED_LONG ->
                format.parseDecimal(text).subtract(format.getType().getOrigin());
            case DATE, DATE_NANOS -> {
                // On a path of another type, a number is an instant as those of other lengths are, and not a year.
                boolean isNumber = (field.getMapping().pathKind() != null || (field.isUntyped() && bound.isNumber()))
                        && text.matches("-?\\d{4}");
                yield BigDecimal.valueOf(
                        (isNumber ? ValueFormat.ofField(field, "epoch_millis", ZoneOffset.UTC) : format)
                                .parseDate(text, nowMillis, roundUp));
            }
            case DOUBLE, FLOAT ->
                BigDecimal.valueOf(
                        NumericUtils.doubleToSortableLong(field.getMapping().roundValue(format.parseDouble(text))));
            default -> BigDecimal.valueOf(format.parseValue(bound, nowMillis).number());
        };
    }

    /** Returns a query that matches nothing if no segment overlaps the range, so that the shard can be skipped. */
    Query toQuery(QueryContext context, SearchField field) {
        if (lower > upper) {
            return Queries.NONE;
        }
        Query query = field.newLongRangeQuery(lower, upper);
        if (field.isUntyped()) {
            return query;
        }
        try {
            for (LeafReaderContext segment :
                    context.getSearcher().getLeafContexts().reversed()) {
                DocValuesSkipper skipper = field.getSkipper(segment.reader());
                if (skipper != null && skipper.minValue() <= upper && skipper.maxValue() >= lower) {
                    return query;
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Queries.NONE;
    }
}
