package io.seqstore.search.fetch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.query.QueryDefinition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each hit shows.
 *
 * @param sourceFilter null omits the source
 * @param showsMetadata false omits {@code _id} and {@code _routing}
 */
public record FetchOptions(
        @Nullable SourceFilter sourceFilter,
        boolean showsMetadata,
        boolean showsVersion,
        boolean showsSeqNo,
        List<FieldRequest> fields,
        List<FieldRequest> docValueFields,
        List<HighlightOptions> highlights,
        Map<String, QueryDefinition> namedQueries) {
    private static final int MAX_FIELD_PATTERN_COUNT = 1024;

    /** A field name or pattern, with an optional date or number format. */
    public record FieldRequest(String pattern, @Nullable String format, boolean includesUnmapped) {
        static FieldRequest parse(String owner, JsonNode definition) {
            if (!definition.isObject()) {
                return new FieldRequest(
                        JsonFields.requireScalar(owner, definition).asText(), null, false);
            }
            JsonFields fields = new JsonFields(owner, definition);
            String format = fields.getString("format");
            FieldRequest request = new FieldRequest(
                    fields.requireString("field"),
                    Objects.equals(format, "use_field_mapping") ? null : format,
                    owner.equals("fields") && fields.getBoolean("include_unmapped", false));
            fields.rejectUnreadKeys();
            return request;
        }
    }

    public static FetchOptions parse(JsonFields body) {
        // No field is stored apart from the source, so stored_fields selects nothing.
        List<String> storedFields = body.getStrings("stored_fields");
        for (String name : storedFields) {
            if (!name.equals("*") && !name.startsWith("_")) {
                throw JsonFields.createError("[stored_fields] does not support field [" + name + "]; use [fields]");
            }
        }
        JsonNode source = body.getNode("_source");
        boolean showsSourceByDefault = body.getNode("stored_fields") == null || storedFields.contains("_source");
        return new FetchOptions(
                SourceFilter.parse(
                        source != null ? source : JsonNodeFactory.instance.booleanNode(showsSourceByDefault)),
                !storedFields.contains("_none_"),
                body.getBoolean("version", false),
                body.getBoolean("seq_no_primary_term", false),
                parseFieldRequests(body, "fields"),
                parseFieldRequests(body, "docvalue_fields"),
                HighlightOptions.parse(body.getNode("highlight")),
                Map.of());
    }

    public FetchOptions withNamedQueries(Map<String, QueryDefinition> queries) {
        return new FetchOptions(
                sourceFilter, showsMetadata, showsVersion, showsSeqNo, fields, docValueFields, highlights, queries);
    }

    public FetchOptions withDocValueField(String name) {
        return new FetchOptions(
                sourceFilter,
                showsMetadata,
                showsVersion,
                showsSeqNo,
                fields,
                Stream.concat(Stream.of(new FieldRequest(name, null, false)), docValueFields.stream())
                        .toList(),
                highlights,
                namedQueries);
    }

    private static List<FieldRequest> parseFieldRequests(JsonFields body, String key) {
        List<JsonNode> elements = JsonFields.toElements(body.getNode(key));
        if (elements.size() > MAX_FIELD_PATTERN_COUNT) {
            throw JsonFields.createError("[" + key + "] has [" + elements.size()
                    + "] elements, which exceeds the limit of [" + MAX_FIELD_PATTERN_COUNT + "]");
        }
        return elements.stream()
                .map(element -> FieldRequest.parse(key, element))
                .toList();
    }

    /** Returns the names and patterns of {@code fields}, {@code docvalue_fields} and the highlights. */
    public List<String> listFieldPatterns() {
        return Stream.concat(
                        Stream.concat(fields.stream(), docValueFields.stream()).map(FieldRequest::pattern),
                        highlights.stream().map(HighlightOptions::fieldPattern))
                .toList();
    }
}
