package io.seqstore.search.index.build;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.search.mapping.Analyzers;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;

/** Visits the tokens that the standard analyzer makes of texts, as the index has them. */
public final class TokenScanner {
    private static final Analyzer ANALYZER = Analyzers.getAnalyzer(Analyzers.STANDARD);
    private static final ThreadLocal<WordTokenizer> TOKENIZERS = ThreadLocal.withInitial(WordTokenizer::new);

    /** The token is valid only during the call, which must not scan. */
    public interface TokenConsumer {
        void accept(int textIndex, int position, BytesRef token);
    }

    private TokenScanner() {}

    /** The starts and ends of {@code count} texts in the padded {@code bytes} alternate in {@code bounds}. */
    public static void scanTexts(byte[] bytes, int[] bounds, int count, TokenConsumer consumer) {
        WordTokenizer tokenizer = TOKENIZERS.get();
        BytesRef token = new BytesRef(tokenizer.text);
        int next = 0;
        while (next < count) {
            int pageCount = tokenizer.tokenizeTexts(bytes, bounds, next, count - next);
            if (pageCount == 0) {
                analyzeText(
                        new String(bytes, bounds[2 * next], bounds[2 * next + 1] - bounds[2 * next], UTF_8),
                        next,
                        consumer);
                next++;
            }
            for (int text = 0, index = 0; text < pageCount; text++, next++) {
                for (int position = 0; index < tokenizer.tokenEnds[text]; index++, position++) {
                    token.offset = tokenizer.boundaries[2 * index];
                    token.length = tokenizer.boundaries[2 * index + 1] - token.offset;
                    consumer.accept(next, position, token);
                }
            }
        }
    }

    private static void analyzeText(String text, int textIndex, TokenConsumer consumer) {
        try (TokenStream stream = ANALYZER.tokenStream("", text)) {
            TermToBytesRefAttribute term = stream.getAttribute(TermToBytesRefAttribute.class);
            PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
            stream.reset();
            for (int position = -1; stream.incrementToken(); ) {
                position += increment.getPositionIncrement();
                consumer.accept(textIndex, position, term.getBytesRef());
            }
            stream.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
