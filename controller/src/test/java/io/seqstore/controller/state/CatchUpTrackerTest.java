package io.seqstore.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.controller.client.CatchUpTracker;
import io.seqstore.controller.client.ShardRequestBatcher;
import io.seqstore.controller.port.EventLoop;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatchUpTrackerTest {
    private record Event(long dueMillis, Runnable task) {}

    private final ModelCluster cluster = new ModelCluster(3, 3);
    private final Queue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::dueMillis));
    private ClusterMetadata followed = ClusterMetadata.EMPTY;
    private CatchUpTracker tracker;
    private long nowMillis;
    private LongSupplier indexBacklog = () -> 1_000;

    @BeforeEach
    void restartNode() {
        cluster.createIndex("logs", 2);
        cluster.settleShards();
        cluster.indexingNodes.add("n0");
        cluster.restartNode("n0", "disk", 0);
        EventLoop loop = new EventLoop() {
            @Override
            public void execute(Runnable task) {
                schedule(0, task);
            }

            @Override
            public void schedule(long delayMillis, Runnable task) {
                events.add(new Event(nowMillis + delayMillis, task));
            }
        };
        var requests = new ShardRequestBatcher(
                commands -> CompletableFuture.completedFuture(cluster.applyCommands(commands)), loop);
        tracker = new CatchUpTracker(
                "n0", cluster.getMetadata().getNode("n0").incarnation(), loop, requests, _ -> indexBacklog.getAsLong());
    }

    @Test
    void copiesAreSearchReadyOnceTheyAreInSyncAndIndexed() {
        runFor(1_000);
        cluster.settleShards();
        runFor(1_000);
        assertThat(followed.getShards()).noneMatch(shard -> followed.isCopySearchReady(shard, "n0"));
        indexBacklog = () -> 0;
        runFor(1_000);
        assertThat(followed.getShards()).allMatch(shard -> followed.isCopySearchReady(shard, "n0"));
        runFor(30_000);
        assertThat(events).isEmpty();
    }

    @Test
    void searchesWaitUpToTenSecondsForTheOtherReplaysOfTheNode() {
        indexBacklog = () -> 0;
        cluster.applyNodeResponses(shard -> shard.shardId().shardNumber() == 0);
        runFor(9_000);
        assertThat(followed.getShards()).noneMatch(shard -> followed.isCopySearchReady(shard, "n0"));
        runFor(2_000);
        assertThat(followed.getShards()).anyMatch(shard -> followed.isCopySearchReady(shard, "n0"));
    }

    @Test
    void indexThatGainsOnItsShardIsAwaitedWithoutATimeout() {
        indexBacklog = () -> 1_000 - nowMillis / 100_000;
        cluster.settleShards();
        runFor(3_600_000);
        assertThat(followed.getShards()).noneMatch(shard -> followed.isCopySearchReady(shard, "n0"));
    }

    @Test
    void indexThatIsRebuiltAgainAndAgainDelaysADrainOnlyUntilTheTimeout() {
        indexBacklog = () -> 1_000 - nowMillis / 1_000 % 10;
        cluster.settleShards();
        cluster.applyCommands(
                List.of(cluster.createRegistration("added", "rack-1", "disk", 0), new Command.SetDraining("n1", true)));
        runFor(120_000);
        cluster.rebalanceShards(Map.of());
        assertThat(cluster.getMetadata().getShards()).allMatch(shard -> shard.findAssignedCopy("n1") != null);

        runFor(10_000);
        cluster.rebalanceShards(Map.of());
        assertThat(cluster.getMetadata().getShards()).allMatch(shard -> shard.findAssignedCopy("n1") == null);
    }

    private void runFor(long durationMillis) {
        long endMillis = nowMillis + durationMillis;
        followMetadata();
        while (!events.isEmpty() && events.element().dueMillis <= endMillis) {
            nowMillis = events.element().dueMillis;
            events.remove().task.run();
            followMetadata();
        }
        nowMillis = endMillis;
    }

    private void followMetadata() {
        ClusterMetadata previous = followed;
        followed = cluster.getMetadata();
        if (followed.getVersion() != previous.getVersion()) {
            tracker.followMetadata(followed, followed.computeDeltaFrom(previous));
        }
    }
}
