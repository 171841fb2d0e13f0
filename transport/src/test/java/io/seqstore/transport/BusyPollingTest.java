package io.seqstore.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BusyPollingTest {
    private long nowNanos;

    @Test
    void pollsOnlyWhileRequestsArriveAtAHighRate() {
        BusyPolling polling = new BusyPolling(4, 1);
        assertThat(polling.isPolling(System.nanoTime())).isFalse();
        assertThat(countPollingRequests(polling, 20_000)).isGreaterThan(19_800);
        assertThat(polling.isPolling(nowNanos + TimeUnit.MILLISECONDS.toNanos(5)))
                .isFalse();
    }

    @Test
    void neverPollsAtALowRatePerLoopOrOnFewProcessors() {
        assertThat(countPollingRequests(new BusyPolling(4, 1), 9_000)).isZero();
        assertThat(countPollingRequests(new BusyPolling(16, 4), 20_000)).isZero();
        assertThat(countPollingRequests(new BusyPolling(2, 1), 20_000)).isZero();
    }

    /** Records one second of requests, and returns how many of them found the loops polling. */
    private int countPollingRequests(BusyPolling polling, int requestsPerSecond) {
        nowNanos = System.nanoTime();
        int pollingCount = 0;
        for (int index = 0; index < requestsPerSecond; index++) {
            nowNanos += TimeUnit.SECONDS.toNanos(1) / requestsPerSecond;
            polling.recordRequest(nowNanos);
            pollingCount += polling.isPolling(nowNanos) ? 1 : 0;
        }
        return pollingCount;
    }
}
