package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.ColumnReader;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.SegmentData;
import java.util.Arrays;

/**
 * Reads the values of a batch of documents from a sparse or multi-valued column. It decodes all values from the first
 * document to the last and drops the others without a branch, which is several times faster than a search per document.
 * Not thread-safe.
 */
public final class SparseBatchReader {
    /** With fewer documents in their range, a search per document is faster. It also bounds {@link #positionsByOffset}. */
    private static final int MAX_RANGE_PER_DOCUMENT = 24;

    private static final int MAX_VALUES_PER_DOCUMENT = 6;

    private final ColumnReader valueColumn;
    private final ColumnReader documentColumn;
    private short[] positionsByOffset = new short[0];
    private int lastDocument = -1;

    // The values of the located range of documents are [start, end).
    private int start;
    private int end;

    SparseBatchReader(SegmentData data, FieldEntry field, ColumnReader.OmittedValues omittedValues) {
        valueColumn = new ColumnReader(data, field.values(), omittedValues);
        documentColumn = new ColumnReader(data, field.documents());
    }

    /**
     * Returns the array length that {@link #readValues} needs for the first {@code count} of the strictly ascending {@code
     * documents}, or -1 if they should be read one by one.
     */
    public int locateValues(int[] documents, int count) {
        if (documents[count - 1] - documents[0] >= MAX_RANGE_PER_DOCUMENT * count) {
            return -1;
        }
        start = documentColumn.findCeilingIndex(documents[0] > lastDocument ? end : 0, documents[0]);
        lastDocument = documents[count - 1];
        end = documentColumn.findCeilingIndex(start, lastDocument + 1L);
        return end - start > MAX_VALUES_PER_DOCUMENT * count ? -1 : end - start;
    }

    /** Stores each value of the located batch, and the index of its document in {@code documents}. Returns their number. */
    public int readValues(int[] documents, int count, long[] values, int[] positions) {
        int valueCount = end - start;
        int firstDocument = documents[0];
        documentColumn.readValues(start, valueCount, values, 0);
        for (int index = 0; index < valueCount; index++) {
            positions[index] = (int) values[index] - firstDocument;
        }
        valueColumn.readValues(start, valueCount, values, 0);
        int rangeLength = lastDocument - firstDocument + 1;
        if (rangeLength == count) {
            return valueCount;
        }
        if (positionsByOffset.length < rangeLength) {
            positionsByOffset = new short[rangeLength + count];
        }
        Arrays.fill(positionsByOffset, 0, rangeLength, (short) -1);
        for (int position = 0; position < count; position++) {
            positionsByOffset[documents[position] - firstDocument] = (short) position;
        }
        int keptCount = 0;
        for (int index = 0; index < valueCount; index++) {
            int position = positionsByOffset[positions[index]];
            positions[keptCount] = position;
            values[keptCount] = values[index];
            keptCount += ~position >>> 31;
        }
        return keptCount;
    }
}
