package io.seqstore.node.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteAdmissionTest {
    @Test
    void countsIdsAndRoutingTowardTheMemoryLimit() {
        WriteRequest.Builder builder = new WriteRequest.Builder();
        for (int itemIndex = 0; itemIndex < 1_000; itemIndex++) {
            builder.addItem(WriteItem.of(WriteAction.DELETE, "i".repeat(500), "r".repeat(500)), new byte[0]);
        }
        WriteRequest request = builder.build(RequestId.generate(1, new SplittableRandom(1), 0, 1));

        assertThat(WriteAdmission.estimateBytes(request)).isBetween(1_000_000L, 1_100_000L);
    }

    @Test
    void stuckShardLeavesMemoryForAnother() {
        AdmissionBudget budget = new AdmissionBudget(100, 5);
        ShardId stuck = new ShardId(1, 0);
        ShardId healthy = new ShardId(1, 1);
        assertThat(IntStream.range(0, 20)
                        .filter(_ -> budget.tryReserveBytes(stuck, 10, false))
                        .count())
                .isEqualTo(10);
        assertThat(IntStream.range(0, 20)
                        .filter(_ -> budget.tryReserveBytes(stuck, 10, true))
                        .count())
                .isEqualTo(3);

        assertThat(budget.tryReserveBytes(healthy, 10, false)).isTrue();
        assertThat(budget.tryReserveBytes(healthy, 10, false)).isFalse();
        budget.releaseBytes(healthy, 10);
        assertThat(budget.tryReserveBytes(healthy, 10, false)).isTrue();
        assertThat(IntStream.range(2, 20)
                        .filter(number -> budget.tryReserveBytes(new ShardId(1, number), 10, false))
                        .count())
                .isOne();
    }
}
