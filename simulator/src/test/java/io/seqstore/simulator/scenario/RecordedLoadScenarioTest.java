package io.seqstore.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.NodeProcess;
import io.seqstore.simulator.cluster.SimulatedHealthMonitor;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays the delays of real new JVMs on nine nodes, under writes. The files under {@code load-traces} describe their recording. */
class RecordedLoadScenarioTest extends Scenario {
    private static final int NODE_COUNT = 9;
    private static final long TRACE_MILLIS = 30_000;

    /** These have a fault instead of their trace. */
    private final Set<SimulatedNode> faultyNodes = new HashSet<>();

    /** The time between two health samples of a node. */
    private record Interval(
            int elapsedMillis,
            int runMillis,
            int runQueueMillis,
            int collectionMillis,
            int millisSinceTick,
            int maxSyncMillis,
            int backlogPercent) {
        static Interval parse(String text) {
            int[] values =
                    Arrays.stream(text.split(",")).mapToInt(Integer::parseInt).toArray();
            return new Interval(values[0], values[1], values[2], values[3], values[4], values[5], values[6]);
        }
    }

    @Override
    ClusterSpec getSpec() {
        long unlimitedMillis = ClusterSpec.UNLIMITED_MILLIS;
        return new ClusterSpec(
                NODE_COUNT, 18, 2, 2, unlimitedMillis, unlimitedMillis, 60_000, ClusterSpec.DEFAULT.limits());
    }

    @Test
    void compilingNodesUnderNormalLoadAssumeNoOverloadAndLoseNoCopy() throws IOException {
        startTrace("new-jvms");
        assertNoChangeFor(TRACE_MILLIS);
        assertThat(cluster.getNodes()).allMatch(node -> getMonitor(node).getOverloadSampleCount() == 0);
    }

    @Test
    void realOverloadIsRecognizedAndLosesNoCopy() throws IOException {
        startTrace("overloaded-new-jvms");
        assertNoChangeFor(TRACE_MILLIS);
        assertThat(cluster.getNodes()).allMatch(node -> getMonitor(node).getOverloadSampleCount() > 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 6_000, 9_000, 15_000})
    void normalLoadDoesNotDelayTheRemovalOfACutOffReplica(int faultMillis) throws IOException {
        startTrace("new-jvms");
        scheduler.runFor(faultMillis);
        network.blockLink(primary.getName(), getReplica().getName());
        assertThat(measureRemovalMillis(getReplica())).isLessThan(3_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 6_000, 9_000, 15_000})
    void normalLoadOfOtherNodesDoesNotDelayTheRemovalOfASlowDisk(int faultMillis) throws IOException {
        startTrace("new-jvms");
        scheduler.runFor(faultMillis);
        SimulatedNode replica = getReplica();
        faultyNodes.add(replica);
        getMonitor(replica).setCpuShares(0, 0);
        replica.setSyncMillis(400);
        assertThat(measureRemovalMillis(replica)).isLessThan(3_000);
    }

    private SimulatedNode getReplica() {
        return cluster.getNodes().stream()
                .filter(node -> !node.equals(primary) && getShard().findAssignedCopy(node.getName()) != null)
                .findFirst()
                .orElseThrow();
    }

    private long measureRemovalMillis(SimulatedNode replica) {
        return measureMillis(() -> cluster.runUntil("the copy is removed", () -> !isInSyncSet(replica)));
    }

    private void assertNoChangeFor(long durationMillis) {
        scheduler.runFor(durationMillis);
        assertThat(cluster.getCoverage().getEventCount(Coverage.State.REMOVAL)).isZero();
        assertThat(controller.getMetadata().getShards())
                .extracting(ShardMetadata::primaryTerm)
                .containsOnly(1L);
    }

    private void startTrace(String name) throws IOException {
        cluster.startHealthMonitors();
        List<String> lines;
        try (InputStream input = requireNonNull(getClass().getResourceAsStream("/load-traces/" + name + ".txt"))) {
            lines = new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .toList();
        }
        for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
            SimulatedNode node = cluster.getNodes().get(nodeIndex);
            long startMillis = 0;
            for (String text : lines.get(nodeIndex).split(" ", -1)) {
                Interval interval = Interval.parse(text);
                scheduler.scheduleEvent(startMillis, () -> replayInterval(node, interval));
                startMillis += interval.elapsedMillis();
            }
            assertThat(startMillis).isGreaterThanOrEqualTo(TRACE_MILLIS);
        }
        writePeriodically(cluster::getShardIds);
    }

    /** Every fsync of the interval is as slow as its slowest, and its collections are one pause. */
    private void replayInterval(SimulatedNode node, Interval interval) {
        if (faultyNodes.contains(node)) {
            return;
        }
        NodeProcess process = node.getProcess();
        double elapsedMillis = interval.elapsedMillis();
        getMonitor(node)
                .setCpuShares(
                        (interval.runMillis() + interval.collectionMillis()) / elapsedMillis,
                        interval.runQueueMillis() / elapsedMillis);
        getMonitor(node).setBacklogPercent(interval.backlogPercent());
        node.setSyncMillis(Math.max(1, interval.maxSyncMillis() - interval.collectionMillis()));
        int blockedMillis = Math.min(interval.millisSinceTick(), interval.elapsedMillis());
        scheduler.scheduleEvent(
                interval.elapsedMillis() - blockedMillis, () -> process.blockShardThread(blockedMillis + 1L));
        if (interval.collectionMillis() > 0) {
            process.setPaused(true);
            scheduler.scheduleEvent(
                    Math.min(interval.collectionMillis(), interval.elapsedMillis() - 1),
                    () -> process.setPaused(false));
        }
    }

    private static SimulatedHealthMonitor getMonitor(SimulatedNode node) {
        return requireNonNull(node.getProcess().findHealthMonitor());
    }
}
