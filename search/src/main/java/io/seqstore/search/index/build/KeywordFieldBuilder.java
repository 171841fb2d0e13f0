package io.seqstore.search.index.build;

import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.index.document.DocumentSink.BytesConsumer;
import io.seqstore.search.index.format.ColumnReader;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.FieldValues;
import io.seqstore.search.index.format.HashedKeywordWriter;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.index.format.TermBytes;
import io.seqstore.search.index.format.TermsWriter;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects a keyword field. It is written as a term dictionary and a column of ordinals, or as hashes. */
final class KeywordFieldBuilder extends FieldBuilder implements BytesConsumer {
    private static final int MAX_STAGED_COUNT = 64;

    /** A lookup of a shorter value is as fast as the comparison with its predecessor. */
    private static final int MIN_COMPARED_LENGTH = 13;

    private final TermTable table;

    // The latest values, which are looked up together.
    private final int[] stagedBoundaries = new int[2 * MAX_STAGED_COUNT];
    private final int[] stagedIds = new int[MAX_STAGED_COUNT];

    /** The index of the first value that each staged term stands for. */
    private final int[] stagedValues = new int[MAX_STAGED_COUNT + 1];

    private byte[] stagedBytes;
    private int stagedLength;
    private int stagedCount;

    /** Term ids, which become ordinals when the field is written. */
    private int[] values;

    /** -1 until it is declared. */
    private int sourcePathLength = -1;

    KeywordFieldBuilder(SegmentBuilder segment) {
        super(segment);
        table = new TermTable(buffers);
        stagedBytes = buffers.bytes.acquireArray(0);
        values = buffers.ints.acquireArray(0);
    }

    @Override
    public void accept(byte[] bytes, int offset, int length) {
        if (length >= MIN_COMPARED_LENGTH
                && stagedCount > 0
                && Arrays.equals(
                        stagedBytes,
                        stagedBoundaries[2 * stagedCount - 2],
                        stagedLength,
                        bytes,
                        offset,
                        offset + length)) {
            appendValue();
            return;
        }
        int end = stagedLength + length;
        if (end + DocumentSink.PADDING_BYTES > stagedBytes.length) {
            stagedBytes = buffers.bytes.growArray(stagedBytes, end + DocumentSink.PADDING_BYTES);
        }
        TermBytes.copyWords(bytes, offset, stagedBytes, stagedLength, length);
        stagedBoundaries[2 * stagedCount] = stagedLength;
        stagedBoundaries[2 * stagedCount + 1] = end;
        stagedLength = end;
        stagedValues[stagedCount] = appendValue();
        if (++stagedCount == MAX_STAGED_COUNT) {
            resolveStagedValues();
        }
    }

    private void resolveStagedValues() {
        if (valueCount > values.length) {
            values = buffers.ints.growArray(values, valueCount);
        }
        table.addTerms(stagedBytes, stagedBoundaries, stagedCount, stagedIds, 0);
        stagedValues[stagedCount] = valueCount;
        for (int index = 0; index < stagedCount; index++) {
            int value = stagedValues[index];
            do {
                values[value] = stagedIds[index];
            } while (++value < stagedValues[index + 1]);
        }
        stagedCount = 0;
        stagedLength = 0;
    }

    @Override
    CollectedField captureValues() {
        resolveStagedValues();
        return new CollectedField.Keyword(captureDocuments(), table.captureTerms(), values);
    }

    @Override
    void copyValues() {
        values = values.clone();
    }

    /** {@code length} is 0 for values that are not verbatim from a path. */
    void declareSourcePath(int length) {
        sourcePathLength = sourcePathLength < 0 || sourcePathLength == length ? length : 0;
    }

    @Override
    int getSourcePathLength() {
        return Math.max(0, sourcePathLength);
    }

    @Override
    FieldLayout getLayout() {
        return FieldLayout.KEYWORD;
    }

    @Override
    FieldValues writeValues(SegmentWriter writer) throws IOException {
        resolveStagedValues();
        FieldValues hashed = tryWriteHashes(writer);
        return hashed != null ? hashed : writeTerms(writer);
    }

    private @Nullable FieldValues tryWriteHashes(SegmentWriter writer) throws IOException {
        int idCount = table.getTermCount();
        int termBytes = table.getOffset(idCount);
        if (sourcePathLength <= 0
                || !HashedKeywordWriter.isPromising(valueCount, idCount, termBytes)
                || countDocuments() < valueCount) {
            return null;
        }
        HashedKeywordWriter hashes = new HashedKeywordWriter(valueCount);
        for (int index = 0; index < valueCount; index++) {
            int id = values[index];
            hashes.addHash(
                    hashes.addTerm(table.getBytes(), table.getOffset(id), table.getLength(id)), getDocument(index));
        }
        return hashes.tryWriteValues(writer, segment.getDocumentCount(), termBytes / idCount);
    }

    private FieldValues writeTerms(SegmentWriter writer) throws IOException {
        try (SortedTerms terms = new SortedTerms(table, buffers)) {
            for (int index = 0; index < valueCount; index++) {
                values[index] = terms.getOrdinal(values[index]);
            }
            int documentCount = countDocuments();
            if (documentCount < valueCount) {
                sortAndRemoveDuplicates();
            }
            int[] counts = buffers.acquireZeros(terms.termCount);
            for (int index = 0; index < valueCount; index++) {
                counts[values[index]]++;
            }
            TermsWriter termsWriter = new TermsWriter(writer, FieldLayout.KEYWORD);
            terms.forEachTerm(
                    (ordinal, bytes, offset, length) -> termsWriter.addKeyword(bytes, offset, length, counts[ordinal]));
            FieldValues written = new FieldValues(
                    termsWriter.finishTerms(documentCount),
                    writer.writeOrdinals(
                            consumer -> consumer.accept(values, valueCount),
                            counts,
                            terms.termCount,
                            valueCount,
                            ColumnReader.GROUP_SHIFT));
            buffers.ints.releaseArray(counts);
            return written;
        }
    }

    private void sortAndRemoveDuplicates() {
        int keptCount = 0;
        int start = 0;
        while (start < valueCount) {
            int end = findDocumentEnd(start);
            int document = getDocument(start);
            Arrays.sort(values, start, end);
            for (int index = start; index < end; index++) {
                if (index == start || values[index] != values[keptCount - 1]) {
                    values[keptCount] = values[index];
                    setDocument(keptCount++, document);
                }
            }
            start = end;
        }
        valueCount = keptCount;
    }
}
