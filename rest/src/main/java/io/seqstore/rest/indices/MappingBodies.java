package io.seqstore.rest.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.rest.http.RestRequest;
import java.util.Arrays;
import java.util.Map;

/** Parses request bodies that can have mappings, in which each component of a dotted name becomes an object. */
final class MappingBodies {
    /** The JSON nodes of one object in two copies of a mapping, and its path. */
    private static final long OBJECT_BYTES = 1_024;

    private MappingBodies() {}

    static ObjectNode parseBody(RestRequest request) {
        ObjectNode body = request.parseJsonBody();
        request.getBody().reserveMemory(OBJECT_BYTES * countImplicitObjects(body));
        return body;
    }

    /** In sorted order, a name shares the most objects with its predecessor. */
    private static long countImplicitObjects(JsonNode json) {
        long objectCount = 0;
        char[] previous = {};
        for (String key : json.propertyStream().map(Map.Entry::getKey).sorted().toList()) {
            char[] name = key.toCharArray();
            objectCount += key.chars()
                    .skip(Math.max(0, Arrays.mismatch(previous, name)))
                    .filter(character -> character == '.')
                    .count();
            previous = name;
        }
        for (JsonNode child : json) {
            objectCount += child.isContainerNode() ? countImplicitObjects(child) : 0;
        }
        return objectCount;
    }
}
