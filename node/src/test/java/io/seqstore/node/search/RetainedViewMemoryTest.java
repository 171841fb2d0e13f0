package io.seqstore.node.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.search.task.SearchTask;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RetainedViewMemoryTest {
    private final SearchTask.Budget budget = new SearchTask.Budget(1000);
    private final RetainedViewMemory memory = new RetainedViewMemory(
            500, new SharedQuota(1000, "bytes", "search.memory_limit"), new SearchTask(budget, Duration.ZERO));

    @Test
    void chargesASharedObjectUntilItsLastViewCloses() {
        var first = memory.reserveObjects("owner", Map.of("shared", 300L, "first", 10L));
        var second = memory.reserveObjects("owner", Map.of("shared", 300L, "second", 20L));
        assertThat(budget.getReservedBytes()).isEqualTo(330);

        first.close();
        assertThat(budget.getReservedBytes()).isEqualTo(320);
        second.close();
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void refusalChargesNothing() {
        try (var _ = memory.reserveObjects("owner", Map.of("first", 300L))) {
            assertThatThrownBy(() -> memory.reserveObjects("owner", Map.of("first", 300L, "second", 201L)))
                    .hasMessageContaining("search.memory_limit");
        }

        assertThat(budget.getReservedBytes()).isZero();
        memory.reserveObjects("owner", Map.of("second", 500L)).close();
    }
}
