package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.Endpoint;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.CopyContent;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.CommandResult;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.Planner;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.template.IndexDefinition;
import io.seqstore.node.catalog.transaction.CatalogTransaction;
import io.seqstore.node.catalog.transaction.ClockSample;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The catalog's planners on the controller's state machine, with a manual clock and no I/O. */
public final class ModelCatalog {
    private final Planner controller = new Planner(PlacementRule.DEFAULT);
    private ControllerState state = ControllerState.EMPTY;
    private long nowMillis = 1_000_000;
    private boolean isClockConfirmed = true;
    private long lastTransactionId;

    public ModelCatalog() {
        this(Release.CURRENT.maxFeatureLevel());
    }

    /** A cluster starts at the highest level of its first node. */
    public ModelCatalog(int featureLevel) {
        Release release = new Release("model", Release.CURRENT.minFeatureLevel(), featureLevel);
        var node = new NodeDescriptor(
                "n", "r", "h", new Endpoint("n", 9300), new Endpoint("n", 9200), false, true, release);
        applyCommands(List.of(new Command.RegisterNode(node, 0, 1, "disk", 0, 0)));
    }

    public ClusterMetadata getMetadata() {
        return state.getMetadata();
    }

    public long getNowMillis() {
        return nowMillis;
    }

    void setClockConfirmed(boolean isConfirmed) {
        isClockConfirmed = isConfirmed;
    }

    public void advanceClock(long millis) {
        nowMillis += millis;
    }

    void setNodeReachable(boolean isReachable) {
        applyCommands(List.of(new Command.SetNodeState(
                "n", getMetadata().getNode("n").incarnation(), isReachable ? NodeState.LIVE : NodeState.ABSENT)));
    }

    /** Reports an empty copy of each new shard, which makes that copy its primary. */
    void startNewShards() {
        NodeMetadata node = getMetadata().getNode("n");
        List<Command> reports = getMetadata().getIndices().stream()
                .flatMap(index -> getMetadata().getShards(index).stream())
                .filter(shard -> node.isLive() && shard.primaryTerm() == 0)
                .<Command>map(shard -> new Command.ReportCopy(new CopyReport(
                        shard.shardId(),
                        node.name(),
                        node.incarnation(),
                        shard.inSyncVersion(),
                        0,
                        CopyReport.Condition.USABLE,
                        0,
                        CopyContent.EMPTY)))
                .toList();
        if (!reports.isEmpty()) {
            applyCommands(reports);
        }
    }

    /** Plans from the present metadata, as {@link io.seqstore.node.catalog.Catalog#commitGroupPlan} does. */
    Command planTransaction(@Nullable String groupName, Consumer<IndexPlanner> plan) {
        IndexPlanner planner = new IndexPlanner(
                getMetadata(),
                IndexDefinition.EMPTY.withSetting(IndexSettings.NUMBER_OF_REPLICAS.key(), 0),
                () -> new ClockSample(nowMillis, nowMillis, isClockConfirmed, System.nanoTime()));
        plan.accept(planner);
        List<MetadataChange> planned = planner.buildTransaction();
        List<MetadataChange> changes =
                new ArrayList<>(CatalogTransaction.createLockChanges(getMetadata(), groupName, planned));
        changes.addAll(planned);
        return new Command.Transaction(++lastTransactionId, changes);
    }

    public void commitPlan(@Nullable String groupName, Consumer<IndexPlanner> plan) {
        if (applyCommands(List.of(planTransaction(groupName, plan))).contains(false)) {
            throw new IllegalStateException("a plan from the latest metadata had a conflict");
        }
    }

    public void deleteIfExpired(IndexMetadata index) {
        commitPlan(null, planner -> ExpiryPlanner.planStep(planner, index.indexId(), nowMillis, null, (_, _) -> null));
    }

    /** Applies {@code commands} in one log entry. Returns false for each that had a conflict, and throws any other failure. */
    public List<Boolean> applyCommands(List<Command> commands) {
        Planner.Plan plan = controller.planChange(state, nowMillis, commands);
        state = state.applyChange(plan.change());
        return plan.results().stream().map(ModelCatalog::isCommitted).toList();
    }

    private static boolean isCommitted(CommandResult result) {
        StoreException failure = result.failure();
        if (failure != null && !failure.getType().equals(MetadataChange.CONFLICT_TYPE)) {
            throw failure;
        }
        return failure == null;
    }
}
