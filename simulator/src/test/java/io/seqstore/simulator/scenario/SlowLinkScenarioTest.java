package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes with one primary each, whose messages are delayed although no process is paused or reports load. */
class SlowLinkScenarioTest extends Scenario {
    @Override
    ClusterSpec getSpec() {
        long unlimitedMillis = ClusterSpec.UNLIMITED_MILLIS;
        return new ClusterSpec(3, 3, 2, 2, unlimitedMillis, unlimitedMillis, 60_000, ClusterSpec.DEFAULT.limits());
    }

    @BeforeEach
    void startHealthMonitors() {
        cluster.startHealthMonitors();
        scheduler.runFor(2_500);
    }

    /** Starved network threads on all nodes have this effect. */
    @ParameterizedTest
    @ValueSource(longs = {100, 150, 300, 600})
    void noPrimaryMovesIfAllLinksAreSlow(long delayMillis) {
        writePeriodically(cluster::getShardIds);
        cluster.getNodes().forEach(node -> delaySentMessages(node, delayMillis));
        scheduler.runFor(60_000);
        assertThat(listTerms()).containsOnly(1L);
    }

    /** With fixed timeouts, each write caused a probe of each replica, and two repetitions of it. */
    @Test
    void slowAnswersCauseFewProbes() {
        cluster.getNodes().forEach(node -> delaySentMessages(node, 50));
        writePeriodically(cluster::getShardIds);
        scheduler.runFor(2_000);
        Map<Class<?>, Integer> messageCounts = new HashMap<>();
        network.holdMessages(envelope -> {
            messageCounts.merge(envelope.message().payload().getClass(), 1, Integer::sum);
            return false;
        });
        scheduler.runFor(20_000);

        assertThat(messageCounts.getOrDefault(ToReplica.Probe.class, 0))
                .isLessThan(messageCounts.get(ToReplica.Replicate.class) / 2);
    }

    /** Each node waits for one write at a time, so a replica is silent for a whole round trip. */
    @ParameterizedTest
    @ValueSource(longs = {600, 700})
    void roundTripsAboveTheLagLimitOnAllLinksRemoveNoCopy(long delayMillis) {
        cluster.getNodes().forEach(node -> delaySentMessages(node, delayMillis));
        for (int writeNumber = 0; writeNumber < 30; writeNumber++) {
            indexDocument("a");
        }
        writePeriodically(cluster::getShardIds);
        scheduler.runFor(30_000);
        assertThat(listTerms()).containsOnly(1L);
        assertThat(cluster.getCoverage().getEventCount(Coverage.State.REMOVAL)).isZero();
    }

    /** The stall stands for TCP's retransmissions while the delay rises. Without it, the test above passes. */
    @Test
    void noPrimaryMovesIfAllLinksStallWhileTheirDelayRises() {
        writePeriodically(cluster::getShardIds);
        for (SimulatedNode sender : cluster.getNodes()) {
            delaySentMessages(sender, 600);
            cluster.getNodes().forEach(receiver -> network.stallLink(sender.getName(), receiver.getName(), 1_500));
        }
        scheduler.runFor(30_000);

        List<Long> terms = listTerms();
        expectFailure("core-3", () -> assertThat(terms).containsOnly(1L));
    }

    @Test
    void longJitterOnAllLinksRemovesNoCopy() {
        writePeriodically(cluster::getShardIds);
        scheduler.scheduleRepeatedly(700, () -> {
            for (SimulatedNode sender : cluster.getNodes()) {
                cluster.getNodes()
                        .forEach(receiver -> network.delayLink(
                                sender.getName(),
                                receiver.getName(),
                                scheduler.getRandom().nextLong(400, 700)));
            }
            return true;
        });
        scheduler.runFor(60_000);
        assertThat(listTerms()).containsOnly(1L);
        assertThat(cluster.getCoverage().getEventCount(Coverage.State.REMOVAL)).isZero();
    }

    @Test
    void noPrimaryMovesIfOneLinkIsOnlySlightlyFaster() {
        writePeriodically(cluster::getShardIds);
        delaySentMessages(primary, 130);
        List.of(replicaA, replicaB).forEach(node -> delaySentMessages(node, 80));
        scheduler.runFor(60_000);
        assertThat(listTerms()).containsOnly(1L);
    }

    /** No replica on that node lags, so its peers have no reason of their own to measure their links. */
    @Test
    void onlyWrittenShardLeavesANodeBehindSlowLinks() {
        writePeriodically(() -> List.of(shardId));
        delaySentMessages(primary, 250);
        scheduler.runFor(10_000);
        assertThat(cluster.getNodes().stream().filter(this::isInSyncSet)).containsOnly(replicaA, replicaB);
        scheduler.runFor(60_000);
        assertThat(getShard().primaryTerm()).isEqualTo(2);
    }

    private void delaySentMessages(SimulatedNode sender, long delayMillis) {
        cluster.getNodes().forEach(receiver -> network.delayLink(sender.getName(), receiver.getName(), delayMillis));
    }

    private List<Long> listTerms() {
        return controller.getMetadata().getShards().stream()
                .map(ShardMetadata::primaryTerm)
                .toList();
    }
}
