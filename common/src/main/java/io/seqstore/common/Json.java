package io.seqstore.common;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;

/** The shared JSON mapper, for everything off the ingest path. */
public final class Json {
    /** A response, entry or snapshot adds levels around a value that a client may have sent at the maximum depth. */
    private static final int MAX_OUTPUT_DEPTH = StreamReadConstraints.DEFAULT_MAX_DEPTH + 100;

    public static final ObjectMapper MAPPER = createMapper(StreamReadConstraints.defaults());

    /** Reads whatever {@link #MAPPER} has written, including keys that are joined from several names. Not for a client's JSON. */
    public static final ObjectMapper OUTPUT_MAPPER = createMapper(StreamReadConstraints.builder()
            .maxNestingDepth(MAX_OUTPUT_DEPTH)
            .maxNameLength(Integer.MAX_VALUE)
            .maxStringLength(Integer.MAX_VALUE)
            .build());

    /** The heap that a Jackson tree takes per byte of dense JSON, unless it consists of tiny objects or arrays. */
    public static final int TREE_BYTES_PER_JSON_BYTE = 16;

    /** The heap of an object node with its map and table, without the members. An array takes less. */
    public static final int TREE_BYTES_PER_CONTAINER = 160;

    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private Json() {}

    /** Returns the heap that the tree of a JSON text takes at most. The text need not be valid. */
    public static long estimateTreeBytes(byte[] json, int offset, int length) {
        long containerCount = 0;
        boolean isInString = false;
        for (int position = offset; position < offset + length; position++) {
            byte character = json[position];
            if (character == '"') {
                isInString = !isInString;
            } else if (isInString) {
                position += character == '\\' ? 1 : 0;
            } else if (character == '{' || character == '[') {
                containerCount++;
            }
        }
        long denseBytes = (long) TREE_BYTES_PER_JSON_BYTE * length;
        return Math.max(denseBytes, denseBytes / 2 + TREE_BYTES_PER_CONTAINER * containerCount);
    }

    private static ObjectMapper createMapper(StreamReadConstraints readConstraints) {
        return new ObjectMapper(JsonFactory.builder()
                        .streamReadConstraints(readConstraints)
                        .streamWriteConstraints(StreamWriteConstraints.builder()
                                .maxNestingDepth(MAX_OUTPUT_DEPTH)
                                .build())
                        .build())
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    }

    /** Reads the value at the current token. Unlike Jackson's tree parser, it keeps each number's text, which determines how the field is indexed. */
    public static JsonNode readExactTree(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                ObjectNode object = NODES.objectNode();
                for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                    parser.nextToken();
                    object.set(name, readExactTree(parser));
                }
                yield object;
            }
            case START_ARRAY -> {
                ArrayNode array = NODES.arrayNode();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    array.add(readExactTree(parser));
                }
                yield array;
            }
            // A short integer has only one text, except for -0, and its own node type is much smaller.
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
                parser.isExpectedNumberIntToken()
                                && parser.getTextLength() < 10
                                && !parser.getText().equals("-0")
                        ? NODES.numberNode(parser.getIntValue())
                        : NODES.rawValueNode(new RawValue(parser.getText()));
            case VALUE_STRING -> NODES.textNode(parser.getText());
            case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
            default -> NODES.nullNode();
        };
    }

    /** Copies the value at the current token. Unlike Jackson, it keeps each number's text, which determines how the field is indexed. */
    public static void copyExactValue(JsonParser parser, JsonGenerator generator) throws IOException {
        int depth = 0;
        do {
            JsonToken token = parser.currentToken();
            if (token.isNumeric()) {
                generator.writeNumber(parser.getText());
            } else {
                generator.copyCurrentEvent(parser);
            }
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        } while (depth > 0 && parser.nextToken() != null);
    }
}
