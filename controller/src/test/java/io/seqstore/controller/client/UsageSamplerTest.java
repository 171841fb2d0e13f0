package io.seqstore.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UsageSamplerTest {
    @Test
    void excludesTheHistoryOfANewPrimaryFromItsWriteRate() {
        ShardId shardId = new ShardId(1, 0);
        UsageSampler sampler = new UsageSampler();
        assertThat(sampler.sampleWriteRates(Map.of(shardId, 20_000_000L), 1_000))
                .isEmpty();
        assertThat(sampler.sampleWriteRates(Map.of(shardId, 20_000_100L), 3_000))
                .isEqualTo(Map.of(shardId, 50.0));
    }
}
