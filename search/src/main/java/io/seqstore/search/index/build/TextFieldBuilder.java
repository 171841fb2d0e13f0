package io.seqstore.search.index.build;

import io.seqstore.search.index.document.DocumentSink.RunAppender;
import io.seqstore.search.index.document.DocumentSink.StringColumnConsumer;
import io.seqstore.search.index.document.StringValues;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.FieldValues;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.index.format.TokenHashWriter;
import io.seqstore.search.mapping.Analyzers;
import io.seqstore.search.mapping.FieldMapping;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Collects a text field. Each document with the field has one value, which names a text. Documents with equal strings from
 * dictionary columns share a text, so it is analyzed and inverted once.
 */
final class TextFieldBuilder extends FieldBuilder {
    /** A longer string is not compared with the next one. */
    private static final int MAX_REMEMBERED_BYTES = 256;

    private final TextTokens texts;
    private final Map<Analyzer, KnownTexts> knownTextsByAnalyzer = HashMap.newHashMap(1);

    /** The text of each value. */
    private int[] values;

    /** The last value, if its text is the last one and belongs to it alone. */
    private int extendedValue = -1;

    // The last string that was passed on its own, and its text. Metadata such as a pod name repeats it.
    private final BytesRefBuilder lastString = new BytesRefBuilder();
    private @Nullable Analyzer lastAnalyzer;
    private int lastText;

    /** A field without norms scores as if every text had one token. */
    private int maxNormLength = Integer.MAX_VALUE;

    TextFieldBuilder(SegmentBuilder segment) {
        super(segment);
        texts = new TextTokens(buffers);
        values = buffers.ints.acquireArray(0);
    }

    /** The field can have several mappings in one segment, if an explicit one replaces a dynamic one. */
    StringColumnConsumer createConsumer(FieldMapping field) {
        maxNormLength = field.hasNorms() ? maxNormLength : 1;
        if (!field.getAnalyzerName().equals(Analyzers.STANDARD)) {
            declareSourcePath(0);
        }
        return new Consumer(Analyzers.getAnalyzer(field.getAnalyzerName()), field.getPositionGap());
    }

    private final class Consumer implements StringColumnConsumer {
        private final Analyzer analyzer;
        private final int positionGap;
        private final int[] bounds = new int[2];

        Consumer(Analyzer analyzer, int positionGap) {
            this.analyzer = analyzer;
            this.positionGap = positionGap;
        }

        @Override
        public void accept(byte[] bytes, int offset, int length) {
            if (hasDocument(0)) {
                extendValue(bytes, offset, length);
                return;
            }
            int index = reserveValues(0, 1, null, 0);
            if (analyzer.equals(lastAnalyzer)
                    && Arrays.equals(lastString.bytes(), 0, lastString.length(), bytes, offset, offset + length)) {
                values[index] = lastText;
                return;
            }
            bounds[0] = offset;
            bounds[1] = offset + length;
            appendTexts(bytes, bounds, 0, 1, index);
            lastAnalyzer = length <= MAX_REMEMBERED_BYTES ? analyzer : null;
            lastString.copyBytes(bytes, offset, Math.min(length, MAX_REMEMBERED_BYTES));
            lastText = values[index];
        }

        @Override
        public RunAppender bindColumn(StringValues column) {
            int[] ordinals = column.ordinals();
            DictionaryIds ids = ordinals == null
                    ? null
                    : new DictionaryIds(
                            column, buffers, knownTextsByAnalyzer.computeIfAbsent(analyzer, KnownTexts::new));
            return (start, count, rows, currentRow) -> {
                int next = start;
                while (next < start + count) {
                    if (hasDocument(rows == null ? 0 : rows[next] - currentRow)) {
                        int entry = ordinals == null ? next : ordinals[next];
                        extendValue(column.bytes(), column.getStart(entry), column.getLength(entry));
                        next++;
                        continue;
                    }
                    int length = rows == null ? count : countAscendingRows(rows, next, start + count);
                    int first = reserveValues(next, length, rows, currentRow);
                    if (ids == null) {
                        appendTexts(column.bytes(), column.bounds(), next, length, first);
                    } else {
                        ids.mapValues(next, length, values, first);
                    }
                    next += length;
                }
            };
        }

        private static int countAscendingRows(int[] rows, int start, int end) {
            int next = start + 1;
            while (next < end && rows[next] > rows[next - 1]) {
                next++;
            }
            return next - start;
        }

        private void appendTexts(byte[] bytes, int[] textBounds, int start, int count, int first) {
            for (int index = 0; index < count; index++) {
                values[first + index] = texts.getTextCount() + index;
            }
            texts.addTexts(analyzer, bytes, textBounds, start, count);
            extendedValue = valueCount - 1;
            recordInversionBytes();
        }

        private void extendValue(byte[] bytes, int offset, int length) {
            if (extendedValue != valueCount - 1) {
                extendedValue = valueCount - 1;
                texts.copyText(values[extendedValue]);
                values[extendedValue] = texts.getTextCount() - 1;
            }
            lastAnalyzer = null;
            declareSourcePath(0);
            texts.extendLastText(analyzer, positionGap, bytes, offset, offset + length);
            recordInversionBytes();
        }
    }

    /** The texts that one analyzer has made of recent strings. */
    private final class KnownTexts implements DictionaryIds.Resolver {
        private final Analyzer analyzer;
        private final TermTable strings = new TermTable(buffers);
        private int[] textsByString = buffers.ints.acquireArray(0);

        KnownTexts(Analyzer analyzer) {
            this.analyzer = analyzer;
        }

        /** It overwrites {@code bounds}. */
        @Override
        public void resolveEntries(byte[] bytes, int[] bounds, int count, int[] ids) {
            int firstNewId = strings.getTermCount();
            strings.addTerms(bytes, bounds, 0, count, ids, 0);
            if (strings.getTermCount() > textsByString.length) {
                textsByString = buffers.ints.growArray(textsByString, strings.getTermCount());
            }
            int newCount = 0;
            for (int index = 0; index < count; index++) {
                if (ids[index] == firstNewId + newCount) {
                    textsByString[ids[index]] = texts.getTextCount() + newCount;
                    bounds[2 * newCount] = bounds[2 * index];
                    bounds[2 * newCount++ + 1] = bounds[2 * index + 1];
                }
                ids[index] = textsByString[ids[index]];
            }
            texts.addTexts(analyzer, bytes, bounds, 0, newCount);
            recordInversionBytes();
        }
    }

    private void recordInversionBytes() {
        segment.recordInversionBytes(
                TextInverter.estimateInversionBytes(texts.terms.getTermCount(), texts.getTokenCount()));
    }

    private int reserveValues(int start, int count, int @Nullable [] rows, int currentRow) {
        if (valueCount + count > values.length) {
            values = buffers.ints.growArray(values, valueCount + count);
        }
        return appendValues(start, count, rows, currentRow);
    }

    @Override
    CollectedField.Text captureValues() {
        return new CollectedField.Text(
                captureDocuments(), texts.terms.captureTerms(), texts.captureTexts(), values, maxNormLength);
    }

    @Override
    long estimateScratchBytes() {
        return TextInverter.estimateScratchBytes(texts.terms.getTermCount(), texts.getTokenCount(), valueCount);
    }

    /** Writing changes no collected array. */
    @Override
    void copyValues() {}

    @Override
    FieldLayout getLayout() {
        return FieldLayout.TEXT;
    }

    @Override
    FieldValues writeValues(SegmentWriter writer) throws IOException {
        int documentCount = segment.getDocumentCount();
        boolean isHashing = getSourcePathLength() > 0 && TokenHashWriter.supportsSegment(documentCount);
        return new TextInverter(captureValues(), texts.terms, buffers, documentCount, isHashing).writeField(writer);
    }
}
