package io.seqstore.replication.log;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import java.util.ArrayList;
import java.util.List;

/** Cuts batches by sequence number. Only batches that a segment merged are ever cut, and only between requests. */
public final class BatchSlices {
    private BatchSlices() {}

    /** Returns the operations of {@code batch} in an inclusive range, as batches that each fill their own range. */
    public static List<Batch> sliceBatch(Batch batch, long fromSeqNo, long toSeqNo) {
        long firstSeqNo = batch.getFirstSeqNo();
        long lastSeqNo = batch.getLastSeqNo();
        if (fromSeqNo > lastSeqNo || toSeqNo < firstSeqNo) {
            return List.of();
        }
        if (fromSeqNo <= firstSeqNo
                && lastSeqNo <= toSeqNo
                && batch.getOperationCount() == lastSeqNo - firstSeqNo + 1) {
            return List.of(batch);
        }
        List<Batch> slices = new ArrayList<>();
        int index = batch.findCeilingIndex(fromSeqNo);
        int endIndex = batch.findCeilingIndex(Math.min(toSeqNo, lastSeqNo) + 1);
        while (index < endIndex) {
            long startSeqNo = batch.getSeqNo(index);
            do {
                index++;
            } while (index < endIndex && batch.getSeqNo(index) == batch.getSeqNo(index - 1) + 1);
            slices.add(BatchBuilder.sliceBatch(batch, startSeqNo, batch.getSeqNo(index - 1)));
        }
        return slices;
    }
}
