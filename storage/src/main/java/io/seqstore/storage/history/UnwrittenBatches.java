package io.seqstore.storage.history;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.SourceBlocks;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The stable batches of a copy that are in no file yet, in sequence order. A node can have 200,000 of one document each, and they
 * outlive several collections. A small one is therefore kept as one array instead of ten objects, and decoded when it is read. Not
 * thread-safe.
 */
final class UnwrittenBatches {
    /** The heap that a decoded batch takes beyond its encoding. */
    private static final int DECODED_OVERHEAD_BYTES = 768;

    /** The same for an array, with its row of {@link #table}. */
    private static final int ENCODED_OVERHEAD_BYTES = 128;

    // The columns of the table.
    private static final int FIRST_SEQ_NO = 0;
    private static final int LAST_SEQ_NO = 1;
    private static final int ENCODED_LENGTH = 2;
    private static final int OPERATION_COUNT = 3;
    private static final int OVERHEAD_BYTES = 4;
    private static final int COLUMN_COUNT = 5;

    /** Each element is a {@link Batch}, or an array that starts with the encoding of one. */
    private final ArrayList<Object> batches = new ArrayList<>();

    /** One row for each batch. */
    private long[] table = new long[0];

    private long encodedBytes;
    private long overheadBytes;
    private long operationCount;

    /** {@code batch} must follow all others. */
    void addLast(Batch batch) {
        insertBatch(batches.size(), batch);
    }

    /** {@code batch} must precede all others. */
    void addFirst(Batch batch) {
        insertBatch(0, batch);
    }

    /** A batch that shares a much larger array, such as a message for many shards, would retain heap that is not counted. */
    private void insertBatch(int index, Batch batch) {
        int length = batch.getEncodedLength();
        int rowOffset = index * COLUMN_COUNT;
        int usedLength = batches.size() * COLUMN_COUNT;
        if (usedLength == table.length) {
            table = Arrays.copyOf(table, 2 * usedLength + COLUMN_COUNT);
        }
        System.arraycopy(table, rowOffset, table, rowOffset + COLUMN_COUNT, usedLength - rowOffset);
        table[rowOffset + FIRST_SEQ_NO] = batch.getFirstSeqNo();
        table[rowOffset + LAST_SEQ_NO] = batch.getLastSeqNo();
        table[rowOffset + ENCODED_LENGTH] = length;
        table[rowOffset + OPERATION_COUNT] = batch.getOperationCount();
        boolean isSmall = length < SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES && !batch.hasColumnFormat();
        table[rowOffset + OVERHEAD_BYTES] = isSmall ? ENCODED_OVERHEAD_BYTES : DECODED_OVERHEAD_BYTES;
        batches.add(index, isSmall ? batch.detachEncoding() : batch.detachBuffer());
        encodedBytes += length;
        overheadBytes += getValue(index, OVERHEAD_BYTES);
        operationCount += batch.getOperationCount();
    }

    void removeFirst(int batchCount) {
        for (int index = 0; index < batchCount; index++) {
            encodedBytes -= getValue(index, ENCODED_LENGTH);
            overheadBytes -= getValue(index, OVERHEAD_BYTES);
            operationCount -= getValue(index, OPERATION_COUNT);
        }
        if (batchCount > 0) {
            table = Arrays.copyOfRange(table, batchCount * COLUMN_COUNT, batches.size() * COLUMN_COUNT);
            batches.subList(0, batchCount).clear();
            batches.trimToSize();
        }
    }

    /** Removes the batches that start at or before {@code seqNo}. */
    void removeStartingThrough(long seqNo) {
        int index = findCeilingIndex(seqNo);
        removeFirst(index < batches.size() && getValue(index, FIRST_SEQ_NO) <= seqNo ? index + 1 : index);
    }

    /**
     * Returns the batches that overlap an inclusive range, stopping once they total {@code maxBytes}, but not before the first. The list
     * is immutable, and decodes a small batch at each access.
     */
    List<Batch> findBatches(long fromSeqNo, long toSeqNo, long maxBytes) {
        int startIndex = findCeilingIndex(fromSeqNo);
        int endIndex = startIndex;
        long remainingBytes = Math.max(1, maxBytes);
        while (remainingBytes > 0 && endIndex < batches.size() && getValue(endIndex, FIRST_SEQ_NO) <= toSeqNo) {
            remainingBytes -= getValue(endIndex++, ENCODED_LENGTH);
        }
        Object[] elements = batches.subList(startIndex, endIndex).toArray();
        return new AbstractList<>() {
            @Override
            public Batch get(int index) {
                return elements[index] instanceof byte[] encoding
                        ? Batch.wrapDetachedEncoding(encoding)
                        : (Batch) elements[index];
            }

            @Override
            public int size() {
                return elements.length;
            }
        };
    }

    int getBatchCount() {
        return batches.size();
    }

    long getOperationCount() {
        return operationCount;
    }

    long getEncodedBytes() {
        return encodedBytes;
    }

    long getHeapBytes() {
        return encodedBytes + overheadBytes;
    }

    private long getValue(int index, int column) {
        return table[index * COLUMN_COUNT + column];
    }

    private int findCeilingIndex(long seqNo) {
        int low = 0;
        int high = batches.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getValue(middle, LAST_SEQ_NO) < seqNo) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
