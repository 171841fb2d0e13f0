package io.seqstore.node.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TailBudgetTest {
    private static final long MEGABYTE = 1 << 20;

    private long nowNanos;
    private final TailBudget<String> budget = new TailBudget<>(100 * MEGABYTE, 50 * MEGABYTE, () -> nowNanos);

    @Test
    void evictsOnlyAsManyTailsAsCoverTheExcess() {
        for (int number = 0; number < 20; number++) {
            assertThat(budget.recordTail("small-" + number, 1000)).isTrue();
        }
        assertThat(budget.recordTail("largest", 45 * MEGABYTE)).isTrue();
        assertThat(budget.recordTail("large", 40 * MEGABYTE)).isTrue();
        assertThat(budget.evictTail()).isNull();

        assertThat(budget.recordTail("third", 30 * MEGABYTE)).isTrue();
        assertThat(budget.evictTail()).isEqualTo("largest");
        assertThat(budget.evictTail()).isNull();
        assertThat(budget.recordTail("largest", 46 * MEGABYTE)).isFalse();
        assertThat(budget.recordTail("large", 41 * MEGABYTE)).isTrue();

        assertThat(budget.recordTail("largest", MEGABYTE)).as("its next tail").isTrue();
        assertThat(budget.evictTail()).isNull();
    }

    @Test
    void evictsAnOldTailBeforeALargerOneThatGrowsQuickly() {
        assertThat(budget.recordTail("old", 20 * MEGABYTE)).isTrue();
        nowNanos += 30_000;
        assertThat(budget.recordTail("growing", 10 * MEGABYTE)).isTrue();
        nowNanos += 5_000;
        assertThat(budget.recordTail("growing", 90 * MEGABYTE)).isTrue();

        assertThat(budget.evictTail()).isEqualTo("old");
        assertThat(budget.evictTail()).isNull();
    }

    @Test
    void refusesLargeAppendsFirstWhileViewsRetainSealedTails() {
        assertThat(budget.mayPublishTail("slow", 5 * MEGABYTE)).isTrue();
        budget.addRetainedBytes(140 * MEGABYTE);
        assertThat(budget.mayPublishTail("fast", 4 * MEGABYTE)).isTrue();
        assertThat(budget.mayPublishTail("fast", 8 * MEGABYTE)).isFalse();
        assertThat(budget.mayPublishTail("slow", 5 * MEGABYTE + 1000)).isTrue();
        assertThat(budget.evictTail()).isNull();

        budget.addRetainedBytes(60 * MEGABYTE);
        assertThat(budget.mayPublishTail("slow", 5 * MEGABYTE + 2000)).isFalse();
        assertThat(budget.mayPublishTail("new", 1)).isFalse();

        budget.addRetainedBytes(-200 * MEGABYTE);
        assertThat(budget.mayPublishTail("fast", 50 * MEGABYTE)).isTrue();
    }
}
