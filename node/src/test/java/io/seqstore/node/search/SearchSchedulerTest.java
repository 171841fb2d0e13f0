package io.seqstore.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.StoreException;
import io.seqstore.node.search.scheduling.FairQueue;
import io.seqstore.node.search.scheduling.SearchScheduler;
import io.seqstore.search.execution.SliceExecutor;
import io.seqstore.search.task.SearchTask;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SearchSchedulerTest {
    private final Map<Long, Long> cpuNanosByIndexId = new ConcurrentHashMap<>();

    private SearchScheduler createScheduler(int slotCount) {
        return new SearchScheduler(
                slotCount, () -> false, (indexId, cpuNanos) -> cpuNanosByIndexId.merge(indexId, cpuNanos, Long::sum));
    }

    private static SliceExecutor createExecutor(SearchScheduler scheduler, long indexId, SearchTask task) {
        return scheduler
                .createRequest("index-" + indexId, System.nanoTime(), task)
                .createExecutor(indexId);
    }

    private static SearchTask createTask() {
        return new SearchTask(new SearchTask.Budget(1 << 20), Duration.ofMinutes(1));
    }

    @Test
    void preemptedJobPausesUntilItsSuccessorEndsOrItIsCancelled() {
        SearchTask heavyTask = createTask();
        CompletableFuture<Thread> heavyThread = new CompletableFuture<>();
        CompletableFuture<Boolean> successorRelease = new CompletableFuture<>();
        try (SearchScheduler scheduler = createScheduler(1)) {
            CompletableFuture<Void> heavy = CompletableFuture.runAsync(
                    () -> {
                        heavyThread.complete(Thread.currentThread());
                        while (true) {
                            heavyTask.checkActive();
                        }
                    },
                    createExecutor(scheduler, 1, heavyTask));
            Thread thread = heavyThread.join();
            CompletableFuture.runAsync(successorRelease::join, createExecutor(scheduler, 2, createTask()));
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
    void lastSubmittedJobTakesTheThreadOfItsSubmitter() {
        try (SearchScheduler scheduler = createScheduler(4)) {
            SliceExecutor executor = createExecutor(scheduler, 1, createTask());
            CompletableFuture<Boolean> isSameThread = CompletableFuture.supplyAsync(
                            () -> {
                                Thread submitter = Thread.currentThread();
                                return CompletableFuture.supplyAsync(
                                        () -> submitter.equals(Thread.currentThread()), executor);
                            },
                            executor)
                    .thenCompose(successor -> successor);
            assertThat(isSameThread).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(true);
        }
    }

    @Test
    void submittedJobStartsAtTheNextCheckOfItsSubmitter() {
        SearchTask task = createTask();
        try (SearchScheduler scheduler = createScheduler(2)) {
            SliceExecutor executor = createExecutor(scheduler, 1, task);
            CompletableFuture<Void> submitter = CompletableFuture.runAsync(
                    () -> {
                        CompletableFuture<Void> successor = CompletableFuture.runAsync(() -> {}, executor);
                        task.checkActive();
                        successor.join();
                    },
                    executor);
            assertThat(submitter).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void jobWithoutChecksDoesNotDelayAnotherIndex() throws InterruptedException {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try (SearchScheduler scheduler = createScheduler(1)) {
            CompletableFuture<Void> blocked =
                    CompletableFuture.runAsync(release::join, createExecutor(scheduler, 1, createTask()));
            Thread.sleep(Duration.ofNanos(2 * FairQueue.QUANTUM_NANOS));
            CompletableFuture.runAsync(() -> release.complete(true), createExecutor(scheduler, 2, createTask()));
            assertThat(blocked).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void fetchPrecedesQueriesThatArrivedAfterItsOwn() throws InterruptedException {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        List<String> phases = new CopyOnWriteArrayList<>();
        try (SearchScheduler scheduler = createScheduler(1)) {
            SearchContext first = new SearchContext(createTask(), "logs", "node-1", null);
            // The oldest request holds the slot, and would be preempted only after consuming over a minute.
            scheduler
                    .createRequest(
                            "logs", System.nanoTime() - Duration.ofHours(1).toNanos(), createTask())
                    .createExecutor(1)
                    .execute(release::join);
            var _ = ShardRunner.startQuery(scheduler, first, createTask());
            Thread.sleep(1);
            ShardRunner.startQuery(scheduler, new SearchContext(createTask(), "logs", "node-1", null), createTask())
                    .createExecutor(1)
                    .execute(() -> phases.add("second query"));
            ShardRunner.startPhase(scheduler, first, createTask())
                    .createExecutor(1)
                    .execute(() -> phases.add("first fetch"));
            release.complete(true);
        }
        assertThat(phases).containsExactly("first fetch", "second query");
    }

    @Test
    void recordsCpuTimeButNotWaits() {
        long busyNanos = Duration.ofMillis(100).toNanos();
        try (SearchScheduler scheduler = createScheduler(2)) {
            createExecutor(scheduler, 1, createTask()).execute(() -> {
                while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < busyNanos) {
                    Thread.onSpinWait();
                }
            });
            createExecutor(scheduler, 2, createTask()).execute(() -> LockSupport.parkNanos(2 * busyNanos));
        }
        assertThat(cpuNanosByIndexId.get(1L)).isGreaterThanOrEqualTo(busyNanos);
        assertThat(cpuNanosByIndexId.get(2L)).isLessThan(busyNanos);
    }

    @Test
    void addsASliceOnlyForLongWorkAndAFreeSlot() {
        long secondNanos = Duration.ofSeconds(1).toNanos();
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try (SearchScheduler scheduler = createScheduler(2)) {
            SliceExecutor executor = createExecutor(scheduler, 1, createTask());
            executor.execute(release::join);
            List<Boolean> decisions = new ArrayList<>();
            decisions.add(executor.shouldAddSlice(0, secondNanos));
            decisions.add(executor.shouldAddSlice(secondNanos, secondNanos));
            executor.execute(release::join);
            decisions.add(executor.shouldAddSlice(0, secondNanos));
            release.complete(true);
            assertThat(decisions).containsExactly(true, false, false);
        }
    }
}
