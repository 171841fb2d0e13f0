package io.seqstore.replication.log;

import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import java.util.ArrayList;
import java.util.List;

/** Cuts batches by sequence number. Only batches that a segment merged are ever cut, and only between requests. */
public final class BatchSlices {
    private BatchSlices() {}

    /** Returns the slots of an inclusive range in which {@code batch} has an operation. */
    public static RangeSet findFilledRanges(Batch batch, long fromSeqNo, long toSeqNo) {
        if (isDense(batch)) {
            return RangeSet.of(Math.max(fromSeqNo, batch.getFirstSeqNo()), Math.min(toSeqNo, batch.getLastSeqNo()));
        }
        RangeSet ranges = new RangeSet();
        for (int index = 0; index < batch.getOperationCount(); index++) {
            ranges.addRange(batch.getSeqNo(index), batch.getSeqNo(index));
        }
        return ranges.findOverlap(fromSeqNo, toSeqNo);
    }

    /** Returns the operations of {@code batch} in an inclusive range, as batches that each fill their own range. */
    public static List<Batch> sliceBatch(Batch batch, long fromSeqNo, long toSeqNo) {
        if (fromSeqNo <= batch.getFirstSeqNo() && batch.getLastSeqNo() <= toSeqNo && isDense(batch)) {
            return List.of(batch);
        }
        List<Batch> slices = new ArrayList<>();
        findFilledRanges(batch, fromSeqNo, toSeqNo)
                .forEachRange((from, to) -> slices.add(BatchBuilder.sliceBatch(batch, from, to)));
        return slices;
    }

    private static boolean isDense(Batch batch) {
        return batch.getOperationCount() == batch.getLastSeqNo() - batch.getFirstSeqNo() + 1;
    }
}
