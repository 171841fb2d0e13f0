package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;

/** Bounds the heap of a mapping's paths. Each repeats the path of its parent, which the JSON has only once. */
final class PathLimit {
    /** Up to this length, the parent's path takes less heap than the definition of a field. */
    private static final int UNCOUNTED_LENGTH = 256;

    /** What {@code {name}} in a dynamic template can become. */
    private static final long MAX_NAME_LENGTH = 1_024;

    private static final int UNCOUNTED_PLACEHOLDERS = 16;

    /** A node can hold a thousand mappings. */
    private static final long MAX_CHARACTERS = Runtime.getRuntime().maxMemory() / 4_096;

    private PathLimit() {}

    /** Throws a status 400 error if {@code updated} grows past the limit. A stored mapping can already exceed it. */
    static void checkGrowth(JsonNode current, JsonNode updated) {
        long characterCount = countRepeatedCharacters(updated, 0);
        if (characterCount > MAX_CHARACTERS && characterCount > countRepeatedCharacters(current, 0)) {
            throw Mapping.createError("parent paths above " + UNCOUNTED_LENGTH
                    + " characters and repetitions of {name} expand the mapping by " + characterCount
                    + " characters, above the limit of " + MAX_CHARACTERS);
        }
    }

    private static long countRepeatedCharacters(JsonNode definition, long pathLength) {
        long characterCount = 0;
        for (String key : new String[] {"properties", "fields"}) {
            for (Map.Entry<String, JsonNode> child : definition.path(key).properties()) {
                characterCount += Math.max(0, pathLength - UNCOUNTED_LENGTH)
                        + countRepeatedCharacters(
                                child.getValue(), pathLength + child.getKey().length() + 1);
            }
        }
        for (JsonNode namedTemplate : definition.path("dynamic_templates")) {
            for (JsonNode template : namedTemplate) {
                JsonNode mapping = template.path("mapping");
                int placeholderCount = mapping.toString().split("\\{name}", -1).length - 1;
                characterCount += countRepeatedCharacters(mapping, 0)
                        + MAX_NAME_LENGTH * Math.max(0, placeholderCount - UNCOUNTED_PLACEHOLDERS);
            }
        }
        for (JsonNode entry : definition.path(Mapping.RESTORED_FIELDS)) {
            for (JsonNode restored : entry) {
                characterCount += countRepeatedCharacters(restored, 0);
            }
        }
        return characterCount;
    }
}
