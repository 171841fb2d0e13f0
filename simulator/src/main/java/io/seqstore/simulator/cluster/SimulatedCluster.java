package io.seqstore.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.allocation.PromotionInspector;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.check.InvariantViolation;
import io.seqstore.simulator.check.ShardModel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Data nodes, controllers and clients on one thread. Equal seeds and equal calls give equal runs. */
public final class SimulatedCluster {
    private static final String INDEX_NAME = "logs";
    private static final long CONVERGENCE_TIMEOUT_MILLIS = 40_000;

    private final ClusterSpec spec;
    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final SimulatedController controller;
    private final SimulatedClient client;
    private final ClusterChecker checker = new ClusterChecker(this);
    private final Coverage coverage = new Coverage();
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final Map<String, SimulatedNode> nodesByName = new HashMap<>();
    private final Map<HistoryKey, ShardModel> models = new HashMap<>();
    private List<ShardId> shardIds = List.of();
    private boolean healthMonitorsEnabled;
    private int storageFeatureLevel = Release.CURRENT.maxFeatureLevel();
    private StageListener stageListener = (_, _, _, _) -> {};

    private record HistoryKey(ShardId shardId, long historyId) {}

    /** Observes the steps of the protocol. */
    public interface StageListener {
        /** {@code stage} names a kind of message, controller command or file event, between two nodes or on one. */
        void onStage(String stage, ShardId shardId, String nodeName, String peerName);
    }

    private SimulatedCluster(ClusterSpec spec, ControllerSpec controllerSpec, Scheduler scheduler) {
        this.spec = spec;
        this.scheduler = scheduler;
        network = new SimulatedNetwork(scheduler);
        controller = controllerSpec.voterCount() == 0
                ? new IdealController(this, controllerSpec)
                : new ControllerGroup(this, controllerSpec);
        client = new SimulatedClient(this, scheduler);
        controller.addShardListener(checker::onShardChanged);
    }

    public static SimulatedCluster start(ClusterSpec spec, Scheduler scheduler) {
        return start(spec, ControllerSpec.IDEAL, scheduler);
    }

    public static SimulatedCluster start(ClusterSpec spec, ControllerSpec controllerSpec, Scheduler scheduler) {
        return start(spec, controllerSpec, List.of(), scheduler);
    }

    /** Starts the nodes and creates the index, whose shards have no primary yet. {@code externalNodes} register first, and never run. */
    public static SimulatedCluster start(
            ClusterSpec spec, ControllerSpec controllerSpec, List<NodeDescriptor> externalNodes, Scheduler scheduler) {
        SimulatedCluster cluster = new SimulatedCluster(spec, controllerSpec, scheduler);
        SimulatedController controller = cluster.controller;
        controller.startControllers();
        externalNodes.forEach(
                node -> controller.commitCommand(new Command.RegisterNode(node, 0, 1, node.name(), 0, 0)));
        for (int number = 1; number <= spec.nodeCount(); number++) {
            SimulatedNode node = new SimulatedNode(cluster, scheduler, "node-" + number);
            cluster.nodes.add(node);
            cluster.nodesByName.put(node.getName(), node);
            node.startProcess();
        }
        cluster.runUntil(
                "all nodes are registered",
                () -> controller.getMetadata().getNodes().size()
                        == spec.nodeCount() + controllerSpec.voterCount() + externalNodes.size());
        controller.commitCommand(new Command.Transaction(
                1, List.of(new MetadataChange.CreateIndex(INDEX_NAME, spec.toIndexSettings(), "{}"))));
        cluster.shardIds = controller.getMetadata().getIndex(INDEX_NAME).getShardIds();
        return cluster;
    }

    /** Runs until {@code condition} holds. Not reaching it is a violation of liveness. */
    public void runUntil(String description, BooleanSupplier condition) {
        if (!scheduler.runUntil(condition, CONVERGENCE_TIMEOUT_MILLIS)) {
            StringJoiner state = new StringJoiner("\n  ", "P6: timeout before " + description + "\n  ", "");
            for (ShardId shardId : shardIds) {
                state.add(String.valueOf(controller.getMetadata().findShard(shardId)));
                nodes.forEach(node -> state.add(node.getName() + ": " + findStatus(node.getName(), shardId)));
            }
            throw new InvariantViolation(state.toString());
        }
    }

    /** Runs until all copies are in sync and stable, then compares them. */
    public void runUntilConverged() {
        runUntil("all copies converge", () -> {
            for (ShardId shardId : shardIds) {
                if (!checker.hasConverged(getShard(shardId))) {
                    return false;
                }
            }
            return true;
        });
        shardIds.forEach(shardId -> checker.checkCopiesAgree(getShard(shardId)));
    }

    public @Nullable CopyStatus findStatus(String nodeName, ShardId shardId) {
        NodeProcess process = getNode(nodeName).findProcess();
        return process == null ? null : process.findStatus(shardId);
    }

    public SimulatedNode getNode(String name) {
        return requireNonNull(nodesByName.get(name), name);
    }

    /** Declares a node lost, as an operator does. The command may fail, or commit later. */
    public void removeNode(String nodeName) {
        getChecker().recordRemovalRequest(nodeName);
        getController().commitCommand(new Command.RemoveNode(nodeName));
    }

    /** Returns the check of a forced promotion, with the present statuses of the copies on reachable nodes. */
    public PromotionInspector inspectCopies(ShardId shardId) {
        Map<String, CopyStatus> statusesByNode = new HashMap<>();
        for (AssignedCopy copy : getShard(shardId).assignedCopies()) {
            CopyStatus status = findStatus(copy.nodeName(), shardId);
            if (status != null
                    && controller.getMetadata().getNode(copy.nodeName()).isReachable()) {
                statusesByNode.put(copy.nodeName(), status);
            }
        }
        return new PromotionInspector(controller.getMetadata(), getShard(shardId), statusesByNode);
    }

    /** Acts as an operator who gives up every other copy, and asks for an empty shard unless the node can read its own. The command may fail. */
    public OptionalLong forcePromotion(ShardId shardId, String nodeName) {
        CopyStatus status = findStatus(nodeName, shardId);
        if (controller.getMetadata().findNode(nodeName) == null || (status != null && status.recoverable())) {
            return OptionalLong.empty();
        }
        PromotionInspector inspector = inspectCopies(shardId);
        return controller.commitCommand(inspector.createCommand(
                nodeName,
                !inspector.hasReadableCopy(nodeName),
                nodes.stream().map(SimulatedNode::getName).toList()));
    }

    public ShardMetadata getShard(ShardId shardId) {
        return controller.getMetadata().getShard(shardId);
    }

    /** Returns the model of the shard's current history. */
    public ShardModel getModel(ShardId shardId) {
        return getModel(shardId, getShard(shardId).historyId());
    }

    ShardModel getModel(ShardId shardId, long historyId) {
        return models.computeIfAbsent(
                new HistoryKey(shardId, historyId),
                _ -> new ShardModel(coverage, spec.gcDeletesMillis() < ClusterSpec.UNLIMITED_MILLIS));
    }

    public void setReplicaCount(int replicaCount) {
        MetadataChange change = new MetadataChange.UpdateSettings(
                shardIds.getFirst().indexId(),
                Map.of(
                        IndexSettings.NUMBER_OF_REPLICAS.key(),
                        String.valueOf(replicaCount),
                        IndexSettings.MIN_IN_SYNC_COPIES.key(),
                        String.valueOf(Math.min(replicaCount + 1, spec.minInSyncCopies()))),
                List.of());
        controller.submitCommand(new Command.Transaction(scheduler.getRandom().nextLong(), List.of(change)));
    }

    /** Runs the health policy in every present and future process. Without it, verdicts change only where a test sets them. */
    public void startHealthMonitors() {
        healthMonitorsEnabled = true;
        nodes.forEach(node -> node.getProcess().startHealthMonitorIfEnabled());
    }

    boolean hasHealthMonitors() {
        return healthMonitorsEnabled;
    }

    /** Selects the disk formats of every node. Call it before the first write. */
    public void setStorageFeatureLevel(int featureLevel) {
        storageFeatureLevel = featureLevel;
    }

    int getStorageFeatureLevel() {
        return storageFeatureLevel;
    }

    public boolean hasIndex() {
        return controller.getMetadata().findIndex(INDEX_NAME) != null;
    }

    public void setStageListener(StageListener listener) {
        stageListener = listener;
    }

    StageListener getStageListener() {
        return stageListener;
    }

    public ClusterSpec getSpec() {
        return spec;
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public SimulatedController getController() {
        return controller;
    }

    public SimulatedClient getClient() {
        return client;
    }

    public ClusterChecker getChecker() {
        return checker;
    }

    public Coverage getCoverage() {
        return coverage;
    }

    public List<SimulatedNode> getNodes() {
        return nodes;
    }

    public List<ShardId> getShardIds() {
        return shardIds;
    }
}
