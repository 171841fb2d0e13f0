package io.seqstore.node.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteRateLimiterTest {
    private static final ShardId SHARD = new ShardId(1, 0);

    private final WriteRateLimiter limiter = new WriteRateLimiter();

    @ParameterizedTest
    @ValueSource(ints = {100, 7_000, 50_000})
    void admitsTheRatePlusOneSecondAndOneRequest(int requestBytes) {
        long admittedBytes = 0;
        for (long nowMillis = 0; nowMillis < 100_000; nowMillis++) {
            limiter.removeRepaidDebts(nowMillis);
            if (limiter.computeWaitMillis(SHARD, 10_000, nowMillis) == 0) {
                limiter.recordBytes(SHARD, requestBytes, 10_000, nowMillis);
                admittedBytes += requestBytes;
            }
        }

        assertThat(admittedBytes).isBetween(1_000_000L, 1_010_000L + requestBytes);
    }

    @Test
    void waitFollowsTheDebtOfItsShardAndTheCurrentLimit() {
        limiter.recordBytes(SHARD, 10_000, 1_000, 0);

        assertThat(limiter.computeWaitMillis(SHARD, 1_000, 2_000)).isEqualTo(7_000);
        assertThat(limiter.computeWaitMillis(new ShardId(1, 1), 1_000, 2_000)).isZero();
        assertThat(limiter.computeWaitMillis(SHARD, 8_000, 2_000)).isZero();
    }
}
