package io.seqstore.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import java.util.Collection;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardCoverageTest {
    /** With equal weights, one missing shard and one that is counted twice would also have the sum 1. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7, 600})
    void computesDistinctWeightsWhoseSumIsOne(int shardCount) {
        Collection<Double> weights = ShardCoverage.computeWeights(IntStream.range(0, shardCount)
                        .mapToObj(number -> new ShardId(1 + number / 6, number % 6))
                        .toList())
                .values();

        assertThat(weights).hasSize(shardCount).doesNotHaveDuplicates().allMatch(weight -> weight > 0);
        assertThat(weights.stream().reduce(0.0, Double::sum)).isEqualTo(1.0);
    }
}
