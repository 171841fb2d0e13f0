package io.seqstore.search.mapping;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses the timestamps that logging libraries write. It accepts no text with several readings: one without a year, with
 * day and month in an unknown order, or with a zone abbreviation that several regions use.
 */
final class LogTimestamps {
    private static final int MAX_LENGTH = 128;
    private static final List<String> MONTH_NAMES =
            List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");

    private static final Map<String, Integer> OFFSET_HOURS_BY_ZONE_NAME = Map.ofEntries(
            Map.entry("Z", 0),
            Map.entry("UTC", 0),
            Map.entry("GMT", 0),
            Map.entry("WET", 0),
            Map.entry("WEST", 1),
            Map.entry("CET", 1),
            Map.entry("CEST", 2),
            Map.entry("EET", 2),
            Map.entry("EEST", 3),
            Map.entry("MSK", 3),
            Map.entry("JST", 9),
            Map.entry("KST", 9),
            Map.entry("AEST", 10),
            Map.entry("AEDT", 11),
            Map.entry("EDT", -4),
            Map.entry("EST", -5),
            Map.entry("MDT", -6),
            Map.entry("MST", -7),
            Map.entry("PDT", -7),
            Map.entry("PST", -8));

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
            .map(layout -> Pattern.compile("\\[?" + layout + COMMENT + "\\]?", Pattern.CASE_INSENSITIVE))
            .toList();

    private static final Pattern COMPACT_NUMBER = Pattern.compile(COMPACT_DATE + COMPACT_TIME);
    private static final Pattern EPOCH_NUMBER = Pattern.compile("[1-9]\\d{0,18}(\\.\\d{1,18})?([eE]\\+?\\d\\d?)?");

    private LogTimestamps() {}

    /** Returns null unless {@code text} is a date with a time. {@code zone} applies if it names none. */
    static @Nullable Instant parseText(String text, ZoneId zone, boolean roundUp) {
        if (text.length() > MAX_LENGTH) {
            return null;
        }
        for (Pattern layout : LAYOUTS) {
            Matcher fields = layout.matcher(text.strip());
            if (fields.matches()) {
                return resolveFields(fields, zone, roundUp);
            }
        }
        return null;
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
        return fields.matches() ? resolveFields(fields, zone, roundUp) : null;
    }

    private static @Nullable Instant resolveFields(Matcher fields, ZoneId defaultZone, boolean roundUp) {
        String month = fields.group("month");
        String second = fields.group("second");
        String fraction = fields.group("fraction");
        try {
            LocalDate date = LocalDate.of(
                    Integer.parseInt(fields.group("year")),
                    month.length() < 3
                            ? Integer.parseInt(month)
                            : MONTH_NAMES.indexOf(month.toLowerCase(Locale.ROOT)) + 1,
                    Integer.parseInt(fields.group("day")));
            LocalTime time = LocalTime.of(
                    resolveHour(fields),
                    Integer.parseInt(fields.group("minute")),
                    second != null ? Integer.parseInt(second) : roundUp ? 59 : 0,
                    fraction != null ? Integer.parseInt(fraction + "00000000", 0, 9, 10) : roundUp ? 999_999_999 : 0);
            ZoneId zone = resolveZone(fields, defaultZone);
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

    private static @Nullable ZoneId resolveZone(Matcher fields, ZoneId defaultZone) {
        String offset = findGroup(fields, "offset");
        String name = findGroup(fields, "zoneName");
        if (offset != null || name == null) {
            return offset != null ? ZoneOffset.of(offset) : defaultZone;
        }
        Integer offsetHours = OFFSET_HOURS_BY_ZONE_NAME.get(name.toUpperCase(Locale.ROOT));
        return offsetHours == null ? null : ZoneOffset.ofHours(offsetHours);
    }

    private static @Nullable String findGroup(Matcher fields, String name) {
        return fields.namedGroups().containsKey(name) ? fields.group(name) : null;
    }
}
