package io.seqstore.search.index.build;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.index.document.DocumentSink.BytesConsumer;
import io.seqstore.search.index.format.ColumnWriter;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.index.format.TermsWriter;
import io.seqstore.search.mapping.Analyzers;
import io.seqstore.search.mapping.FieldMapping;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.SmallFloat;

/** Collects a text field, with the positions and norms that Lucene would give it. It has one column value per document. */
final class TextFieldBuilder extends FieldBuilder {
    private static final int MAX_POSITION_AFTER_GAP = 1 << 30;
    private static final Analyzer STANDARD_ANALYZER = Analyzers.getAnalyzer(Analyzers.STANDARD);

    private final TermTable table;

    /** Term ids in document order. A negative entry skips that many positions. */
    private int[] tokens;

    private int tokenCount;

    /** For each document with the field, its end in {@link #tokens}. */
    private int[] documentEnds;

    /** A field without norms scores as if every text had one token. */
    private int maxNormLength = Integer.MAX_VALUE;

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
        if (analyzer.equals(STANDARD_ANALYZER)) {
            addStandardText(bytes, offset, offset + length);
        } else {
            addAnalyzedText(analyzer, bytes, offset, length);
        }
        documentEnds[valueCount - 1] = tokenCount;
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
    FieldLayout getLayout() {
        return FieldLayout.TEXT;
    }

    @Override
    FieldEntry.Terms writeValues(SegmentWriter writer) throws IOException {
        Inverter inverter = new Inverter(table, tokenCount, buffers);
        countOccurrences(inverter);
        inverter.allocatePostings();
        byte[] norms = buffers.bytes.acquireArray(segment.getDocumentCount());
        int nonEmptyCount = 0;
        for (int index = 0; index < valueCount; index++) {
            int length = invertDocument(inverter, index);
            norms[getDocument(index)] = SmallFloat.intToByte4(Math.min(length, maxNormLength));
            nonEmptyCount += Integer.signum(length);
        }
        TermsWriter termsWriter = writer.createTermsWriter(norms);
        inverter.writeTerms(termsWriter);
        FieldEntry.Terms terms = termsWriter.finishTerms(nonEmptyCount);
        ColumnWriter column = writer.getColumnWriter();
        for (int index = 0; index < valueCount; index++) {
            column.addValue(Byte.toUnsignedLong(norms[getDocument(index)]));
        }
        buffers.bytes.releaseArray(norms);
        return terms;
    }

    /** Also replaces each term id by its ordinal. */
    private void countOccurrences(Inverter inverter) {
        for (int index = 0; index < tokenCount; index++) {
            if (tokens[index] >= 0) {
                int ordinal = inverter.getOrdinal(tokens[index]);
                tokens[index] = ordinal;
                inverter.countOccurrence(ordinal);
            }
        }
    }

    /** Returns the number of tokens in the document. */
    private int invertDocument(Inverter inverter, int valueIndex) {
        int document = getDocument(valueIndex);
        int start = valueIndex == 0 ? 0 : documentEnds[valueIndex - 1];
        int end = documentEnds[valueIndex];
        int length = end - start;
        int position = 0;
        for (int index = start; index < end; index++) {
            int ordinal = tokens[index];
            if (ordinal >= 0) {
                inverter.addOccurrence(ordinal, document, position++);
            } else {
                position = position < MAX_POSITION_AFTER_GAP ? position - ordinal : position;
                length--;
            }
        }
        return length;
    }
}
