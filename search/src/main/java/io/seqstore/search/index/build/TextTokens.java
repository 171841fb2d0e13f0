package io.seqstore.search.index.build;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.mapping.Analyzers;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** The analyzed texts of one field, with the terms and positions that Lucene would give them. Texts are numbered in order. */
final class TextTokens {
    private static final Analyzer STANDARD_ANALYZER = Analyzers.getAnalyzer(Analyzers.STANDARD);

    final TermTable terms;

    private final BuildBuffers buffers;

    /** Term ids in text order. A negative entry skips that many positions. */
    private int[] tokens;

    private int tokenCount;

    /** The start of each text in {@link #tokens}, and then the end of the last. */
    private int[] starts;

    private int textCount;
    private byte[] paddedTerm = BytesRef.EMPTY_BYTES;

    TextTokens(BuildBuffers buffers) {
        this.buffers = buffers;
        terms = new TermTable(buffers);
        tokens = buffers.ints.acquireArray(0);
        starts = buffers.ints.acquireArray(0);
        starts[0] = 0;
    }

    int getTextCount() {
        return textCount;
    }

    int getTokenCount() {
        return tokenCount;
    }

    CollectedField.Texts captureTexts() {
        return new CollectedField.Texts(textCount, tokens, starts);
    }

    /** Adds {@code count} texts, whose starts and ends alternate in {@code bounds}, from the text {@code first} on. */
    void addTexts(Analyzer analyzer, byte[] bytes, int[] bounds, int first, int count) {
        reserveTexts(count);
        WordTokenizer tokenizer = buffers.scratch.tokenizer;
        int next = first;
        while (next < first + count) {
            int pageCount = analyzer.equals(STANDARD_ANALYZER)
                    ? tokenizer.tokenizeTexts(bytes, bounds, next, first + count - next)
                    : 0;
            if (pageCount == 0) {
                appendTokens(analyzer, bytes, bounds[2 * next], bounds[2 * next + 1]);
                starts[++textCount] = tokenCount;
                next++;
                continue;
            }
            for (int index = 0; index < pageCount; index++) {
                starts[++textCount] = tokenCount + tokenizer.tokenEnds[index];
            }
            appendPage(tokenizer, pageCount);
            next += pageCount;
        }
    }

    /** Adds a text that starts as a copy of {@code text}. */
    void copyText(int text) {
        int length = starts[text + 1] - starts[text];
        reserveTexts(1);
        reserveTokens(length);
        System.arraycopy(tokens, starts[text], tokens, tokenCount, length);
        tokenCount += length;
        starts[++textCount] = tokenCount;
    }

    /** Appends a further value to the last text, which must not have been captured. */
    void extendLastText(Analyzer analyzer, int positionGap, byte[] bytes, int start, int end) {
        skipPositions(positionGap);
        appendTokens(analyzer, bytes, start, end);
        starts[textCount] = tokenCount;
    }

    /** No standard token spans a space, so long text is processed in parts that end at one. */
    private void appendTokens(Analyzer analyzer, byte[] bytes, int start, int end) {
        if (!analyzer.equals(STANDARD_ANALYZER)) {
            appendAnalyzedTokens(analyzer, bytes, start, end);
            return;
        }
        WordTokenizer tokenizer = buffers.scratch.tokenizer;
        int[] part = {start, start};
        while (part[1] < end) {
            part[0] = part[1];
            part[1] = Math.min(end, part[0] + WordTokenizer.MAX_PAGE_BYTES / 8);
            while (part[1] < end && bytes[part[1]] != ' ') {
                part[1]++;
            }
            if (tokenizer.tokenizeTexts(bytes, part, 0, 1) == 0) {
                appendAnalyzedTokens(analyzer, bytes, part[0], part[1]);
            } else {
                appendPage(tokenizer, 1);
            }
        }
    }

    private void appendPage(WordTokenizer tokenizer, int pageTextCount) {
        int count = tokenizer.tokenEnds[pageTextCount - 1];
        reserveTokens(count);
        terms.addTerms(tokenizer.text, tokenizer.boundaries, 0, count, tokens, tokenCount);
        tokenCount += count;
    }

    private void appendAnalyzedTokens(Analyzer analyzer, byte[] bytes, int start, int end) {
        try (TokenStream stream = analyzer.tokenStream("", new String(bytes, start, end - start, UTF_8))) {
            TermToBytesRefAttribute termAttribute = stream.getAttribute(TermToBytesRefAttribute.class);
            PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
            stream.reset();
            while (stream.incrementToken()) {
                BytesRef term = termAttribute.getBytesRef();
                skipPositions(increment.getPositionIncrement() - 1);
                if (term.length <= IndexWriter.MAX_TERM_LENGTH) {
                    paddedTerm = ArrayUtil.growNoCopy(paddedTerm, term.length + DocumentSink.PADDING_BYTES);
                    System.arraycopy(term.bytes, term.offset, paddedTerm, 0, term.length);
                    reserveTokens(1);
                    tokens[tokenCount++] = terms.addTerm(paddedTerm, 0, term.length);
                }
            }
            stream.end();
            skipPositions(increment.getPositionIncrement());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void skipPositions(int count) {
        if (count > 0) {
            reserveTokens(1);
            tokens[tokenCount++] = -count;
        }
    }

    private void reserveTexts(int count) {
        if (textCount + count >= starts.length) {
            starts = buffers.ints.growArray(starts, textCount + count + 1);
        }
    }

    private void reserveTokens(int count) {
        if (tokenCount + count > tokens.length) {
            tokens = buffers.ints.growArray(tokens, tokenCount + count);
        }
    }
}
