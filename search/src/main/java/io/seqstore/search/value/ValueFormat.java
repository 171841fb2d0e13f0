package io.seqstore.search.value;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.DateFormat;
import io.seqstore.search.mapping.IpAddresses;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.NumericStrings;
import io.seqstore.search.mapping.PatternLimits;
import io.seqstore.search.query.field.TermPatterns;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Converts between a field's values and their form in requests and responses. Not thread-safe if it has a number pattern. */
public final class ValueFormat {
    public static final ValueFormat RAW = new ValueFormat(FieldFormat.ofType(ValueType.DOUBLE), null, ZoneOffset.UTC);

    /** The exponent is bounded because rounding a decimal takes time in proportion to it. */
    private static final BigDecimal MIN_LONG = BigDecimal.valueOf(Long.MIN_VALUE);

    private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);

    private final ValueType type;
    private final ZoneId zone;
    private final DateFormat dateFormat;
    private final @Nullable DecimalFormat numberFormat;

    /** @param pattern a date or number pattern that replaces the field's own */
    public ValueFormat(FieldFormat field, @Nullable String pattern, ZoneId zone) {
        this(field, pattern, zone, DateFormat.Leniency.NONE);
    }

    public ValueFormat(FieldFormat field, @Nullable String pattern, ZoneId zone, DateFormat.Leniency leniency) {
        this.type = field.type();
        this.zone = zone;
        String datePattern = pattern != null ? pattern : field.datePattern();
        if (type.isDate() && datePattern != null) {
            PatternLimits.checkDateFormat(datePattern);
            this.dateFormat = DateFormat.forPattern(datePattern, field.locale()).withLeniency(leniency);
        } else {
            this.dateFormat = DateFormat.DEFAULT;
        }
        this.numberFormat =
                pattern != null && (type.isInteger() || type.isFloatingPoint()) ? compileNumberPattern(pattern) : null;
    }

    public static ValueFormat ofField(SearchField field, @Nullable String pattern, ZoneId zone) {
        return new ValueFormat(FieldFormat.ofField(field), pattern, zone);
    }

    /** Returns a format that reads every date that {@code field} takes in a document. */
    public static ValueFormat ofInput(SearchField field, MappedFields catalog, ZoneId zone) {
        return new ValueFormat(
                FieldFormat.ofField(field),
                field.getKind().isDate() ? catalog.getInputDatePattern(field.getMapping()) : null,
                zone,
                field.getDateFormat().getLeniency());
    }

    private static DecimalFormat compileNumberPattern(String pattern) {
        if (pattern.length() > TermPatterns.MAX_PATTERN_LENGTH) {
            throw StoreException.ofIllegalArgument(
                    "[format] exceeds the limit of [" + TermPatterns.MAX_PATTERN_LENGTH + "] characters");
        }
        try {
            return new DecimalFormat(pattern, DecimalFormatSymbols.getInstance(Locale.ROOT));
        } catch (IllegalArgumentException e) {
            throw new StoreException(
                    400, "illegal_argument_exception", "invalid number [format] value [" + pattern + "]", e);
        }
    }

    public ValueType getType() {
        return type;
    }

    /** Returns whether responses show a formatted string beside the numeric value. */
    public boolean hasTextForm() {
        return type.isDate() || type == ValueType.BOOLEAN || numberFormat != null;
    }

    /** Formats the output of {@link ValueType#toDouble}. */
    public String formatDouble(double value) {
        boolean isWhole = type.isDate() || type == ValueType.BOOLEAN;
        return formatValue(
                isWhole
                        ? TypedValue.ofNumber(type.isDate() ? ValueType.DATE : type, (long) value)
                        : TypedValue.ofDouble(ValueType.DOUBLE, value));
    }

    public String formatValue(TypedValue value) {
        return switch (value.type()) {
            case LONG, UNSIGNED_LONG ->
                numberFormat == null ? value.toDecimal().toString() : numberFormat.format(value.toDecimal());
            case DOUBLE, FLOAT ->
                numberFormat == null ? Double.toString(value.toDouble()) : numberFormat.format(value.toDouble());
            case DATE -> dateFormat.format(Instant.ofEpochMilli(value.number()), zone);
            case DATE_NANOS -> dateFormat.format(Instant.EPOCH.plusNanos(value.number()), zone);
            case BOOLEAN -> Boolean.toString(value.number() != 0);
            case STRING -> value.bytes().utf8ToString();
            case IP -> IpAddresses.formatAddress(value.bytes());
        };
    }

    /** Writes booleans as 0 or 1 and dates as their column values. */
    public static void writeRawValue(TypedValue value, JsonGenerator generator) throws IOException {
        switch (value.type()) {
            case LONG, DATE, DATE_NANOS, BOOLEAN -> generator.writeNumber(value.number());
            case UNSIGNED_LONG -> generator.writeNumber(value.toDecimal().toBigInteger());
            case DOUBLE, FLOAT -> generator.writeNumber(value.toDouble());
            case STRING, IP -> generator.writeString(RAW.formatValue(value));
        }
    }

    /** Throws a status 400 error unless {@code value} fits the type. An integer field drops a fraction. */
    public TypedValue parseValue(JsonNode value, long nowMillis) {
        String text = value.asText();
        return switch (type) {
            case LONG, UNSIGNED_LONG ->
                TypedValue.ofNumber(
                        type,
                        clampToLong(parseDecimal(text)
                                .setScale(0, RoundingMode.DOWN)
                                .subtract(type.getOrigin())));
            case DOUBLE -> TypedValue.ofDouble(type, parseDouble(text));
            case FLOAT -> TypedValue.ofDouble(type, (float) parseDouble(text));
            case DATE, DATE_NANOS -> TypedValue.ofNumber(type, parseDate(text, nowMillis, false));
            case BOOLEAN ->
                switch (text) {
                    case "true" -> TypedValue.ofNumber(type, 1);
                    case "false" -> TypedValue.ofNumber(type, 0);
                    default -> throw createParseError(text, null);
                };
            case STRING -> TypedValue.ofBytes(type, new BytesRef(text));
            case IP -> TypedValue.ofBytes(type, parseAddress(text));
        };
    }

    /** As {@link #parseValue}, but a number outside the range of an integer type keeps its value, in another type. */
    public TypedValue parseUnclampedValue(JsonNode value, long nowMillis) {
        TypedValue parsed = parseValue(value, nowMillis);
        return type.isInteger()
                        && (parsed.number() == Long.MIN_VALUE || parsed.number() == Long.MAX_VALUE)
                        && Math.abs(value.asDouble()) >= 1
                ? parseExactNumber(value).castIfExact(type)
                : parsed;
    }

    /** Parses a value of a field with several numeric types: an integer of up to 64 bits, or else a double. */
    public static TypedValue parseExactNumber(JsonNode value) {
        String text = RAW.requireDecimal(value.asText());
        return text.matches("[-+]?\\d+")
                ? TypedValue.ofJsonNumber(BigIntegerNode.valueOf(new BigInteger(text)))
                : TypedValue.ofDouble(ValueType.DOUBLE, RAW.parseDouble(text));
    }

    /** Parses a bound of a range or histogram, on the scale of {@link ValueType#toDouble}. */
    public double parseBound(@Nullable JsonNode bound, long nowMillis, double defaultValue) {
        if (bound == null || bound.isNumber()) {
            return bound == null ? defaultValue : bound.asDouble();
        }
        return type.isDate() ? parseValue(bound, nowMillis).toDouble() : parseDouble(bound.asText());
    }

    /** Returns whether the type is a date whose format accepts {@code text}. */
    public boolean acceptsDate(String text) {
        return type.isDate() && dateFormat.tryParse(text, zone, false) != null;
    }

    /** Returns the column value; a date outside the type's range saturates. */
    public long parseDate(String text, long nowMillis, boolean roundUp) {
        return encodeInstant(DateMath.parseDate(text, dateFormat, zone, nowMillis, roundUp));
    }

    /** Parses a date of a document, in which date math has no meaning. */
    public TypedValue parseLiteralDate(String text) {
        return TypedValue.ofNumber(type, encodeInstant(dateFormat.parse(text, zone, false)));
    }

    private long encodeInstant(Instant instant) {
        return type == ValueType.DATE_NANOS
                ? TimeUnit.NANOSECONDS.convert(Instant.EPOCH.until(instant))
                : TimeUnit.MILLISECONDS.convert(Instant.EPOCH.until(instant.truncatedTo(ChronoUnit.MILLIS)));
    }

    public BigDecimal parseDecimal(String text) {
        return new BigDecimal(requireDecimal(text));
    }

    /** Keeps the sign of -0.0, which sorts before 0.0. */
    public double parseDouble(String text) {
        return Double.parseDouble(requireDecimal(text));
    }

    public static boolean isDecimal(String text) {
        return NumericStrings.isDecimal(text);
    }

    private String requireDecimal(String text) {
        if (!isDecimal(text)) {
            throw createParseError(text, null);
        }
        return text.trim();
    }

    public static long clampToLong(BigDecimal value) {
        return value.max(MIN_LONG).min(MAX_LONG).longValue();
    }

    public BytesRef parseAddress(String text) {
        try {
            return IpAddresses.encodeAddress(text);
        } catch (IllegalArgumentException e) {
            throw createParseError(text, e);
        }
    }

    public StoreException createParseError(String text, @Nullable Throwable cause) {
        return new StoreException(
                400,
                "query_shard_exception",
                "cannot parse [" + text + "] as a value of type [" + type.name().toLowerCase(Locale.ROOT) + "]",
                cause);
    }
}
