package io.seqstore.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InlineWritePolicyTest {
    private final InlineWritePolicy policy = new InlineWritePolicy(0);
    private long nowNanos;
    private long durationNanos;

    @Test
    void permitsOnlySmallBodiesAtALowRate() {
        assertThat(countInlineRequests(50_000, 100)).isEqualTo(100);
        assertThat(countInlineRequests(InlineWritePolicy.MAX_BODY_BYTES + 1, 10))
                .isZero();
    }

    @Test
    void permitsNothingDuringAFloodAndRecoversAfterIt() {
        for (int[] flood : new int[][] {{50_000, 2_000}, {100, 10_000}}) {
            countInlineRequests(flood[0], flood[1]);
            assertThat(countInlineRequests(flood[0], flood[1])).isZero();
            assertThat(countInlineRequests(50_000, 100)).isBetween(80, 99);
        }
    }

    @Test
    void limitsTheTimeOfRequestsThatAreSlowForTheirSize() {
        durationNanos = 30_000_000;
        assertThat(countInlineRequests(50_000, 100)).isBetween(1, 10);
    }

    /** Sends requests for one second. */
    private int countInlineRequests(int bodyBytes, int requestCount) {
        int inlineCount = 0;
        for (int index = 0; index < requestCount; index++) {
            nowNanos += 1_000_000_000L / requestCount;
            if (policy.recordRequest(bodyBytes, nowNanos)) {
                policy.recordDuration(bodyBytes, durationNanos);
                inlineCount++;
            }
        }
        return inlineCount;
    }
}
