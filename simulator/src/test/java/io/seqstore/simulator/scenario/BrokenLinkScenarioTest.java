package io.seqstore.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Links between data nodes that fail in one direction or both, while the controllers reach every node. */
class BrokenLinkScenarioTest {
    abstract static class LinkScenario extends Scenario {
        @BeforeEach
        void startHealthMonitors() {
            cluster.startHealthMonitors();
            scheduler.runFor(2_500);
        }

        static ClusterSpec createSpec(int nodeCount, int shardCount) {
            long unlimitedMillis = ClusterSpec.UNLIMITED_MILLIS;
            return new ClusterSpec(
                    nodeCount,
                    shardCount,
                    2,
                    2,
                    unlimitedMillis,
                    unlimitedMillis,
                    60_000,
                    ClusterSpec.DEFAULT.limits());
        }

        ClusterHealth.Status getHealth(ShardMetadata shard) {
            return ClusterHealth.ofShard(controller.getMetadata(), shard).status();
        }

        void assertWriteSucceeds(ShardMetadata shard) {
            var reply = cluster.getClient()
                    .sendWrite(
                            shard.shardId(),
                            cluster.getClient().createRequest(shard.shardId(), List.of(WriteItem.GENERATED)));
            assertThat(scheduler.runUntil(reply::isDone, 1_000))
                    .as("an answer from %s", shard)
                    .isTrue();
            assertThat(reply.getFailure()).as("a write to %s", shard).isNull();
        }
    }

    @Nested
    class ThreeNodes extends LinkScenario {
        @Override
        ClusterSpec getSpec() {
            return createSpec(3, 3);
        }

        static Stream<Arguments> streamFaults() {
            return IntStream.range(1, 64)
                    .boxed()
                    .flatMap(mask -> Stream.of(Arguments.of(mask, true), Arguments.of(mask, false)));
        }

        /** Each bit of {@code blockedMask} is one of the six directions. */
        @ParameterizedTest
        @MethodSource("streamFaults")
        void shardTakesWritesIfTwoCopiesAreConnectedAndIsOtherwiseRed(int blockedMask, boolean loaded) {
            if (loaded) {
                writePeriodically(cluster::getShardIds);
            }
            List<SimulatedNode> nodes = cluster.getNodes();
            boolean anyLinkWorks = false;
            for (int index = 0; index < 3; index++) {
                String first = nodes.get(index).getName();
                String second = nodes.get((index + 1) % 3).getName();
                int linkMask = (blockedMask >> (2 * index)) & 3;
                anyLinkWorks |= linkMask == 0;
                if ((linkMask & 1) != 0) {
                    network.blockLink(first, second);
                }
                if ((linkMask & 2) != 0) {
                    network.blockLink(second, first);
                }
            }
            if (!loaded) {
                scheduler.runFor(20_000);
                writePeriodically(cluster::getShardIds);
            }
            scheduler.runFor(10_000);

            for (ShardMetadata shard : controller.getMetadata().getShards()) {
                if (anyLinkWorks) {
                    assertWriteSucceeds(shard);
                } else {
                    assertThat(getHealth(shard)).as("%s", shard).isEqualTo(ClusterHealth.Status.RED);
                }
            }
        }
    }

    @Nested
    class FourNodes extends LinkScenario {
        @Override
        ClusterSpec getSpec() {
            return createSpec(4, 12);
        }

        static Stream<Arguments> streamFaults() {
            return Stream.of(0L, 1_000L, 3_000L, 20_000L)
                    .flatMap(millis -> Stream.of(false, true)
                            .flatMap(killed -> Stream.of(
                                    Arguments.of(true, false, millis, killed),
                                    Arguments.of(false, true, millis, killed),
                                    Arguments.of(true, true, millis, killed))));
        }

        /** An early restart finds the copies of that node still in sync. */
        @ParameterizedTest
        @MethodSource("streamFaults")
        void restartOfAPeerLeavesNoShardOnANodeWithBrokenLinks(
                boolean egressBlocked, boolean ingressBlocked, long restartDelayMillis, boolean killed) {
            String brokenNode = cluster.getNodes().getFirst().getName();
            for (SimulatedNode peer : cluster.getNodes().subList(1, 4)) {
                if (egressBlocked) {
                    network.blockLink(brokenNode, peer.getName());
                }
                if (ingressBlocked) {
                    network.blockLink(peer.getName(), brokenNode);
                }
            }
            scheduler.runFor(restartDelayMillis);
            SimulatedNode restartedNode = cluster.getNodes().get(1);
            if (killed) {
                restartedNode.killProcess();
                scheduler.runFor(2_000);
            } else {
                stopInTurn(restartedNode);
            }
            restartedNode.startProcess();
            scheduler.runFor(10_000);

            controller.getMetadata().getShards().forEach(this::assertWriteSucceeds);
        }
    }
}
