package io.seqstore.search.aggregation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.io.IOException;

/** Parses rendered aggregations for the pipelines. The sources of {@code top_hits} stay text. */
final class ResultTree {
    private static final ObjectReader SCALAR_READER =
            Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private ResultTree() {}

    /** Throws status 400 for a repeated name, because a tree would lose one of its values. */
    static ObjectNode parse(byte[] json) throws IOException {
        try (JsonParser parser = Json.MAPPER.createParser(json)) {
            parser.nextToken();
            return (ObjectNode) readNode(parser, json);
        }
    }

    private static JsonNode readNode(JsonParser parser, byte[] json) throws IOException {
        if (parser.isExpectedStartArrayToken()) {
            ArrayNode array = Json.MAPPER.createArrayNode();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                array.add(readNode(parser, json));
            }
            return array;
        }
        if (!parser.isExpectedStartObjectToken()) {
            return SCALAR_READER.readTree(parser);
        }
        JsonStreamContext parent = parser.getParsingContext().getParent();
        boolean isHit = parent.inArray() && "hits".equals(parent.getParent().getCurrentName());
        ObjectNode object = Json.MAPPER.createObjectNode();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            if (isHit && name.equals("_source")) {
                object.putRawValue(name, readRawValue(parser, json));
            } else if (object.replace(name, readNode(parser, json)) != null) {
                throw StoreException.ofIllegalArgument(
                        "pipeline aggregations require distinct names and bucket keys, but [" + name
                                + "] occurs twice in one result");
            }
        }
        return object;
    }

    private static RawValue readRawValue(JsonParser parser, byte[] json) throws IOException {
        int start = (int) parser.currentTokenLocation().getByteOffset();
        int end = (int) parser.skipChildren().currentLocation().getByteOffset();
        return new RawValue(new String(json, start, end - start, UTF_8));
    }
}
