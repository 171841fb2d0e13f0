package io.seqstore.search.index.build;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.index.document.DocumentSink.BytesConsumer;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.FieldValues;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.mapping.Analyzers;
import io.seqstore.search.mapping.FieldMapping;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/** Collects a text field, with the positions and norms that Lucene would give it. It has one column value per document. */
final class TextFieldBuilder extends FieldBuilder {
    private static final int MAX_REMEMBERED_BYTES = 256;
    private static final Analyzer STANDARD_ANALYZER = Analyzers.getAnalyzer(Analyzers.STANDARD);

    private final TermTable table;

    /** Term ids in document order. A negative entry skips that many positions. */
    private int[] tokens;

    private int tokenCount;

    /** For each document with the field, its end in {@link #tokens}. */
    private int[] documentEnds;

    /** A field without norms scores as if every text had one token. */
    private int maxNormLength = Integer.MAX_VALUE;

    // The last text that was analyzed. Metadata such as a pod name repeats it.
    private final BytesRefBuilder lastText = new BytesRefBuilder();
    private @Nullable Analyzer lastAnalyzer;
    private int lastTokensStart;
    private int lastTokenCount;

    private int lastDocument = -1;
    private byte[] paddedTerm = new byte[0];

    TextFieldBuilder(SegmentBuilder segment) {
        super(segment);
        table = new TermTable(buffers);

        tokens = buffers.ints.acquireArray(0);
        documentEnds = buffers.ints.acquireArray(0);
    }

    /** The field can have several mappings in one segment, if an explicit one replaces a dynamic one. */
    BytesConsumer createConsumer(FieldMapping field) {
        Analyzer analyzer = Analyzers.getAnalyzer(field.getAnalyzerName());
        int positionGap = field.getPositionGap();
        maxNormLength = field.hasNorms() ? maxNormLength : 1;
        return (bytes, offset, length) -> addValue(analyzer, positionGap, bytes, offset, length);
    }

    private void addValue(Analyzer analyzer, int positionGap, byte[] bytes, int offset, int length) {
        if (lastDocument == segment.getDocumentCount()) {
            skipPositions(positionGap);
        } else {
            lastDocument = segment.getDocumentCount();
            if (appendValue() == documentEnds.length) {
                documentEnds = buffers.ints.growArray(documentEnds, valueCount);
            }
        }
        int tokensStart = tokenCount;
        if (analyzer.equals(lastAnalyzer)
                && Arrays.equals(lastText.bytes(), 0, lastText.length(), bytes, offset, offset + length)) {
            reserveTokens(lastTokenCount);
            System.arraycopy(tokens, lastTokensStart, tokens, tokenCount, lastTokenCount);
            tokenCount += lastTokenCount;
        } else {
            addText(analyzer, bytes, offset, length);
            lastAnalyzer = length <= MAX_REMEMBERED_BYTES ? analyzer : null;
            lastText.copyBytes(bytes, offset, Math.min(length, MAX_REMEMBERED_BYTES));
            lastTokensStart = tokensStart;
            lastTokenCount = tokenCount - tokensStart;
        }
        documentEnds[valueCount - 1] = tokenCount;
    }

    private void addText(Analyzer analyzer, byte[] bytes, int offset, int length) {
        if (analyzer.equals(STANDARD_ANALYZER)) {
            addStandardText(bytes, offset, offset + length);
        } else {
            addAnalyzedText(analyzer, bytes, offset, length);
        }
    }

    /** No token spans a space, so long text is processed in parts that end at one. */
    private void addStandardText(byte[] bytes, int start, int end) {
        int partStart = start;
        while (partStart < end) {
            int partEnd = Math.min(end, partStart + WordTokenizer.MAX_TEXT_BYTES / 8);
            while (partEnd < end && bytes[partEnd] != ' ') {
                partEnd++;
            }
            int count = buffers.tokenizer.tokenizeText(bytes, partStart, partEnd - partStart);
            if (count < 0) {
                addAnalyzedText(STANDARD_ANALYZER, bytes, partStart, partEnd - partStart);
            } else {
                addTokens(buffers.tokenizer.text, buffers.tokenizer.boundaries, count);
            }
            partStart = partEnd;
        }
    }

    private void addTokens(byte[] text, int[] boundaries, int count) {
        reserveTokens(count);
        table.addTerms(text, boundaries, count, tokens, tokenCount);
        tokenCount += count;
    }

    private void addAnalyzedText(Analyzer analyzer, byte[] bytes, int offset, int length) {
        try (TokenStream stream = analyzer.tokenStream("", new String(bytes, offset, length, UTF_8))) {
            TermToBytesRefAttribute termAttribute = stream.getAttribute(TermToBytesRefAttribute.class);
            PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
            stream.reset();
            while (stream.incrementToken()) {
                BytesRef term = termAttribute.getBytesRef();
                skipPositions(increment.getPositionIncrement() - 1);
                if (term.length <= IndexWriter.MAX_TERM_LENGTH) {
                    paddedTerm = ArrayUtil.growNoCopy(paddedTerm, term.length + DocumentSink.PADDING_BYTES);
                    System.arraycopy(term.bytes, term.offset, paddedTerm, 0, term.length);
                    addTokens(paddedTerm, new int[] {0, term.length}, 1);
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

    private void reserveTokens(int count) {
        if (tokenCount + count > tokens.length) {
            tokens = buffers.ints.growArray(tokens, tokenCount + count);
        }
    }

    @Override
    CollectedField.Text captureValues() {
        return new CollectedField.Text(captureDocuments(), table.captureTerms(), tokens, documentEnds, maxNormLength);
    }

    @Override
    void copyValues() {
        tokens = buffers.ints.growArray(tokens, tokens.length);
    }

    @Override
    FieldLayout getLayout() {
        return FieldLayout.TEXT;
    }

    @Override
    FieldValues writeValues(SegmentWriter writer) throws IOException {
        try (SortedTerms terms = new SortedTerms(table, buffers)) {
            return new TextInverter(captureValues(), terms, buffers, segment.getDocumentCount()).writeField(writer);
        }
    }
}
