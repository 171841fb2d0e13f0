package io.seqstore.search.mapping;

import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.MINUTE_OF_HOUR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.time.temporal.ChronoField.SECOND_OF_MINUTE;
import static java.time.temporal.ChronoField.YEAR;
import static java.util.Objects.requireNonNull;

import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.WeekFields;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The printers and parsers of Elasticsearch's named date formats, without the prefix "strict_". */
final class NamedDateFormats {
    /**
     * English names, and the weeks of ISO 8601: the region has such weeks and no English names of its own. A locale with a
     * region extension would say this directly, but the JDK resolves those without thread safety.
     */
    static final Locale ISO_LOCALE = Locale.of("en", "LI");

    private static final String ZONE_PATTERN = "[XXXXX][XXXX][X][z][VV]";
    private static final Pattern PATTERN_ELEMENT = Pattern.compile("\\.SSS|:ss|([a-zA-Z])\\1*|'.'|[-:]");
    private static final Map<String, String> PATTERNS = createPatterns();

    private NamedDateFormats() {}

    private static Map<String, String> createPatterns() {
        Map<String, String> patterns = new HashMap<>(Map.of(
                "year", "uuuu",
                "year_month", "uuuu-MM",
                "year_month_day", "uuuu-MM-dd",
                "weekyear", "YYYY",
                "weekyear_week", "YYYY-'W'ww",
                "weekyear_week_day", "YYYY-'W'ww-e"));
        Map.of("date", "uuuu-MM-dd", "ordinal_date", "uuuu-DDD", "week_date", "YYYY-'W'ww-e")
                .forEach((name, date) -> {
                    patterns.put(name, date);
                    patterns.put("basic_" + name, date.replace("-", ""));
                    addTimePatterns(patterns, name + "_", date + "'T'");
                });
        addTimePatterns(patterns, "", "");
        addTimePatterns(patterns, "t_", "'T'");
        Map.of(
                        "hour", "HH",
                        "hour_minute", "HH:mm",
                        "hour_minute_second", "HH:mm:ss",
                        "hour_minute_second_fraction", "HH:mm:ss.SSS",
                        "hour_minute_second_millis", "HH:mm:ss.SSS")
                .forEach((name, time) -> {
                    patterns.put(name, time);
                    patterns.put("date_" + name, "uuuu-MM-dd'T'" + time);
                });
        return Map.copyOf(patterns);
    }

    private static void addTimePatterns(Map<String, String> patterns, String namePrefix, String patternPrefix) {
        Map.of("time", "HH:mm:ss.SSSXXX", "time_no_millis", "HH:mm:ssXXX").forEach((name, time) -> {
            patterns.put(namePrefix + name, patternPrefix + time);
            patterns.put("basic_" + namePrefix + name, (patternPrefix + time).replaceAll("[-:]", ""));
        });
    }

    /** Returns null unless {@code name} is a format with a fixed sequence of fields. */
    static @Nullable String findPattern(String name) {
        return PATTERNS.get(name);
    }

    static DateTimeFormatter createPrinter(String pattern) {
        return buildFormatter(new DateTimeFormatterBuilder().appendPattern(pattern));
    }

    /** Accepts up to nine fraction digits and each form of an offset, whatever the format prints. */
    static DateTimeFormatter createParser(String name, boolean strict) {
        String pattern = requireNonNull(findPattern(name));
        boolean isBasic = name.startsWith("basic_");
        boolean hasOptionalDay = name.equals("year_month_day") || (name.equals("date") && !strict);
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
        for (String element : PATTERN_ELEMENT
                .matcher(pattern)
                .results()
                .map(MatchResult::group)
                .toList()) {
            if (element.equals(".SSS")) {
                builder.appendFraction(NANO_OF_SECOND, 0, 9, true);
            } else if (element.equals("XXX")) {
                builder.appendPattern(ZONE_PATTERN);
            } else if (element.equals(":ss") && pattern.endsWith("X")) {
                builder.appendPattern(strict ? "[:ss]" : "[:s]");
            } else if (element.equals("-") && hasOptionalDay) {
                builder.optionalStart().appendLiteral('-');
            } else if (!strict && (element.equals("YYYY") || (element.equals("uuuu") && !isBasic))) {
                builder.appendPattern("['+']")
                        .appendValue(
                                element.equals("YYYY") ? WeekFields.ISO.weekBasedYear() : YEAR, 1, 5, SignStyle.NORMAL);
            } else {
                builder.appendPattern(strict || isBasic ? element : element.replaceAll("(\\w)\\1+", "$1"));
            }
        }
        return buildFormatter(builder);
    }

    static DateTimeFormatter createNanosecondPrinter() {
        return buildFormatter(new DateTimeFormatterBuilder()
                .appendPattern("uuuu-MM-dd'T'HH:mm:ss")
                .appendFraction(NANO_OF_SECOND, 3, 9, true)
                .appendOffsetId());
    }

    /** Parses a year, followed by any number of the other fields of a timestamp. */
    static DateTimeFormatter createIsoParser(boolean strict, boolean isRfc3339) {
        DateTimeFormatterBuilder builder =
                isRfc3339 ? new DateTimeFormatterBuilder().parseCaseInsensitive() : new DateTimeFormatterBuilder();
        builder.appendValue(YEAR, strict ? 4 : 1, strict ? 10 : 5, strict ? SignStyle.EXCEEDS_PAD : SignStyle.NORMAL);
        List<ChronoField> fields = List.of(MONTH_OF_YEAR, DAY_OF_MONTH, HOUR_OF_DAY, MINUTE_OF_HOUR, SECOND_OF_MINUTE);
        for (int index = 0; index < fields.size(); index++) {
            if (fields.get(index) == HOUR_OF_DAY) {
                builder.appendPattern(isRfc3339 ? "[['T'][ ][" : "['T'[");
            } else {
                builder.optionalStart().appendLiteral("--T::".charAt(index));
            }
            builder.appendValue(fields.get(index), strict ? 2 : 1, 2, SignStyle.NOT_NEGATIVE);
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
        return builder.toFormatter(ISO_LOCALE).withResolverStyle(ResolverStyle.STRICT);
    }
}
