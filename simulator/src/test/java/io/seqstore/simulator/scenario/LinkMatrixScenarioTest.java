package io.seqstore.simulator.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterHealth;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.allocation.NodeReadiness;
import io.seqstore.simulator.cluster.ClusterSpec;
import io.seqstore.simulator.cluster.SimulatedNode;
import io.seqstore.simulator.cluster.SimulatedRoutes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Within 10 s of a fault of any of the six directions among three nodes, each shard takes bulks through every ready node, or is red. */
class LinkMatrixScenarioTest {
    enum Fault {
        BYTES,
        CONNECTIONS,
        LARGE_PACKETS
    }

    abstract static class MatrixScenario extends BrokenLinkScenarioTest.LinkScenario {
        static ClusterSpec createMatrixSpec(int replicaCount, int minInSyncCopies) {
            long unlimitedMillis = ClusterSpec.UNLIMITED_MILLIS;
            return new ClusterSpec(
                    3,
                    3,
                    replicaCount,
                    minInSyncCopies,
                    unlimitedMillis,
                    unlimitedMillis,
                    60_000,
                    ClusterSpec.DEFAULT.limits());
        }

        /** The nodes have equal roles, so one rotation of each mask suffices. */
        static Stream<Arguments> streamFaults() {
            return Stream.of(Fault.values())
                    .flatMap(fault -> IntStream.range(1, 64)
                            .filter(mask ->
                                    mask <= (mask << 2 | mask >> 4) % 64 && mask <= (mask << 4 | mask >> 2) % 64)
                            .mapToObj(mask -> Arguments.of(fault, mask)));
        }

        @ParameterizedTest
        @MethodSource("streamFaults")
        void shardTakesBulksThroughEveryReadyNodeOrIsRed(Fault fault, int directionMask) {
            injectFault(fault, directionMask);
            for (int round = 0; round < 2; round++) {
                scheduler.runFor(10_000);
                for (ShardMetadata shard : controller.getMetadata().getShards()) {
                    if (getHealth(shard) != ClusterHealth.Status.RED) {
                        assertBulksSucceed(shard);
                    }
                }
            }

            network.unblockAllLinks();
            scheduler.runFor(15_000);
            assertThat(ClusterHealth.ofCluster(controller.getMetadata()).status())
                    .isEqualTo(ClusterHealth.Status.GREEN);
            assertThat(cluster.getNodes()).allMatch(this::isReady);
        }

        @ParameterizedTest
        @EnumSource
        void oneFaultyLinkStopsNoShard(Fault fault) {
            injectFault(fault, 0b000011);
            assertAllShardsTakeBulks();
        }

        @Test
        void ringOfOneWayLinksStopsNoShard() {
            injectFault(Fault.CONNECTIONS, 0b010101);
            assertAllShardsTakeBulks();
            assertThat(cluster.getNodes())
                    .allMatch(node ->
                            getRoutes(node).getUnreachablePeers().nodeNames().isEmpty());
        }

        @ParameterizedTest
        @EnumSource
        void nodeThatReachesNoOtherIsUnreadyAndBlamesNone(Fault fault) {
            injectFault(fault, 0b100001);
            scheduler.runFor(10_000);
            assertThat(isReady(cluster.getNodes().getFirst())).isFalse();
            assertThat(isReady(cluster.getNodes().get(1))
                            || isReady(cluster.getNodes().get(2)))
                    .isTrue();
            assertThat(cluster.getNodes().subList(1, 3))
                    .noneMatch(node ->
                            controller.getMetadata().getNode(node.getName()).cutOffFromPeers());
        }

        /** Bit {@code 2 * i} of {@code directionMask} is the direction from node {@code i} to the next, and the following bit its reverse. */
        private void injectFault(Fault fault, int directionMask) {
            writePeriodically(cluster::getShardIds);
            scheduler.scheduleRepeatedly(500, () -> {
                for (ShardMetadata shard : controller.getMetadata().getShards()) {
                    String primaryNode = shard.primaryNode();
                    if (primaryNode != null) {
                        cluster.getNodes().forEach(node -> {
                            var _ = getRoutes(node).sendBulkRequest(primaryNode);
                        });
                    }
                }
                return true;
            });
            for (int bit = 0; bit < 6; bit++) {
                String sender = cluster.getNodes().get((bit / 2 + bit % 2) % 3).getName();
                String receiver =
                        cluster.getNodes().get((bit / 2 + 1 - bit % 2) % 3).getName();
                if ((directionMask >> bit & 1) != 0) {
                    switch (fault) {
                        case BYTES -> network.blockLink(sender, receiver);
                        case CONNECTIONS -> network.blockConnections(sender, receiver);
                        case LARGE_PACKETS -> network.dropLargePackets(sender, receiver);
                    }
                }
            }
        }

        private void assertAllShardsTakeBulks() {
            scheduler.runFor(10_000);
            for (ShardMetadata shard : controller.getMetadata().getShards()) {
                assertThat(getHealth(shard)).as("%s", shard).isNotEqualTo(ClusterHealth.Status.RED);
                assertBulksSucceed(shard);
            }
        }

        private void assertBulksSucceed(ShardMetadata shard) {
            List<SimulatedNode> readyNodes =
                    cluster.getNodes().stream().filter(this::isReady).toList();
            for (SimulatedNode node : readyNodes) {
                CompletableFuture<Boolean> answer =
                        getRoutes(node).sendBulkRequest(requireNonNull(shard.primaryNode()));
                scheduler.runUntil(answer::isDone, 2_000);
                assertThat(answer)
                        .as("a bulk through %s to %s", node.getName(), shard)
                        .isCompletedWithValue(true);
            }
            if (!readyNodes.isEmpty()) {
                assertWriteSucceeds(shard);
            }
        }

        boolean isReady(SimulatedNode node) {
            return NodeReadiness.findObstacle(
                            controller.getMetadata(),
                            node.getName(),
                            getRoutes(node).getUnreachablePeers(),
                            scheduler.getWallClockMillis())
                    == null;
        }

        private static SimulatedRoutes getRoutes(SimulatedNode node) {
            return requireNonNull(node.getProcess().findHealthMonitor()).getRoutes();
        }
    }

    @Nested
    class WithoutReplicas extends MatrixScenario {
        @Override
        ClusterSpec getSpec() {
            return createMatrixSpec(0, 1);
        }

        @Test
        void oneOfTwoNodesWithABrokenLinkStaysReady() {
            List<SimulatedNode> runningNodes = cluster.getNodes().subList(0, 2);
            cluster.getNodes().getLast().killProcess();
            waitUntilAbsent(cluster.getNodes().getLast());
            scheduler.runFor(10_000);
            assertThat(runningNodes).allMatch(this::isReady);

            for (SimulatedNode sender : runningNodes) {
                String receiver =
                        runningNodes.get(1 - runningNodes.indexOf(sender)).getName();
                network.blockLink(sender.getName(), receiver);
                scheduler.scheduleRepeatedly(500, () -> {
                    var _ = MatrixScenario.getRoutes(sender).sendBulkRequest(receiver);
                    return true;
                });
            }
            scheduler.runFor(20_000);

            long readyCount = runningNodes.stream().filter(this::isReady).count();
            expectFailure("relays-2", () -> assertThat(readyCount).isPositive());
        }
    }

    /** A registered node of release 0.4.0 keeps the feature level at 3. {@link WithoutReplicas} is the control at level 4. */
    @Nested
    class BelowLevelFour extends BrokenLinkScenarioTest.LinkScenario {
        @Override
        ClusterSpec getSpec() {
            return MatrixScenario.createMatrixSpec(0, 1);
        }

        @Override
        List<NodeDescriptor> listExternalNodes() {
            var endpoint = new Endpoint("coordinator", 9300);
            var release = new Release("0.4.0", Release.FEATURE_LEVEL_0_3_0, Release.FEATURE_LEVEL_0_4_0);
            return List.of(
                    new NodeDescriptor("coordinator", "rack", "host", endpoint, endpoint, false, false, release));
        }

        @Test
        void shardThatNoNodeReachesIsRed() {
            SimulatedRoutes routes = MatrixScenario.getRoutes(replicaA);
            CompletableFuture<Boolean> control = routes.sendBulkRequest(primary.getName());
            scheduler.runFor(2_000);
            assertThat(control).isCompletedWithValue(true);

            List.of(replicaA, replicaB).forEach(node -> network.dropLargePackets(node.getName(), primary.getName()));
            scheduler.scheduleRepeatedly(500, () -> {
                var _ = routes.sendBulkRequest(primary.getName());
                return true;
            });
            scheduler.runFor(20_000);

            assertThat(routes.getUnreachablePeers().nodeNames()).contains(primary.getName());
            ClusterHealth.Status status = getHealth(getShard());
            expectFailure("links-3", () -> assertThat(status).isEqualTo(ClusterHealth.Status.RED));
        }
    }

    @Nested
    class OneReplica extends MatrixScenario {
        @Override
        ClusterSpec getSpec() {
            return createMatrixSpec(1, 1);
        }
    }

    @Nested
    class TwoReplicas extends MatrixScenario {
        @Override
        ClusterSpec getSpec() {
            return createMatrixSpec(2, 2);
        }
    }

    @Nested
    class EveryCopyRequired extends MatrixScenario {
        @Override
        ClusterSpec getSpec() {
            return createMatrixSpec(2, 3);
        }
    }
}
