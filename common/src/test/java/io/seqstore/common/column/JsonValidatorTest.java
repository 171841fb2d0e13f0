package io.seqstore.common.column;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JsonValidatorTest {
    private static final JsonFactory JACKSON = new JsonFactory();
    private static final List<String> STRING_PARTS = List.of(
            "a",
            "request completed ",
            "é",
            "日本語",
            "😀",
            "\\n",
            "\\\"",
            "\\\\",
            "\\/",
            "\\u00e9",
            "\\ud83d\\ude00",
            "\\ud83d");
    private static final List<String> SCALARS =
            List.of("0", "-0", "17", "-1.5", "2e10", "1.25E-3", "123456789012345678901", "true", "false", "null");
    private static final List<String> WHITESPACE = List.of("", "", "", "", " ", "\t", "\r\n");
    private static final byte[] SYNTAX_BYTES = "{}[]\",:\\ \n0-+.eEutn".getBytes(UTF_8);

    private final Random random = new Random(70);

    @Test
    void agreesWithJacksonOnMutatedDocuments() {
        int caseCount = Integer.getInteger("fuzz.cases", 300_000);
        int acceptedCount = 0;
        for (int i = 0; i < caseCount; i++) {
            byte[] document = generateObject(0).getBytes(UTF_8);
            for (int mutations = random.nextInt(3); mutations > 0 && document.length > 0; mutations--) {
                document = mutateBytes(document);
            }
            boolean expected = isAcceptedByJackson(document);
            if (isAccepted(document) != expected) {
                throw new AssertionError("expected accepted=" + expected + " for "
                        + HexFormat.of().formatHex(document));
            }
            acceptedCount += expected ? 1 : 0;
        }
        assertThat(acceptedCount).isBetween(caseCount / 10, caseCount * 9 / 10);
    }

    @Test
    void agreesWithJdkOnEveryTwoBytePrefixOfACharacter() {
        for (int prefix = 0x8000; prefix <= 0xFFFF; prefix++) {
            for (String continuation : List.of("", "80", "bfbf")) {
                String hex = "7b2261223a22" + Integer.toHexString(prefix) + continuation + "227d";
                byte[] document = HexFormat.of().parseHex(hex);
                assertThat(isAccepted(document)).as(hex).isEqualTo(isAcceptedByJackson(document));
            }
        }
    }

    @Test
    void stopsAtLineFeedWhenLineDelimited() {
        byte[] lines = "{\"a\":1} \r\n{\"b\":\n2}".getBytes(UTF_8);
        JsonValidator validator = new JsonValidator(lines, lines.length, true);
        assertThat(validator.validateDocument(0)).isEqualTo(9);
        assertThatThrownBy(() -> validator.validateDocument(10))
                .hasMessageContaining("byte offset 5: expected a value, found the end of the input");
    }

    @Test
    void enforcesLimitsThatJacksonCanParse() {
        for (int excess = 0; excess <= 1; excess++) {
            int arrayDepth = JsonValidator.MAX_DEPTH - 1 + excess;
            for (String document : List.of(
                    "{\"a\":" + "[".repeat(arrayDepth) + "]".repeat(arrayDepth) + "}",
                    "{\"a\":" + "1".repeat(JsonValidator.MAX_NUMBER_LENGTH + excess) + "}",
                    "{\"" + "a".repeat(JsonValidator.MAX_FIELD_NAME_BYTES + excess) + "\":1}")) {
                assertThat(isAccepted(document.getBytes(UTF_8))).isEqualTo(excess == 0);
                assertThat(excess == 1 || isAcceptedByJackson(document.getBytes(UTF_8)))
                        .isTrue();
            }
        }
    }

    /** Validates inside a larger array whose trailing bytes would complete a truncated document. */
    private static boolean isAccepted(byte[] document) {
        byte[] padded = Arrays.copyOf(document, document.length + 16);
        Arrays.fill(padded, document.length, padded.length, (byte) '}');
        try {
            return new JsonValidator(padded, document.length, false).validateDocument(0) >= 0;
        } catch (StoreException rejected) {
            return false;
        }
    }

    /** Jackson tolerates overlong UTF-8 and guesses UTF-16 from NUL bytes, so the JDK's decoder checks the encoding. */
    private static boolean isAcceptedByJackson(byte[] document) {
        // Jackson refuses an unpaired surrogate in a field name, which is valid JSON.
        String withoutSurrogates = new String(document, ISO_8859_1).replaceAll("\\\\u[dD][89a-fA-F]", "\\\\uff");
        try (JsonParser parser = JACKSON.createParser(withoutSurrogates.getBytes(ISO_8859_1))) {
            String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(document)).toString();
            if (text.indexOf(0) >= 0 || parser.nextToken() != JsonToken.START_OBJECT) {
                return false;
            }
            while (!parser.getParsingContext().inRoot()) {
                parser.nextToken();
                parser.finishToken();
            }
            return parser.nextToken() == null;
        } catch (IOException rejected) {
            return false;
        }
    }

    private byte[] mutateBytes(byte[] document) {
        int position = random.nextInt(document.length);
        byte value = random.nextBoolean() ? (byte) random.nextInt() : SYNTAX_BYTES[random.nextInt(SYNTAX_BYTES.length)];
        int removedCount = random.nextInt(10) == 0 ? document.length - position : random.nextInt(2);
        int insertedCount = random.nextInt(2);
        return ByteBuffer.allocate(document.length - removedCount + insertedCount)
                .put(document, 0, position)
                .put(new byte[] {value}, 0, insertedCount)
                .put(document, position + removedCount, document.length - position - removedCount)
                .array();
    }

    private String generateObject(int depth) {
        return Stream.generate(() -> padToken(generateString()) + ":" + generateValue(depth + 1))
                .limit(random.nextInt(4))
                .collect(Collectors.joining(",", "{", "}"));
    }

    private String generateValue(int depth) {
        return padToken(
                switch (random.nextInt(depth < 4 ? 4 : 2)) {
                    case 0 -> chooseElement(SCALARS);
                    case 1 -> generateString();
                    case 2 -> generateObject(depth);
                    default ->
                        Stream.generate(() -> generateValue(depth + 1))
                                .limit(random.nextInt(4))
                                .collect(Collectors.joining(",", "[", "]"));
                });
    }

    private String generateString() {
        return Stream.generate(() -> chooseElement(STRING_PARTS))
                .limit(random.nextInt(5))
                .collect(Collectors.joining("", "\"", "\""));
    }

    private String padToken(String token) {
        return chooseElement(WHITESPACE) + token + chooseElement(WHITESPACE);
    }

    private String chooseElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
