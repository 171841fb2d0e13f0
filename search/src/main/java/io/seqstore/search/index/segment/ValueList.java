package io.seqstore.search.index.segment;

import io.seqstore.common.column.bytes.Words;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;

/** Consecutive texts in one padded array, each with the number of its owner. Not thread-safe. */
final class ValueList {
    byte[] bytes = BytesRef.EMPTY_BYTES;

    /** The start and the end of each text. */
    int[] bounds = IntsRef.EMPTY_INTS;

    int[] owners = IntsRef.EMPTY_INTS;
    int count;

    /** The end of the last text. */
    int length;

    static ValueList of(BytesRef value) {
        ValueList list = new ValueList();
        list.addValue(0, value);
        return list;
    }

    void clear() {
        count = 0;
        length = 0;
    }

    /** Makes room for a text of up to {@code byteCount} bytes at {@link #length}. */
    void reserveBytes(int byteCount) {
        if (length + byteCount + Words.PADDING_BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * length + byteCount + Words.PADDING_BYTES);
        }
    }

    /** Adds the text that was written from {@link #length} to {@code end}. */
    void finishValue(int owner, int end) {
        if (count == owners.length) {
            owners = Arrays.copyOf(owners, 2 * count + 16);
            bounds = Arrays.copyOf(bounds, 2 * owners.length);
        }
        owners[count] = owner;
        bounds[2 * count] = length;
        bounds[2 * count++ + 1] = end;
        length = end;
    }

    void addValue(int owner, BytesRef value) {
        reserveBytes(value.length);
        System.arraycopy(value.bytes, value.offset, bytes, length, value.length);
        finishValue(owner, length + value.length);
    }

    /** Replaces the text at {@code target} by the one at {@code index}, which is not before it. */
    void moveValue(int index, int target) {
        owners[target] = owners[index];
        bounds[2 * target] = bounds[2 * index];
        bounds[2 * target + 1] = bounds[2 * index + 1];
    }

    BytesRef getValue(int index) {
        return new BytesRef(bytes, bounds[2 * index], bounds[2 * index + 1] - bounds[2 * index]);
    }
}
