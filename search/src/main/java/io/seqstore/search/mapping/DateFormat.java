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
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.time.temporal.WeekFields;
import java.util.Arrays;
import java.util.IllformedLocaleException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An Elasticsearch date format: named formats or java.time patterns, separated by "||". Immutable. */
public final class DateFormat {
    private static final Pattern EPOCH_NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{0,9})?");
    private static final Pattern NEGATIVE_INTEGER = Pattern.compile("-\\d+");

    private static final Pattern SHORT_ZONE_LETTERS = Pattern.compile("(?<!z)z{1,3}(?!z)");
    private static final Pattern UPPERCASE_WORD = Pattern.compile("(?<![A-Za-z])[A-Z]{2,4}(?![A-Za-z])");
    private static final Pattern NON_YEAR_INTEGER = Pattern.compile("\\d{1,3}|\\d{5,}");
    private static final Pattern QUOTED_TEXT_OR_YEAR = Pattern.compile("('[^']*')|Y");

    public static final Locale DEFAULT_LOCALE = NamedDateFormats.ISO_LOCALE;
    public static final DateFormat DEFAULT = forPattern("strict_date_optional_time||epoch_millis");
    public static final DateFormat DEFAULT_NANOS = forPattern("strict_date_optional_time_nanos||epoch_millis");
    public static final DateFormat DEFAULT_TIMESTAMP = DEFAULT.withLeniency(Leniency.TIMESTAMP);

    /** What a format accepts besides its pattern; see {@link LogTimestamps}. */
    public enum Leniency {
        NONE,
        /** The texts of logging libraries, if no alternative accepts them. */
        LOG_TEXTS,
        /** As {@link #LOG_TEXTS}, and {@code epoch_millis} takes the unit of a number from its length. */
        TIMESTAMP;

        /** Returns the leniency of the date field {@code name}, whose format is {@code pattern}. */
        public static Leniency ofField(String name, @Nullable String pattern) {
            if (name.equals(FieldMapping.TIMESTAMP_NAME)) {
                return TIMESTAMP;
            }
            return DEFAULT.pattern.equals(pattern) || DEFAULT_NANOS.pattern.equals(pattern) ? LOG_TEXTS : NONE;
        }
    }

    private final String pattern;
    private final Locale locale;
    private final Leniency leniency;
    private final CompiledPattern<List<Alternative>> alternatives;
    private final boolean hasEpoch;
    private final boolean hasOuterSpace;

    private DateFormat(String pattern, Locale locale) {
        this.pattern = pattern;
        this.locale = locale;
        leniency = Leniency.NONE;
        alternatives = new CompiledPattern<>(new Source(pattern, locale));
        hasEpoch = alternatives.getValue().stream().anyMatch(Epoch.class::isInstance);
        hasOuterSpace = !pattern.equals(pattern.trim()) || pattern.contains(" ||") || pattern.contains("|| ");
    }

    private DateFormat(DateFormat base, Leniency leniency) {
        pattern = base.pattern;
        locale = base.locale;
        alternatives = base.alternatives;
        hasEpoch = base.hasEpoch;
        hasOuterSpace = base.hasOuterSpace;
        this.leniency = leniency;
    }

    /** Throws a status 400 error if {@code pattern} is invalid. */
    public static DateFormat forPattern(String pattern) {
        return forPattern(pattern, DEFAULT_LOCALE);
    }

    /** @param locale selects the names of months and days in a java.time pattern, and the first day of its weeks */
    public static DateFormat forPattern(String pattern, Locale locale) {
        try {
            return new DateFormat(pattern, locale);
        } catch (IllegalArgumentException e) {
            throw new StoreException(
                    400, "illegal_argument_exception", "Invalid format: [" + pattern + "]: " + e.getMessage(), e);
        }
    }

    /** Parses the {@code locale} of a mapping, such as "de" or "en_US", or throws a status 400 error. */
    public static Locale parseLocale(String text) {
        try {
            return text.isEmpty() || text.equalsIgnoreCase("root")
                    ? DEFAULT_LOCALE
                    : new Locale.Builder()
                            .setLanguageTag(text.replace('_', '-'))
                            .clearExtensions()
                            .build();
        } catch (IllformedLocaleException e) {
            throw new StoreException(400, "illegal_argument_exception", "invalid [locale] value [" + text + "]", e);
        }
    }

    public DateFormat withLeniency(Leniency newLeniency) {
        return newLeniency == leniency ? this : new DateFormat(this, newLeniency);
    }

    public Leniency getLeniency() {
        return leniency;
    }

    public Locale getLocale() {
        return locale;
    }

    public String getPattern() {
        return pattern;
    }

    /** Returns whether the first alternative accepts every complete ISO 8601 timestamp. */
    public boolean prefersIsoTimestamps() {
        return alternatives.getValue().getFirst() instanceof Calendar calendar && calendar.iso();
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
        return tryParse(text, zone, roundUp, ZoneNames.COMMON);
    }

    /**
     * Returns the most likely time of a line that arrived at {@code writeTime}, and whose timestamp has no single reading.
     *
     * @param isInRange whether the field can hold a time; a reading by this format that it cannot hold is ignored
     */
    public Instant estimateTime(String text, Instant writeTime, Predicate<Instant> isInRange) {
        Instant instant = tryParse(text, ZoneOffset.UTC, false, ZoneNames.forWriteTime(writeTime));
        return instant != null && isInRange.test(instant) ? instant : LogTimestamps.estimateTime(text, writeTime);
    }

    public @Nullable Instant tryParse(String text, ZoneId zone, boolean roundUp, ZoneNames zoneNames) {
        for (Alternative alternative : alternatives.getValue()) {
            if (hasEpoch
                    && alternative instanceof Calendar calendar
                    && calendar.hasOptionalMonth()
                    && NON_YEAR_INTEGER.matcher(text).matches()) {
                continue;
            }
            try {
                Instant instant = leniency == Leniency.TIMESTAMP && alternative.equals(Epoch.MILLIS)
                        ? LogTimestamps.parseNumber(text, zone, roundUp)
                        : null;
                if (instant == null) {
                    instant = alternative.parse(hasOuterSpace ? text.trim() : text, zone, roundUp, zoneNames);
                }
                if (instant != null) {
                    return instant;
                }
            } catch (DateTimeException | ArithmeticException _) {
                // A field is out of range; a later alternative may accept the text.
            }
        }
        return leniency == Leniency.NONE ? null : LogTimestamps.parseText(text, zone, roundUp, zoneNames);
    }

    /**
     * @param scale the number of digits by which {@code number} is finer than seconds
     * @param roundUp whether to return the last nanosecond of the unit
     */
    static Instant convertEpochNumber(BigDecimal number, int scale, boolean roundUp) {
        BigDecimal seconds = number.movePointLeft(scale);
        if (roundUp) {
            seconds = seconds.add(BigDecimal.valueOf(1, scale)).subtract(BigDecimal.valueOf(1, 9));
        }
        BigDecimal wholeSeconds = seconds.setScale(0, RoundingMode.FLOOR);
        return Instant.ofEpochSecond(
                wholeSeconds.longValueExact(),
                seconds.subtract(wholeSeconds).movePointRight(9).longValue());
    }

    /** Formats with the first alternative. */
    public String format(Instant instant, ZoneId zone) {
        try {
            return alternatives.getValue().getFirst().format(instant, zone);
        } catch (DateTimeException e) {
            throw new StoreException(
                    400,
                    "illegal_argument_exception",
                    "format [" + pattern + "] cannot print [" + instant + "]: " + e.getMessage(),
                    e);
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DateFormat format
                && pattern.equals(format.pattern)
                && locale.equals(format.locale)
                && leniency == format.leniency;
    }

    @Override
    public int hashCode() {
        return pattern.hashCode();
    }

    private record Source(String pattern, Locale locale) implements CompiledPattern.Source<List<Alternative>> {
        @Override
        public List<Alternative> compile() {
            // Elasticsearch 6 marked java.time patterns with the prefix "8".
            return Arrays.stream(pattern.split("\\|\\|", -1))
                    .map(text -> text.trim().replaceFirst("^8", ""))
                    // Without a locale, OpenSearch reads abbreviations where a pattern asks for full names.
                    .flatMap(text -> Stream.of(text, text.replaceAll("(M{3})M|(E{3})E", "$1$2"))
                            .distinct())
                    // These also accept fields without padding.
                    .flatMap(text -> text.equals("iso8601") || text.equals("rfc3339_lenient")
                            ? Stream.of(text, "date_optional_time")
                            : Stream.of(text))
                    .distinct()
                    .map(text -> createAlternative(text, locale))
                    .toList();
        }
    }

    private static Alternative createAlternative(String text, Locale locale) {
        if (text.isEmpty()) {
            throw new IllegalArgumentException("an alternative is empty");
        }
        boolean strict = text.startsWith("strict_");
        String name = strict ? text.substring("strict_".length()) : text;
        return switch (name) {
            case "epoch_millis" -> Epoch.MILLIS;
            case "epoch_micros" -> new Epoch(6);
            case "epoch_second" -> new Epoch(0);
            case "date_optional_time", "iso8601", "rfc3339_lenient" ->
                new Calendar(
                        NamedDateFormats.createIsoParser(strict || !name.startsWith("date"), name.startsWith("rfc")),
                        NamedDateFormats.createPrinter("uuuu-MM-dd'T'HH:mm:ss.SSSXXX"),
                        true);
            case "date_optional_time_nanos" ->
                new Calendar(
                        NamedDateFormats.createIsoParser(true, false),
                        NamedDateFormats.createNanosecondPrinter(),
                        true);
            default -> {
                String namedPattern = NamedDateFormats.findPattern(name);
                if (namedPattern != null) {
                    yield new Calendar(
                            NamedDateFormats.createParser(name, strict),
                            NamedDateFormats.createPrinter(namedPattern),
                            false,
                            name.equals("date") || name.equals("year_month_day"),
                            false);
                }
                DateTimeFormatter formatter = DateTimeFormatter.ofPattern(replaceWeekBasedYear(text), locale)
                        .withResolverStyle(ResolverStyle.STRICT);
                yield new Calendar(
                        formatter,
                        formatter,
                        false,
                        false,
                        SHORT_ZONE_LETTERS
                                .matcher(text.replaceAll("'[^']*'", ""))
                                .find());
            }
        };
    }

    /** Without a week, {@code Y} is the calendar year. */
    private static String replaceWeekBasedYear(String pattern) {
        return pattern.replaceAll("'[^']*'", "").contains("w")
                ? pattern
                : QUOTED_TEXT_OR_YEAR.matcher(pattern).replaceAll(match -> match.group(1) == null ? "u" : "$1");
    }

    private sealed interface Alternative {
        @Nullable
        Instant parse(String text, ZoneId zone, boolean roundUp, ZoneNames zoneNames);

        String format(Instant instant, ZoneId zone);
    }

    /** A number of seconds, scaled by ten to the power of {@code scale}. */
    private record Epoch(int scale) implements Alternative {
        static final Epoch MILLIS = new Epoch(3);

        @Override
        public @Nullable Instant parse(String text, ZoneId zone, boolean roundUp, ZoneNames zoneNames) {
            return EPOCH_NUMBER.matcher(text).matches()
                    ? convertEpochNumber(new BigDecimal(text), scale, roundUp && !text.contains("."))
                    : null;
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

    private record Calendar(
            DateTimeFormatter parser,
            DateTimeFormatter printer,
            boolean iso,
            boolean hasOptionalMonth,
            boolean hasZoneAbbreviation)
            implements Alternative {
        Calendar(DateTimeFormatter parser, DateTimeFormatter printer, boolean iso) {
            this(parser, printer, iso, iso, false);
        }

        @Override
        public @Nullable Instant parse(String text, ZoneId zone, boolean roundUp, ZoneNames zoneNames) {
            // The unresolved form rejects a mismatch without an exception, and tells which fields are missing.
            ParsePosition position = new ParsePosition(0);
            TemporalAccessor present = parser.parseUnresolved(text, position);
            if (present == null || position.getIndex() != text.length()) {
                return null;
            }
            // A negative integer is an epoch time, not a year.
            if (iso && NEGATIVE_INTEGER.matcher(text).matches()) {
                return null;
            }
            // Only the smart resolver accepts 24:00, the end of a day. It would also accept February 30.
            TemporalAccessor resolved = (getField(present, HOUR_OF_DAY, 0) == 24
                            ? parser.withResolverStyle(ResolverStyle.SMART)
                            : parser)
                    .parse(text);
            LocalDate date = resolveDate(resolved, WeekFields.of(parser.getLocale()));
            if (getField(present, HOUR_OF_DAY, 0) == 24
                    && resolved.query(TemporalQueries.localDate()) != null
                    && getField(present, DAY_OF_MONTH, 0) > date.minusDays(1).getDayOfMonth()) {
                return null;
            }
            LocalTime time =
                    present.isSupported(ChronoField.MILLI_OF_DAY) || present.isSupported(ChronoField.NANO_OF_DAY)
                            ? LocalTime.from(resolved)
                            : LocalTime.of(
                                    getField(
                                            resolved,
                                            HOUR_OF_DAY,
                                            getField(resolved, ChronoField.HOUR_OF_AMPM, roundUp ? 23 : 0)),
                                    getField(present, MINUTE_OF_HOUR, roundUp ? 59 : 0),
                                    getField(present, SECOND_OF_MINUTE, roundUp ? 59 : 0),
                                    getField(present, NANO_OF_SECOND, roundUp ? 999_999_999 : 0));
            // A zone name such as CST is ambiguous, so an offset has precedence.
            if (present.isSupported(ChronoField.OFFSET_SECONDS)) {
                return date.atTime(time).toInstant(ZoneOffset.from(resolved));
            }
            ZoneId parsedZone = resolved.query(TemporalQueries.zone());
            ZoneId effectiveZone = parsedZone != null && hasZoneAbbreviation
                    ? resolveAbbreviation(text, parsedZone, date.atTime(time), zoneNames)
                    : Objects.requireNonNullElse(parsedZone, zone);
            return effectiveZone == null
                    ? null
                    : ZonedDateTime.of(date, time, effectiveZone).toInstant();
        }

        /** The letter {@code z} also accepts the id of a zone, and names of regions such as ET. Those mean {@code parsedZone}. */
        private static @Nullable ZoneId resolveAbbreviation(
                String text, ZoneId parsedZone, LocalDateTime time, ZoneNames zoneNames) {
            if (!ZoneNames.isKnown(parsedZone.getId()) && text.contains(parsedZone.getId())) {
                return parsedZone;
            }
            Matcher word = UPPERCASE_WORD.matcher(text);
            while (word.find()) {
                if (ZoneNames.isKnown(word.group())) {
                    return zoneNames.findOffset(word.group(), time);
                }
            }
            return parsedZone;
        }

        @Override
        public String format(Instant instant, ZoneId zone) {
            return printer.format(instant.atZone(zone));
        }

        /** Completes the fields that java.time leaves unresolved: a year without an era, and a partial date. */
        private static LocalDate resolveDate(TemporalAccessor fields, WeekFields weeks) {
            LocalDate date = fields.query(TemporalQueries.localDate());
            if (date != null) {
                return date;
            }
            int weekBasedYear = getField(fields, weeks.weekBasedYear(), 1970);
            int year = getField(fields, YEAR, getField(fields, ChronoField.YEAR_OF_ERA, weekBasedYear));
            TemporalField week = weeks.weekOfWeekBasedYear();
            if (fields.isSupported(ChronoField.DAY_OF_YEAR)) {
                return LocalDate.ofYearDay(year, getField(fields, ChronoField.DAY_OF_YEAR, 1));
            } else if ((fields.isSupported(week) || fields.isSupported(weeks.weekBasedYear()))
                    && !fields.isSupported(MONTH_OF_YEAR)) {
                return LocalDate.of(year, 1, weeks.getMinimalDaysInFirstWeek())
                        .with(weeks.dayOfWeek(), getField(fields, weeks.dayOfWeek(), 1))
                        .plusWeeks(getField(fields, week, 1) - 1L);
            }
            return LocalDate.of(year, getField(fields, MONTH_OF_YEAR, 1), getField(fields, DAY_OF_MONTH, 1));
        }

        private static int getField(TemporalAccessor fields, TemporalField field, int defaultValue) {
            return fields.isSupported(field) ? Math.toIntExact(fields.getLong(field)) : defaultValue;
        }
    }
}
