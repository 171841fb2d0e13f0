package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.query.FieldFormat;
import io.seqstore.search.query.JsonFields;
import io.seqstore.search.query.TermPatterns;
import io.seqstore.search.query.ValueFormat;
import io.seqstore.search.query.ValueSource;
import io.seqstore.search.query.ValueType;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** The keys that all aggregations over a field share. */
record FieldOptions(
        String aggregationType,
        String field,
        @Nullable JsonNode missing,
        @Nullable String pattern,
        ZoneId zone) {
    static FieldOptions parse(String aggregationType, JsonFields fields) {
        if (fields.getNode("script") != null) {
            throw JsonFields.createError("[" + aggregationType + "] does not support [script]");
        }
        if (fields.getString("missing", "").length() > TermPatterns.MAX_PATTERN_LENGTH) {
            throw JsonFields.createError(
                    "[missing] exceeds the limit of [" + TermPatterns.MAX_PATTERN_LENGTH + "] characters");
        }
        return new FieldOptions(
                aggregationType,
                fields.requireString("field"),
                fields.getScalar("missing"),
                fields.getString("format"),
                fields.getTimeZone());
    }

    ValueFormat createFormat(FieldFormat fieldFormat) {
        return new ValueFormat(fieldFormat, pattern, zone);
    }

    /** Resolves a field of any type. */
    ValueSource resolveValues(AggregationContext context) {
        ValueType unmappedType = missing == null || !missing.isNumber()
                ? ValueType.STRING
                : missing.isIntegralNumber() ? ValueType.LONG : ValueType.DOUBLE;
        return applyMissing(
                ValueSource.resolve(context.getShard(), field, unmappedType).truncateNanoseconds());
    }

    ValueSource resolveNumbers(AggregationContext context, ValueType unmappedType) {
        return applyMissing(ValueSource.resolveNumeric(context.getShard(), field, unmappedType, aggregationType));
    }

    private ValueSource applyMissing(ValueSource values) {
        values.checkFormat(pattern);
        ValueSource source = missing != null && missing.asDouble() % 1 != 0 ? values.widenIntegers() : values;
        ValueFormat format = source.getType().isFloatingPoint() ? ValueFormat.RAW : createFormat(source.getFormat());
        return missing == null ? source : source.withMissing(format.parseValue(missing, source.getNowMillis()));
    }
}
