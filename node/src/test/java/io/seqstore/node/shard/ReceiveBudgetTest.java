package io.seqstore.node.shard;

import static io.seqstore.replication.message.ToReplica.Delivery.LIVE;
import static io.seqstore.replication.message.ToReplica.Delivery.RESEND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReceiveBudgetTest {
    private long appendedPosition;
    private final ReceiveBudget budget = new ReceiveBudget(8_000, () -> appendedPosition);

    @Test
    void refusesLiveBatchesBeforeResentOnesUntilTheLogHasCaughtUp() {
        assertThat(budget.tryReserveBytes(LIVE, 1_500)).isTrue();
        assertThat(budget.tryReserveBytes(LIVE, 1)).isFalse();

        budget.releaseBytes(1_500);
        appendedPosition = 1_500;
        assertThat(budget.tryReserveBytes(LIVE, 1)).isFalse();
        assertThat(budget.tryReserveBytes(RESEND, 500)).isTrue();
        assertThat(budget.tryReserveBytes(RESEND, 1)).isFalse();

        budget.setDurablePosition(1_500);
        assertThat(budget.tryReserveBytes(LIVE, 1)).isTrue();
    }
}
