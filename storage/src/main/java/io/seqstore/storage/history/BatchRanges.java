package io.seqstore.storage.history;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import org.jspecify.annotations.Nullable;

/** Cuts stored batches. The operations of a request always stay in one batch, where a lookup of a generated id expects them. */
public final class BatchRanges {
    private BatchRanges() {}

    /** Returns the part of {@code batch} in an inclusive range, or null if that holds no operation. */
    public static @Nullable Batch findSlice(Batch batch, long fromSeqNo, long toSeqNo) {
        int index = batch.findCeilingIndex(fromSeqNo);
        return index == batch.getOperationCount() || batch.getSeqNo(index) > toSeqNo
                ? null
                : BatchBuilder.sliceBatch(batch, fromSeqNo, toSeqNo);
    }

    /** Returns the lowest sequence number from {@code seqNo} on after which {@code batch} can be cut. It reads no source. */
    public static long findRequestEnd(Batch batch, long seqNo) {
        long endSeqNo = seqNo;
        for (int index = batch.findCeilingIndex(seqNo + 1);
                index > 0
                        && index < batch.getOperationCount()
                        && batch.getRequestId(index).equals(batch.getRequestId(index - 1));
                index++) {
            endSeqNo = batch.getSeqNo(index);
        }
        return endSeqNo;
    }

    /**
     * Returns the end of a slice that starts at {@code fromSeqNo} and takes about {@code maxBytes}. It prefers the end of a block,
     * because a slice copies whole blocks and encodes the rest again.
     */
    static long findSliceEnd(Batch batch, long fromSeqNo, int maxBytes) {
        int startIndex = batch.findCeilingIndex(fromSeqNo);
        long lastIndex = startIndex + (long) batch.getOperationCount() * maxBytes / batch.getEncodedLength();
        if (lastIndex >= batch.getOperationCount()) {
            return batch.getLastSeqNo();
        }
        // A sealed batch has one source per operation.
        int blockStart = batch.isSealed() ? batch.getSources().findBlockStart((int) lastIndex) : 0;
        return findRequestEnd(batch, batch.getSeqNo(blockStart > startIndex ? blockStart - 1 : (int) lastIndex));
    }
}
