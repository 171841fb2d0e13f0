package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;

/** Bounds the heap of a mapping's paths. Each repeats the path of its parent, which the JSON has only once. */
final class PathLimit {
    /** Up to this length, the parent's path takes less heap than the definition of a field. */
    private static final int UNCOUNTED_LENGTH = 256;

    /** A node can hold a thousand mappings. */
    private static final long MAX_CHARACTERS = Runtime.getRuntime().maxMemory() / 4_096;

    private PathLimit() {}

    /** Throws a status 400 error if {@code updated} grows past the limit. A stored mapping can already exceed it. */
    static void checkGrowth(JsonNode current, JsonNode updated) {
        long characterCount = countRepeatedCharacters(updated, 0);
        if (characterCount > MAX_CHARACTERS && characterCount > countRepeatedCharacters(current, 0)) {
            throw Mapping.createError("the fields below paths of more than " + UNCOUNTED_LENGTH + " characters repeat "
                    + characterCount + " further characters, above the limit of " + MAX_CHARACTERS);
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
                characterCount += countRepeatedCharacters(template.path("mapping"), 0);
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
