package io.seqstore.search.index.build;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.mapping.Analyzers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.junit.jupiter.api.Test;

class WordTokenizerTest {
    private static final String CLASS_EXAMPLES = "aZ7_:.',;\" -";

    private final WordTokenizer tokenizer = new WordTokenizer();

    @Test
    void matchesAnalyzerOnEveryClassSequence() throws IOException {
        int radix = CLASS_EXAMPLES.length();
        for (int number = 0; number < Math.powExact(radix, 5); number++) {
            StringBuilder text = new StringBuilder();
            for (int rest = number; text.length() < 5; rest /= radix) {
                text.append(CLASS_EXAMPLES.charAt(rest % radix));
            }
            assertThat(compareTokens(text.toString())).isTrue();
        }
    }

    @Test
    void matchesAnalyzerOnEveryCharacterInContext() throws IOException {
        for (char character = 0; character < Character.MAX_VALUE; character++) {
            if (!Character.isSurrogate(character)) {
                String text =
                        "? ?? a?a 1?1 a?1 ?a a? ?1 1? _?_ ?_ _? ?.? ?:? ?,? ?' ?\"? a.? 1.? ?".replace('?', character);
                assertThat(compareTokens(text) || character >= 128).isTrue();
                compareTokens("ア?ア 接?接 し?し 한?한 ?? a?a 1?1 ?.?".replace('?', character));
            }
        }
    }

    @Test
    void matchesAnalyzerOnRandomText() throws IOException {
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int remaining = 100_000; remaining > 0; remaining--) {
            acceptedCount += compareTokens(createText(random, CLASS_EXAMPLES + "ÉжЖアー接しー。한’")) ? 1 : 0;
        }
        assertThat(acceptedCount).isGreaterThan(50_000);
    }

    @Test
    void matchesAnalyzerOnPagesOfAdjacentTexts() throws IOException {
        Random random = new Random(3);
        List<String> texts = Stream.generate(() -> createText(random, CLASS_EXAMPLES + "Éア接"))
                .limit(30_000)
                .toList();
        int[] bounds = new int[2 * texts.size()];
        for (int index = 0, offset = 0; index < texts.size(); index++) {
            bounds[2 * index] = offset;
            offset += texts.get(index).getBytes(UTF_8).length;
            bounds[2 * index + 1] = offset;
        }
        byte[] bytes = (String.join("", texts) + "x".repeat(DocumentSink.PADDING_BYTES)).getBytes(UTF_8);
        int maxCount = 0;
        for (int first = 0, count; first < texts.size(); first += Math.max(1, count)) {
            count = tokenizer.tokenizeTexts(bytes, bounds, first, texts.size() - first);
            for (int index = 0; index < count; index++) {
                assertEquals(analyzeText(texts.get(first + index)), listTokens(index));
            }
            maxCount = Math.max(maxCount, count);
        }
        assertThat(maxCount).isGreaterThan(10);
    }

    /** TextTokens relies on this to process long text in parts. */
    @Test
    void analyzerTokensDoNotDependOnTextBeforeSpace() throws IOException {
        Random random = new Random(2);
        String alphabet = CLASS_EXAMPLES + "#\u0301\u200d\ufe0f\u20e3אไアし接😀🏽🇩🇪";
        for (int remaining = 50_000; remaining > 0; remaining--) {
            String first = createText(random, alphabet);
            String second = " " + createText(random, alphabet);
            List<String> tokens = analyzeText(first);
            tokens.addAll(analyzeText(second));
            assertEquals(analyzeText(first + second), tokens);
        }
    }

    private static String createText(Random random, String alphabet) {
        int[] codePoints = alphabet.codePoints().toArray();
        StringBuilder text = new StringBuilder();
        for (int remaining = random.nextInt(24); remaining > 0; remaining--) {
            int codePoint = random.nextInt(8) == 0
                    ? random.nextInt(random.nextBoolean() ? 128 : 0x3400)
                    : codePoints[random.nextInt(codePoints.length)];
            text.repeat(codePoint, random.nextInt(200) == 0 ? 245 + random.nextInt(20) : 1);
        }
        return text.toString();
    }

    /** Returns whether the tokenizer accepted the text. */
    private boolean compareTokens(String text) throws IOException {
        byte[] bytes = ("x" + text + "x".repeat(DocumentSink.PADDING_BYTES)).getBytes(UTF_8);
        int[] bounds = {1, bytes.length - DocumentSink.PADDING_BYTES};
        boolean isAccepted = tokenizer.tokenizeTexts(bytes, bounds, 0, 1) == 1;
        if (isAccepted) {
            assertEquals(analyzeText(text), listTokens(0), text);
        }
        return isAccepted;
    }

    private List<String> listTokens(int text) {
        List<String> tokens = new ArrayList<>();
        for (int index = text == 0 ? 0 : tokenizer.tokenEnds[text - 1]; index < tokenizer.tokenEnds[text]; index++) {
            int start = tokenizer.boundaries[2 * index];
            tokens.add(new String(tokenizer.text, start, tokenizer.boundaries[2 * index + 1] - start, UTF_8));
        }
        return tokens;
    }

    private static List<String> analyzeText(String text) throws IOException {
        List<String> tokens = new ArrayList<>();
        try (TokenStream stream = Analyzers.getAnalyzer(Analyzers.STANDARD).tokenStream("", text)) {
            CharTermAttribute term = stream.getAttribute(CharTermAttribute.class);
            stream.reset();
            while (stream.incrementToken()) {
                tokens.add(term.toString());
            }
            stream.end();
        }
        return tokens;
    }
}
