package io.seqstore.search.mapping;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses the timestamps that logging libraries write. A text without a year, with day and month in an unknown order, or with a less
 * common zone abbreviation is read only by {@link #estimateTime}.
 */
final class LogTimestamps {
    private static final int MAX_LENGTH = 128;
    private static final List<String> MONTH_NAMES =
            List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");

    /** Existing search indices lack the values with any other abbreviation, and a rebuilt copy must agree with them. */
    private static final Set<String> ZONE_NAMES =
            Set.of("Z UTC GMT WET WEST CET CEST EET EEST MSK JST KST AEST AEDT EDT EST MDT MST PDT PST".split(" "));

    /** A time without a zone can be 14 hours ahead. */
    private static final Duration MAX_LEAD = Duration.ofDays(1);

    private static final String YEAR = "(?<year>\\d{4})";
    private static final String DAY = "(?<day>\\d\\d?)";
    private static final String MONTH_NAME = "(?<month>" + String.join("|", MONTH_NAMES) + ")[a-z]{0,6}";
    private static final String WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]{0,6},? )?";
    private static final String TIME = "(?<hour>\\d\\d?):(?<minute>\\d\\d)"
            + "(?::(?<second>\\d\\d)(?:[.,:](?<fraction>\\d+))?)?(?:\\h?(?<halfDay>[ap])m)?";
    private static final String ZONE =
            "(?: ?(?:utc|gmt)?(?<offset>[-+]\\d\\d(?::?\\d\\d)?)(?: [-+]\\d{2,4})?)?(?: ?(?<zoneName>[a-z]{1,5}))?";

    /** The monotonic clock of Go, the zone id of Java, and the zone description of JavaScript. */
    private static final String COMMENT =
            "(?: m=[-+][\\d.]+|(?<=z|[-+]\\d\\d:\\d\\d)\\[[\\w/+-]+\\]|(?<=[-+]\\d{4}) \\([^()]+\\))?";

    private static final String COMPACT_DATE = "(?<year>20\\d\\d)(?<month>\\d\\d)(?<day>\\d\\d)";
    private static final String COMPACT_TIME =
            "(?<hour>\\d\\d)(?<minute>\\d\\d)(?<second>\\d\\d)(?:[.,]?(?<fraction>\\d{3}|(?<=[.,])\\d+))?";

    private static final List<Pattern> LAYOUTS = Stream.of(
                    // 2027-01-05 10:00:00,123 and 2027/01/05 10:00:00
                    YEAR + "[-/.](?<month>\\d\\d?)[-/.]" + DAY + "(?:[t_]| +| - )" + TIME + ZONE,
                    // 05/Jan/2027:10:00:00 +0000 and Tue, 05 Jan 2027 10:00:00 GMT
                    WEEKDAY + DAY + "[-/ ]" + MONTH_NAME + "[-/ ]" + YEAR + "[: ]" + TIME + ZONE,
                    // Jan  5 2027 10:00:00 and Jan 05, 2027 10:00:00 AM
                    WEEKDAY + MONTH_NAME + " +" + DAY + ",? " + YEAR + ",? " + TIME + ZONE,
                    // Tue Jan  5 10:00:00 UTC 2027
                    WEEKDAY + MONTH_NAME + " +" + DAY + " " + TIME + ZONE + " " + YEAR,
                    // 2027 Jan  5 10:00:00
                    YEAR + "[-/ ]" + MONTH_NAME + "(?:[-/]| +)" + DAY + " " + TIME + ZONE,
                    // 20270105T100000,123
                    COMPACT_DATE + "[t _-]" + COMPACT_TIME + ZONE)
            .map(LogTimestamps::compileLayout)
            .toList();

    /** The numbers {@code first} and {@code next} are the month and the day, in either order. */
    private static final List<Pattern> INCOMPLETE_LAYOUTS = Stream.of(
                    // Jan  5 10:00:00 and 05 Jan 10:00:00
                    WEEKDAY + MONTH_NAME + " +" + DAY + ",? " + TIME + ZONE,
                    WEEKDAY + DAY + "[-/ ]" + MONTH_NAME + " " + TIME + ZONE,
                    // I0105 10:00:00.123456
                    "[iwef](?<month>\\d\\d)(?<day>\\d\\d) " + TIME + ZONE,
                    // 01/05/2027 10:00:00, 05.01.27 10:00 and 01-05 10:00:00.123
                    "(?<first>\\d\\d?)[-/.](?<next>\\d\\d?)(?:[-/.](?<year>\\d{4}|\\d\\d))?(?:,? +|[t:-])" + TIME
                            + ZONE,
                    TIME + ZONE)
            .map(LogTimestamps::compileLayout)
            .toList();

    private static final Pattern COMPACT_NUMBER = Pattern.compile(COMPACT_DATE + COMPACT_TIME);
    private static final Pattern EPOCH_NUMBER = Pattern.compile("[1-9]\\d{0,18}(\\.\\d{1,18})?([eE]\\+?\\d\\d?)?");

    private record DateFields(int year, int month, int day) {}

    private LogTimestamps() {}

    private static Pattern compileLayout(String layout) {
        return Pattern.compile("\\[?" + layout + COMMENT + "\\]?", Pattern.CASE_INSENSITIVE);
    }

    private static @Nullable Matcher matchLayouts(List<Pattern> layouts, String text) {
        if (text.length() > MAX_LENGTH) {
            return null;
        }
        for (Pattern layout : layouts) {
            Matcher fields = layout.matcher(text.strip());
            if (fields.matches()) {
                return fields;
            }
        }
        return null;
    }

    /** Returns null unless {@code text} is a date with a time. {@code zone} applies if it names none. */
    static @Nullable Instant parseText(String text, ZoneId zone, boolean roundUp, ZoneNames zoneNames) {
        Matcher fields = matchLayouts(LAYOUTS, text);
        String zoneName = fields == null ? null : findZoneName(fields);
        return fields == null || (zoneName != null && !ZONE_NAMES.contains(zoneName))
                ? null
                : resolveFields(fields, listDates(fields, null).getFirst(), zone, roundUp, zoneNames);
    }

    /** Returns the estimate of {@code text} if that is the same at any write time. */
    static @Nullable Instant findSingleReading(String text) {
        Instant instant = parseNumber(text, ZoneOffset.UTC, false);
        return instant != null ? instant : parseText(text, ZoneOffset.UTC, false, ZoneNames.UNAMBIGUOUS);
    }

    /** Returns the reading of {@code text} that is nearest to {@code writeTime} and, if possible, not long after it. With none, returns that time. */
    static Instant estimateTime(String text, Instant writeTime) {
        Instant singleReading = findSingleReading(text);
        if (singleReading != null) {
            return singleReading;
        }
        Matcher complete = matchLayouts(LAYOUTS, text);
        Matcher fields = complete != null ? complete : matchLayouts(INCOMPLETE_LAYOUTS, text);
        if (fields == null) {
            return writeTime;
        }
        return listDates(fields, LocalDate.ofInstant(writeTime, ZoneOffset.UTC)).stream()
                .map(date -> resolveFields(fields, date, ZoneOffset.UTC, false, ZoneNames.forWriteTime(writeTime)))
                .filter(Objects::nonNull)
                .min(Comparator.comparing((Instant time) -> time.isAfter(writeTime.plus(MAX_LEAD)))
                        .thenComparing(time -> Duration.between(time, writeTime).abs()))
                .orElse(writeTime);
    }

    /**
     * Returns the possible dates, which need not exist.
     *
     * @param today null if {@code fields} have a complete layout
     */
    private static List<DateFields> listDates(Matcher fields, @Nullable LocalDate today) {
        String year = findGroup(fields, "year");
        String month = findGroup(fields, "month");
        String first = findGroup(fields, "first");
        if (month == null && first == null) {
            return IntStream.rangeClosed(-1, 1)
                    .mapToObj(requireNonNull(today)::plusDays)
                    .map(date -> new DateFields(date.getYear(), date.getMonthValue(), date.getDayOfMonth()))
                    .toList();
        }
        List<DateFields> dates = new ArrayList<>();
        int lastYear = year == null
                ? requireNonNull(today).getYear() + 1
                : Integer.parseInt(year) + (year.length() == 2 ? 2000 : 0);
        // February 29 can be four years ago.
        for (int candidate = year == null ? lastYear - 5 : lastYear; candidate <= lastYear; candidate++) {
            if (month != null) {
                dates.add(new DateFields(
                        candidate,
                        month.length() < 3
                                ? Integer.parseInt(month)
                                : MONTH_NAMES.indexOf(month.toLowerCase(Locale.ROOT)) + 1,
                        Integer.parseInt(fields.group("day"))));
                continue;
            }
            int firstNumber = Integer.parseInt(requireNonNull(first));
            int nextNumber = Integer.parseInt(fields.group("next"));
            dates.add(new DateFields(candidate, firstNumber, nextNumber));
            dates.add(new DateFields(candidate, nextNumber, firstNumber));
            if (year != null && year.length() == 2) {
                dates.add(new DateFields(2000 + firstNumber, nextNumber, Integer.parseInt(year)));
            }
        }
        return dates;
    }

    /**
     * Reads 10, 13, 16 or 19 integer digits as epoch seconds, milliseconds, microseconds or nanoseconds, each of which covers
     * the years 2001 to 2286, and 14 or 17 digits as yyyyMMddHHmmss[SSS]. Returns null for any other text.
     */
    static @Nullable Instant parseNumber(String text, ZoneId zone, boolean roundUp) {
        if (!EPOCH_NUMBER.matcher(text).matches()) {
            return null;
        }
        BigDecimal number = new BigDecimal(text);
        int digitCount = number.precision() - number.scale();
        if (digitCount >= 10 && digitCount <= 19 && digitCount % 3 == 1) {
            return DateFormat.convertEpochNumber(number, digitCount - 10, roundUp && !text.contains("."));
        }
        Matcher fields = COMPACT_NUMBER.matcher(text);
        return fields.matches()
                ? resolveFields(fields, listDates(fields, null).getFirst(), zone, roundUp, ZoneNames.COMMON)
                : null;
    }

    private static @Nullable Instant resolveFields(
            Matcher fields, DateFields dateFields, ZoneId defaultZone, boolean roundUp, ZoneNames zoneNames) {
        String second = fields.group("second");
        String fraction = fields.group("fraction");
        try {
            LocalDate date = LocalDate.of(dateFields.year, dateFields.month, dateFields.day);
            LocalTime time = LocalTime.of(
                    resolveHour(fields),
                    Integer.parseInt(fields.group("minute")),
                    second != null ? Integer.parseInt(second) : roundUp ? 59 : 0,
                    fraction != null ? Integer.parseInt(fraction + "00000000", 0, 9, 10) : roundUp ? 999_999_999 : 0);
            String offset = findGroup(fields, "offset");
            String name = findZoneName(fields);
            ZoneId zone = name != null
                    ? zoneNames.findOffset(name, date.atTime(time))
                    : offset != null ? ZoneOffset.of(offset) : defaultZone;
            return zone == null ? null : ZonedDateTime.of(date, time, zone).toInstant();
        } catch (DateTimeException _) {
            return null;
        }
    }

    private static int resolveHour(Matcher fields) {
        int hour = Integer.parseInt(fields.group("hour"));
        String halfDay = findGroup(fields, "halfDay");
        return halfDay == null || hour > 12 ? hour : hour % 12 + (halfDay.equalsIgnoreCase("p") ? 12 : 0);
    }

    /** An offset has precedence over an abbreviation. */
    private static @Nullable String findZoneName(Matcher fields) {
        String name = findGroup(fields, "zoneName");
        return name == null || findGroup(fields, "offset") != null ? null : name.toUpperCase(Locale.ROOT);
    }

    private static @Nullable String findGroup(Matcher fields, String name) {
        return fields.namedGroups().containsKey(name) ? fields.group(name) : null;
    }
}
