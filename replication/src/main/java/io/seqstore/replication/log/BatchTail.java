package io.seqstore.replication.log;

import io.seqstore.common.batch.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Disjoint batches above a global checkpoint, each filling its range, ordered by sequence number. Not thread-safe. */
public final class BatchTail {
    private final NavigableMap<Long, Batch> batchesByLastSeqNo = new TreeMap<>();

    /** Adds {@code batch}, replacing whatever its range held, so that replaying a log record twice is harmless. */
    public void addBatch(Batch batch) {
        if (!isEmpty() && batchesByLastSeqNo.lastKey() >= batch.getFirstSeqNo()) {
            removeRange(batch.getFirstSeqNo(), batch.getLastSeqNo());
        }
        putBatch(batch);
    }

    /** Removes and returns the operations in an inclusive range, in order. A batch that crosses a bound is cut. */
    public List<Batch> removeRange(long fromSeqNo, long toSeqNo) {
        List<Batch> removed = new ArrayList<>();
        for (Batch batch : findBatches(fromSeqNo, toSeqNo, Long.MAX_VALUE)) {
            batchesByLastSeqNo.remove(batch.getLastSeqNo());
            removed.addAll(BatchSlices.sliceBatch(batch, fromSeqNo, toSeqNo));
            if (batch.getFirstSeqNo() < fromSeqNo) {
                BatchSlices.sliceBatch(batch, 0, fromSeqNo - 1).forEach(this::putBatch);
            }
            if (batch.getLastSeqNo() > toSeqNo) {
                BatchSlices.sliceBatch(batch, toSeqNo + 1, Long.MAX_VALUE).forEach(this::putBatch);
            }
        }
        return removed;
    }

    /** Removes and returns the operations at or below {@code checkpoint}, in order. */
    public List<Batch> removeThrough(long checkpoint) {
        List<Batch> removed = new ArrayList<>(1);
        while (!isEmpty() && batchesByLastSeqNo.firstKey() <= checkpoint) {
            removed.add(batchesByLastSeqNo.pollFirstEntry().getValue());
        }
        if (!isEmpty() && batchesByLastSeqNo.firstEntry().getValue().getFirstSeqNo() <= checkpoint) {
            removed.addAll(removeRange(0, checkpoint));
        }
        return removed;
    }

    /** Returns the uncut batches that overlap an inclusive range, in order, stopping once they total {@code maxBytes}. */
    public List<Batch> findBatches(long fromSeqNo, long toSeqNo, long maxBytes) {
        List<Batch> batches = new ArrayList<>();
        long byteCount = 0;
        for (Batch batch : batchesByLastSeqNo.tailMap(fromSeqNo, true).values()) {
            if (batch.getFirstSeqNo() > toSeqNo || byteCount >= maxBytes) {
                break;
            }
            batches.add(batch);
            byteCount += batch.getEncodedLength();
        }
        return batches;
    }

    /** Returns a copy of the list of batches, in order. */
    public List<Batch> getBatches() {
        return List.copyOf(batchesByLastSeqNo.values());
    }

    public boolean isEmpty() {
        return batchesByLastSeqNo.isEmpty();
    }

    private void putBatch(Batch batch) {
        batchesByLastSeqNo.put(batch.getLastSeqNo(), batch);
    }
}
