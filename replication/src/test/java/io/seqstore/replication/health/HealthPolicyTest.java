package io.seqstore.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.replication.health.HealthPolicy.Decision;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HealthPolicyTest {
    private final HealthPolicy policy = new HealthPolicy("local");
    private final Map<String, NodeLoad> peerLoads = new HashMap<>();
    private ClusterMetadata metadata = createMetadata("local", "peer", "other");
    private Decision decision = Decision.INITIAL;
    private long nowMillis = 100_000;
    private long lastTickMillis;
    private boolean loopBlocked;
    private long runMillis = 7_000;
    private long runQueueMillis = 9_000;
    private long collectionPauseMillis = 3_000;
    private double waitingThreadsPerProcessor;
    private int backlogPercent;
    private int congestedLinkCount;
    private long durablePosition = 10;
    private long appendedPosition = 10;

    @Nested
    class Links {
        @BeforeEach
        void sendFirstPing() {
            policy.watchNodes(List.of("peer"), nowMillis);
            evaluateAfter(0);
        }

        @Test
        void slowLinkIsImpairedUntilTwoAnswersAreFast() {
            answerPings(14, 200);
            assertThat(getVerdict().roundTripsMillis()).isEqualTo(Map.of("peer", 200L));
            assertThat(getVerdict().impairedPeers()).isEmpty();
            answerPings(1, 200);
            assertThat(getVerdict().impairedPeers()).containsExactly("peer");

            answerPings(2, 100);
            assertThat(getVerdict().roundTripsMillis()).isEmpty();
            assertThat(getVerdict().impairedPeers()).isEmpty();
            assertThat(decision.pingTargets()).isEmpty();
        }

        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void reportsMakeANodePingOnlyItsNeighbors(boolean reportsPauses) {
            List<String> nodeNames =
                    IntStream.range(100, 500).mapToObj(number -> "a-" + number).toList();
            HealthPolicy largePolicy = new HealthPolicy("a-300");
            metadata = createMetadata(nodeNames.toArray(String[]::new));
            evaluateAfter(largePolicy, 250);

            if (reportsPauses) {
                nodeNames.forEach(nodeName -> peerLoads.put(nodeName, new NodeLoad(0, false, false, true)));
            } else {
                Map<String, Long> slowLinks = new HashMap<>();
                nodeNames.forEach(nodeName -> slowLinks.put(nodeName, 900L));
                largePolicy.recordKeepAlive("a-299", new KeepAlive(slowLinks), nowMillis);
            }

            assertThat(evaluateAfter(largePolicy, 250).pingTargets())
                    .containsExactly("a-297", "a-298", "a-299", "a-301", "a-302", "a-303");
        }

        @Test
        void sendsNoPingWhileOneIsInFlight() {
            assertThat(decision.pingTargets()).containsExactly("peer");
            assertThat(evaluateAfter(250).pingTargets()).isEmpty();
        }

        @Test
        void isolatedFastAnswersDoNotHideASlowLink() {
            for (int round = 1; round <= 12; round++) {
                answerPings(2, 250);
                answerPings(1, 100);
                assertThat(decision.pingTargets()).containsExactly("peer");
                if (round >= 3) {
                    assertThat(getVerdict().roundTripsMillis().get("peer")).isBetween(190L, 200L);
                }
                assertThat(getVerdict().impairedPeers()).hasSize(round < 6 ? 0 : 1);
            }
        }

        @Test
        void mostlyFastLinkIsNeverImpaired() {
            for (int round = 0; round < 20; round++) {
                answerPings(1, 1_000);
                assertThat(getVerdict().impairedPeers()).isEmpty();
                answerPings(2, 100);
                sendFirstPing();
            }
        }

        @Test
        void jitterAroundTheThresholdImpairsNoLink() {
            for (int round = 0; round < 20; round++) {
                answerPings(1, 190);
                answerPings(1, 150);
                sendFirstPing();
            }
            assertThat(getVerdict().impairedPeers()).isEmpty();
        }

        @Test
        void fastLinkIsMeasuredWhileAnotherIsSlow() {
            policy.watchNodes(List.of("other"), nowMillis);
            for (long roundTripMillis : List.of(20L, 160L)) {
                for (int pingNumber = 0; pingNumber < 16; pingNumber++) {
                    evaluateAfter(150);
                    policy.recordPing("other", roundTripMillis);
                    policy.recordPing("peer", 400);
                    evaluateAfter(250);
                    assertThat(decision.pingTargets()).containsOnly("peer", "other");
                }
                assertThat(getVerdict().roundTripsMillis()).isEqualTo(Map.of("peer", 400L, "other", roundTripMillis));
                assertThat(getVerdict().impairedPeers()).containsExactly("peer");
            }
        }

        @Test
        void pausedProcessFindsNoSlowLinkButKeepsTheKnownOnes() {
            for (boolean known : new boolean[] {false, true}) {
                for (int pingNumber = 0; pingNumber < 10; pingNumber++) {
                    policy.recordPing("peer", 700);
                    evaluateAfter(700);
                }
                assertThat(getVerdict().isLinkImpaired("peer")).isEqualTo(known);
                assertThat(getVerdict().networkAtFault()).isFalse();
                answerPings(30, 400);
                assertThat(getVerdict().networkAtFault()).isTrue();
            }
        }

        @Test
        void pausesOfThePeerAreNoFaultOfTheNetwork() {
            peerLoads.put("peer", new NodeLoad(0, false, false, true));
            answerPings(10, 400);
            assertThat(getVerdict().impairedPeers()).containsExactly("peer");
            assertThat(getVerdict().networkAtFault()).isFalse();
        }

        @Test
        void loadDelaysTheImpairmentOfALinkThatAnswers() {
            peerLoads.put("peer", new NodeLoad(0, false, true, false));
            answerPings(49, 400);
            assertThat(getVerdict().impairedPeers()).isEmpty();
            answerPings(1, 400);
            assertThat(getVerdict().impairedPeers()).containsExactly("peer");
        }

        @Test
        void linkToALoadedPeerIsImpairedOnlyOnceTheOverloadEnds() {
            peerLoads.put("peer", new NodeLoad(0, false, true, false));
            waitingThreadsPerProcessor = 2;
            answerPings(100, 400);
            assertThat(getVerdict().impairedPeers()).isEmpty();
            waitingThreadsPerProcessor = 0;
            answerPings(26, 400);
            assertThat(getVerdict().impairedPeers()).containsExactly("peer");
        }

        @ParameterizedTest
        @CsvSource({"200, 1000", "600, 3000"})
        void loadedPeerIsSilentAfterAMultipleOfTheRecentRoundTrips(long roundTripMillis, long expectedMillis) {
            peerLoads.put("peer", new NodeLoad(0, false, true, false));
            answerPings(2, roundTripMillis);
            long answerMillis = nowMillis;
            while (getVerdict().isPeerLoaded("peer")) {
                evaluateAfter(250);
            }
            assertThat(nowMillis - answerMillis).isEqualTo(expectedMillis);
        }

        @Test
        void oneLongPauseImpairsNoLink() {
            answerPings(1, 10_000);
            assertThat(getVerdict().impairedPeers()).isEmpty();
        }

        @Test
        void refusedConnectionsImpairTheLinkUntilTheNodeIsAbsent() {
            for (int pingCount = 0; pingCount < 12; pingCount++) {
                policy.recordPing("peer", HealthPolicy.PING_TIMEOUT_MILLIS);
                evaluateAfter(250);
            }
            assertThat(getVerdict().impairedPeers()).containsExactly("peer");
            metadata = createMetadata("local");
            assertThat(evaluateAfter(0).verdict().impairedPeers()).isEmpty();
        }

        private void answerPings(int pingCount, long roundTripMillis) {
            for (int pingNumber = 0; pingNumber < pingCount; pingNumber++) {
                long answerMillis = nowMillis + roundTripMillis;
                while (answerMillis - nowMillis > 250) {
                    evaluateAfter(250);
                }
                policy.recordPing("peer", roundTripMillis);
                evaluateAfter(answerMillis - nowMillis);
            }
        }
    }

    @Nested
    class Load {
        @Test
        void ignoresMildPacingAndBriefBacklogs() {
            assertThat(sampleBacklog(60, 10_000)).isFalse();
            assertThat(sampleBacklog(100, 1_750)).isFalse();
            assertThat(sampleBacklog(0, 6_000)).isFalse();
            assertThat(sampleBacklog(100, 1_750)).isFalse();
        }

        @Test
        void loadOutlastsADipOfTheBacklog() {
            assertThat(sampleBacklog(80, 2_250)).isTrue();
            assertThat(sampleBacklog(0, 4_000)).isTrue();
            assertThat(sampleBacklog(80, 250)).isTrue();
            assertThat(sampleBacklog(0, 5_000)).isFalse();
        }

        @Test
        void oneBacklogExcusesItsNodeAndTwoAreOverload() {
            peerLoads.put("peer", new NodeLoad(80, false, false, false));
            assertThat(sampleBacklog(0, 2_250)).isFalse();
            assertThat(getVerdict().isPeerLoaded("peer")).isTrue();
            assertThat(getVerdict().explainsLag("other")).isFalse();
            sampleBacklog(80, 2_250);
            assertThat(getVerdict().overloaded()).isTrue();
            assertThat(getVerdict().isPeerLoaded("other")).isTrue();
        }

        @Test
        void overloadNeedsTwoSaturatedNodesAndOutlastsADip() {
            peerLoads.put("peer", new NodeLoad(0, false, true, false));
            sampleBacklog(0, 5_000);
            assertThat(getVerdict().overloaded()).isFalse();
            waitingThreadsPerProcessor = 1;
            sampleBacklog(0, 1_750);
            assertThat(getVerdict().overloaded()).isFalse();
            sampleBacklog(0, 20_000);
            assertThat(getVerdict().overloaded()).isTrue();
            waitingThreadsPerProcessor = 0.9;
            sampleBacklog(0, 9_750);
            assertThat(getVerdict().overloaded()).isTrue();
            assertThat(getVerdict().loaded()).isFalse();
            assertThat(decision.shortOfCapacity()).isTrue();
            assertThat(sampleBacklog(0, 250)).isFalse();
        }

        @Test
        void severalCongestedLinksAreOverloadAtOnce() {
            congestedLinkCount = 1;
            assertThat(sampleBacklog(0, 3_000)).isFalse();
            congestedLinkCount = 2;
            assertThat(sampleBacklog(0, 250)).isTrue();
            assertThat(getVerdict().overloaded()).isTrue();
            assertThat(decision.load().congested()).isTrue();
            congestedLinkCount = 0;
            assertThat(sampleBacklog(0, 4_750)).isTrue();
            assertThat(sampleBacklog(0, 250)).isFalse();
        }

        @Test
        void cpuBoundPeerExcusesOnlyItselfAndAtOnce() {
            peerLoads.put("peer", new NodeLoad(0, false, true, false));
            assertThat(sampleBacklog(0, 250)).isFalse();
            assertThat(getVerdict().isPeerLoaded("peer")).isTrue();
            assertThat(getVerdict().explainsLag("other")).isFalse();
            peerLoads.clear();
            assertThat(evaluateAfter(750).verdict().isPeerLoaded("peer")).isTrue();
            assertThat(evaluateAfter(250).verdict().explainsLag("peer")).isFalse();
        }

        @Test
        void cpuBoundNodeExcusesTheLagButNotTheDiskOfPeersThatAnswer() {
            policy.watchNodes(List.of("peer", "other"), nowMillis);
            for (int sampleNumber = 0; sampleNumber < 5; sampleNumber++) {
                runMillis += 250;
                policy.recordPing("peer", 1);
                evaluateAfter(250);
            }
            assertThat(getVerdict().overloaded()).isFalse();
            assertThat(getVerdict().isLoopStalled(7_000)).isFalse();
            assertThat(getVerdict().explainsLag("peer")).isTrue();
            assertThat(getVerdict().isPeerLoaded("peer")).isFalse();
            assertThat(getVerdict().explainsLag("other")).isFalse();
        }

        @Test
        void threadIsCpuBoundIfItRunsWaitsOrIsCollectedMostOfTheTime() {
            evaluateAfter(0);
            for (int intervalRunMillis : new int[] {150, 200}) {
                runMillis += intervalRunMillis;
                runQueueMillis += 100;
                collectionPauseMillis += 100;
                assertThat(evaluateAfter(500).load().cpuBound()).isEqualTo(intervalRunMillis == 200);
            }
        }

        @Test
        void pausedProcessHasItsLinksMeasured() {
            evaluateAfter(0);
            assertThat(evaluateAfter(400).load().paused()).isFalse();
            assertThat(evaluateAfter(1_000).load().paused()).isTrue();
            peerLoads.put("peer", decision.load());
            assertThat(evaluateAfter(250).pingTargets()).containsExactly("peer", "other");
            assertThat(getVerdict().explainsLag("peer")).isFalse();
            assertThat(evaluateAfter(250).pingTargets())
                    .as("the ping of the watched link is in flight")
                    .doesNotContain("peer");
        }

        @Test
        void processIsPausedAloneFromItsSecondPauseUntilSoonAfterItsLast() {
            evaluateAfter(0);
            assertThat(evaluateAfter(1_000).pingTargets()).containsExactlyInAnyOrder("peer", "other");
            policy.recordPing("peer", 1);
            assertThat(evaluateAfter(0).pausedAlone()).isFalse();
            assertThat(evaluateAfter(1_000).pausedAlone()).isTrue();
            for (int sampleNumber = 0; sampleNumber < 12; sampleNumber++) {
                evaluateAfter(250);
            }
            assertThat(decision.pausedAlone()).isFalse();
            assertThat(decision.pingTargets()).isEmpty();
        }

        @Test
        void processIsNotPausedAloneWithoutAnAnswerFromAnUnpausedNode() {
            evaluateAfter(0);
            peerLoads.put("peer", new NodeLoad(0, false, false, true));
            for (int pauseNumber = 0; pauseNumber < 5; pauseNumber++) {
                policy.recordPing("peer", 1);
                policy.recordPing("other", HealthPolicy.PING_TIMEOUT_MILLIS);
                assertThat(evaluateAfter(1_000).pausedAlone()).isFalse();
            }
            policy.recordPing("other", 1);
            assertThat(evaluateAfter(1_000).pausedAlone()).isTrue();
        }

        @Test
        void judgesEachIntervalByItsShareOfRunQueueTime() {
            evaluateAfter(0);
            runQueueMillis += 100;
            assertThat(evaluateAfter(100).load().cpuBound()).isFalse();
            assertThat(evaluateAfter(400).load().cpuBound()).isFalse();
            runQueueMillis += 400;
            assertThat(evaluateAfter(500).load().cpuBound()).isTrue();
            assertThat(evaluateAfter(400).load().cpuBound()).isTrue();
            assertThat(evaluateAfter(100).load().cpuBound()).isFalse();
        }

        private boolean sampleBacklog(int percent, long durationMillis) {
            backlogPercent = percent;
            for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
                evaluateAfter(250);
            }
            return getVerdict().overloaded() || getVerdict().loaded();
        }
    }

    @Nested
    class Stalls {
        @Test
        void logStallsOnlyWhileRecordsWaitAndTheProcessRuns() {
            for (int second = 0; second < 20; second++) {
                assertThat(evaluateAfter(1_000).logStalled()).as("idle").isFalse();
            }
            appendedPosition = 20;
            nowMillis += 80_000;
            for (int second = 0; second < 8; second++) {
                assertThat(evaluateAfter(1_000).logStalled())
                        .as("after a pause")
                        .isFalse();
            }
            appendedPosition = 30;
            assertThat(evaluateAfter(1_000).logStalled()).isTrue();
            durablePosition = 20;
            assertThat(evaluateAfter(1_000).logStalled()).isFalse();
        }

        @Test
        void overloadExtendsTheTimeoutOfALoop() {
            assertThat(HealthVerdict.NORMAL.isLoopStalled(1_000)).isFalse();
            assertThat(HealthVerdict.NORMAL.isLoopStalled(2_000)).isTrue();
            assertThat(HealthVerdict.NORMAL.withOverload().isLoopStalled(7_000)).isFalse();
            assertThat(HealthVerdict.NORMAL.withOverload().isLoopStalled(9_000)).isTrue();
        }

        @Test
        void starvedLoopIsNotStalledAndKeepsItsKeepAlives() {
            evaluateAfter(0);
            loopBlocked = true;
            for (int second = 1; second <= 40; second++) {
                runQueueMillis += 1_000;
                evaluateAfter(1_000);
                assertThat(decision.isLoopStalled(nowMillis - lastTickMillis)).isEqualTo(second > 38);
                assertThat(decision.keepAliveTargets()).hasSize(second <= 30 ? 2 : 0);
            }
        }

        @Test
        void oneBlockedLoopStopsTheKeepAlives() {
            assertThat(evaluateAfter(0).keepAliveTargets()).containsOnly("peer", "other");
            assertThat(evaluateAfter(750).keepAliveTargets()).isEmpty();
            assertThat(evaluateAfter(250).keepAliveTargets()).hasSize(2);
            loopBlocked = true;
            assertThat(evaluateAfter(1_000).keepAliveTargets()).isEmpty();
            loopBlocked = false;
            assertThat(evaluateAfter(250).keepAliveTargets()).hasSize(2);
        }

        @Test
        void nodeIsIsolatedOnceTwoSendersOfKeepAlivesAreSilent() {
            assertThat(evaluateAfter(0).verdict().isolated()).isFalse();
            assertThat(evaluateAfter(5_000).verdict().isolated())
                    .as("no sender yet")
                    .isFalse();
            policy.recordKeepAlive("peer", KeepAlive.EMPTY, nowMillis);
            policy.recordKeepAlive("other", KeepAlive.EMPTY, nowMillis + 500);
            assertThat(evaluateAfter(1_750).verdict().isolated()).isFalse();
            assertThat(evaluateAfter(500).verdict().isolated()).isTrue();
        }
    }

    private Decision evaluateAfter(long elapsedMillis) {
        return evaluateAfter(policy, elapsedMillis);
    }

    private Decision evaluateAfter(HealthPolicy evaluatedPolicy, long elapsedMillis) {
        nowMillis += elapsedMillis;
        lastTickMillis = loopBlocked ? lastTickMillis : nowMillis;
        decision = evaluatedPolicy.evaluateSample(new NodeSample(
                nowMillis,
                List.of(
                        new NodeSample.Loop(0, 0, nowMillis),
                        new NodeSample.Loop(runMillis, runQueueMillis, lastTickMillis)),
                collectionPauseMillis,
                waitingThreadsPerProcessor,
                backlogPercent,
                congestedLinkCount,
                durablePosition,
                appendedPosition,
                Map.copyOf(peerLoads),
                metadata,
                List.of()));
        return decision;
    }

    private HealthVerdict getVerdict() {
        return decision.verdict();
    }

    private static ClusterMetadata createMetadata(String... nodeNames) {
        Endpoint endpoint = new Endpoint("host", 9300);
        List<NodeMetadata> nodes = Stream.of(nodeNames)
                .map(name -> new NodeDescriptor(name, "rack", "host", endpoint, endpoint, false, true))
                .map(descriptor ->
                        new NodeMetadata(descriptor, 1, 1, 1, NodeState.LIVE, 0, false, DiskState.NORMAL, false))
                .toList();
        return ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, 1, "uuid", nodes, List.of(), List.of(), List.of(), List.of(), List.of(), List.of()));
    }
}
