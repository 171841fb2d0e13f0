package io.seqstore.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardIdTest {
    @Test
    void shardsOfConsecutiveIndicesHaveDistinctHashes() {
        assertThat(IntStream.range(0, 5_000)
                        .map(number -> new ShardId(number / 250, number % 250).hashCode())
                        .distinct()
                        .count())
                .isEqualTo(5_000);
    }
}
