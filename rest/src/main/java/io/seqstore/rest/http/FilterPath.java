package io.seqstore.rest.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Cancellation;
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
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code filter_path} parameter, as it applies to one value of a response.
 *
 * @param includes what remains of the include patterns
 * @param excludes the same for the patterns that began with {@code -}
 * @param cachedChildren the results of {@link #enterField}, or null to keep none
 */
public record FilterPath(
        Set<Suffix> includes,
        Set<Suffix> excludes,
        @Nullable Map<String, FilterPath> cachedChildren) {
    private static final Suffix MATCHED = new Suffix(/* isRecursive= */ false);
    private static final Pattern UNESCAPED_DOT = Pattern.compile("(?<!\\\\)\\.");
    public static final FilterPath INCLUDE_ALL = new FilterPath(Set.of(MATCHED), Set.of(), null);

    /**
     * A node of the trie of all patterns: what follows one prefix of segments. A name is looked up among the literal segments, so only
     * those with wildcards add to the time of a step. Immutable after {@link #parse}, and compared by identity.
     */
    static final class Suffix {
        private Map<String, Suffix> literalChildren = Map.of();
        private Map<String, Suffix> wildcardChildren = Map.of();

        /** Whether the prefix ends with {@code **}, so that any number of names may precede the children. */
        private final boolean isRecursive;

        private @Nullable Suffix recursiveChild;
        private boolean endsPattern;

        private Suffix(boolean isRecursive) {
            this.isRecursive = isRecursive;
        }

        private Suffix addChild(String segment) {
            if (!Wildcards.isPattern(segment)) {
                literalChildren = withChild(literalChildren, segment);
                return requireNonNull(literalChildren.get(segment));
            }
            if (!segment.equals("**")) {
                wildcardChildren = withChild(wildcardChildren, segment);
                return requireNonNull(wildcardChildren.get(segment));
            }
            if (isRecursive) {
                return this;
            }
            if (recursiveChild == null) {
                recursiveChild = new Suffix(/* isRecursive= */ true);
            }
            return recursiveChild;
        }

        /** Most nodes have one child, for which a {@link HashMap} would double their heap. */
        private static Map<String, Suffix> withChild(Map<String, Suffix> children, String segment) {
            if (children.containsKey(segment)) {
                return children;
            }
            Suffix child = new Suffix(/* isRecursive= */ false);
            if (children.isEmpty()) {
                return Map.of(segment, child);
            }
            Map<String, Suffix> extended = children.size() == 1 ? new HashMap<>(children) : children;
            extended.put(segment, child);
            return extended;
        }

        /** Adds what remains of the patterns after {@code name}. */
        private void advanceTo(String name, Set<Suffix> remaining) {
            Cancellation.recordWork(name.length());
            if (isRecursive) {
                remaining.add(endsPattern ? MATCHED : this);
            }
            Suffix literal = literalChildren.get(name);
            if (literal != null) {
                remaining.add(literal.endsPattern ? MATCHED : literal);
            }
            wildcardChildren.forEach((segment, child) -> {
                if (Wildcards.matches(segment, name)) {
                    remaining.add(child.endsPattern ? MATCHED : child);
                }
            });
            if (recursiveChild != null) {
                recursiveChild.advanceTo(name, remaining);
            }
        }
    }

    public static FilterPath parse(String patterns) {
        if (patterns.isEmpty()) {
            return INCLUDE_ALL;
        }
        Suffix includeRoot = new Suffix(/* isRecursive= */ false);
        Suffix excludeRoot = new Suffix(/* isRecursive= */ false);
        Set<Suffix> includes = new HashSet<>();
        Set<Suffix> excludes = new HashSet<>();
        for (String pattern : patterns.strip().split("\\s*,\\s*")) {
            boolean isExclude = pattern.startsWith("-");
            Suffix suffix = isExclude ? excludeRoot : includeRoot;
            (isExclude ? excludes : includes).add(suffix);
            for (String segment : UNESCAPED_DOT.split(pattern.substring(isExclude ? 1 : 0), -1)) {
                suffix = suffix.addChild(segment.replace("\\.", "."));
            }
            suffix.endsPattern = true;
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
        if (patterns.isEmpty() || patterns.contains(MATCHED)) {
            return patterns;
        }
        Set<Suffix> remaining = new HashSet<>();
        for (Suffix pattern : patterns) {
            pattern.advanceTo(name, remaining);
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
