package io.seqstore.search.query.sort;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.value.FieldFormat;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Converts the values of one sort key to and from JSON, in the type that the key has for the whole search. */
final class SortValueFormat {
    private final SortKey key;
    private final ValueType type;
    private final ValueFormat format;

    SortValueFormat(SortKey key, FieldFormat fieldFormat) {
        this.key = key;
        this.type = fieldFormat.type();
        this.format = new ValueFormat(fieldFormat, type.isDate() ? key.datePattern() : null, ZoneOffset.UTC);
    }

    /** Writes an element of a hit's {@code sort}. An absent number is shown as the extreme at which it sorts. */
    void writeValue(@Nullable TypedValue value, JsonGenerator generator) throws IOException {
        if (value == null) {
            if (type.isBinary()) {
                generator.writeNull();
            } else if (type.isFloatingPoint()) {
                generator.writeString(getMissingText());
            } else {
                ValueFormat.writeRawValue(getMissingNumber(type), generator);
            }
            return;
        }
        TypedValue cast = value.castIfExact(type);
        if (type.isDate() && key.datePattern() != null) {
            generator.writeString(format.formatValue(cast));
        } else if (type == ValueType.DATE_NANOS && cast.type() != type) {
            generator.writeNumber(cast.toDecimal().movePointRight(6).toBigInteger());
        } else if (type == ValueType.FLOAT) {
            generator.writeNumber((float) cast.toDouble());
        } else {
            ValueFormat.writeRawValue(cast, generator);
        }
    }

    /** Reverses {@link #writeValue}, or throws status 400. */
    @Nullable
    TypedValue parseSearchAfter(JsonNode value, long nowMillis) {
        if (value.isNull() || isMissingValue(JsonFields.requireScalar("search_after", value))) {
            return null;
        }
        if (value.isNumber() && type.isBinary()) {
            throw StoreException.ofIllegalArgument(
                    "[search_after] value [" + value + "] of field [" + key.name() + "] must be a string");
        }
        return value.isNumber()
                        && !value.isIntegralNumber()
                        && !type.isFloatingPoint()
                        && type != ValueType.BOOLEAN
                        && type != ValueType.DATE_NANOS
                ? TypedValue.ofJsonNumber(value)
                : parseValue(value, nowMillis);
    }

    /** Returns the value that replaces an absent one, or null if such documents are first or last. */
    @Nullable
    TypedValue parseMissingOption(long nowMillis) {
        JsonNode value = key.missingValue();
        TypedValue parsed = value == null || isMissingValue(value) ? null : parseValue(value, nowMillis);
        return parsed != null && parsed.type() == type && !type.isBinary() && parsed.equals(getMissingNumber(type))
                ? null
                : parsed;
    }

    /** An integer is a column value, whatever the format of the field. */
    private TypedValue parseValue(JsonNode value, long nowMillis) {
        if (value.isIntegralNumber() && !type.isBinary() && type != ValueType.FLOAT) {
            if (type.isInteger() || type == ValueType.DOUBLE) {
                return TypedValue.ofJsonNumber(value);
            }
            return value.canConvertToLong()
                    ? TypedValue.ofNumber(type, value.asLong())
                    : TypedValue.ofNumber(
                            ValueType.DATE,
                            value.decimalValue()
                                    .movePointLeft(type == ValueType.DATE_NANOS ? 6 : 0)
                                    .longValue());
        }
        TypedValue parsed = format.parseValue(value, nowMillis);
        if (type != ValueType.DATE_NANOS || (parsed.number() != Long.MAX_VALUE && parsed.number() != Long.MIN_VALUE)) {
            return parsed;
        }
        if (key.datePattern() == null) {
            throw StoreException.ofIllegalArgument("sort value [" + value.asText() + "] of field [" + key.name()
                    + "] exceeds the range of [date_nanos]; nanoseconds must be a JSON number");
        }
        // An index in which the field is a date can have any year.
        return new ValueFormat(FieldFormat.ofType(ValueType.DATE), key.datePattern(), ZoneOffset.UTC)
                .parseValue(value, nowMillis);
    }

    private boolean isMissingValue(JsonNode value) {
        if (type.isBinary() || value.isTextual()) {
            return !type.isBinary() && value.asText().equals(getMissingText());
        }
        return !type.isFloatingPoint()
                && (isNumber(value, getMissingNumber(type))
                        || (type != ValueType.UNSIGNED_LONG && isNumber(value, getMissingNumber(ValueType.LONG))));
    }

    /** A client that reads numbers as doubles sends a 64-bit extreme back rounded. */
    private static boolean isNumber(JsonNode value, TypedValue extreme) {
        BigDecimal expected =
                extreme.type() == ValueType.UNSIGNED_LONG ? extreme.toDecimal() : BigDecimal.valueOf(extreme.number());
        boolean isInRange =
                value.isIntegralNumber() && value.decimalValue().abs().compareTo(expected.abs()) <= 0;
        return value.isNumber()
                && (isInRange
                        ? value.decimalValue().compareTo(expected) == 0
                        : value.asDouble() == expected.doubleValue());
    }

    private String getMissingText() {
        return key.isMissingHighest() ? "Infinity" : "-Infinity";
    }

    private TypedValue getMissingNumber(ValueType writerType) {
        long highest = writerType == ValueType.BOOLEAN ? Integer.MAX_VALUE : Long.MAX_VALUE;
        return TypedValue.ofNumber(writerType, key.isMissingHighest() ? highest : ~highest);
    }
}
