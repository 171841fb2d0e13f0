package io.seqstore.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimeoutBackoffTest {
    @Test
    void growsOnlyWhileTermsEndWithoutACommit() {
        TimeoutBackoff backoff = new TimeoutBackoff();
        for (int term = 1; term <= 10; term++) {
            assertThat(backoff.observeTick(term, true)).isEqualTo(1);
        }
        assertThat(IntStream.range(11, 18)
                        .map(term -> backoff.observeTick(term, false))
                        .toArray())
                .containsExactly(1, 1, 2, 4, 8, 16, 16);
        for (long elapsedMillis = 0; elapsedMillis < 20_000; elapsedMillis += MicroRaftScheduler.TICK_MILLIS) {
            backoff.observeTick(17, true);
        }
        assertThat(backoff.observeTick(17, true)).isEqualTo(1);
    }
}
