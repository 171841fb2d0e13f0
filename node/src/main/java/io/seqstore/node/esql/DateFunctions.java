package io.seqstore.node.esql;

import static java.util.Objects.requireNonNull;

import io.seqstore.search.mapping.DateFormat;
import java.time.Duration;
import java.time.LocalDate;
import java.time.Period;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAmount;
import java.time.temporal.TemporalUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;

/** The functions on dates, in UTC. */
final class DateFunctions {
    private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);
    private static final long WEEK_MILLIS = 7 * DAY_MILLIS;

    /** The sizes among which {@code BUCKET} chooses. */
    private static final List<Literal> BUCKET_SIZES = Stream.of(
                    "1ms 10ms 50ms 100ms 1s 5s 10s 30s 1m 5m 10m 30m 1h 3h 12h 1d 1w 1mo 1y".split(" "))
            .map(Casts::parseInterval)
            .toList();

    private DateFunctions() {}

    static void register(Map<String, Functions.Binder> binders) {
        binders.put(
                "now",
                invocation -> new Literal(
                        DataType.DATE,
                        invocation.requireCount(0, 0).environment().nowMillis()));
        binders.put(
                "date_trunc",
                invocation -> bindTruncation(
                        invocation.requireCount(2, 2), requireInterval(invocation, 0), invocation.castToDate(1)));
        binders.put("bucket", DateFunctions::bindBucket);
        binders.put("date_diff", DateFunctions::bindDifference);
        binders.put("date_extract", invocation -> {
            String name = invocation.requireCount(2, 2).requireString(0);
            ChronoField field =
                    invocation.location().compileArgument(() -> ChronoField.valueOf(name.toUpperCase(Locale.ROOT)));
            Expression date = invocation.castToDate(1);
            return invocation
                    .withArguments(List.of(date))
                    .bind(
                            DataType.LONG,
                            Kernel.ofNumbers(
                                    (value, _) -> toDateTime(date, value).getLong(field)));
        });
        binders.put("date_format", invocation -> {
            Expression date = invocation.requireCount(1, 2).castToDate(invocation.getCount() - 1);
            DateFormat format = compileFormat(
                    invocation, date.type() == DataType.DATE ? DateFormat.DEFAULT : DateFormat.DEFAULT_NANOS);
            return invocation
                    .withArguments(List.of(date))
                    .bindValues(
                            DataType.KEYWORD,
                            values -> format.format(date.type().toInstant((Long) values[0]), ZoneOffset.UTC));
        });
        binders.put("date_parse", invocation -> {
            Expression text = invocation.requireCount(1, 2).castArgument(invocation.getCount() - 1, DataType.KEYWORD);
            DateFormat format = compileFormat(invocation, DateFormat.DEFAULT);
            return invocation
                    .withArguments(List.of(text))
                    .bindValues(
                            DataType.DATE,
                            values ->
                                    Casts.parseDate((String) values[0], format).toEpochMilli());
        });
    }

    private static DateFormat compileFormat(Invocation invocation, DateFormat defaultFormat) {
        if (invocation.getCount() == 1) {
            return defaultFormat;
        }
        String pattern = invocation.requireString(0);
        return invocation
                .location()
                .compileArgument(() ->
                        DateFormat.forPattern(pattern, invocation.environment().locale()));
    }

    private static ZonedDateTime toDateTime(Expression date, long value) {
        return date.type().toInstant(value).atZone(ZoneOffset.UTC);
    }

    private static TemporalAmount requireInterval(Invocation invocation, int index) {
        Object value = Literal.findValue(invocation.arguments().get(index));
        Object interval =
                value instanceof String text && invocation.getType(index).isString()
                        ? invocation
                                .location()
                                .compileArgument(() -> Casts.parseInterval(text))
                                .cell()
                        : value;
        if (interval instanceof TemporalAmount amount) {
            return amount;
        }
        throw invocation.createTypeError(index, "a constant time span, such as 1 hour");
    }

    static boolean hasTemporalArgument(Invocation invocation) {
        return invocation.arguments().stream()
                .anyMatch(
                        argument -> argument.type().isDate() || argument.type().isInterval());
    }

    /** Adds or subtracts a time span. */
    static Expression bindAddition(Invocation invocation) {
        boolean isSubtraction = invocation.name().equals("-");
        if (invocation.getType(0).isInterval() && invocation.getType(0) == invocation.getType(1)) {
            return invocation.bindValues(
                    invocation.getType(0),
                    values -> values[0] instanceof Duration duration
                            ? duration.plus(((Duration) values[1]).multipliedBy(isSubtraction ? -1 : 1))
                            : ((Period) values[0]).plus(((Period) values[1]).multipliedBy(isSubtraction ? -1 : 1)));
        }
        int dateIndex = invocation.getType(0).isInterval() && !isSubtraction ? 1 : 0;
        Expression date = invocation.castToDate(dateIndex);
        TemporalAmount interval = requireInterval(invocation, 1 - dateIndex);
        return invocation.withArguments(List.of(date)).bind(date.type(), Kernel.ofNumbers((value, _) -> {
            ZonedDateTime time = toDateTime(date, value);
            return date.type().fromInstant((isSubtraction ? time.minus(interval) : time.plus(interval)).toInstant());
        }));
    }

    private static Expression bindBucket(Invocation invocation) {
        if (invocation.requireCount(2, 4).getCount() == 3) {
            throw invocation.location().createSyntaxError("function [bucket] takes 2 or 4 arguments, but has 3");
        }
        if (invocation.getType(0).isNumber()) {
            return MathFunctions.bindBucket(invocation);
        }
        Expression date = invocation.castToDate(0);
        if (invocation.getCount() == 2) {
            return bindTruncation(invocation, requireInterval(invocation, 1), date);
        }
        long targetCount = invocation.requireInteger(1, 1, Integer.MAX_VALUE);
        long fromMillis = (Long) invocation.requireConstant(2, DataType.DATE);
        long toMillis = (Long) invocation.requireConstant(3, DataType.DATE);
        TemporalAmount size = BUCKET_SIZES.stream()
                .map(literal -> (TemporalAmount) requireNonNull(literal.cell()))
                .filter(candidate -> invocation
                                .location()
                                .compileArgument(() -> Grid.ofInterval(
                                                candidate,
                                                invocation.environment().originYear())
                                        .countBuckets(fromMillis, toMillis))
                        <= targetCount)
                .findFirst()
                .orElse(Period.ofYears(1));
        return bindTruncation(invocation, size, date);
    }

    /** The call has the buckets' width in milliseconds as a second argument if they start at its multiples. */
    private static Expression bindTruncation(Invocation invocation, TemporalAmount interval, Expression date) {
        Grid grid = invocation
                .location()
                .compileArgument(
                        () -> Grid.ofInterval(interval, invocation.environment().originYear()));
        long unitsPerMillisecond = date.type() == DataType.DATE ? 1 : TimeUnit.MILLISECONDS.toNanos(1);
        Invocation truncation = grid.months == 0 && grid.originMillis == 0
                ? invocation.derive("date_trunc", date, new Literal(DataType.LONG, grid.millis))
                : invocation.derive("date_trunc", date);
        return truncation.bind(date.type(), (call, page) -> {
            CellBlock dates = date.evaluate(page);
            Truncation function = new Truncation(grid, unitsPerMillisecond);
            return Kernel.applyToNumbers(call, page, dates, dates, function);
        });
    }

    /** Log times are nearly sorted, so it remembers the last bucket. Not thread-safe. */
    private static final class Truncation implements LongBinaryOperator {
        private final Grid grid;
        private final long unitsPerMillisecond;
        private long start;

        /** Exclusive. */
        private long end;

        Truncation(Grid grid, long unitsPerMillisecond) {
            this.grid = grid;
            this.unitsPerMillisecond = unitsPerMillisecond;
        }

        @Override
        public long applyAsLong(long date, long ignored) {
            if (date < start || date >= end) {
                long number = grid.getNumber(Math.floorDiv(date, unitsPerMillisecond));
                long newStart = Math.multiplyExact(grid.getStart(number), unitsPerMillisecond);
                end = Math.multiplyExact(grid.getStart(number + 1), unitsPerMillisecond);
                start = newStart;
            }
            return start;
        }
    }

    /** Numbered buckets of {@code millis} or of {@code months}. */
    private record Grid(long millis, long months, long originMillis, LocalDate firstMonth) {
        static Grid ofInterval(TemporalAmount interval, int originYear) {
            long millis = interval instanceof Duration duration
                    ? duration.toMillis()
                    : DAY_MILLIS * interval.get(ChronoUnit.DAYS);
            long months = interval instanceof Period period ? period.toTotalMonths() : 0;
            if (millis < 0 || months < 0 || (millis == 0) == (months == 0)) {
                throw new IllegalArgumentException("the time span must be positive, and must not mix months and days");
            }
            // The epoch is a Thursday, and weeks start on Monday.
            return new Grid(
                    millis,
                    months,
                    interval instanceof Period && millis == WEEK_MILLIS ? -3 * DAY_MILLIS : 0,
                    LocalDate.of(originYear, 1, 1));
        }

        long getNumber(long epochMillis) {
            return months == 0
                    ? Math.floorDiv(Math.subtractExact(epochMillis, originMillis), millis)
                    : Math.floorDiv(
                            LocalDate.ofEpochDay(Math.floorDiv(epochMillis, DAY_MILLIS))
                                            .getLong(ChronoField.PROLEPTIC_MONTH)
                                    - firstMonth.getLong(ChronoField.PROLEPTIC_MONTH),
                            months);
        }

        long getStart(long number) {
            return months == 0
                    ? Math.multiplyExact(number, millis) + originMillis
                    : Math.multiplyExact(firstMonth.plusMonths(number * months).toEpochDay(), DAY_MILLIS);
        }

        long countBuckets(long fromMillis, long toMillis) {
            return getNumber(toMillis - 1) - getNumber(fromMillis) + 1;
        }
    }

    private static Expression bindDifference(Invocation invocation) {
        String name = invocation.requireCount(3, 3).requireString(0);
        TemporalUnit unit = switch (name.toLowerCase(Locale.ROOT)) {
            case "year", "years", "yy", "yyyy" -> ChronoUnit.YEARS;
            case "quarter", "quarters", "qq", "q" -> IsoFields.QUARTER_YEARS;
            case "month", "months", "mm", "m" -> ChronoUnit.MONTHS;
            case "week", "weeks", "wk", "ww" -> ChronoUnit.WEEKS;
            case "day", "days", "dd", "d", "dayofyear", "dy", "y", "weekday", "weekdays", "dw" -> ChronoUnit.DAYS;
            case "hour", "hours", "hh" -> ChronoUnit.HOURS;
            case "minute", "minutes", "mi", "n" -> ChronoUnit.MINUTES;
            case "second", "seconds", "ss", "s" -> ChronoUnit.SECONDS;
            case "millisecond", "milliseconds", "ms" -> ChronoUnit.MILLIS;
            case "microsecond", "microseconds", "mcs" -> ChronoUnit.MICROS;
            case "nanosecond", "nanoseconds", "ns" -> ChronoUnit.NANOS;
            default ->
                throw invocation.location().createSyntaxError("[date_diff] does not support unit [" + name + "]");
        };
        Expression start = invocation.castToDate(1);
        Expression end = invocation.castToDate(2);
        return invocation
                .withArguments(List.of(start, end))
                .bind(
                        DataType.INTEGER,
                        Kernel.ofNumbers((left, right) ->
                                Math.toIntExact(unit.between(toDateTime(start, left), toDateTime(end, right)))));
    }
}
