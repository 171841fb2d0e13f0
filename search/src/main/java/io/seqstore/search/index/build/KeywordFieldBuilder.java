package io.seqstore.search.index.build;

import io.seqstore.search.index.document.DocumentSink.RunAppender;
import io.seqstore.search.index.document.DocumentSink.StringColumnConsumer;
import io.seqstore.search.index.document.StringValues;
import io.seqstore.search.index.format.ColumnReader;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.FieldValues;
import io.seqstore.search.index.format.HashedKeywordWriter;
import io.seqstore.search.index.format.OrdinalRuns;
import io.seqstore.search.index.format.SegmentKeyColumns;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.index.format.TermsWriter;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects a keyword field. It is written as a term dictionary and a column of ordinals, or as hashes. */
final class KeywordFieldBuilder extends FieldBuilder implements StringColumnConsumer {
    private final TermTable table;

    /** Term ids, which become ordinals when the field is written. */
    private int[] values;

    /** See {@link FieldEntry#hasTextParent}. */
    boolean hasTextParent;

    /** The last document of which the field has refused a scalar. */
    private int skippedDocument = -1;

    KeywordFieldBuilder(SegmentBuilder segment) {
        super(segment);
        table = new TermTable(buffers);
        values = buffers.ints.acquireArray(0);
    }

    @Override
    public void accept(byte[] bytes, int offset, int length) {
        int index = reserveValues(0, 1, null, 0);
        values[index] = table.addTerm(bytes, offset, length);
    }

    /** The source would not tell which of several scalars the field has, so such a field keeps its terms. */
    @Override
    public void skipValue() {
        skippedDocument = segment.getDocumentCount();
        if (hasDocument(0)) {
            declareSourcePath(0);
        }
    }

    @Override
    public RunAppender bindColumn(StringValues column) {
        if (column.ordinals() == null) {
            return (start, count, rows, currentRow) -> {
                int first = reserveValues(start, count, rows, currentRow);
                table.addTerms(column.bytes(), column.bounds(), start, count, values, first);
            };
        }
        DictionaryIds ids = new DictionaryIds(
                column, buffers, (bytes, bounds, count, target) -> table.addTerms(bytes, bounds, 0, count, target, 0));
        return (start, count, rows, currentRow) -> {
            int first = reserveValues(start, count, rows, currentRow);
            ids.mapValues(start, count, values, first);
        };
    }

    private int reserveValues(int start, int count, int @Nullable [] rows, int currentRow) {
        if (skippedDocument == segment.getDocumentCount()) {
            declareSourcePath(0);
        }
        if (valueCount + count > values.length) {
            values = buffers.ints.growArray(values, valueCount + count);
        }
        return appendValues(start, count, rows, currentRow);
    }

    @Override
    CollectedField captureValues() {
        return new CollectedField.Keyword(captureDocuments(), table.captureTerms(), values);
    }

    @Override
    void copyValues() {
        values = values.clone();
    }

    @Override
    long estimateScratchBytes() {
        return SortedTerms.PEAK_BYTES_PER_ID * ArrayPool.getArrayLength(table.getTermCount());
    }

    @Override
    int getWritingOrder() {
        return SegmentKeyColumns.getWritingOrder(getLayout(), table.getTermCount(), valueCount);
    }

    @Override
    FieldLayout getLayout() {
        return FieldLayout.KEYWORD;
    }

    @Override
    FieldValues writeValues(SegmentWriter writer) throws IOException {
        FieldValues hashed = tryWriteHashes(writer);
        return hashed != null ? hashed : writeTerms(writer).withTextParent(hasTextParent);
    }

    private @Nullable FieldValues tryWriteHashes(SegmentWriter writer) throws IOException {
        int idCount = table.getTermCount();
        int termBytes = table.getOffset(idCount);
        if (getSourcePathLength() == 0
                || !HashedKeywordWriter.isPromising(valueCount, idCount, termBytes)
                || countDocuments() < valueCount) {
            return null;
        }
        HashedKeywordWriter hashes = new HashedKeywordWriter(valueCount, hasTextParent);
        for (int index = 0; index < valueCount; index++) {
            int id = values[index];
            hashes.addHash(
                    hashes.addTerm(table.getBytes(), table.getOffset(id), table.getLength(id)), getDocument(index));
        }
        return hashes.tryWriteValues(writer, segment.getDocumentCount(), termBytes / idCount);
    }

    private FieldValues writeTerms(SegmentWriter writer) throws IOException {
        try (SortedTerms terms = new SortedTerms(table, buffers)) {
            terms.convertIds(values, valueCount);
            int documentCount = countDocuments();
            if (documentCount < valueCount) {
                sortAndRemoveDuplicates();
            }
            int[] counts = buffers.acquireZeros(terms.termCount);
            OrdinalRuns.countValues(values, valueCount, counts);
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
        if (keptCount < valueCount) {
            // A merge could take the field for single-valued and hash it, although a source has several scalars.
            declareSourcePath(0);
        }
        valueCount = keptCount;
    }
}
