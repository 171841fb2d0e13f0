package io.seqstore.storage.history;

import io.seqstore.common.batch.Batch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The stable batches of a copy that are in no file yet, in sequence order. A copy can have thousands, and an append must touch
 * none of them, so this is a list and not a tree. Not thread-safe.
 */
final class UnwrittenBatches {
    /** The heap that a decoded batch takes beyond its encoding. */
    private static final int BATCH_OVERHEAD_BYTES = 768;

    private final ArrayList<Batch> batches = new ArrayList<>();
    private long encodedBytes;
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
        batches.add(index, batch.detachBuffer());
        encodedBytes += batch.getEncodedLength();
        operationCount += batch.getOperationCount();
    }

    void removeFirst(int batchCount) {
        List<Batch> removed = batches.subList(0, batchCount);
        for (Batch batch : removed) {
            encodedBytes -= batch.getEncodedLength();
            operationCount -= batch.getOperationCount();
        }
        removed.clear();
        if (batches.isEmpty()) {
            batches.trimToSize();
        }
    }

    /** Removes the batches that start at or before {@code seqNo}. */
    void removeStartingThrough(long seqNo) {
        int index = findCeilingIndex(seqNo);
        removeFirst(index < batches.size() && batches.get(index).getFirstSeqNo() <= seqNo ? index + 1 : index);
    }

    /** Returns a view, valid until the next change, of the batches that end at or after {@code seqNo}. */
    List<Batch> getBatchesFrom(long seqNo) {
        return Collections.unmodifiableList(batches.subList(findCeilingIndex(seqNo), batches.size()));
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
        return encodedBytes + (long) BATCH_OVERHEAD_BYTES * batches.size();
    }

    private int findCeilingIndex(long seqNo) {
        int low = 0;
        int high = batches.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (batches.get(middle).getLastSeqNo() < seqNo) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
