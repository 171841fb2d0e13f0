package io.seqstore.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.protocol.NodeUsage;
import io.seqstore.controller.server.RebalanceScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FeatureLevelPlannerTest {
    private static final Release FIRST = new Release("1.0.0", 1, 1);
    private static final Release SECOND = new Release("2.0.0", 1, 2);
    private static final Release THIRD = new Release("3.0.0", 2, 3);

    private final Planner planner = new Planner(PlacementRule.DEFAULT);
    private ControllerState state = ControllerState.EMPTY;

    @Test
    void levelRisesOnlyOnRequestAndWhenEveryNodeSupportsIt() {
        applyCommand(createRegistration("a", FIRST));
        applyCommand(createRegistration("b", FIRST));
        applyCommand(createRegistration("a", SECOND));
        applyCommand(
                new Command.SetNodeState("b", state.getMetadata().getNode("b").incarnation(), NodeState.ABSENT));
        assertThat(FeatureLevels.getFinalizableLevel(state.getMetadata())).isOne();
        assertThat(readFailure(new Command.FinalizeFeatureLevel(2))).contains("[b] on release 1.0.0");

        applyCommand(createRegistration("b", SECOND));
        assertThat(FeatureLevels.getFinalizableLevel(state.getMetadata())).isEqualTo(2);
        assertThat(getClusterLevel()).isOne();
        assertThat(readFailure(new Command.FinalizeFeatureLevel(3))).contains("not supported by 2 of the nodes");

        applyCommand(new Command.FinalizeFeatureLevel(2));
        applyCommand(new Command.FinalizeFeatureLevel(2));
        assertThat(readFailure(new Command.FinalizeFeatureLevel(1))).contains("cannot go back");
        assertThat(getClusterLevel()).isEqualTo(2);
    }

    @Test
    void rollbackAndFinalizationInOnePlanExcludeEachOther() {
        applyCommand(createRegistration("a", FIRST));
        applyCommand(createRegistration("a", SECOND));
        Command rollback = createRegistration("a", FIRST);
        Command finalization = new Command.FinalizeFeatureLevel(2);
        for (List<Command> commands : List.of(List.of(rollback, finalization), List.of(finalization, rollback))) {
            assertThat(planner.planChange(state, 1, commands).results())
                    .extracting(result -> result.failure() == null)
                    .containsExactly(true, false);
        }
    }

    @Test
    void newClusterTakesTheHighestLevelOfItsFirstNodeAndRefusesOtherReleases() {
        applyCommand(createRegistration("a", THIRD));
        assertThat(getClusterLevel()).isEqualTo(3);
        assertThat(readFailure(createRegistration("b", SECOND))).contains("release 2.0.0", "release 3.0.0");
        assertThat(state.getMetadata().findNode("b")).isNull();
    }

    @Test
    void refusesAReleaseThatSkipsAFinalization() {
        applyCommand(createRegistration("a", FIRST));
        assertThat(readFailure(createRegistration("a", THIRD))).contains("release 1.0.0", "release 3.0.0");
    }

    @Test
    void raisesAnUnsupportedLevelToTheMinimumOfThisRelease() {
        applyCommand(createRegistration("a", FIRST));
        applyCommand(createRegistration("b", FIRST));

        applyCommand(createRegistration("a", Release.CURRENT));

        assertThat(getClusterLevel()).isEqualTo(Release.CURRENT.minFeatureLevel());
        assertThat(readFailure(createRegistration("b", FIRST))).contains("release 1.0.0");
        assertThat(readFailure(new Command.FinalizeFeatureLevel(Release.CURRENT.maxFeatureLevel())))
                .contains("[b] on release 1.0.0");
    }

    @Test
    void nodeIsMarkedAsCutOffOnlyFromLevelFour() {
        applyCommand(createRegistration("a", new Release("0.4.0", 2, 3)));
        applyCommand(createRegistration("a", Release.CURRENT));
        applyCommand(createRegistration("b", Release.CURRENT));
        var scheduler = new RebalanceScheduler(85, 90, Duration.ofMillis(-1));
        var usage = new NodeUsage(0, false, Map.of(), Set.of("b"), false, Set.of(), false, Set.of("b"));
        scheduler.recordUsage("a", NodeUsage.readFrom(usage.encode().toReader()));
        assertThat(scheduler.planRound(state.getMetadata(), 0)).isEmpty();

        applyCommand(new Command.FinalizeFeatureLevel(Release.FEATURE_LEVEL_0_5_0));
        scheduler.planRound(state.getMetadata(), 0).forEach(this::applyCommand);

        assertThat(state.getMetadata().getNodes())
                .filteredOn(NodeMetadata::cutOffFromPeers)
                .map(NodeMetadata::name)
                .containsExactly("b");
    }

    private int getClusterLevel() {
        return FeatureLevels.getClusterLevel(state.getMetadata());
    }

    private Command createRegistration(String name, Release release) {
        NodeMetadata node = state.getMetadata().findNode(name);
        long incarnation = node == null ? 0 : node.incarnation();
        Endpoint endpoint = new Endpoint(name, 9300);
        var descriptor = new NodeDescriptor(name, "rack", name, endpoint, endpoint, false, true, release);
        return new Command.RegisterNode(descriptor, incarnation, incarnation + 1, name, incarnation, 0);
    }

    private void applyCommand(Command command) {
        assertThat(planCommand(command).failure()).isNull();
    }

    private String readFailure(Command command) {
        return planCommand(command).failure().getReason();
    }

    private CommandResult planCommand(Command command) {
        WireWriter writer = new WireWriter();
        command.writeTo(writer);
        Planner.Plan plan = planner.planChange(state, 1, List.of(Command.readFrom(writer.toReader())));
        state = state.applyChange(plan.change());
        return plan.results().getFirst();
    }
}
