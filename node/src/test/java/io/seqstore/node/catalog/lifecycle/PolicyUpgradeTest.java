package io.seqstore.node.catalog.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Endpoint;
import io.seqstore.common.Release;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.controller.state.Command;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PolicyUpgradeTest {
    private static final int LEVEL = Release.FEATURE_LEVEL_0_4_0;

    private final ModelCatalog catalog = new ModelCatalog(Release.FEATURE_LEVEL_0_3_0);

    @Test
    void finalizationActivatesNoStoredAllocation() {
        putPolicy();
        catalog.commitPlan(
                null,
                planner -> planner.addChange(new MetadataChange.CreateIndex(
                        "logs", Map.of(LifecyclePolicy.POLICY_NAME_KEY, "tiers"), "{}")));
        var upgradedNode =
                new NodeDescriptor("n", "r", "h", new Endpoint("n", 9300), new Endpoint("n", 9200), false, true);
        catalog.applyCommands(List.of(new Command.RegisterNode(
                upgradedNode, catalog.getMetadata().getNode("n").incarnation(), 2, "disk", 0, 0)));

        finalizeUpgrade();
        assertThat(selectActions()).isEmpty();

        putPolicy();
        finalizeUpgrade();
        assertThat(selectActions()).containsExactly(new LifecyclePlanner.Allocate());
    }

    private void putPolicy() {
        String json =
                "{'policy':{'phases':{'warm':{'actions':{'allocate':{'number_of_replicas':0}}}}}}".replace('\'', '"');
        catalog.commitPlan(
                null,
                planner -> planner.addChange(new MetadataChange.PutEntry(
                        LifecyclePolicy.ENTRIES.getKind(), "tiers", json, MetadataEntry.ANY_VERSION)));
    }

    private void finalizeUpgrade() {
        catalog.commitPlan(
                null,
                planner ->
                        PolicyUpgrade.planChanges(planner.getMetadata(), LEVEL).forEach(planner::addChange));
        catalog.applyCommands(List.of(new Command.FinalizeFeatureLevel(LEVEL)));
    }

    private List<LifecyclePlanner.Action> selectActions() {
        return LifecyclePlanner.selectActions(
                catalog.getMetadata(), catalog.getMetadata().getIndex("logs"), catalog.getNowMillis());
    }
}
