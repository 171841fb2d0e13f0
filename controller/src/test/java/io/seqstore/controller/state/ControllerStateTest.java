package io.seqstore.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.NodeSelector;
import io.seqstore.controller.allocation.PlacementRule;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ControllerStateTest {
    private static final PlacementRule WITHOUT_FIRST_NODE = (placement, shard) ->
            NodeSelector.selectNode(placement, shard.withAssignedCopy(AssignedCopy.of(Long.MAX_VALUE, "n0")), null);

    private final ModelCluster cluster = new ModelCluster(6, 3);
    private final ControllerState base = cluster.getState();

    @Test
    void followerWithAnotherPlacementRuleKeepsTheLeadersDecision() {
        StateChange change = planIndex(WITHOUT_FIRST_NODE, "logs");
        assertThat(change.delta())
                .isNotEqualTo(planIndex(PlacementRule.DEFAULT, "logs").delta());
        ControllerState state = base.applyChange(change);
        Planner nextLeader = new Planner(PlacementRule.DEFAULT);
        nextLeader.followState(base, null);
        nextLeader.followState(state, change);
        state = state.applyChange(
                nextLeader.planChange(state, 1_000_001, List.of()).change());
        assertThat(state.getMetadata().getShards())
                .containsExactlyElementsOf(change.delta().changedShards());
    }

    @Test
    void changePlannedFromAnEarlierStateHasNoEffect() {
        ControllerState state = base.applyChange(planIndex(PlacementRule.DEFAULT, "first"));
        assertThat(state.applyChange(planIndex(PlacementRule.DEFAULT, "second")))
                .isSameAs(state);
    }

    @Test
    void changePlannedFromAnotherStateIsRefused() {
        ControllerState other = new ModelCluster(6, 2).getState();
        assertThatThrownBy(() -> other.applyChange(planIndex(PlacementRule.DEFAULT, "logs")))
                .isInstanceOf(DivergedStateException.class)
                .hasMessageContaining("before sequence=2");
    }

    @Test
    void resultThatDiffersFromTheLeadersIsRefused() {
        StateChange change = planIndex(PlacementRule.DEFAULT, "logs");
        assertThatThrownBy(() -> base.applyChange(replaceContent(
                        change, planIndex(WITHOUT_FIRST_NODE, "logs").delta(), change.changedRecords())))
                .isInstanceOf(DivergedStateException.class)
                .hasMessageContaining("after sequence=2");
        assertThatThrownBy(() -> base.applyChange(replaceContent(change, change.delta(), List.of())))
                .isInstanceOf(DivergedStateException.class);
    }

    @Test
    void plannerForgetsAPlanThatWasNotCommitted() {
        Planner planner = new Planner(PlacementRule.DEFAULT);
        planner.planChange(base, 1_000_000, List.of(createIndex("lost")));
        assertThat(planner.planChange(base, 1_000_000, List.of(createIndex("logs")))
                        .change())
                .isEqualTo(planIndex(PlacementRule.DEFAULT, "logs"));
    }

    @Test
    void recordsOfAnUnknownTableSurvivePlansAndSnapshots() {
        var unknown = new StateRecord(new EntryKey("later_table", "key"), ByteBuffer.wrap(new byte[] {1, 2}));
        ControllerState state =
                base.applyChange(base.createChange(1, base.getMetadata(), null, List.of(unknown), List.of()));
        state = state.applyChange(new Planner(PlacementRule.DEFAULT)
                .planChange(state, 2, List.of(createIndex("logs")))
                .change());
        WireWriter snapshot = new WireWriter();
        state.writeSnapshot(snapshot);
        assertThat(ControllerState.readSnapshot(snapshot.toReader()).getRecords())
                .contains(unknown);
    }

    @Test
    void comparisonOfTwoStatesGivesTheChangeBetweenThem() {
        cluster.createIndex("deleted", 2);
        ControllerState before = cluster.getState();
        cluster.createIndex("logs", 4);
        cluster.settleShards();
        cluster.executeTransaction(new MetadataChange.DeleteIndex(1));
        ControllerState result = before.applyChange(cluster.getState().computeChangeFrom(before));
        assertThat(result.computeChangeFrom(ControllerState.EMPTY))
                .isEqualTo(cluster.getState().computeChangeFrom(ControllerState.EMPTY));
    }

    private StateChange planIndex(PlacementRule rule, String name) {
        return new Planner(rule)
                .planChange(base, 1_000_000, List.of(createIndex(name)))
                .change();
    }

    private static Command createIndex(String name) {
        return new Command.Transaction(
                7, List.of(new MetadataChange.CreateIndex(name, Map.of("number_of_shards", "8"), "{}")));
    }

    private static StateChange replaceContent(StateChange change, MetadataDelta delta, List<StateRecord> records) {
        return new StateChange(
                change.baseSequence(),
                change.baseChecksum(),
                change.sequence(),
                change.checksum(),
                change.timeMillis(),
                delta,
                change.versionChecksum(),
                records,
                change.deletedRecords());
    }
}
