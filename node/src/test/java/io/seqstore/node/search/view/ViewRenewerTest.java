package io.seqstore.node.search.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ViewRenewerTest {
    private static final ShardId SHARD = new ShardId(1, 0);

    private final List<CompletableFuture<Long>> barriers = new ArrayList<>();
    private final NavigableMap<Long, Runnable> scheduledActions = new TreeMap<>();
    private long nowNanos;
    private long wallClockMillis;
    private long refreshIntervalMillis = 1000;
    private final ViewRenewer renewer = new ViewRenewer(
            new ViewRenewer.Copies() {
                @Override
                public long getRefreshIntervalMillis(ShardId shardId) {
                    return refreshIntervalMillis;
                }

                @Override
                public CompletableFuture<Long> passReadBarrier(ShardId shardId) {
                    barriers.add(new CompletableFuture<>());
                    return barriers.getLast();
                }

                @Override
                public CompletableFuture<?> prepareView(ShardId shardId, long seqNo, boolean searching) {
                    return CompletableFuture.completedFuture(null);
                }
            },
            () -> nowNanos,
            () -> wallClockMillis,
            (action, delayNanos, _) -> scheduledActions.put(nowNanos + delayNanos, action));

    private void advanceClock(long millis) {
        for (int step = 0; step < millis; step++) {
            nowNanos += 1_000_000;
            while (!scheduledActions.isEmpty() && scheduledActions.firstKey() <= nowNanos) {
                scheduledActions.pollFirstEntry().getValue().run();
            }
        }
    }

    private void completeFirstSearch(long barrierMillis) {
        CompletableFuture<Long> search = renewer.awaitRecentView(SHARD);
        advanceClock(barrierMillis);
        barriers.getLast().complete(10L);
        assertThat(search).isCompletedWithValue(10L);
    }

    @Test
    void measuresAgeFromTheStartOfTheBarrier() {
        completeFirstSearch(900);
        assertThat(renewer.awaitRecentView(SHARD)).isCompletedWithValue(10L);
        advanceClock(100);
        assertThat(renewer.awaitRecentView(SHARD)).isNotDone();
    }

    @Test
    void expiresBarrierWhileTheMonotonicClockIsStopped() {
        completeFirstSearch(0);
        wallClockMillis += 2000;

        assertThat(renewer.awaitRecentView(SHARD)).isNotDone();
    }

    @Test
    void ignoresBarrierThatBeganBeforeRefresh() {
        renewer.awaitRecentView(SHARD);
        renewer.invalidateBarrier(SHARD);
        barriers.getFirst().complete(10L);
        CompletableFuture<Long> search = renewer.awaitRecentView(SHARD);
        barriers.getLast().complete(11L);
        assertThat(search).isCompletedWithValue(11L);
    }

    @Test
    void expiresBarrierOfCopyThatMissesRefresh() {
        refreshIntervalMillis = -1;
        completeFirstSearch(0);
        advanceClock(ViewRenewer.MAX_BARRIER_AGE.toMillis());
        CompletableFuture<Long> search = renewer.awaitRecentView(SHARD);
        barriers.getLast().completeExceptionally(StoreException.ofUnavailableShard("not in sync"));
        assertThat(search).isCompletedExceptionally();
    }

    @Test
    void startsRenewalEarlyWhileAnotherShardIsSlow() {
        var _ = renewer.awaitRecentView(new ShardId(1, 1));
        advanceClock(300);
        barriers.getLast().complete(10L);
        advanceClock(1);
        completeFirstSearch(0);

        // The first shard's renewal is due after 199 ms, and that of the second after 500.
        advanceClock(800);
        assertThat(barriers).hasSize(4);
        barriers.getLast().complete(20L);
        advanceClock(300);
        assertThat(renewer.awaitRecentView(SHARD)).isCompletedWithValue(20L);
    }

    /** Without overlap, the longest waits are 600 and 1,200 ms. */
    @ParameterizedTest
    @CsvSource({"800, 300", "1200, 700"})
    void slowRenewalsOverlap(long barrierMillis, long expectedWaitMillis) {
        completeFirstSearch(barrierMillis);
        List<Long> startMillisByBarrier = new ArrayList<>(List.of(0L));
        AtomicLong longestWaitMillis = new AtomicLong();
        for (int step = 0; step < 20_000; step++) {
            advanceClock(1);
            long searchMillis = nowNanos / 1_000_000;
            var _ = renewer.awaitRecentView(SHARD).thenAccept(startMillis -> {
                if (searchMillis > 5000) {
                    longestWaitMillis.accumulateAndGet(
                            searchMillis - startMillis < 1000 ? nowNanos / 1_000_000 - searchMillis : Long.MAX_VALUE,
                            Math::max);
                }
            });
            while (startMillisByBarrier.size() < barriers.size()) {
                startMillisByBarrier.add(searchMillis);
            }
            for (int index = 0; index < barriers.size(); index++) {
                if (searchMillis - startMillisByBarrier.get(index) == barrierMillis) {
                    barriers.get(index).complete(startMillisByBarrier.get(index));
                }
            }
        }
        assertThat(longestWaitMillis.get()).isBetween(expectedWaitMillis - 5, expectedWaitMillis + 5);
        assertThat(barriers).hasSizeLessThanOrEqualTo(42);
    }

    @Test
    void renewsInBackgroundUntilIdle() {
        completeFirstSearch(10);
        for (int step = 0; step < 500; step++) {
            advanceClock(10);
            assertThat(renewer.awaitRecentView(SHARD)).isCompleted();
            barriers.getLast().complete(20L);
        }
        assertThat(barriers).hasSize(6);
        for (int step = 0; step < 1500; step++) {
            advanceClock(10);
            barriers.getLast().complete(20L + step);
        }
        assertThat(scheduledActions).isEmpty();
    }
}
