package io.seqstore.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.aggregation.pipeline.ArithmeticScript;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.DateFormat.Leniency;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.field.TermPatterns;
import io.seqstore.search.value.FieldFormat;
import io.seqstore.search.value.FieldTypes;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The keys that all aggregations over a field share. */
record FieldOptions(
        String aggregationType,
        String field,
        @Nullable JsonNode missing,
        @Nullable String pattern,
        ZoneId zone,
        @Nullable ArithmeticScript script) {
    private static final Set<String> SCRIPTED_TYPES =
            Set.of("min", "max", "sum", "avg", "stats", "extended_stats", "percentiles", "percentile_ranks");

    static FieldOptions parse(String aggregationType, JsonFields fields) {
        JsonNode script = fields.getNode("script");
        if (script != null && (!SCRIPTED_TYPES.contains(aggregationType) || fields.getNode("field") == null)) {
            throw JsonFields.createError("[" + aggregationType + "] does not support [script]"
                    + (SCRIPTED_TYPES.contains(aggregationType) ? " without [field]" : ""));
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
                fields.getTimeZone(),
                script == null ? null : ArithmeticScript.parse(script, List.of("_value")));
    }

    /** Without a {@code format}, the result reads the spellings of dates that a range query on the field reads. */
    ValueFormat createFormat(FieldFormat fieldFormat) {
        Leniency leniency = pattern == null ? Leniency.ofField(field, fieldFormat.datePattern()) : Leniency.NONE;
        return new ValueFormat(fieldFormat, pattern, zone, leniency);
    }

    /** Returns a format that reads the keys of buckets, in which a number of any length is epoch milliseconds. */
    ValueFormat createKeyFormat(FieldFormat fieldFormat) {
        return new ValueFormat(fieldFormat, pattern, zone);
    }

    /** Resolves a field of any type. Nanoseconds become milliseconds, the precision of bucket keys. */
    ValueSource resolveValues(AggregationContext context) {
        ValueSource source = ValueSource.resolve(context.getShard(), field, getTypeOfMissing());
        return applyMissing(
                source,
                source.getType() == ValueType.DATE_NANOS ? ValueType.DATE : source.getType(),
                context.getShard());
    }

    ValueSource resolveNumbers(AggregationContext context, ValueType unmappedType) {
        ValueSource source = ValueSource.resolveNumeric(context.getShard(), field, unmappedType, aggregationType);
        return applyMissing(source, source.getType(), context.getShard());
    }

    /** Returns the format of the merged result of {@link #resolveValues}. */
    ValueFormat resolveFormat(FieldTypes types) {
        FieldFormat format =
                Objects.requireNonNullElse(types.findFormat(field), FieldFormat.ofType(getTypeOfMissing()));
        return createFormat(format.withType(
                format.type() == ValueType.DATE_NANOS ? ValueType.DATE : widenForMissing(format.type())));
    }

    /** Returns the format of the merged result of {@link #resolveNumbers}. */
    ValueFormat resolveFormat(FieldTypes types, ValueType unmappedType) {
        return createFormat(Objects.requireNonNullElse(types.findFormat(field), FieldFormat.ofType(unmappedType)));
    }

    private ValueType getTypeOfMissing() {
        return missing == null || !missing.isNumber()
                ? ValueType.STRING
                : TypedValue.ofJsonNumber(missing).type();
    }

    private ValueType widenForMissing(ValueType type) {
        return type.isInteger() && missing != null && missing.asDouble() % 1 != 0 ? ValueType.DOUBLE : type;
    }

    /** A shard without the field gives {@code missing} the type that the field has on the others. */
    private ValueSource applyMissing(ValueSource values, ValueType type, QueryContext shard) {
        values.checkFormat(pattern);
        ValueSource source = values.withType(widenForMissing(type));
        if (missing == null) {
            return source;
        }
        if (source.hasSeveralTypes()) {
            return source.withMissing(ValueFormat.parseExactNumber(missing));
        }
        if (source.isMapped()) {
            return addMissing(missing, source);
        }
        Runnable assumption = () -> shard.getFieldTypes().assumeFormat(field, values.getFormat());
        try {
            return addMissing(missing, source).withAssumption(assumption);
        } catch (StoreException error) {
            assumption.run();
            shard.getFieldErrors().recordError("[missing] of " + field, error);
            return source;
        }
    }

    private ValueSource addMissing(JsonNode value, ValueSource source) {
        TypedValue parsed = (source.getType().isFloatingPoint() ? ValueFormat.RAW : createFormat(source.getFormat()))
                .parseUnclampedValue(value, source.getNowMillis());
        boolean isOutOfRange = source.getType().isInteger() && parsed.type() != source.getType();
        return (isOutOfRange ? source.withType(source.isMapped() ? ValueType.DOUBLE : parsed.type()) : source)
                .withMissing(parsed);
    }
}
