package io.seqstore.node.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.seqstore.common.StoreException;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.DateFormat;
import java.time.Instant;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@code date} processor. Thread-safe. */
final class DateParser {
    private static final Map<String, String> FORMAT_ALIASES =
            Map.of("ISO8601", "date_optional_time", "UNIX", "epoch_second", "UNIX_MS", "epoch_millis");

    /** @param lacksYear whether {@code format} expects a year to be prepended, as the pattern of syslog needs */
    private record InputFormat(DateFormat format, boolean lacksYear) {}

    private final FieldPath target;
    private final Function<IngestDocument, ZoneId> zones;
    private final List<String> patterns;
    private final List<InputFormat> inputFormats;
    private final DateFormat outputFormat;

    DateParser(JsonFields options) {
        target = FieldPath.parse(options.getString("target_field", "@timestamp"));
        Locale locale = options.getParsed(
                "locale",
                DateFormat.DEFAULT_LOCALE,
                text -> text.equals("ENGLISH") ? Locale.ENGLISH : DateFormat.parseLocale(text));
        zones = compileZone(options.getString("timezone", "UTC"));
        options.requireNode("formats");
        patterns = options.getStrings("formats");
        inputFormats =
                patterns.stream().map(pattern -> compileFormat(pattern, locale)).toList();
        outputFormat = DateFormat.forPattern(options.getString("output_format", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX"));
    }

    void convertDate(JsonNode value, IngestDocument document) {
        ZoneId zone = zones.apply(document);
        String text = IngestDocument.toText(value);
        for (InputFormat input : inputFormats) {
            Instant instant = input.lacksYear
                    ? parseWithoutYear(
                            input.format, text, document.getIngestTime().atZone(zone))
                    : input.format.tryParse(text, zone, false);
            if (instant != null) {
                document.setValue(target, TextNode.valueOf(outputFormat.format(instant, zone)));
                return;
            }
        }
        throw StoreException.ofIllegalArgument("unable to parse the date with formats " + patterns);
    }

    /** Takes the current year, except that December and January are adjacent months. */
    private static @Nullable Instant parseWithoutYear(DateFormat format, String text, ZonedDateTime now) {
        Instant instant = format.tryParse(now.getYear() + " " + text, now.getZone(), false);
        if (instant == null) {
            return null;
        }
        ZonedDateTime time = instant.atZone(now.getZone());
        if (time.getMonth() == Month.DECEMBER && now.getMonth() == Month.JANUARY) {
            return time.minusYears(1).toInstant();
        }
        return time.getMonth() == Month.JANUARY && now.getMonth() == Month.DECEMBER
                ? time.plusYears(1).toInstant()
                : instant;
    }

    private static Function<IngestDocument, ZoneId> compileZone(String text) {
        if (text.contains("{{")) {
            return Template.compileText(text).andThen(ZoneId::of);
        }
        ZoneId zone = ZoneId.of(text);
        return _ -> zone;
    }

    private static InputFormat compileFormat(String name, Locale locale) {
        String pattern = FORMAT_ALIASES.getOrDefault(name, name);
        boolean lacksYear = !pattern.matches("[a-z_]+")
                && !pattern.replaceAll("'[^']*'", "").matches(".*[yuY].*");
        return new InputFormat(DateFormat.forPattern(lacksYear ? "uuuu " + pattern : pattern, locale), lacksYear);
    }
}
