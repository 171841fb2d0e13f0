package io.seqstore.controller.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.protocol.Heartbeat;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.Planner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureDetectorTest {
    private final FailureDetector detector = new FailureDetector(1_500);
    private final Planner planner = new Planner(PlacementRule.DEFAULT);
    private ControllerState state = ControllerState.EMPTY;
    private boolean loaded;

    /** The nodes that receive no metadata, with their last version. */
    private final Map<String, Long> staleVersions = new HashMap<>();

    @BeforeEach
    void registerNodes() {
        for (String name : List.of("a", "b", "c")) {
            var descriptor =
                    new NodeDescriptor(name, "rack", name, new Endpoint(name, 1), new Endpoint(name, 2), false, true);
            commitCommands(List.of(new Command.RegisterNode(descriptor, 0, 1, "disk", 0, 0)));
        }
        advanceTime(1_000, "a", "b", "c");
    }

    @Test
    void silentNodeIsAbsentAfterTheTimeoutAndLiveAfterAHeartbeat() {
        assertThat(advanceTime(1_500, "a", "b")).isEmpty();
        assertThat(advanceTime(100, "a", "b")).containsExactly("c");
        assertThat(advanceTime(100, "a", "b", "c")).isEmpty();
    }

    @Test
    void closedConnectionNeedsNoTimeout() {
        detector.recordDisconnection(state.getMetadata().getNode("c"));
        assertThat(advanceTime(100, "a", "b")).containsExactly("c");
    }

    @Test
    void silenceOfAMajorityIsToleratedLonger() {
        assertThat(advanceTime(6_000, "a")).isEmpty();
        assertThat(advanceTime(100, "a")).containsExactly("b", "c");
    }

    @Test
    void loadedNodeHasTheUsualTimeoutWhileHeartbeatsArePunctual() {
        loaded = true;
        advanceTime(1_000, "a", "b", "c");
        assertThat(advanceTime(1_500, "a", "b")).isEmpty();
        assertThat(advanceTime(100, "a", "b")).containsExactly("c");
    }

    /** The heartbeat of {@code lateNode} is 600 ms late. */
    @ParameterizedTest
    @CsvSource({"true, c, 0, 3300", "true, b, 0, 3300", "true, c, 30000, 1500", "false, c, 0, 1500"})
    void lateHeartbeatOfALoadedNodeExtendsTheTimeoutOfLoadedNodesForAWhile(
            boolean reportsLoad, String lateNode, long punctualMillis, long expectedTimeoutMillis) {
        loaded = reportsLoad;
        advanceTime(100, "a", "b", "c");
        advanceTime(800, "a", lateNode.equals("b") ? "c" : "b");
        advanceTime(100 + punctualMillis, "a", "b", "c");
        assertThat(advanceTime(expectedTimeoutMillis, "a", "b")).isEmpty();
        assertThat(advanceTime(100, "a", "b")).containsExactly("c");
    }

    @Test
    void loadedNodeGetsAtMostFourTimeoutsAndNoneAfterAClosedConnection() {
        loaded = true;
        advanceTime(100, "a", "b", "c");
        advanceTime(1_400, "a", "b");
        advanceTime(100, "a", "b", "c");
        assertThat(advanceTime(6_000, "a", "b")).isEmpty();
        assertThat(advanceTime(100, "a", "b")).containsExactly("c");
        detector.recordDisconnection(state.getMetadata().getNode("b"));
        assertThat(advanceTime(100, "a")).containsExactly("b", "c");
    }

    @Test
    void forgetsARemovedNode() {
        detector.recordHeartbeat("c", new Heartbeat(3, false, 7, ClusterWitness.NONE, loaded));
        advanceTime(1_600, "a", "b");
        commitCommands(List.of(new Command.RemoveNode("c")));
        detector.removeDepartedNodes(state.getMetadata());
        assertThat(detector.collectLogPositions()).isEmpty();
    }

    @Test
    void nodeWhoseRegistrationWasLostBecomesAbsent() {
        detector.recordHeartbeat("c", new Heartbeat(99, false, 0, ClusterWitness.NONE, loaded));
        assertThat(advanceTime(1_600, "a", "b")).containsExactly("c");
    }

    @ParameterizedTest
    @CsvSource({"false, 6000", "true, 24000"})
    void nodeThatReceivesNoMetadataIsAbsentUntilItDoes(boolean isLoaded, long timeoutMillis) {
        loaded = isLoaded;
        stopMetadata("c");

        assertThat(advanceTime(timeoutMillis, "a", "b", "c")).isEmpty();
        assertThat(advanceTime(200, "a", "b", "c")).containsExactly("c");
        assertThat(advanceTime(60_000, "a", "b", "c")).containsExactly("c");
        staleVersions.clear();
        assertThat(advanceTime(100, "a", "b", "c")).isEmpty();
    }

    @Test
    void nodeThatIsBehindButAdvancesStaysLive() {
        for (int round = 0; round < 5; round++) {
            stopMetadata("c");
            assertThat(advanceTime(5_000, "a", "b", "c")).isEmpty();
        }
    }

    @Test
    void metadataThatMostNodesLackIsTheFaultOfTheController() {
        stopMetadata("b", "c");

        assertThat(advanceTime(60_000, "a", "b", "c")).isEmpty();
    }

    @Test
    void lastNodeToCatchUpAfterMostGetsItsWholeTimeout() {
        stopMetadata("b", "c");
        advanceTime(60_000, "a", "b", "c");
        staleVersions.remove("b");

        assertThat(advanceTime(4_000, "a", "b", "c")).isEmpty();
        assertThat(advanceTime(2_500, "a", "b", "c")).containsExactly("c");
    }

    @Test
    void dedicatedControllersDoNotOutvoteTheDataNodesThatAreBehind() {
        for (String name : List.of("x", "y", "z")) {
            var descriptor =
                    new NodeDescriptor(name, "rack", name, new Endpoint(name, 1), new Endpoint(name, 2), true, false);
            commitCommands(List.of(new Command.RegisterNode(descriptor, 0, 1, "disk", 0, 0)));
        }
        stopMetadata("a", "b", "c");

        assertThat(advanceTime(60_000, "a", "b", "c", "x", "y", "z")).isEmpty();
    }

    @Test
    void timeOfSilenceDoesNotCountAsAWaitForMetadata() {
        stopMetadata("c");
        assertThat(advanceTime(60_000, "a", "b")).containsExactly("c");

        assertThat(advanceTime(100, "a", "b", "c")).isEmpty();
    }

    /** Commits a version that {@code nodeNames} do not receive. */
    private void stopMetadata(String... nodeNames) {
        for (String name : nodeNames) {
            staleVersions.put(name, state.getMetadata().getVersion());
        }
        long incarnation = state.getMetadata().getNode("a").incarnation();
        commitCommands(List.of(new Command.SetNodeState("a", incarnation, NodeState.ABSENT)));
    }

    /** Sends heartbeats from {@code senders} at every tick, and returns the absent nodes. */
    private List<String> advanceTime(long millis, String... senders) {
        for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += FailureDetector.TICK_MILLIS) {
            detector.advanceTick();
            for (String name : senders) {
                detector.recordHeartbeat(
                        name,
                        new Heartbeat(
                                state.getMetadata().getNode(name).incarnation(),
                                false,
                                0,
                                new ClusterWitness(
                                        "cluster",
                                        staleVersions.getOrDefault(
                                                name, state.getMetadata().getVersion()),
                                        0,
                                        0),
                                loaded));
            }
            commitCommands(detector.computeStateChanges(state.getMetadata()));
        }
        return state.getMetadata().getNodes().stream()
                .filter(node -> !node.isReachable())
                .map(NodeMetadata::name)
                .toList();
    }

    private void commitCommands(List<Command> commands) {
        state = state.applyChange(planner.planChange(state, 1, commands).change());
    }
}
