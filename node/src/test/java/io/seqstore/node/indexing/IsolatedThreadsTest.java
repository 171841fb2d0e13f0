package io.seqstore.node.indexing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.build.BuildIsolation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IsolatedThreadsTest {
    @Test
    void runsAnotherIndexBesideTheEndlessActionsOfOne() throws Exception {
        IsolatedThreads threads =
                new IsolatedThreads(Thread.ofPlatform().daemon().factory());
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        List<Integer> numbers =
                IntStream.range(0, 2 * BuildIsolation.THREAD_COUNT).boxed().toList();
        List<Integer> finishedNumbers = new CopyOnWriteArrayList<>();
        try {
            for (int number : numbers) {
                threads.getExecutor(1).execute(() -> {
                    while (!end.isDone()) {
                        threads.yieldProcessor();
                    }
                    finishedNumbers.add(number);
                });
            }

            CompletableFuture.runAsync(threads::yieldProcessor, threads.getExecutor(2))
                    .get(1, TimeUnit.MINUTES);

            end.complete(true);
            CompletableFuture.runAsync(() -> {}, threads.getExecutor(1)).get(1, TimeUnit.MINUTES);
            assertThat(finishedNumbers).isEqualTo(numbers);
        } finally {
            end.complete(true);
            threads.shutDown();
        }
    }
}
