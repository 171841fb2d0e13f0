package io.seqstore.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One coordinator searches all of 20 nodes every 800 ms. Times are simulated milliseconds. */
class SearchOffloaderTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int NODE_COUNT = 20;
    private static final int SHARD_COUNT = 300;
    private static final int INTERVAL_MILLIS = 800;

    private final SearchOffloader offloader = new SearchOffloader();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowMillis;

    private void runSearches(int searchCount, IntToLongFunction waitMillisByNode) {
        for (int search = 0; search < searchCount; search++) {
            nowMillis += INTERVAL_MILLIS;
            Map<String, Long> waits = new HashMap<>();
            for (int node = 0; node < NODE_COUNT; node++) {
                waits.put("node-" + node, waitMillisByNode.applyAsLong(node) * MILLISECOND);
            }
            offloader.recordSearch(waits, NODE_COUNT, nowMillis * MILLISECOND);
            offloader.removeExpiredEntries(nowMillis * MILLISECOND);
        }
    }

    private List<Integer> listMovedShards(int node) {
        return IntStream.range(0, SHARD_COUNT)
                .filter(shard ->
                        offloader.isShardOffloaded("node-" + node, new ShardId(1, shard), nowMillis * MILLISECOND))
                .boxed()
                .toList();
    }

    private int countMovedShards() {
        return IntStream.range(0, NODE_COUNT)
                .map(node -> listMovedShards(node).size())
                .sum();
    }

    @Test
    void slowNodeLosesItsShardsAndGetsThemBackGradually() {
        runSearches(3, node -> node == 7 ? 2000 : 20);
        assertThat(listMovedShards(7)).hasSize(SHARD_COUNT);
        assertThat(countMovedShards()).isEqualTo(SHARD_COUNT);

        runSearches(75, _ -> 20);
        List<Integer> movedShards = listMovedShards(7);
        assertThat(movedShards).hasSizeBetween(120, 180);
        runSearches(10, _ -> 20);
        assertThat(listMovedShards(7))
                .isNotEmpty()
                .hasSizeLessThan(movedShards.size())
                .isSubsetOf(movedShards);
        runSearches(30, _ -> 20);
        assertThat(countMovedShards()).isZero();
    }

    /** The node serves 60% of its shards' searches, and queues the rest. */
    @Test
    void starvedNodeKeepsAShortQueue() {
        double backlogMillis = 0;
        for (int search = 0; search < 500; search++) {
            double servedFraction = 1 - (double) listMovedShards(7).size() / SHARD_COUNT;
            backlogMillis = Math.max(0, backlogMillis + INTERVAL_MILLIS * (servedFraction / 0.6 - 1));
            long waitMillis = (long) backlogMillis;
            assertThat(waitMillis).isLessThan(search < 10 ? 2000 : 700);
            runSearches(1, node -> node == 7 ? waitMillis : 20);
        }
    }

    @Test
    void occasionalPausesMoveNothing() {
        for (int search = 0; search < 100; search++) {
            int pausedNode = search % 5;
            runSearches(1, node -> node == pausedNode ? 3000 : 20);
            assertThat(countMovedShards()).isZero();
        }
    }

    @Test
    void overloadOfAllNodesMovesNothing() {
        for (int search = 0; search < 100; search++) {
            runSearches(1, node -> node == 7 ? 30_000 : random.nextLong(150, 5000));
            assertThat(countMovedShards()).isZero();
        }
    }

    @Test
    void manySlowNodesShareOneBudget() {
        runSearches(20, node -> node < 8 ? 2000 : 20);
        assertThat(countMovedShards()).isBetween(2 * SHARD_COUNT, SHARD_COUNT * 26 / 10);
    }

    @Test
    void shardsReturnWithinSecondsOnceTheOtherNodesAreSlower() {
        runSearches(3, node -> node == 7 ? 2000 : 20);
        runSearches(13, node -> node == 7 ? 20 : 1000);
        assertThat(countMovedShards()).isZero();
    }
}
