package io.seqstore.simulator.cluster;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.server.ControllerCore;
import io.seqstore.controller.state.Command;
import io.seqstore.simulator.check.Coverage;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The production controllers of a simulated cluster, as a fault or a script sees them. */
public abstract sealed class SimulatedController permits IdealController, ControllerGroup {
    /** Stands for every controller in the {@link SimulatedNetwork}. */
    public static final String ADDRESS = "controller";

    final SimulatedCluster cluster;
    final Scheduler scheduler;
    final ControllerSpec spec;
    private final CommittedLog log;
    private final List<BiConsumer<ShardMetadata, ShardMetadata>> shardListeners = new ArrayList<>();
    private BiConsumer<String, RuntimeException> divergenceListener;

    SimulatedController(SimulatedCluster cluster, ControllerSpec spec) {
        this.cluster = cluster;
        this.spec = spec;
        scheduler = cluster.getScheduler();
        log = new CommittedLog(scheduler, this::reportDelta);
        divergenceListener =
                (name, failure) -> scheduler.failRun("a node stopped on different metadata: [" + name + "]", failure);
    }

    /** Returns the newest metadata that any controller has applied. */
    public final ClusterMetadata getMetadata() {
        return log.getState().getMetadata();
    }

    /** Returns the node's registered incarnation, or 0. */
    public final long getIncarnation(String nodeName) {
        NodeMetadata node = getMetadata().findNode(nodeName);
        return node == null ? 0 : node.incarnation();
    }

    /** Adds a listener for the old and new state of each changed shard. */
    public final void addShardListener(BiConsumer<ShardMetadata, ShardMetadata> listener) {
        shardListeners.add(listener);
    }

    /** Replaces the default, which fails the run when a node stops because its metadata differs. */
    public final void setDivergenceListener(BiConsumer<String, RuntimeException> listener) {
        divergenceListener = listener;
    }

    /** Commits a state for the node, which may be wrong. */
    public final void setNodeState(String nodeName, NodeState state) {
        NodeMetadata node = getMetadata().findNode(nodeName);
        if (node != null && node.state() != state) {
            commitCommand(new Command.SetNodeState(nodeName, node.incarnation(), state));
        }
    }

    /** Returns whether {@link #commitCommand} takes effect before it returns. */
    public abstract boolean hasQuorum();

    public abstract void setQuorum(boolean available);

    /** Returns the command's value, or nothing if it failed or {@link #hasQuorum} is false. It may then still commit. */
    public abstract OptionalLong commitCommand(Command command);

    /** Commits {@code command} soon, possibly in one log entry with others. */
    public abstract void submitCommand(Command command);

    /** Sets how long a commit may take. */
    public abstract void setBatchMillis(long millis);

    public abstract void setClockOffsetMillis(long millis);

    /** Ends the controllers' faults. After it, no earlier command is still undecided. */
    public abstract void repairControllers();

    public abstract List<ControllerMachine> getMachines();

    abstract void startControllers();

    /** Returns {@code cluster.controllers} for a process that starts now. */
    abstract List<NodeAddress> getAddresses();

    abstract @Nullable ControllerCore findLeaderCore();

    /** The failure detector would revert an absence that it has not observed, so it learns of a failed ping. */
    final void notifyFailureDetector(Command command) {
        ControllerCore leader = findLeaderCore();
        if (leader != null && command instanceof Command.SetNodeState set && set.state() == NodeState.ABSENT) {
            NodeMetadata node = getMetadata().findNode(set.nodeName());
            if (node != null) {
                leader.getEventLoop().execute(() -> leader.handleNodeUnreachable(node));
            }
        }
    }

    final CommittedLog getLog() {
        return log;
    }

    final void handleDivergence(String nodeName, RuntimeException failure) {
        divergenceListener.accept(nodeName, failure);
    }

    private void reportDelta(ClusterMetadata previous, MetadataDelta delta) {
        for (ShardMetadata shard : delta.changedShards()) {
            ShardMetadata previousShard = previous.findShard(shard.shardId());
            if (previousShard != null) {
                shardListeners.forEach(listener -> listener.accept(previousShard, shard));
            }
        }
        int level = FeatureLevels.getClusterLevel(getMetadata());
        checkRule(
                level >= FeatureLevels.getClusterLevel(previous)
                        && getMetadata().getNodes().stream()
                                .allMatch(node -> node.descriptor().release().supportsLevel(level)),
                "P9: the feature level fell, or a registered node does not support it",
                level);
        if (level > FeatureLevels.getClusterLevel(previous)) {
            cluster.getCoverage().countState(Coverage.State.UPGRADE_FINALIZED);
        }
        cluster.getClient().publishMetadata(getMetadata());
    }
}
