package io.seqstore.search.mapping;

import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.MINUTE_OF_HOUR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.time.temporal.ChronoField.SECOND_OF_MINUTE;
import static java.time.temporal.ChronoField.YEAR;

import io.seqstore.common.StoreException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.time.temporal.WeekFields;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An Elasticsearch date format: named formats or java.time patterns, separated by "||". Immutable. */
public final class DateFormat {
    private static final String MILLISECOND_PATTERN = "uuuu-MM-dd'T'HH:mm:ss.SSSXXX";
    private static final String ZONE_PATTERN = "[XXX][XX][X][VV]";
    private static final WeekFields WEEK_FIELDS = WeekFields.of(Locale.ENGLISH);
    private static final Pattern EPOCH_NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{1,9})?");
    private static final Map<String, String> NAMED_PATTERNS = Map.ofEntries(
            Map.entry("basic_date", "uuuuMMdd"),
            Map.entry("basic_date_time", "uuuuMMdd'T'HHmmss.SSSXX"),
            Map.entry("basic_date_time_no_millis", "uuuuMMdd'T'HHmmssXX"),
            Map.entry("date", "uuuu-MM-dd"),
            Map.entry("date_hour", "uuuu-MM-dd'T'HH"),
            Map.entry("date_hour_minute", "uuuu-MM-dd'T'HH:mm"),
            Map.entry("date_hour_minute_second", "uuuu-MM-dd'T'HH:mm:ss"),
            Map.entry("date_hour_minute_second_fraction", "uuuu-MM-dd'T'HH:mm:ss.SSS"),
            Map.entry("date_hour_minute_second_millis", "uuuu-MM-dd'T'HH:mm:ss.SSS"),
            Map.entry("date_time", MILLISECOND_PATTERN),
            Map.entry("date_time_no_millis", "uuuu-MM-dd'T'HH:mm:ssXXX"),
            Map.entry("hour", "HH"),
            Map.entry("hour_minute", "HH:mm"),
            Map.entry("hour_minute_second", "HH:mm:ss"),
            Map.entry("hour_minute_second_millis", "HH:mm:ss.SSS"),
            Map.entry("ordinal_date", "uuuu-DDD"),
            Map.entry("year", "uuuu"),
            Map.entry("year_month", "uuuu-MM"),
            Map.entry("year_month_day", "uuuu-MM-dd"));

    public static final DateFormat DEFAULT = forPattern("strict_date_optional_time||epoch_millis");
    public static final DateFormat DEFAULT_NANOS = forPattern("strict_date_optional_time_nanos||epoch_millis");

    private final String pattern;
    private final List<Alternative> alternatives;

    private DateFormat(String pattern, List<Alternative> alternatives) {
        this.pattern = pattern;
        this.alternatives = alternatives;
    }

    /** Throws a status 400 error if {@code pattern} is invalid. */
    public static DateFormat forPattern(String pattern) {
        try {
            return new DateFormat(
                    pattern,
                    Arrays.stream(pattern.split("\\|\\|", -1))
                            .map(DateFormat::createAlternative)
                            .toList());
        } catch (IllegalArgumentException e) {
            throw new StoreException(
                    400, "illegal_argument_exception", "Invalid format: [" + pattern + "]: " + e.getMessage(), e);
        }
    }

    public String getPattern() {
        return pattern;
    }

    /** Returns whether the first alternative accepts every complete ISO 8601 timestamp. */
    public boolean prefersIsoTimestamps() {
        return alternatives.getFirst() instanceof Calendar calendar && calendar.iso();
    }

    /**
     * Parses {@code text}, or throws a status 400 error.
     *
     * @param zone applies if the text has no offset
     * @param roundUp whether missing time fields take their highest value instead of zero
     */
    public Instant parse(String text, ZoneId zone, boolean roundUp) {
        Instant instant = tryParse(text, zone, roundUp);
        if (instant == null) {
            throw new StoreException(
                    400, "parse_exception", "failed to parse date field [" + text + "] with format [" + pattern + "]");
        }
        return instant;
    }

    /** As {@link #parse}, but returns null if no alternative accepts {@code text}. */
    public @Nullable Instant tryParse(String text, ZoneId zone, boolean roundUp) {
        for (Alternative alternative : alternatives) {
            try {
                Instant instant = alternative.parse(text, zone, roundUp);
                if (instant != null) {
                    return instant;
                }
            } catch (DateTimeException | ArithmeticException _) {
                // A field is out of range; a later alternative may accept the text.
            }
        }
        return null;
    }

    /** Formats with the first alternative. */
    public String format(Instant instant, ZoneId zone) {
        return alternatives.getFirst().format(instant, zone);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DateFormat format && pattern.equals(format.pattern);
    }

    @Override
    public int hashCode() {
        return pattern.hashCode();
    }

    private static Alternative createAlternative(String text) {
        if (text.isBlank()) {
            throw new IllegalArgumentException("an alternative is empty");
        }
        boolean strict = text.startsWith("strict_");
        String name = strict ? text.substring("strict_".length()) : text;
        return switch (name) {
            case "epoch_millis" -> new Epoch(3);
            case "epoch_second" -> new Epoch(0);
            case "date_optional_time", "iso8601", "rfc3339_lenient" ->
                new Calendar(createIsoParser(strict), compilePattern(MILLISECOND_PATTERN), true);
            case "date_optional_time_nanos" -> new Calendar(createIsoParser(true), createNanosecondPrinter(), true);
            default -> {
                String namedPattern = NAMED_PATTERNS.get(name);
                if (namedPattern != null) {
                    boolean fixedWidth = strict || name.startsWith("basic_");
                    yield new Calendar(
                            createNamedParser(namedPattern, fixedWidth), compilePattern(namedPattern), false);
                }
                // Elasticsearch 6 marked java.time patterns with the prefix "8".
                DateTimeFormatter formatter = compilePattern(text.replaceFirst("^8", ""));
                yield new Calendar(formatter, formatter, false);
            }
        };
    }

    private static DateTimeFormatter compilePattern(String pattern) {
        return buildFormatter(new DateTimeFormatterBuilder().appendPattern(pattern));
    }

    /** A named format accepts up to nine fraction digits and each form of an offset, whatever it prints. */
    private static DateTimeFormatter createNamedParser(String pattern, boolean fixedWidth) {
        String fields = pattern.replaceAll("\\.SSS|X", "");
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder()
                .appendPattern(fixedWidth ? fields : fields.replaceAll("([MdHms])\\1", "$1"));
        if (pattern.contains(".SSS")) {
            builder.appendFraction(NANO_OF_SECOND, 0, 9, true);
        }
        return buildFormatter(builder.appendPattern(pattern.endsWith("X") ? ZONE_PATTERN : ""));
    }

    private static DateTimeFormatter createNanosecondPrinter() {
        return buildFormatter(new DateTimeFormatterBuilder()
                .appendPattern("uuuu-MM-dd'T'HH:mm:ss")
                .appendFraction(NANO_OF_SECOND, 3, 9, true)
                .appendOffsetId());
    }

    private static DateTimeFormatter createIsoParser(boolean strict) {
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().appendValue(YEAR, 4);
        List<ChronoField> fields = List.of(MONTH_OF_YEAR, DAY_OF_MONTH, HOUR_OF_DAY, MINUTE_OF_HOUR, SECOND_OF_MINUTE);
        for (int index = 0; index < fields.size(); index++) {
            builder.optionalStart()
                    .appendLiteral("--T::".charAt(index))
                    .appendValue(fields.get(index), strict ? 2 : 1, 2, SignStyle.NOT_NEGATIVE);
        }
        for (char separator : new char[] {'.', ','}) {
            builder.optionalStart()
                    .appendLiteral(separator)
                    .appendFraction(NANO_OF_SECOND, 1, 9, false)
                    .optionalEnd();
        }
        return buildFormatter(builder.optionalEnd().optionalEnd().appendPattern(ZONE_PATTERN));
    }

    private static DateTimeFormatter buildFormatter(DateTimeFormatterBuilder builder) {
        return builder.toFormatter(Locale.ENGLISH).withResolverStyle(ResolverStyle.STRICT);
    }

    private sealed interface Alternative {
        @Nullable
        Instant parse(String text, ZoneId zone, boolean roundUp);

        String format(Instant instant, ZoneId zone);
    }

    /** A number of seconds, scaled by ten to the power of {@code scale}. */
    private record Epoch(int scale) implements Alternative {
        @Override
        public @Nullable Instant parse(String text, ZoneId zone, boolean roundUp) {
            if (!EPOCH_NUMBER.matcher(text).matches()) {
                return null;
            }
            BigDecimal seconds = new BigDecimal(text).movePointLeft(scale);
            if (roundUp && !text.contains(".")) {
                seconds = seconds.add(BigDecimal.valueOf(1, scale)).subtract(BigDecimal.valueOf(1, 9));
            }
            BigDecimal wholeSeconds = seconds.setScale(0, RoundingMode.FLOOR);
            return Instant.ofEpochSecond(
                    wholeSeconds.longValueExact(),
                    seconds.subtract(wholeSeconds).movePointRight(9).longValue());
        }

        @Override
        public String format(Instant instant, ZoneId zone) {
            return BigDecimal.valueOf(instant.getEpochSecond())
                    .add(BigDecimal.valueOf(instant.getNano(), 9))
                    .movePointRight(scale)
                    .stripTrailingZeros()
                    .toPlainString();
        }
    }

    private record Calendar(DateTimeFormatter parser, DateTimeFormatter printer, boolean iso) implements Alternative {
        @Override
        public @Nullable Instant parse(String text, ZoneId zone, boolean roundUp) {
            // The unresolved form rejects a mismatch without an exception, and tells which fields are missing.
            ParsePosition position = new ParsePosition(0);
            TemporalAccessor present = parser.parseUnresolved(text, position);
            if (present == null || position.getIndex() != text.length()) {
                return null;
            }
            TemporalAccessor resolved = parser.parse(text);
            LocalDate date = resolveDate(resolved);
            LocalTime time = LocalTime.of(
                    getField(resolved, HOUR_OF_DAY, getField(resolved, ChronoField.HOUR_OF_AMPM, roundUp ? 23 : 0)),
                    getField(present, MINUTE_OF_HOUR, roundUp ? 59 : 0),
                    getField(present, SECOND_OF_MINUTE, roundUp ? 59 : 0),
                    getField(present, NANO_OF_SECOND, roundUp ? 999_999_999 : 0));
            ZoneId effectiveZone = Objects.requireNonNullElse(resolved.query(TemporalQueries.zone()), zone);
            return ZonedDateTime.of(date, time, effectiveZone).toInstant();
        }

        @Override
        public String format(Instant instant, ZoneId zone) {
            return printer.format(instant.atZone(zone));
        }

        /** Completes the fields that java.time leaves unresolved: a year without an era, and a partial date. */
        private static LocalDate resolveDate(TemporalAccessor fields) {
            LocalDate date = fields.query(TemporalQueries.localDate());
            if (date != null) {
                return date;
            }
            int weekBasedYear = getField(fields, WEEK_FIELDS.weekBasedYear(), 1970);
            int year = getField(fields, YEAR, getField(fields, ChronoField.YEAR_OF_ERA, weekBasedYear));
            TemporalField week = WEEK_FIELDS.weekOfWeekBasedYear();
            if (fields.isSupported(ChronoField.DAY_OF_YEAR)) {
                return LocalDate.ofYearDay(year, getField(fields, ChronoField.DAY_OF_YEAR, 1));
            } else if (fields.isSupported(week) && !fields.isSupported(DAY_OF_MONTH)) {
                return LocalDate.of(year, 1, 1)
                        .with(WEEK_FIELDS.dayOfWeek(), getField(fields, WEEK_FIELDS.dayOfWeek(), 1))
                        .plusWeeks(fields.getLong(week) - 1);
            }
            return LocalDate.of(year, getField(fields, MONTH_OF_YEAR, 1), getField(fields, DAY_OF_MONTH, 1));
        }

        private static int getField(TemporalAccessor fields, TemporalField field, int defaultValue) {
            return fields.isSupported(field) ? Math.toIntExact(fields.getLong(field)) : defaultValue;
        }
    }
}
