package io.seqstore.replication.primary;

import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.Batch;
import io.seqstore.replication.log.BatchSlices;
import java.util.ArrayList;
import java.util.List;

/**
 * What a copy is sent for an inclusive range of slots. Those that are neither kept nor in a batch are void.
 *
 * @param keptRanges the filled slots that the copy already holds
 */
record HistoryChunk(long fromSeqNo, long toSeqNo, RangeSet keptRanges, List<Batch> batches) {
    /**
     * Returns a prefix of a range. Cutting a merged batch encodes its sources again, which is too slow for the shard's thread.
     *
     * @param truncationBytes {@code batches} that total less are all that the range holds
     */
    static HistoryChunk cutBatches(
            long fromSeqNo, long limitSeqNo, int truncationBytes, List<Batch> batches, RangeSet heldSlots) {
        long toSeqNo = HistoryStream.countBytes(batches) < truncationBytes
                ? limitSeqNo
                : Math.min(limitSeqNo, batches.getLast().getLastSeqNo());
        RangeSet keptRanges = new RangeSet();
        List<Batch> resentBatches = new ArrayList<>();
        for (Batch batch : batches) {
            BatchSlices.findFilledRanges(batch, fromSeqNo, toSeqNo).forEachRange((from, to) -> {
                heldSlots.findOverlap(from, to).forEachRange(keptRanges::addRange);
                heldSlots
                        .findGaps(from, to)
                        .forEachRange((gapFrom, gapTo) ->
                                resentBatches.addAll(BatchSlices.sliceBatch(batch, gapFrom, gapTo)));
            });
        }
        return new HistoryChunk(fromSeqNo, toSeqNo, keptRanges, resentBatches);
    }
}
