package io.seqstore.search.index.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The scan of whole words must agree with the definition of shapes and grams. */
class TokenShapesTest {
    private static final Pattern HEX_RUN = Pattern.compile("[0-9a-f]*[0-9][0-9a-f]*");
    private static final String ALPHABET = "0189aabcef/:`g_.\u00b1\u00e1";

    @Test
    void computesShapesAndGrams() {
        Random random = new Random(1);
        TokenShapes scanner = new TokenShapes();
        for (int iteration = 0; iteration < 50_000; iteration++) {
            byte[] bytes = new byte[3 + TokenShapes.MAX_TOKEN_BYTES + TermBytes.PADDING_BYTES];
            int firstCharacter = random.nextInt(5);
            int endCharacter = random.nextInt(firstCharacter + 1, ALPHABET.length() + 1);
            for (int index = 0; index < bytes.length; index++) {
                bytes[index] = (byte) ALPHABET.charAt(random.nextInt(firstCharacter, endCharacter));
            }
            int length = 1 + random.nextInt(TokenShapes.MAX_TOKEN_BYTES);
            String token = new String(bytes, 3, length, ISO_8859_1);
            long expectedGrams = 0;
            for (int start = 0; start + TokenShapes.GRAM_LENGTH <= length; start++) {
                expectedGrams |=
                        token.substring(start, start + TokenShapes.GRAM_LENGTH).matches("[a-f]+") ? 1L << start : 0;
            }

            assertEquals(TokenShapes.hasDigit(bytes, 3, length), scanner.scanToken(bytes, 3, length), token);
            assertEquals(expectedGrams, scanner.findGrams(), token);
            assertEquals(
                    HEX_RUN.matcher(token).replaceAll(run -> run.group().matches("[0-9]+") ? "0" : "1"),
                    new String(scanner.shape, 0, scanner.computeShape(bytes, 3, length), ISO_8859_1),
                    token);
        }
    }
}
