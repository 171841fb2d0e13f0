package io.seqstore.search.fetch;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.filter.FilteringGeneratorDelegate;
import com.fasterxml.jackson.core.filter.TokenFilter;
import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Cancellation;
import io.seqstore.common.Json;
import io.seqstore.common.Wildcards;
import io.seqstore.search.json.JsonFields;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects parts of a source by patterns over dotted paths. No {@code includes} selects everything. */
public record SourceFilter(List<String> includes, List<String> excludes) {
    /** Parses the value of {@code _source}. Returns null if the source is omitted. */
    public static @Nullable SourceFilter parse(JsonNode definition) {
        if (definition.isBoolean()) {
            return definition.asBoolean() ? new SourceFilter(List.of(), List.of()) : null;
        }
        JsonFields fields = new JsonFields(
                "_source",
                definition.isObject()
                        ? definition
                        : Json.MAPPER.createObjectNode().set("includes", definition));
        SourceFilter filter = new SourceFilter(
                fields.getStrings(definition.has("include") ? "include" : "includes"),
                fields.getStrings(definition.has("exclude") ? "exclude" : "excludes"));
        fields.getChoice("exclude_vectors", "false");
        fields.rejectUnreadKeys();
        return filter;
    }

    public boolean includesAll() {
        return includes.isEmpty() && excludes.isEmpty();
    }

    /** Returns a JSON object. Numbers keep their original text. */
    public byte[] filterSource(byte[] source) throws IOException {
        if (includesAll()) {
            return source;
        }
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JsonParser parser = Json.MAPPER.createParser(source);
                JsonGenerator generator = new FilteringGeneratorDelegate(
                        Json.MAPPER.createGenerator(output),
                        new PathFilter(new StringBuilder(), 0, includes.isEmpty(), false),
                        TokenFilter.Inclusion.INCLUDE_ALL_AND_PATH,
                        true)) {
            while (parser.nextToken() != null) {
                if (parser.currentToken().isNumeric()) {
                    generator.writeNumber(parser.getText());
                } else {
                    generator.copyCurrentEvent(parser);
                }
            }
        }
        return output.size() == 0 ? new byte[] {'{', '}'} : output.toByteArray();
    }

    private final class PathFilter extends TokenFilter {
        /** Shared by all levels, because a copy for each would multiply the size of the names by the depth. */
        private final StringBuilder pathBuffer;

        private final int prefixLength;
        private final boolean isIncluded;

        private final boolean isArrayElement;

        PathFilter(StringBuilder pathBuffer, int prefixLength, boolean isIncluded, boolean isArrayElement) {
            this.isArrayElement = isArrayElement;
            this.pathBuffer = pathBuffer;
            this.prefixLength = prefixLength;
            this.isIncluded = isIncluded;
        }

        /** A key with dots counts as nested objects. */
        @Override
        public @Nullable TokenFilter includeProperty(String name) {
            pathBuffer.setLength(prefixLength);
            boolean includesChild = isIncluded;
            for (String part : name.split("\\.", -1)) {
                String path = pathBuffer.append(part).toString();
                Cancellation.recordWork(path.length());
                if (Wildcards.matchesAny(excludes, path)) {
                    return null;
                }
                includesChild = includesChild || Wildcards.matchesAny(includes, path);
                pathBuffer.append('.');
            }
            return includesChild && excludes.isEmpty()
                    ? INCLUDE_ALL
                    : new PathFilter(pathBuffer, pathBuffer.length(), includesChild, false);
        }

        @Override
        public TokenFilter includeElement(int index) {
            return new PathFilter(pathBuffer, prefixLength, isIncluded, true);
        }

        @Override
        public boolean includeEmptyArray(boolean contentsFiltered) {
            return isIncluded;
        }

        @Override
        public boolean includeEmptyObject(boolean contentsFiltered) {
            return isIncluded && !(isArrayElement && contentsFiltered);
        }

        @Override
        protected boolean _includeScalar() {
            return isIncluded;
        }
    }
}
