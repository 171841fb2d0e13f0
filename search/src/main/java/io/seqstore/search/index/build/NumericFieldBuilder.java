package io.seqstore.search.index.build;

import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.FieldValues;
import io.seqstore.search.index.format.SegmentWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** Collects a numeric field. Each document's values are written in ascending order. */
final class NumericFieldBuilder extends FieldBuilder implements LongConsumer {
    private long[] values;

    NumericFieldBuilder(SegmentBuilder segment) {
        super(segment);
        values = buffers.longs.acquireArray(0);
    }

    @Override
    public void accept(long value) {
        int index = appendValue();
        if (index == values.length) {
            values = buffers.longs.growArray(values, index + 1);
        }
        values[index] = value;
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
        writer.getColumnWriter().addValues(values, valueCount);
        return FieldValues.NUMBERS;
    }
}
