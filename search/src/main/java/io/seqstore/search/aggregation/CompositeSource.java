package io.seqstore.search.aggregation;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.value.FieldFormat;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueFormat;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One element of a composite key, in which null stands for a document without a value.
 *
 * @param scale null for a {@code terms} source
 */
record CompositeSource(
        String name,
        FieldOptions options,
        @Nullable HistogramScale scale,
        boolean descending,
        boolean includesMissing,
        boolean missingFirst) {
    static CompositeSource parse(JsonNode definition) {
        Map.Entry<String, JsonNode> named = JsonFields.getOnlyEntry("sources", definition);
        Map.Entry<String, JsonNode> typed = JsonFields.getOnlyEntry(named.getKey(), named.getValue());
        String type = typed.getKey();
        JsonFields fields = new JsonFields(type, typed.getValue());
        fields.rejectKeys(
                type.equals("date_histogram") ? List.of("missing") : List.of("missing", "format", "time_zone"));
        HistogramScale scale = switch (type) {
            case "terms" -> null;
            case "histogram" -> HistogramScale.parseNumeric(fields);
            case "date_histogram" -> HistogramScale.parseDate(fields);
            default -> throw JsonFields.createError("[composite] does not support source type [" + type + "]");
        };
        boolean descending = fields.getChoice("order", "asc", "desc").equals("desc");
        String missingOrder = fields.getChoice("missing_order", "default", "first", "last");
        CompositeSource source = new CompositeSource(
                named.getKey(),
                FieldOptions.parse(type, fields),
                scale,
                descending,
                fields.getBoolean("missing_bucket", false),
                missingOrder.equals("default") ? !descending : missingOrder.equals("first"));
        fields.rejectUnreadKeys();
        return source;
    }

    ValueSource resolveValues(AggregationContext context) {
        return scale == null ? options.resolveValues(context) : options.resolveNumbers(context, scale.getKeyType());
    }

    TypedValue toKey(ValueType type, long encodedValue) {

        return scale == null
                ? TypedValue.ofNumber(type, encodedValue)
                : TypedValue.ofNumber(scale.getKeyType(), scale.getKey(type, encodedValue));
    }

    int compareValues(@Nullable TypedValue left, @Nullable TypedValue right) {
        return TypedValue.compareOptional(left, right, descending, missingFirst);
    }

    void renderValue(@Nullable TypedValue value, RenderContext context) throws IOException {
        // Addresses and keywords have different orders, and [after] does not tell which one a string is.
        if (context.fieldTypes.hasType(options.field(), ValueType.IP)
                && context.fieldTypes.hasType(options.field(), ValueType.STRING)) {
            throw StoreException.ofIllegalArgument("[composite] cannot page field [" + options.field()
                    + "], which has the types [ip] and [keyword] across indices");
        }
        JsonGenerator generator = context.generator;
        generator.writeFieldName(name);
        if (value == null) {
            generator.writeNull();
        } else if (value.type() == ValueType.BOOLEAN) {
            generator.writeBoolean(value.number() != 0);
        } else if (options.pattern() != null) {
            generator.writeString(createFormat(value.type()).formatValue(value));
        } else {
            ValueType type = scale != null
                    ? value.type()
                    : options.resolveFormat(context.fieldTypes).getType();
            ValueFormat.writeRawValue(value.castToKeyType(type), generator);
        }
    }

    /** Reverses {@link #renderValue}, also for a value from an index in which the field has another type. */
    @Nullable
    TypedValue parseValue(JsonNode value, ValueSource values) {
        if (value.isNull()) {
            return null;
        }
        ValueType type =
                scale != null ? scale.getKeyType() : values.getType() == ValueType.IP ? ValueType.IP : ValueType.STRING;
        if (value.isNumber() && options.pattern() == null) {
            return TypedValue.ofJsonNumber(value);
        }
        if (value.isBoolean() && options.pattern() == null) {
            type = ValueType.BOOLEAN;
        }
        return createFormat(type).parseValue(JsonFields.requireScalar(name, value), values.getNowMillis());
    }

    private ValueFormat createFormat(ValueType type) {
        return options.createKeyFormat(FieldFormat.ofType(type));
    }
}
