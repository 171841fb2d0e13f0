package io.seqstore.replication.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.RangeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyProgressTest {
    private static final NodeLoad NO_LOAD = new NodeLoad(0, 0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lagThatIsOftenShortSpendsTheBudgetOnlyBehindAnImpairedLink(boolean impaired) {
        ShardFlow shard = new ShardFlow(new FlowControl(1 << 30), new HealthPolicy(), 1, "primary", () -> {});
        CopyProgress replica = shard.addCopy("replica", 1, () -> true);
        replica.setLinkImpaired(impaired);
        long nowMillis = 0;
        for (long seqNo = 0; seqNo <= 40; seqNo++) {
            shard.recordBatch(seqNo, 1_000, nowMillis);
            shard.getOwnCopy().recordDurableSlots(RangeSet.of(0, seqNo), NO_LOAD, nowMillis + 1);
            if (seqNo < 40) {
                replica.recordDurableSlots(RangeSet.of(0, seqNo), NO_LOAD, nowMillis + (seqNo % 2 == 0 ? 240 : 50));
            }
            nowMillis += 250;
        }
        assertThat(replica.isPersistentlyLagging(nowMillis)).isEqualTo(impaired);
    }
}
