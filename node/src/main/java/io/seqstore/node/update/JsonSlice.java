package io.seqstore.node.update;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.seqstore.common.Json;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** One JSON value within an array of bytes. */
@SuppressWarnings("ArrayRecordComponent") // Compared only by hasSameContent.
record JsonSlice(byte[] bytes, int offset, int length) {
    /** Returns the value at the current token of a parser of all of {@code bytes}, and advances to its last token. */
    static JsonSlice readValue(JsonParser parser, byte[] bytes) throws IOException {
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren().finishToken();
        return new JsonSlice(bytes, start, (int) parser.currentLocation().getByteOffset() - start);
    }

    /** Returns a parser at the first token. */
    JsonParser openParser() throws IOException {
        JsonParser parser = Json.MAPPER.createParser(bytes, offset, length);
        parser.nextToken();
        return parser;
    }

    boolean isObject() {
        return bytes[offset] == '{';
    }

    void writeTo(JsonGenerator generator) throws IOException {
        try (JsonParser parser = openParser()) {
            Json.copyExactValue(parser, generator);
        }
    }

    /** Returns the value without whitespace and with uniform escapes. */
    byte[] toCompactBytes() throws IOException {
        ByteArrayBuilder output = new ByteArrayBuilder();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
            writeTo(generator);
        }
        return output.toByteArray();
    }

    /** Ignores whitespace, escapes and the order of keys. */
    boolean hasSameContent(JsonSlice other) throws IOException {
        byte[] compact = toCompactBytes();
        byte[] otherCompact = other.toCompactBytes();
        if (compact.length != otherCompact.length) {
            return false;
        }
        try (JsonParser parser = openParser();
                JsonParser otherParser = other.openParser()) {
            return Arrays.equals(compact, otherCompact)
                    || (parser.currentToken().isStructStart()
                            && computeDigest(parser).equals(computeDigest(otherParser)));
        }
    }

    /** An object's digest is a sum over its members, so their order does not affect it. */
    private static BigInteger computeDigest(JsonParser parser) throws IOException {
        JsonToken token = parser.currentToken();
        BigInteger content = BigInteger.ZERO;
        for (int index = 0; token.isStructStart() && !parser.nextValue().isStructEnd(); index++) {
            String key = token == JsonToken.START_OBJECT ? parser.currentName() : Integer.toString(index);
            content = content.add(hashPair(key, computeDigest(parser)));
        }
        return hashPair(token.id() + ":" + parser.getText(), content);
    }

    private static BigInteger hashPair(String text, BigInteger number) {
        // UTF-8 would not tell unpaired surrogates apart.
        ByteBuffer encoded =
                ByteBuffer.allocate(Integer.BYTES + 2 * text.length()).putInt(text.length());
        encoded.asCharBuffer().put(text);
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(encoded.array());
            return new BigInteger(digest.digest(number.toByteArray()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
