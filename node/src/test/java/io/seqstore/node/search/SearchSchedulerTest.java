package io.seqstore.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.StoreException;
import io.seqstore.search.query.SearchTask;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SearchSchedulerTest {
    private static SearchTask createTask() {
        return new SearchTask(new SearchTask.Budget(1 << 20), Duration.ofMinutes(1));
    }

    @Test
    void preemptedJobPausesUntilItsSuccessorEndsOrItIsCancelled() {
        SearchTask heavyTask = createTask();
        CompletableFuture<Thread> heavyThread = new CompletableFuture<>();
        CompletableFuture<Boolean> successorRelease = new CompletableFuture<>();
        try (SearchScheduler scheduler = new SearchScheduler(1, () -> false)) {
            CompletableFuture<Void> heavy = CompletableFuture.runAsync(
                    () -> {
                        heavyThread.complete(Thread.currentThread());
                        while (true) {
                            heavyTask.checkActive();
                        }
                    },
                    scheduler.createExecutor(1, heavyTask));
            Thread thread = heavyThread.join();
            CompletableFuture.runAsync(successorRelease::join, scheduler.createExecutor(2, createTask()));
            while (thread.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
            }
            heavyTask.cancel();
            assertThat(heavy.handle((_, failure) -> StoreException.from(failure).getType())
                            .join())
                    .isEqualTo("task_cancelled_exception");
            successorRelease.complete(true);
        }
    }

    @Test
    void jobWithoutChecksDoesNotDelayAnotherIndex() throws InterruptedException {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try (SearchScheduler scheduler = new SearchScheduler(1, () -> false)) {
            CompletableFuture<Void> blocked =
                    CompletableFuture.runAsync(release::join, scheduler.createExecutor(1, createTask()));
            Thread.sleep(Duration.ofNanos(2 * FairQueue.SLICE_NANOS));
            CompletableFuture.runAsync(() -> release.complete(true), scheduler.createExecutor(2, createTask()));
            assertThat(blocked).succeedsWithin(Duration.ofSeconds(30));
        }
    }
}
