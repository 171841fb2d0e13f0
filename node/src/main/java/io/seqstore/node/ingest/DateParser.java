package io.seqstore.node.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.DateFormat;
import io.seqstore.search.mapping.ZoneNames;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.Month;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code date} processor. Thread-safe. */
final class DateParser {
    private static final Pattern TAI64N = Pattern.compile("@?\\p{XDigit}(\\p{XDigit}{15})(\\p{XDigit}{8})");

    /** What the writers of TAI64N labels add to a Unix time. */
    private static final int TAI_OFFSET_SECONDS = 10;

    private static final Pattern DECIMAL = Pattern.compile("[-+]?\\d{1,19}(\\.\\d{0,40})?([eE][-+]?\\d{1,2})?");

    private interface InputFormat {
        /** @param now has the zone of a text without one */
        @Nullable
        Instant tryParse(String text, ZonedDateTime now, ZoneNames zoneNames);
    }

    private final FieldPath target;
    private final boolean setsTimestamp;
    private final Function<IngestDocument, ZoneId> zones;
    private final List<String> patterns;
    private final Function<IngestDocument, List<InputFormat>> inputFormats;
    private final DateFormat outputFormat;

    DateParser(JsonFields options) {
        String targetName = options.getString("target_field", "@timestamp");
        target = FieldPath.parse(targetName);
        setsTimestamp = targetName.equals("@timestamp");
        zones = compileZone(options.getString("timezone", "UTC"));
        options.requireNode("formats");
        patterns = options.getStrings("formats");
        inputFormats = compileLocalizedFormats(patterns, options.getString("locale", ""));
        outputFormat = DateFormat.forPattern(options.getString("output_format", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX"));
    }

    void convertDate(JsonNode value, IngestDocument document) {
        ZoneId zone = zones.apply(document);
        String text = IngestDocument.toText(value);
        ZoneNames zoneNames = (setsTimestamp ? ZoneNames.forWriteTime(document.getIngestTime()) : ZoneNames.COMMON)
                .withSenderZone(zone);
        for (InputFormat input : inputFormats.apply(document)) {
            Instant instant = input.tryParse(text, document.getIngestTime().atZone(zone), zoneNames);
            if (instant != null) {
                document.setValue(target, TextNode.valueOf(outputFormat.format(instant, zone)));
                return;
            }
        }
        throw StoreException.ofIllegalArgument("unable to parse the date with formats " + patterns);
    }

    /** Takes the current year, except that December and January are adjacent months. */
    private static @Nullable Instant parseWithoutYear(
            DateFormat format, String text, ZonedDateTime now, ZoneNames zoneNames) {
        // The adjacent year is tried first, because a weekday fits only one year.
        if (now.getMonth() == Month.JANUARY || now.getMonth() == Month.DECEMBER) {
            YearMonth adjacentMonth = YearMonth.from(now).plusMonths(now.getMonth() == Month.JANUARY ? -1 : 1);
            Instant instant = format.tryParse(adjacentMonth.getYear() + " " + text, now.getZone(), false, zoneNames);
            YearMonth month = instant == null ? null : YearMonth.from(instant.atZone(now.getZone()));
            // An offset in the text can move it into the current month.
            if (adjacentMonth.equals(month) || YearMonth.from(now).equals(month)) {
                return instant;
            }
        }
        return format.tryParse(now.getYear() + " " + text, now.getZone(), false, zoneNames);
    }

    /** The text of a double has an exponent, and can be finer than a nanosecond. */
    private static String removeExponent(String text) {
        return DECIMAL.matcher(text).matches()
                ? new BigDecimal(text).setScale(9, RoundingMode.FLOOR).toPlainString()
                : text;
    }

    private static @Nullable Instant parseTai64n(String text) {
        Matcher label = TAI64N.matcher(text);
        long seconds = label.matches() ? Long.parseLong(label.group(1), 16) : Long.MAX_VALUE;
        return seconds < Instant.MAX.getEpochSecond()
                ? Instant.ofEpochSecond(seconds - TAI_OFFSET_SECONDS, Long.parseLong(label.group(2), 16))
                        .truncatedTo(ChronoUnit.MILLIS)
                : null;
    }

    private static Function<IngestDocument, ZoneId> compileZone(String text) {
        if (text.contains("{{")) {
            return Template.compileText(text).andThen(ZoneId::of);
        }
        ZoneId zone = ZoneId.of(text);
        return _ -> zone;
    }

    private static Function<IngestDocument, List<InputFormat>> compileLocalizedFormats(
            List<String> patterns, String locale) {
        boolean isTemplate = locale.contains("{{");
        List<InputFormat> formats = compileFormats(patterns, isTemplate ? "" : locale);
        return isTemplate ? Template.compileText(locale).andThen(name -> compileFormats(patterns, name)) : _ -> formats;
    }

    private static List<InputFormat> compileFormats(List<String> patterns, String localeName) {
        Locale locale = localeName.equals("ENGLISH") ? Locale.ENGLISH : DateFormat.parseLocale(localeName);
        return patterns.stream()
                .flatMap(pattern -> {
                    List<String> alternatives = List.of(pattern.split("\\|\\|", -1));
                    // Only a whole format can tell a year from an epoch time.
                    return alternatives.stream().anyMatch(DateParser::lacksYear)
                            ? alternatives.stream()
                            : Stream.of(pattern);
                })
                .map(pattern -> compileFormat(pattern, locale))
                .toList();
    }

    private static boolean lacksYear(String pattern) {
        return !pattern.replaceAll(" *\\|\\| *", "").strip().matches("[a-z0-9_]+")
                && !pattern.replaceAll("'[^']*'", "").matches(".*[yuY].*");
    }

    private static InputFormat compileFormat(String pattern, Locale locale) {
        return switch (pattern) {
            case "ISO8601" -> compileFormat("date_optional_time", locale);
            case "UNIX", "UNIX_MS" -> {
                InputFormat epoch = compileFormat(pattern.equals("UNIX") ? "epoch_second" : "epoch_millis", locale);
                yield (text, now, zoneNames) -> epoch.tryParse(removeExponent(text), now, zoneNames);
            }
            case "TAI64N" -> (text, _, _) -> parseTai64n(text);
            case String _
            when lacksYear(pattern) -> {
                DateFormat format = DateFormat.forPattern("uuuu " + pattern, locale);
                yield (text, now, zoneNames) -> parseWithoutYear(format, text, now, zoneNames);
            }
            default -> {
                DateFormat format = DateFormat.forPattern(pattern, locale);
                yield (text, now, zoneNames) -> format.tryParse(text, now.getZone(), false, zoneNames);
            }
        };
    }
}
