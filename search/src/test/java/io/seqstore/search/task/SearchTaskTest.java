package io.seqstore.search.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SearchTaskTest {
    private final SearchTask.Budget budget = new SearchTask.Budget(3 << 20);

    @Test
    void admitsABoundedAmountOfSmallRequestsWhileLargeOnesFillTheBudget() {
        createTask().recordBytes(6 << 20);
        assertThatThrownBy(() -> createTask().reserveBytes(300 << 10)).hasMessageContaining("search.memory_limit");

        try (SearchTask small = createTask()) {
            small.reserveBytes(200 << 10);
            assertThatThrownBy(() -> small.reserveBytes(100 << 10)).hasMessageContaining("search.memory_limit");
            assertThatThrownBy(() -> createTask().reserveBytes(200 << 10)).hasMessageContaining("search.memory_limit");
        }

        assertThat(budget.getReservedBytes()).isEqualTo(6 << 20);
        createTask().reserveBytes(200 << 10);
    }

    @Test
    void cancellationEndsAWaitButNotTheSharedFuture() {
        SearchTask task = createTask();
        CompletableFuture<Long> view = new CompletableFuture<>();
        CompletableFuture<Long> wait = task.failIfCancelled(view);
        assertThat(wait).isNotDone();

        task.cancel();

        assertThat(wait.exceptionNow()).hasMessageContaining("cancelled");
        assertThat(view).isNotDone();
    }

    private SearchTask createTask() {
        return new SearchTask(budget, Duration.ofMinutes(1));
    }
}
