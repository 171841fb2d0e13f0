package io.seqstore.replication.log;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.batch.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Disjoint batches above a global checkpoint, each filling its range, ordered by sequence number. Not thread-safe. */
public final class BatchTail {
    /** The batches are those from {@link #startIndex} on. Nearly all are added at the end and removed at the start. */
    private final List<@Nullable Batch> batches = new ArrayList<>();

    private int startIndex;

    /** No batch ends above it. An append compares with it, and so does not load the previous batch. */
    private long maxSeqNo = -1;

    /** Adds {@code batch}, replacing whatever its range held, so that replaying a log record twice is harmless. */
    public void addBatch(Batch batch) {
        if (batch.getFirstSeqNo() > maxSeqNo) {
            batches.add(batch);
        } else {
            removeRange(batch.getFirstSeqNo(), batch.getLastSeqNo());
            batches.add(findCeilingIndex(batch.getFirstSeqNo()), batch);
        }
        maxSeqNo = Math.max(maxSeqNo, batch.getLastSeqNo());
    }

    /** Removes and returns the operations in an inclusive range, in order. A batch that crosses a bound is cut. */
    public List<Batch> removeRange(long fromSeqNo, long toSeqNo) {
        List<Batch> overlapping = findBatches(fromSeqNo, toSeqNo, Long.MAX_VALUE);
        List<Batch> removed = new ArrayList<>();
        List<Batch> remainders = new ArrayList<>();
        for (Batch batch : overlapping) {
            removed.addAll(BatchSlices.sliceBatch(batch, fromSeqNo, toSeqNo));
            if (batch.getFirstSeqNo() < fromSeqNo) {
                remainders.addAll(BatchSlices.sliceBatch(batch, 0, fromSeqNo - 1));
            }
            if (batch.getLastSeqNo() > toSeqNo) {
                remainders.addAll(BatchSlices.sliceBatch(batch, toSeqNo + 1, Long.MAX_VALUE));
            }
        }
        int index = findCeilingIndex(fromSeqNo);
        batches.subList(index, index + overlapping.size()).clear();
        batches.addAll(index, remainders);
        return removed;
    }

    /** Removes the operations at or below {@code checkpoint}, and passes them to {@code consumer} in order. */
    public void removeThrough(long checkpoint, Consumer<Batch> consumer) {
        while (!isEmpty() && getBatch(startIndex).getLastSeqNo() <= checkpoint) {
            Batch batch = getBatch(startIndex);
            batches.set(startIndex++, null);
            consumer.accept(batch);
        }
        if (2 * startIndex >= batches.size()) {
            batches.subList(0, startIndex).clear();
            startIndex = 0;
        }
        if (!isEmpty() && getBatch(startIndex).getFirstSeqNo() <= checkpoint) {
            removeRange(0, checkpoint).forEach(consumer);
        }
    }

    /** Returns the uncut batches that overlap an inclusive range, in order, stopping once they total {@code maxBytes}. */
    public List<Batch> findBatches(long fromSeqNo, long toSeqNo, long maxBytes) {
        List<Batch> found = new ArrayList<>();
        long byteCount = 0;
        for (int index = findCeilingIndex(fromSeqNo); index < batches.size(); index++) {
            Batch batch = getBatch(index);
            if (batch.getFirstSeqNo() > toSeqNo || byteCount >= maxBytes) {
                break;
            }
            found.add(batch);
            byteCount += batch.getEncodedLength();
        }
        return found;
    }

    /** Returns a copy of the list of batches, in order. */
    public List<Batch> getBatches() {
        return findBatches(0, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    public boolean isEmpty() {
        return startIndex == batches.size();
    }

    private Batch getBatch(int index) {
        return requireNonNull(batches.get(index));
    }

    /** Returns the index of the first batch that ends at or above {@code seqNo}, or the size of the list. */
    private int findCeilingIndex(long seqNo) {
        int low = startIndex;
        int high = batches.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getBatch(middle).getLastSeqNo() < seqNo) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
