package io.seqstore.search.index.build;

import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.index.document.DocumentSink.BytesConsumer;
import io.seqstore.search.index.format.ColumnWriter;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.index.format.TermBytes;
import io.seqstore.search.index.format.TermsWriter;
import java.io.IOException;
import java.util.Arrays;

/** Collects a keyword field. Its postings and its column of ordinals share one term dictionary. */
final class KeywordFieldBuilder extends FieldBuilder implements BytesConsumer {
    private static final int MAX_STAGED_COUNT = 64;

    private final TermTable table;

    // The latest values, which are looked up together.
    private final int[] stagedBoundaries = new int[2 * MAX_STAGED_COUNT];
    private byte[] stagedBytes;
    private int stagedLength;
    private int stagedCount;

    /** Term ids, which become ordinals when the field is written. */
    private int[] values;

    KeywordFieldBuilder(SegmentBuilder segment) {
        super(segment);
        table = new TermTable(buffers);
        stagedBytes = buffers.bytes.acquireArray(0);
        values = buffers.ints.acquireArray(0);
    }

    @Override
    public void accept(byte[] bytes, int offset, int length) {
        int end = stagedLength + length;
        if (end + DocumentSink.PADDING_BYTES > stagedBytes.length) {
            stagedBytes = buffers.bytes.growArray(stagedBytes, end + DocumentSink.PADDING_BYTES);
        }
        TermBytes.copyWords(bytes, offset, stagedBytes, stagedLength, length);
        stagedBoundaries[2 * stagedCount] = stagedLength;
        stagedBoundaries[2 * stagedCount + 1] = end;
        stagedLength = end;
        appendValue();
        if (++stagedCount == MAX_STAGED_COUNT) {
            resolveStagedValues();
        }
    }

    private void resolveStagedValues() {
        if (valueCount > values.length) {
            values = buffers.ints.growArray(values, valueCount);
        }
        table.addTerms(stagedBytes, stagedBoundaries, stagedCount, values, valueCount - stagedCount);
        stagedCount = 0;
        stagedLength = 0;
    }

    @Override
    FieldLayout getLayout() {
        return FieldLayout.KEYWORD;
    }

    @Override
    FieldEntry.Terms writeValues(SegmentWriter writer) throws IOException {
        resolveStagedValues();
        Inverter inverter = new Inverter(table, valueCount, buffers);
        convertIdsToOrdinals(inverter);
        int documentCount = countDocuments();
        if (documentCount < valueCount) {
            sortAndRemoveDuplicates();
        }
        invertValues(inverter);
        TermsWriter termsWriter = writer.createTermsWriter(null);
        inverter.writeTerms(termsWriter);
        FieldEntry.Terms terms = termsWriter.finishTerms(documentCount);
        writeOrdinals(writer.getColumnWriter());
        return terms;
    }

    private void convertIdsToOrdinals(Inverter inverter) {
        for (int index = 0; index < valueCount; index++) {
            values[index] = inverter.getOrdinal(values[index]);
        }
    }

    private void invertValues(Inverter inverter) {
        for (int index = 0; index < valueCount; index++) {
            inverter.countOccurrence(values[index]);
        }
        inverter.allocatePostings();
        for (int index = 0; index < valueCount; index++) {
            inverter.addOccurrence(values[index], getDocument(index), 0);
        }
    }

    private void writeOrdinals(ColumnWriter column) throws IOException {
        for (int index = 0; index < valueCount; index++) {
            column.addValue(values[index]);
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
