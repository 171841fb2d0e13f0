package io.seqstore.search.query.sort;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.query.FieldErrors;
import io.seqstore.search.query.FieldFormat;
import io.seqstore.search.query.JsonFields;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.TypedValue;
import io.seqstore.search.query.ValueFormat;
import io.seqstore.search.query.ValueSource;
import io.seqstore.search.query.ValueType;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of one sort key on one shard to and from JSON. A {@code search_after} value can come from a shard in
 * which the field has another type or none, and every shard must give it the same position in the order.
 */
public final class SortValueFormat {
    final ValueSource source;
    private final SortKey key;
    private final ValueType type;
    private final ValueFormat format;
    private final FieldErrors fieldErrors;

    public SortValueFormat(SortKey key, QueryContext context) {
        this.key = key;
        this.source = ValueSource.resolve(context, key.field(), key.isScore() ? ValueType.FLOAT : key.unmappedType());
        this.type = source.getType();
        this.format = new ValueFormat(source.getFormat(), key.datePattern(), ZoneOffset.UTC);
        this.fieldErrors = context.getFieldErrors();
    }

    /** Writes an element of a hit's {@code sort}. An absent number is shown as the extreme at which it sorts. */
    public void writeValue(@Nullable TypedValue value, JsonGenerator generator) throws IOException {
        if (value == null) {
            if (type.isBinary()) {
                generator.writeNull();
            } else if (!source.isMapped() && type == ValueType.BOOLEAN) {
                // unmapped_type can differ from the field's type, and every type accepts this marker.
                generator.writeNumber(getMissingNumber(ValueType.LONG));
            } else if (type.isFloatingPoint()) {
                generator.writeString(getMissingText());
            } else {
                generator.writeNumber(getMissingNumber(type));
            }
        } else if (value.type().isDate() && key.datePattern() != null) {
            generator.writeString(format.formatValue(value));
        } else if (value.type() == ValueType.FLOAT && !key.widensFloats()) {
            generator.writeNumber((float) value.toDouble());
        } else {
            ValueFormat.writeRawValue(value, generator);
        }
    }

    /** Reverses {@link #writeValue}. A value that no shard with the field can have written is a {@link FieldErrors field error}. */
    @Nullable
    TypedValue parseSearchAfter(JsonNode value) {
        if (value.isNull()) {
            return null;
        }
        JsonFields.requireScalar("search_after", value);
        String subject = "[search_after] value [" + value.asText() + "] of field [" + key.field() + "]";
        String missingUse = subject + " as no value";
        // With a literal missing value, the coordinator corrects unmapped_type; see HitOrder.resolveTypes.
        boolean isTypeKnown =
                source.isMapped() || key.isScore() || (key.allowsUnmapped() && parseMissingOption() != null);
        boolean isMissing = ((value.isIntegralNumber() || (!isTypeKnown && !type.isBinary() && !type.isFloatingPoint()))
                        && isMissingValue(value, ValueType.LONG))
                || (isTypeKnown && isMissingValue(value, type))
                || ((isTypeKnown ? !type.isBinary() : type.isFloatingPoint())
                        && isMissingValue(value, ValueType.DOUBLE));
        if (isMissing) {
            fieldErrors.recordValidUse(missingUse);
            return null;
        }
        // "Infinity" can also be a keyword, and the extreme of a boolean an integer. unmapped_type selects the
        // interpretation, and a shard with the field has to confirm it.
        boolean hasNoValues = !isTypeKnown && parseMissingOption() == null;
        if ((hasNoValues || (!isTypeKnown && !key.allowsUnmapped()))
                && Stream.of(ValueType.values()).anyMatch(other -> isMissingValue(value, other))) {
            boolean isValue = key.allowsUnmapped() && type != ValueType.BOOLEAN && value.isNumber() != type.isBinary();
            fieldErrors.recordError(isValue ? subject : missingUse, createAmbiguityError(subject));
            if (!isValue) {
                return null;
            }
        }
        if (hasNoValues) {
            // All values have the same position relative to this shard's documents.
            return TypedValue.ofNumber(type.isBinary() ? ValueType.LONG : type, 0);
        }
        if (key.unmappedType().isFloatingPoint() && isMissingValue(value, ValueType.DOUBLE)) {
            throw createAmbiguityError(subject);
        }
        if (source.isMapped() && value.isNumber() && type.isBinary()) {
            fieldErrors.recordError(subject, StoreException.ofIllegalArgument(subject + " must be a string"));
        } else if (source.isMapped()) {
            fieldErrors.recordValidUse(subject);
        }
        if (key.widensFloats() && type.isFloatingPoint()) {
            double number =
                    ValueFormat.RAW.parseValue(value, source.getNowMillis()).toDouble();
            return TypedValue.ofDouble((float) number == number ? type : ValueType.DOUBLE, number);
        }
        if (!value.isNumber() || type.isFloatingPoint()) {
            return parseValue(value);
        }
        return parseNumber(value, isTypeKnown && !type.isBinary() ? type : ValueType.LONG);
    }

    private static StoreException createAmbiguityError(String subject) {
        return StoreException.ofIllegalArgument(
                subject + " is ambiguous on a shard without the field; set [unmapped_type] to the field's type");
    }

    /** Returns the value that replaces an absent one, or null if such documents are first or last. */
    @Nullable
    TypedValue parseMissingOption() {
        JsonNode value = key.missingValue();
        if (value == null || (!type.isBinary() && isMissingValue(value, ValueType.LONG))) {
            return null;
        }
        if (value.isNumber() && !source.isMapped() && !key.allowsUnmapped()) {
            return parseNumber(value, ValueType.LONG);
        }
        return value.isIntegralNumber() && (type.isDate() || type == ValueType.BOOLEAN)
                ? parseNumber(value, type)
                : parseValue(value);
    }

    /** An integer is a column value, whatever the format of the field. */
    private static TypedValue parseNumber(JsonNode number, ValueType integerType) {
        return number.isIntegralNumber() && number.canConvertToLong()
                ? TypedValue.ofNumber(integerType, number.asLong())
                : TypedValue.ofDouble(ValueType.DOUBLE, number.asDouble());
    }

    private TypedValue parseValue(JsonNode value) {
        TypedValue parsed = format.parseValue(value, source.getNowMillis());
        if (type == ValueType.DATE_NANOS && parsed.number() == Long.MAX_VALUE) {
            throw StoreException.ofIllegalArgument("sort value [" + value.asText() + "] of field [" + key.field()
                    + "] exceeds the range of [date_nanos]; nanoseconds must be a JSON number");
        }
        if (type == ValueType.DATE && key.datePattern() != null) {
            // A shard with date_nanos can write a time between two milliseconds.
            TypedValue precise = new ValueFormat(
                            new FieldFormat(ValueType.DATE_NANOS, null), key.datePattern(), ZoneOffset.UTC)
                    .parseValue(value, source.getNowMillis());
            return precise.compareTo(parsed) > 0 && (long) precise.toDouble() == parsed.number() ? precise : parsed;
        }
        // A shard with only floats writes the shortest decimal of a float, which is another double.
        return type == ValueType.DOUBLE && source.hasFloatFractions() && parsed.toDouble() % 1 != 0
                ? TypedValue.ofDouble(type, (float) parsed.toDouble())
                : parsed;
    }

    /** A client that reads numbers as doubles sends a 64-bit extreme back rounded. */
    private boolean isMissingValue(JsonNode value, ValueType writerType) {
        if (writerType.isFloatingPoint()) {
            return value.asText().equals(getMissingText());
        }
        long extreme = getMissingNumber(writerType);
        return !writerType.isBinary()
                && value.isNumber()
                && (value.isLong() ? value.asLong() == extreme : value.asDouble() == (double) extreme);
    }

    private String getMissingText() {
        return key.isMissingHighest() ? "Infinity" : "-Infinity";
    }

    private long getMissingNumber(ValueType writerType) {
        long highest = writerType == ValueType.BOOLEAN ? Integer.MAX_VALUE : Long.MAX_VALUE;
        return key.isMissingHighest() ? highest : ~highest;
    }
}
