package io.seqstore.search.index.build;

import io.seqstore.search.index.format.ColumnWriter;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.FieldValues;
import io.seqstore.search.index.format.SegmentKeyColumns;
import io.seqstore.search.index.format.SegmentWriter;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects one field of a segment. This base class records which document each column value belongs to. */
abstract class FieldBuilder {
    final BuildBuffers buffers;
    final SegmentBuilder segment;
    int valueCount;

    /** -1 until it is declared. */
    private int sourcePathLength = -1;

    /** Null while each value's index equals its document. */
    private int @Nullable [] documents;

    FieldBuilder(SegmentBuilder segment) {
        this.segment = segment;
        buffers = segment.buffers;
    }

    abstract FieldLayout getLayout();

    /** Writes the terms, if the layout has any, then adds the values to the column writer. */
    abstract FieldValues writeValues(SegmentWriter writer) throws IOException;

    /** {@code length} is 0 for values that are not verbatim from a path. */
    final void declareSourcePath(int length) {
        sourcePathLength = sourcePathLength < 0 || sourcePathLength == length ? length : 0;
    }

    /** See {@link FieldEntry#sourcePathLength}. */
    final int getSourcePathLength() {
        return Math.max(0, sourcePathLength);
    }

    /** Returns whether each document with a value in {@code other} has one in this field. */
    final boolean containsDocumentsOf(FieldBuilder other) {
        if (documents == null) {
            return other.valueCount == 0 || other.getDocument(other.valueCount - 1) < valueCount;
        }
        int index = 0;
        for (int otherIndex = 0; otherIndex < other.valueCount; otherIndex++) {
            int document = other.getDocument(otherIndex);
            while (index < valueCount && getDocument(index) < document) {
                index++;
            }
            if (index == valueCount || getDocument(index) != document) {
                return false;
            }
        }
        return true;
    }

    /** See {@link SegmentKeyColumns#getWritingOrder}. */
    int getWritingOrder() {
        return 0;
    }

    /** Estimates the pooled arrays of {@link #writeValues}, which the next field reuses. */
    long estimateScratchBytes() {
        return 0;
    }

    abstract CollectedField captureValues();

    final CollectedField.Documents captureDocuments() {
        return new CollectedField.Documents(valueCount, documents);
    }

    /** Replaces the collected arrays that {@link #writeValues} changes in place by copies. */
    abstract void copyValues();

    /** Assigns documents to {@code count} values, as a {@code RunAppender} does, and returns the index of the first value. */
    final int appendValues(int start, int count, int @Nullable [] rows, int currentRow) {
        int first = valueCount;
        int base = segment.getDocumentCount() - currentRow;
        if (documents != null
                || (rows == null
                        ? segment.getDocumentCount() != first
                        : !areConsecutive(rows, start, count, first - base))) {
            int[] target = reserveDocuments(count);
            for (int index = 0; index < count; index++) {
                target[first + index] = base + (rows == null ? currentRow + index : rows[start + index]);
            }
        }
        valueCount += count;
        return first;
    }

    /** Returns whether the last value belongs to the document that is {@code distance} after the current one. */
    final boolean hasDocument(int distance) {
        return valueCount > 0 && getDocument(valueCount - 1) == segment.getDocumentCount() + distance;
    }

    /** Returns null if each value's index equals its document. */
    final int @Nullable [] getDocuments() {
        return documents;
    }

    final int getDocument(int valueIndex) {
        return documents == null ? valueIndex : documents[valueIndex];
    }

    /** Assigns the value at {@code valueIndex} to {@code document}, while duplicates are being removed. */
    final void setDocument(int valueIndex, int document) {
        if (documents != null) {
            documents[valueIndex] = document;
        }
    }

    /** Returns the index after the last value of the document whose first value is at {@code start}. */
    final int findDocumentEnd(int start) {
        int end = start + 1;
        while (documents != null && end < valueCount && documents[end] == documents[start]) {
            end++;
        }
        return end;
    }

    final int countDocuments() {
        int repeatCount = 0;
        for (int index = 1; documents != null && index < valueCount; index++) {
            repeatCount += documents[index] == documents[index - 1] ? 1 : 0;
        }
        return valueCount - repeatCount;
    }

    final void writeField(String name, SegmentWriter writer) throws IOException {
        if (valueCount == 0) {
            return;
        }
        if (segment.readable) {
            documents = documents == null ? null : documents.clone();
            copyValues();
        }
        FieldValues written = writeValues(writer);
        ColumnWriter column = writer.getColumnWriter();
        FieldEntry.Column values = column.finishColumn();
        int documentCount = countDocuments();
        if (documentCount != valueCount || documentCount != segment.getDocumentCount()) {
            for (int index = 0; index < valueCount; index++) {
                column.addValue(getDocument(index));
            }
        }
        writer.addField(written.createEntry(
                name, getLayout(), values, column.finishColumn(), documentCount, getSourcePathLength()));
    }

    private static boolean areConsecutive(int[] rows, int start, int count, int firstRow) {
        int difference = 0;
        for (int index = 0; index < count; index++) {
            difference |= rows[start + index] ^ (firstRow + index);
        }
        return difference == 0;
    }

    private int[] reserveDocuments(int count) {
        if (documents == null) {
            documents = buffers.ints.acquireArray(valueCount + count);
            Arrays.setAll(documents, index -> index);
        } else if (valueCount + count > documents.length) {
            documents = buffers.ints.growArray(documents, valueCount + count);
        }
        return documents;
    }
}
