package io.seqstore.search.index.build;

import io.seqstore.search.index.document.DocumentSink.NumberColumnConsumer;
import io.seqstore.search.index.document.DocumentSink.RunAppender;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.FieldValues;
import io.seqstore.search.index.format.SegmentWriter;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects a numeric field. Each document's values are written in ascending order. */
final class NumericFieldBuilder extends FieldBuilder implements NumberColumnConsumer {
    private final String indexedName;
    private long[] values;

    NumericFieldBuilder(SegmentBuilder segment, String indexedName) {
        super(segment);
        this.indexedName = indexedName;
        values = buffers.longs.acquireArray(0);
    }

    @Override
    public void accept(long value) {
        int index = reserveValues(0, 1, null, 0);
        values[index] = value;
    }

    @Override
    public RunAppender bindColumn(long[] column) {
        return (start, count, rows, currentRow) -> {
            int first = reserveValues(start, count, rows, currentRow);
            for (int index = 0; index < count; index++) {
                values[first + index] = column[start + index];
            }
        };
    }

    long getValue(int index) {
        return values[index];
    }

    private int reserveValues(int start, int count, int @Nullable [] rows, int currentRow) {
        if (valueCount + count > values.length) {
            values = buffers.longs.growArray(values, valueCount + count);
        }
        return appendValues(start, count, rows, currentRow);
    }

    @Override
    CollectedField captureValues() {
        return new CollectedField.Numeric(captureDocuments(), values);
    }

    @Override
    void copyValues() {
        values = values.clone();
    }

    @Override
    FieldLayout getLayout() {
        return FieldLayout.NUMERIC;
    }

    @Override
    FieldValues writeValues(SegmentWriter writer) throws IOException {
        if (countDocuments() < valueCount) {
            for (int start = 0; start < valueCount; start = findDocumentEnd(start)) {
                Arrays.sort(values, start, findDocumentEnd(start));
            }
        }
        writer.startNumbers(indexedName).addNumbers(values, getDocuments(), valueCount);
        return FieldValues.NUMBERS;
    }
}
