package io.seqstore.replication.primary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.RequestId;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryChunkTest {
    @Test
    void cutsAMergedBatchAroundHeldSlots() {
        HistoryChunk chunk = HistoryChunk.cutBatches(2, 20, 1, List.of(buildBatch(0, 9)), RangeSet.of(4, 5));

        assertThat(chunk.toSeqNo()).as("later slots may be in unread batches").isEqualTo(9);
        assertThat(chunk.keptRanges()).isEqualTo(RangeSet.of(4, 5));
        assertThat(chunk.batches())
                .extracting(Batch::getFirstSeqNo, Batch::getLastSeqNo)
                .containsExactly(tuple(2L, 3L), tuple(6L, 9L));
    }

    @Test
    void voidsHeldSlotsThatTheHistoryLacks() {
        HistoryChunk chunk = HistoryChunk.cutBatches(2, 20, 1, List.of(), RangeSet.of(4, 5));

        assertThat(chunk).isEqualTo(new HistoryChunk(2, 20, new RangeSet(), List.of()));
    }

    private static Batch buildBatch(long firstSeqNo, long lastSeqNo) {
        BatchBuilder builder = new BatchBuilder(1, 1);
        for (long seqNo = firstSeqNo; seqNo <= lastSeqNo; seqNo++) {
            builder.addOperation(
                    new Operation(seqNo, OperationType.INDEX, "id-" + seqNo, null, 1, -1, new RequestId(0, seqNo), 0),
                    builder.addSource(new byte[0], 0, 0));
        }
        return builder.build();
    }
}
