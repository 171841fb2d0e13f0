package io.seqstore.node.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TailBudgetTest {
    @Test
    void keepsSmallTailsWhileALargeOneExceedsTheLimit() {
        TailBudget<String> budget = new TailBudget<>(100, 50);
        assertThat(budget.recordTail("large", 95)).isTrue();
        assertThat(budget.findCopyToSeal()).isNull();

        assertThat(budget.recordTail("small", 10)).isTrue();
        assertThat(budget.findCopyToSeal()).isEqualTo("large");
        assertThat(budget.recordTail("large", 95)).isFalse();
        assertThat(budget.mayPublishTail("large", 140)).isTrue();
        assertThat(budget.mayPublishTail("large", 141)).isFalse();

        assertThat(budget.recordTail("large", 0)).isTrue();
        assertThat(budget.findCopyToSeal()).isNull();
    }

    @Test
    void keepsNoTailWhileViewsRetainTooManySealedOnes() {
        TailBudget<String> budget = new TailBudget<>(100, 50);
        budget.addRetainedBytes(101);
        assertThat(budget.recordTail("small", 1)).isFalse();
        assertThat(budget.mayPublishTail("small", 1)).isFalse();

        budget.addRetainedBytes(-101);
        assertThat(budget.recordTail("small", 1)).isTrue();
    }
}
