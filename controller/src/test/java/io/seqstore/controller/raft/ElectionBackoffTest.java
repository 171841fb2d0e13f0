package io.seqstore.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ElectionBackoffTest {
    @Test
    void growsOnlyWhileTermsChangeRapidly() {
        ElectionBackoff backoff = new ElectionBackoff(100_000);
        for (int term = 1; term <= 10; term++) {
            assertThat(backoff.observeTerm(term, term * 10_000L)).isFalse();
        }
        IntStream.range(11, 17).forEach(term -> backoff.observeTerm(term, 150_000 + term * 2_000L));
        assertThat(backoff.getMultiplier()).isEqualTo(4);
        assertThat(backoff.observeTerm(16, 300_000)).isTrue();
        assertThat(backoff.getMultiplier()).isEqualTo(1);
    }
}
