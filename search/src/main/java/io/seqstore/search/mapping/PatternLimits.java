package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.StoreException;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Bounds the heap and stack of one date format or regular expression. Each check throws a status 400 error. */
public final class PatternLimits {
    private static final int MAX_LENGTH = 32_768;

    /** Each optional section of a date pattern can add a level of recursion. */
    private static final int MAX_ALTERNATIVE_LENGTH = 1_000;

    private PatternLimits() {}

    public static void checkDateFormat(String format) {
        if (format.length() > MAX_ALTERNATIVE_LENGTH) {
            checkLength("[format]", format, MAX_LENGTH);
            Stream.of(format.split("\\|\\|"))
                    .forEach(text -> checkLength("an alternative of [format]", text, MAX_ALTERNATIVE_LENGTH));
        }
    }

    /** Checks the patterns that the mapping {@code updated} adds. A stored mapping can already exceed the limits. */
    static void checkAddedPatterns(JsonNode current, JsonNode updated) {
        Set<String> formats = collectDateFormats(updated, new HashSet<>());
        formats.removeAll(collectDateFormats(current, new HashSet<>()));
        formats.forEach(PatternLimits::checkDateFormat);
        Set<String> regexes = collectRegexes(updated);
        regexes.removeAll(collectRegexes(current));
        regexes.forEach(regex -> checkLength("a regular expression of a dynamic template", regex, MAX_LENGTH));
    }

    private static Set<String> collectDateFormats(JsonNode json, Set<String> formats) {
        json.forEachEntry((key, value) -> {
            switch (key) {
                case "format", "dynamic_date_formats" -> formats.addAll(Mapping.readStrings(value));
                case "properties", "fields" -> value.forEach(field -> collectDateFormats(field, formats));
                case "mapping" -> collectDateFormats(value, formats);
                case "dynamic_templates", Mapping.RESTORED_FIELDS ->
                    value.forEach(entry -> entry.forEach(definition -> collectDateFormats(definition, formats)));
                default -> {}
            }
        });
        return formats;
    }

    private static Set<String> collectRegexes(JsonNode root) {
        Set<String> regexes = new HashSet<>();
        for (JsonNode namedTemplate : root.path("dynamic_templates")) {
            for (JsonNode template : namedTemplate) {
                if (template.path("match_pattern").asText().equals("regex")) {
                    Stream.of("match", "unmatch", "path_match", "path_unmatch")
                            .forEach(key -> regexes.addAll(Mapping.readStrings(template.path(key))));
                }
            }
        }
        return regexes;
    }

    private static void checkLength(String description, String pattern, int maxLength) {
        if (pattern.length() > maxLength) {
            throw StoreException.ofIllegalArgument(
                    description + " has " + pattern.length() + " characters, above the limit of " + maxLength);
        }
    }
}
