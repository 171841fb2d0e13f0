package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.ColumnReader;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.SegmentData;
import java.io.IOException;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Iterates the documents that have values in a field's column. {@link #longValue} is a document's first value. */
final class ColumnCursor extends NumericDocValues {
    private final ColumnReader values;

    /** Null if the field is dense. */
    private final @Nullable ColumnReader documents;

    private final int valueCount;
    private final int documentCount;
    private int document = -1;

    // The current document's values are [start, end).
    private int start;
    private int end;
    private int nextIndex;

    ColumnCursor(SegmentData data, FieldEntry field) {
        this(data, field, null);
    }

    ColumnCursor(SegmentData data, FieldEntry field, ColumnReader.@Nullable OmittedValues omittedValues) {
        values = new ColumnReader(data, field.values(), omittedValues);
        documents = field.isDense() ? null : new ColumnReader(data, field.documents());
        valueCount = field.values().valueCount();
        documentCount = field.documentCount();
    }

    /** Returns the number of values of the current document. */
    int getValueCount() {
        return documents == null ? 1 : end - start;
    }

    long readNextValue() {
        return values.getValue(documents == null ? start : nextIndex++);
    }

    @Override
    public long longValue() {
        return values.getValue(start);
    }

    @Override
    public int docID() {
        return document;
    }

    @Override
    public int nextDoc() {
        return advance(document + 1);
    }

    @Override
    public int advance(int target) {
        if (documents == null) {
            start = target;
            document = target < valueCount ? target : NO_MORE_DOCS;
        } else {
            start = documents.findCeilingIndex(end, target);
            document = start < valueCount ? (int) documents.getValue(start) : NO_MORE_DOCS;
            findValuesEnd(documents);
        }
        return document;
    }

    @Override
    public boolean advanceExact(int target) {
        if (documents == null) {
            start = target;
            document = target;
            return true;
        }
        start = documents.findCeilingIndex(target > document ? end : start, target);
        document = target;
        findValuesEnd(documents);
        return end > start;
    }

    private void findValuesEnd(ColumnReader valueDocuments) {
        nextIndex = start;
        end = start;
        while (end < valueCount && valueDocuments.getValue(end) == document) {
            end++;
        }
    }

    @Override
    public int docIDRunEnd() {
        return documents == null ? valueCount : document + 1;
    }

    @Override
    public long cost() {
        return documentCount;
    }

    @Override
    public void longValues(int size, int[] docs, int docsOffset, long[] target, int targetOffset, long defaultValue)
            throws IOException {
        if (documents != null || size == 0) {
            super.longValues(size, docs, docsOffset, target, targetOffset, defaultValue);
            return;
        }
        advanceExact(docs[docsOffset + size - 1]);
        if (document - docs[docsOffset] == size - 1) {
            values.readValues(docs[docsOffset], size, target, targetOffset);
            return;
        }
        values.gatherValues(docs, docsOffset, size, target, targetOffset);
    }

    /** Matches a document by any of its values. */
    @Override
    public void rangeIntoBitSet(int fromDoc, int toDoc, long lower, long upper, FixedBitSet matches, int offset)
            throws IOException {
        if (documents == null) {
            values.matchRange(fromDoc, Math.min(toDoc, valueCount), lower, upper, matches, offset);
        } else {
            int first = documents.findCeilingIndex(fromDoc > document ? end : 0, fromDoc);
            int limit = documents.findCeilingIndex(first, toDoc);
            if (first < limit) {
                FixedBitSet matchingValues = new FixedBitSet(limit - first);
                values.matchRange(first, limit, lower, upper, matchingValues, first);
                matchingValues.forEach(
                        0, limit - first, first, index -> matches.set((int) documents.getValue(index) - offset));
            }
        }
    }

    @Override
    public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) {
        if (document >= upTo) {
            return;
        }
        if (documents == null) {
            bitSet.set(document - offset, Math.min(upTo, valueCount) - offset);
        } else {
            int limit = documents.findCeilingIndex(start, upTo);
            long[] buffer = new long[Math.min(limit - start, ColumnReader.BLOCK_SIZE)];
            for (int first = start; first < limit; first += buffer.length) {
                int count = Math.min(buffer.length, limit - first);
                documents.readValues(first, count, buffer, 0);
                for (int index = 0; index < count; index++) {
                    bitSet.set((int) buffer[index] - offset);
                }
            }
            end = limit;
        }
        advance(upTo);
    }
}
