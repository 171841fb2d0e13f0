package io.seqstore.rest.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.common.Wildcards;
import io.seqstore.rest.http.RestResponse.BodyWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code filter_path} parameter, as it applies to one value of a response.
 *
 * @param includes remaining segments of each include pattern
 * @param excludes the same for the patterns that began with {@code -}
 * @param cachedChildren the results of {@link #enterField}, or null to keep none
 */
public record FilterPath(
        Set<Suffix> includes,
        Set<Suffix> excludes,
        @Nullable Map<String, FilterPath> cachedChildren) {
    private static final Suffix MATCHED = new Suffix("", null);
    private static final Pattern UNESCAPED_DOT = Pattern.compile("(?<!\\\\)\\.");
    public static final FilterPath INCLUDE_ALL = new FilterPath(Set.of(MATCHED), Set.of(), null);

    /** The segments of a pattern from one position on. It is compared by identity, which takes constant time. */
    static final class Suffix {
        private final String segment;
        private final Suffix next;

        private Suffix(String segment, @Nullable Suffix next) {
            this.segment = segment;
            this.next = next == null ? this : next;
        }
    }

    public static FilterPath parse(String patterns) {
        if (patterns.isEmpty()) {
            return INCLUDE_ALL;
        }
        Set<Suffix> includes = new HashSet<>();
        Set<Suffix> excludes = new HashSet<>();
        for (String pattern : patterns.strip().split("\\s*,\\s*")) {
            boolean isExclude = pattern.startsWith("-");
            Suffix suffix = MATCHED;
            for (String segment : List.of(UNESCAPED_DOT.split(pattern.substring(isExclude ? 1 : 0), -1))
                    .reversed()) {
                if (!segment.equals("**") || !suffix.segment.equals("**")) {
                    suffix = new Suffix(segment.replace("\\.", "."), suffix);
                }
            }
            (isExclude ? excludes : includes).add(suffix);
        }
        return new FilterPath(includes.isEmpty() ? Set.of(MATCHED) : includes, excludes, null);
    }

    /** Returns a filter that matches each path once, for many values with the same few names. It is not thread-safe. */
    public FilterPath withCache() {
        return new FilterPath(includes, excludes, new HashMap<>());
    }

    /** Returns the filter for the value of the field {@code name}. */
    public FilterPath enterField(String name) {
        if (includesSubtree()) {
            return this;
        }
        return cachedChildren == null
                ? createChild(name)
                : cachedChildren.computeIfAbsent(name, _ -> createChild(name).withCache());
    }

    private FilterPath createChild(String name) {
        return new FilterPath(advancePatterns(includes, name), advancePatterns(excludes, name), null);
    }

    /** Returns whether a scalar at this position is kept. */
    public boolean includesValue() {
        return includes.contains(MATCHED) && !excludes.contains(MATCHED);
    }

    public boolean includesSubtree() {
        return excludes.isEmpty() && includes.contains(MATCHED);
    }

    private static Set<Suffix> advancePatterns(Set<Suffix> patterns, String name) {
        Set<Suffix> remaining = new HashSet<>();
        for (Suffix pattern : patterns) {
            Suffix start = pattern.segment.equals("**") ? pattern.next : pattern;
            if (start.equals(MATCHED)) {
                return Set.of(MATCHED);
            }
            if (!start.equals(pattern)) {
                remaining.add(pattern);
            }
            if (Wildcards.matches(start.segment, name)) {
                remaining.add(start.next);
            }
        }
        if (name.indexOf('.') >= 0) {
            // A dotted name also matches as nested fields.
            Set<Suffix> nested = patterns;
            for (String segment : name.split("\\.", -1)) {
                nested = advancePatterns(nested, segment);
            }
            remaining.addAll(nested);
        }
        return remaining;
    }

    /** Returns the JSON of the kept parts of {@code value}, or null if there are none. */
    public @Nullable String filterValue(JsonNode value) {
        StringWriter output = new StringWriter();
        try (JsonParser parser = value.traverse();
                JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
            parser.nextToken();
            if (!copyKeptParts(parser, generator)) {
                return null;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toString();
    }

    /** Copies the kept parts of the value at the current token, and returns whether there are any. */
    boolean copyKeptParts(JsonParser parser, JsonGenerator generator) throws IOException {
        return copyKeptParts(parser, generator, new ArrayDeque<>());
    }

    /** @param openings the names and opening brackets above this value that are not written yet, because nothing in them is kept so far */
    private boolean copyKeptParts(JsonParser parser, JsonGenerator generator, Deque<BodyWriter> openings)
            throws IOException {
        if (includes.isEmpty()
                || excludes.contains(MATCHED)
                || (parser.currentToken().isScalarValue() && !includesValue())) {
            parser.skipChildren();
            return false;
        }
        if (includesSubtree() || parser.currentToken().isScalarValue()) {
            writeOpenings(generator, openings);
            Json.copyExactValue(parser, generator);
            return true;
        }
        boolean isArray = parser.isExpectedStartArrayToken();
        openings.add(isArray ? JsonGenerator::writeStartArray : JsonGenerator::writeStartObject);
        boolean isKept = parser.nextToken().isStructEnd() && includesValue();
        for (; !parser.currentToken().isStructEnd(); parser.nextToken()) {
            if (isArray) {
                isKept |= copyKeptParts(parser, generator, openings);
            } else {
                String name = parser.currentName();
                parser.nextToken();
                openings.add(output -> output.writeFieldName(name));
                isKept |= enterField(name).copyKeptParts(parser, generator, openings);
                openings.pollLast();
            }
        }
        if (isKept) {
            writeOpenings(generator, openings);
            generator.copyCurrentEvent(parser);
        }
        openings.pollLast();
        return isKept;
    }

    private static void writeOpenings(JsonGenerator generator, Deque<BodyWriter> openings) throws IOException {
        while (!openings.isEmpty()) {
            openings.remove().writeBody(generator);
        }
    }
}
