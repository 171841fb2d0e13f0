package io.seqstore.node.esql;

import static java.util.Objects.requireNonNull;

import io.seqstore.search.mapping.DateFormat;
import io.seqstore.search.mapping.IpAddresses;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.Period;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** The conversion functions, which convert each of a cell's values. */
final class Casts {
    /** Exact parsing takes quadratic time in the digits, and rounding in the exponent. */
    private static final int MAX_DIGIT_COUNT = 400;

    private static final Pattern INTERVAL = Pattern.compile("\\s*(-?\\d+)\\s*([A-Za-z]+)\\s*");

    /** A text such as 20270110 is not taken as epoch milliseconds. */
    private static final Pattern BASIC_DATE = Pattern.compile("\\d{8}");

    private static final DateFormat ISO_FORMAT = DateFormat.forPattern("strict_date_optional_time_nanos");

    private Casts() {}

    /** Returns the type that {@code ::name} and {@code TO_name} convert to, or null. */
    static @Nullable DataType findTarget(String name) {
        return switch (name) {
            case "bool", "boolean" -> DataType.BOOLEAN;
            case "int", "integer" -> DataType.INTEGER;
            case "long" -> DataType.LONG;
            case "ul", "ulong", "unsigned_long" -> DataType.UNSIGNED_LONG;
            case "dbl", "double" -> DataType.DOUBLE;
            case "dt", "date", "datetime" -> DataType.DATE;
            case "datenanos", "date_nanos" -> DataType.DATE_NANOS;
            case "str", "string", "keyword" -> DataType.KEYWORD;
            case "ip" -> DataType.IP;
            case "timeduration", "time_duration" -> DataType.TIME_DURATION;
            case "dateperiod", "date_period" -> DataType.DATE_PERIOD;
            default -> null;
        };
    }

    static Expression convertArgument(Invocation invocation, DataType target) {
        DataType source = invocation.requireCount(1, 1).getType(0);
        if (source == target) {
            return invocation.arguments().getFirst();
        }
        if (source == DataType.NULL) {
            return new Literal(target, null);
        }
        if (target.isInterval()) {
            return invocation.castArgument(0, target);
        }
        if (source.isInterval()
                || !(source.isString() || target.isString() || (source.isEncoded() && target.isEncoded()))) {
            throw invocation.createTypeError(0, "convertible to [" + target.getName() + "]");
        }
        if (source.isEncoded() && target == DataType.DOUBLE) {
            return invocation.bind(
                    target,
                    (call, page) -> call.evaluateArguments(page)[0].mapNumbers(
                            target, number -> NumericUtils.doubleToSortableLong(source.decodeDouble(number))));
        }
        return invocation.bind(target, (call, page) -> {
            CellBlock block = call.evaluateArguments(page)[0];
            return CellBlock.ofCells(target, page.rowCount, page.evaluation, row -> {
                List<Object> values = new ArrayList<>(1);
                for (int index = block.getStart(row); index < block.getEnd(row); index++) {
                    try {
                        values.add(convertValue(block.getValue(index), source, target));
                    } catch (ArithmeticException | IllegalArgumentException | DateTimeException e) {
                        page.evaluation.recordFailure(call.location(), e.getMessage());
                    }
                }
                return values;
            });
        });
    }

    private static Object convertValue(Object value, DataType source, DataType target) {
        if (source.isString()) {
            return parseText((String) value, target);
        }
        if (target.isString()) {
            return source.formatValue(value).toString();
        }
        if (source.isDate() && target.isDate()) {
            return target.fromInstant(source.toInstant((Long) value));
        }
        return convertNumber(toDecimal(value), target);
    }

    static BigDecimal toDecimal(Object value) {
        return switch (value) {
            case Double number -> new BigDecimal(number);
            case BigInteger number -> new BigDecimal(number);
            case Boolean flag -> flag ? BigDecimal.ONE : BigDecimal.ZERO;
            default -> BigDecimal.valueOf((Long) value);
        };
    }

    /** Integers round halves away from zero. */
    static Object convertNumber(BigDecimal number, DataType target) {
        if (target == DataType.BOOLEAN) {
            return number.signum() != 0;
        }
        if (target == DataType.DOUBLE) {
            return requireFinite(number.doubleValue());
        }
        BigInteger integer = number.setScale(0, RoundingMode.HALF_UP).toBigInteger();
        boolean fits = target == DataType.UNSIGNED_LONG
                ? integer.signum() >= 0 && integer.bitLength() <= Long.SIZE
                : integer.bitLength() < (target == DataType.INTEGER ? Integer.SIZE : Long.SIZE);
        if (!fits) {
            throw new ArithmeticException("[" + number + "] is out of the range of [" + target.getName() + "]");
        }
        return target == DataType.UNSIGNED_LONG ? integer : (Object) integer.longValue();
    }

    /** Throws {@link IllegalArgumentException} or {@link ArithmeticException} unless {@code text} is a value of {@code target}. */
    static Object parseText(String text, DataType target) {
        return switch (target) {
            case BOOLEAN -> Boolean.parseBoolean(text);
            case DATE, DATE_NANOS ->
                target.fromInstant(
                        parseDate(text, BASIC_DATE.matcher(text).matches() ? ISO_FORMAT : DateFormat.DEFAULT_NANOS));
            case IP -> target.decodeTerm(IpAddresses.encodeAddress(text));
            case INTEGER, LONG, UNSIGNED_LONG, DOUBLE -> convertNumber(parseNumber(text), target);
            case TIME_DURATION, DATE_PERIOD -> {
                Literal interval = parseInterval(text);
                if (interval.type() != target) {
                    throw new IllegalArgumentException("[" + text + "] is not a [" + target.getName() + "]");
                }
                yield requireNonNull(interval.cell());
            }
            default -> text;
        };
    }

    static BigDecimal parseNumber(String text) {
        try {
            BigDecimal number = text.length() > MAX_DIGIT_COUNT ? null : new BigDecimal(text);
            if (number != null && Math.abs((long) number.scale()) <= MAX_DIGIT_COUNT) {
                return number;
            }
        } catch (NumberFormatException _) {
            // The error below names the text.
        }
        throw new IllegalArgumentException("cannot parse number [" + Location.abbreviateText(text) + "]");
    }

    static Instant parseDate(String text, DateFormat format) {
        Instant instant = format.tryParse(text, ZoneOffset.UTC, false);
        if (instant == null) {
            throw new IllegalArgumentException("cannot parse date [" + Location.abbreviateText(text) + "] with format ["
                    + format.getPattern() + "]");
        }
        return instant;
    }

    static Literal parseInterval(String text) {
        Matcher parts = INTERVAL.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException("cannot parse time span [" + text + "]");
        }
        return createInterval(Long.parseLong(parts.group(1)), parts.group(2));
    }

    static Literal createInterval(long count, String unit) {
        Object interval = switch (unit.toLowerCase(Locale.ROOT)) {
            case "millisecond", "milliseconds", "ms" -> Duration.ofMillis(count);
            case "second", "seconds", "sec", "s" -> Duration.ofSeconds(count);
            case "minute", "minutes", "min", "m" -> Duration.ofMinutes(count);
            case "hour", "hours", "h" -> Duration.ofHours(count);
            case "day", "days", "d" -> Period.ofDays(Math.toIntExact(count));
            case "week", "weeks", "w" -> Period.ofWeeks(Math.toIntExact(count));
            case "month", "months", "mo" -> Period.ofMonths(Math.toIntExact(count));
            case "quarter", "quarters", "q" ->
                Period.ofMonths(Math.toIntExact(count)).multipliedBy(3);
            case "year", "years", "yr", "y" -> Period.ofYears(Math.toIntExact(count));
            default -> throw new IllegalArgumentException("unknown time unit [" + unit + "]");
        };
        return new Literal(interval instanceof Duration ? DataType.TIME_DURATION : DataType.DATE_PERIOD, interval);
    }

    static double requireFinite(double value) {
        if (!Double.isFinite(value)) {
            throw new ArithmeticException("the result [" + value + "] is not a finite number");
        }
        return value;
    }
}
