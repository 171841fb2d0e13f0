package io.seqstore.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripEstimateTest {
    private static final long NOW_MILLIS = 5_000;

    private final RoundTripEstimate estimate = new RoundTripEstimate();

    @Test
    void timeoutFollowsTheAnswersWithinItsBounds() {
        assertThat(recordAnswers(2)).isEqualTo(Timeouts.MIN_RESEND_MILLIS);
        assertThat(recordAnswers(50)).isBetween(140L, 150L);
        assertThat(recordAnswers(RoundTripEstimate.MAX_SAMPLE_MILLIS)).isEqualTo(Timeouts.MAX_RESEND_MILLIS);
        assertThat(recordAnswers(2)).isEqualTo(Timeouts.MIN_RESEND_MILLIS);
    }

    @Test
    void answersAfterAnOutageAreIgnored() {
        assertThat(recordAnswers(RoundTripEstimate.MAX_SAMPLE_MILLIS + 1)).isEqualTo(Timeouts.MIN_RESEND_MILLIS);
    }

    @Test
    void verySlowAnswersKeepTheEstimate() {
        long timeoutMillis = recordAnswers(50);
        estimate.recordAnswer(0, NOW_MILLIS + RoundTripEstimate.EXPIRY_MILLIS - 1);

        assertThat(estimate.computeTimeoutMillis(1, NOW_MILLIS + RoundTripEstimate.EXPIRY_MILLIS))
                .isEqualTo(timeoutMillis);
    }

    @Test
    void estimateExpires() {
        recordAnswers(50);

        assertThat(estimate.computeTimeoutMillis(1, NOW_MILLIS + RoundTripEstimate.EXPIRY_MILLIS))
                .isEqualTo(1);
    }

    /** Returns the timeout afterwards. */
    private long recordAnswers(long roundTripMillis) {
        for (int answer = 0; answer < 100; answer++) {
            estimate.recordAnswer(NOW_MILLIS - roundTripMillis, NOW_MILLIS);
        }
        return estimate.computeTimeoutMillis(Timeouts.MIN_RESEND_MILLIS, NOW_MILLIS);
    }
}
