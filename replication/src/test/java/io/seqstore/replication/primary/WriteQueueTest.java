package io.seqstore.replication.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
    @Test
    void countsIdsAndRoutingTowardTheMemoryLimit() {
        WriteRequest.Builder builder = new WriteRequest.Builder();
        for (int itemIndex = 0; itemIndex < 1_000; itemIndex++) {
            builder.addItem(WriteItem.of(WriteAction.DELETE, "i".repeat(500), "r".repeat(500)), new byte[0]);
        }
        WriteRequest request = builder.build(RequestId.generate(1, new SplittableRandom(1), 0, 1));

        assertThat(WriteQueue.estimateMemoryBytes(request)).isBetween(1_000_000L, 1_100_000L);
    }
}
