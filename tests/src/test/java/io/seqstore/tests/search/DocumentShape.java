package io.seqstore.tests.search;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Map;

/** How the members of a {@link RandomDocuments random document} deviate from one JSON type in every document. */
enum DocumentShape {
    UNIFORM,
    /** Values change their JSON type, but the type of the first value can hold them. */
    COERCIBLE,
    /** As {@link #COERCIBLE}, with further values that the first type cannot hold. */
    ARBITRARY,
    /** Each field is in so few documents that most shards lack it. */
    SPARSE;

    /** Has every field. Indexed and refreshed first, it decides the dynamic types. */
    static final String FIRST_DOCUMENT = """
            {"uid":%d,"time":"2024-01-01T00:00:00Z","precise":"2024-01-01T00:00:00.000001Z","level":"INFO","tags":"INFO",\
            "count":7,"ratio":0.5,"load":0.5,"ok":true,"message":"error","title":"error","client":{"ip":"10.0.0.0","port":7}}""";

    String reshapeDocument(String json, RandomValues values) {
        if (this == UNIFORM) {
            return json;
        }
        try {
            ObjectNode document = (ObjectNode) Json.MAPPER.readTree(json);
            for (String name : document.propertyStream()
                    .map(Map.Entry::getKey)
                    .filter(key -> !key.equals("uid"))
                    .toList()) {
                if (this != SPARSE) {
                    document.set(name, changeTypes(name, document.get(name), values));
                } else if (!values.isOneIn(400)) {
                    document.remove(name);
                }
            }
            return document.toString();
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    private JsonNode changeTypes(String name, JsonNode node, RandomValues values) throws JsonProcessingException {
        if (node instanceof ArrayNode array) {
            for (int index = 0; index < array.size(); index++) {
                array.set(index, changeTypes(name, array.get(index), values));
            }
        }
        if (!node.isValueNode() || node.isNull() || values.isOneIn(2)) {
            return node;
        }
        if (this == ARBITRARY && values.isOneIn(50)) {
            return Json.MAPPER.readTree(
                    values.selectOne("\"n/a\"", "\"2024-03-10\"", "true", "7", "1e25", "{\"nested\":1}"));
        }
        return Json.MAPPER.readTree(
                switch (name) {
                    case "count" ->
                        values.selectOne("\"%s\"", "%s.5", "\"%s.0\"").formatted(node);
                    case "ratio", "load" -> values.selectOne("\"" + node + "\"", Long.toString(node.asLong()));
                    case "ok" -> "\"" + node + "\"";
                    case "time", "precise" ->
                        values.selectOne("%d", "\"%d\"")
                                .formatted(Instant.parse(node.asText()).toEpochMilli());
                    case "client.ip" -> node.toString();
                    default -> values.selectOne("404", "3.14", "true", "\"2024-03-10\"");
                });
    }
}
