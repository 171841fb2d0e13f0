package io.seqstore.search.fetch;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.json.JsonFields;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the fields that match one pattern are highlighted.
 *
 * @param fragmentCount 0 highlights whole values
 */
public record HighlightOptions(
        String fieldPattern,
        String openingTag,
        String closingTag,
        int fragmentSize,
        int fragmentCount,
        boolean requiresFieldMatch,
        boolean escapesHtml,
        boolean ordersByScore) {
    private static final int MAX_TAG_LENGTH = 256;
    private static final HighlightOptions DEFAULTS =
            new HighlightOptions("", "<em>", "</em>", 100, 5, true, false, false);

    static List<HighlightOptions> parse(@Nullable JsonNode definition) {
        List<HighlightOptions> result = new ArrayList<>();
        if (definition == null) {
            return result;
        }
        JsonFields fields = new JsonFields("highlight", definition);
        fields.ignoreKeys("highlight_query"); // SearchSource parses it.
        List<JsonNode> groups = JsonFields.toElements(fields.getNode("fields"));
        HighlightOptions shared = DEFAULTS.withOverrides("", fields);
        for (JsonNode group : groups) {
            for (String pattern : new JsonFields("fields", group).getUnreadKeys()) {
                result.add(shared.withOverrides(pattern, new JsonFields("highlight", group.get(pattern))));
            }
        }
        return result;
    }

    private HighlightOptions withOverrides(String pattern, JsonFields fields) {
        fields.getChoice("type", "unified", "plain");
        fields.getChoice("no_match_size", "0");
        if (fields.getNode("pre_tags") != null) {
            fields.requireNode("post_tags");
        }
        HighlightOptions options = new HighlightOptions(
                pattern,
                parseTag(fields, "pre_tags", openingTag),
                parseTag(fields, "post_tags", closingTag),
                fields.getInt("fragment_size", fragmentSize, 0),
                fields.getInt("number_of_fragments", fragmentCount, 0),
                fields.getBoolean("require_field_match", requiresFieldMatch),
                fields.getNode("encoder") == null
                        ? escapesHtml
                        : fields.getChoice("encoder", "default", "html").equals("html"),
                fields.getNode("order") == null
                        ? ordersByScore
                        : fields.getChoice("order", "none", "score").equals("score"));
        fields.rejectUnreadKeys();
        return options;
    }

    private static String parseTag(JsonFields fields, String key, String defaultTag) {
        String tag = fields.getStrings(key).stream().findFirst().orElse(defaultTag);
        if (tag.length() > MAX_TAG_LENGTH) {
            throw JsonFields.createError(
                    "a tag in [" + key + "] exceeds the limit of [" + MAX_TAG_LENGTH + "] characters");
        }
        return tag;
    }
}
