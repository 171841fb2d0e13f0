package io.seqstore.search.index.segment;

import static io.seqstore.search.index.format.ColumnReader.BLOCK_SHIFT;
import static io.seqstore.search.index.format.ColumnReader.BLOCK_SIZE;
import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import io.seqstore.search.index.format.ColumnReader;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.SegmentData;
import org.apache.lucene.index.DocValuesSkipper;

/** The value range of each column block. A multi-valued field, whose documents can span blocks, has one interval. */
final class ColumnSkipper extends DocValuesSkipper {
    private final FieldEntry field;
    private final ColumnReader values;
    private final ColumnReader documents;
    private int firstDocument = -1;
    private int lastDocument = -1;
    private int documentCount;
    private long minimum;
    private long maximum;

    ColumnSkipper(SegmentData data, FieldEntry field) {
        this.field = field;
        values = new ColumnReader(data, field.values());
        documents = new ColumnReader(data, field.documents());
    }

    @Override
    public void advance(int target) {
        int valueCount = field.values().valueCount();
        int index = field.isDense() ? target : documents.findCeilingIndex(0, target);
        if (index >= valueCount) {
            firstDocument = NO_MORE_DOCS;
            lastDocument = NO_MORE_DOCS;
        } else if (field.isSingleValued()) {
            int block = index >>> BLOCK_SHIFT;
            int start = block << BLOCK_SHIFT;
            documentCount = Math.min(BLOCK_SIZE, valueCount - start);
            setInterval(start, start + documentCount - 1, values.getBlockMinimum(block), values.getBlockMaximum(block));
        } else {
            documentCount = docCount();
            setInterval(0, valueCount - 1, minValue(), maxValue());
        }
    }

    private void setInterval(int firstIndex, int lastIndex, long intervalMinimum, long intervalMaximum) {
        firstDocument = field.isDense() ? firstIndex : (int) documents.getValue(firstIndex);
        lastDocument = field.isDense() ? lastIndex : (int) documents.getValue(lastIndex);
        minimum = intervalMinimum;
        maximum = intervalMaximum;
    }

    @Override
    public int numLevels() {
        return 1;
    }

    @Override
    public int minDocID(int level) {
        return firstDocument;
    }

    @Override
    public int maxDocID(int level) {
        return lastDocument;
    }

    @Override
    public long minValue(int level) {
        return minimum;
    }

    @Override
    public long minValue() {
        return field.values().minimum();
    }

    @Override
    public long maxValue(int level) {
        return maximum;
    }

    @Override
    public long maxValue() {
        return field.values().maximum();
    }

    @Override
    public int docCount(int level) {
        return documentCount;
    }

    @Override
    public int docCount() {
        return field.documentCount();
    }

    @Override
    public int maxValueCount() {
        return field.isSingleValued() ? 1 : super.maxValueCount();
    }
}
