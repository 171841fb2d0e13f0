package io.seqstore.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimeoutBackoffTest {
    @Test
    void growsOnlyWhileTermsEndWithoutACommit() {
        TimeoutBackoff backoff = new TimeoutBackoff();
        for (int term = 1; term <= 10; term++) {
            assertThat(backoff.observeTerm(term, true, 0)).isEqualTo(1);
        }
        assertThat(IntStream.range(11, 18)
                        .map(term -> backoff.observeTerm(term, false, 0))
                        .toArray())
                .containsExactly(1, 1, 2, 4, 8, 16, 16);
        for (long elapsedMillis = 0; elapsedMillis < 20_000; elapsedMillis += 25) {
            backoff.observeTerm(17, true, elapsedMillis);
        }
        assertThat(backoff.observeTerm(17, true, 20_000)).isEqualTo(1);
    }
}
