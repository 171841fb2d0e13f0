package io.seqstore.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.controller.client.CatchUpTracker;
import io.seqstore.controller.client.ShardRequestBatcher;
import io.seqstore.controller.port.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatchUpTrackerTest {
    private record Event(long dueMillis, Runnable task) {}

    private final ModelCluster cluster = new ModelCluster(3, 3);
    private final Queue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::dueMillis));
    private ClusterMetadata followed = ClusterMetadata.EMPTY;
    private CatchUpTracker tracker;
    private long nowMillis;
    private boolean indexCurrent;

    @BeforeEach
    void restartNode() {
        cluster.createIndex("logs", 2);
        cluster.settleShards();
        cluster.indexingNodes.add("n0");
        cluster.restartNode("n0", "disk", 0);
        EventLoop loop = (delayMillis, task) -> events.add(new Event(nowMillis + delayMillis, task));
        var requests = new ShardRequestBatcher(
                commands -> CompletableFuture.completedFuture(cluster.applyCommands(commands)), loop);
        tracker = new CatchUpTracker(
                "n0", cluster.getMetadata().getNode("n0").incarnation(), loop, requests, _ -> indexCurrent);
    }

    @Test
    void nodeCatchesUpOnceItsCopiesAreInSyncAndIndexed() {
        runFor(1_000);
        cluster.settleShards();
        runFor(1_000);
        assertThat(tracker.hasCaughtUp()).isFalse();
        indexCurrent = true;
        runFor(1_000);
        assertThat(tracker.hasCaughtUp()).isTrue();
        assertThat(followed.getShards()).allMatch(shard -> followed.isCopySearchReady(shard, "n0"));
        runFor(30_000);
        assertThat(events).isEmpty();
    }

    @Test
    void copyThatIsNeverAdmittedDelaysItsNodeOnlyUntilTheTimeout() {
        indexCurrent = true;
        runFor(29_000);
        assertThat(tracker.hasCaughtUp()).isFalse();
        runFor(2_000);
        assertThat(tracker.hasCaughtUp()).isTrue();
    }

    @Test
    void nodeDoesNotWaitAfterARestartOfTheWholeCluster() {
        cluster.restartNode("n1", "disk", 0);
        cluster.restartNode("n2", "disk", 0);
        runFor(0);
        assertThat(tracker.hasCaughtUp()).isTrue();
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
