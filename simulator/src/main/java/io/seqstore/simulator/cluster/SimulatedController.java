package io.seqstore.simulator.cluster;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.CommandResult;
import io.seqstore.controller.state.ControllerState;
import io.seqstore.controller.state.Planner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;

/**
 * The production controller state machine behind an ideal Raft log: commands commit in one order, or not at all while
 * there is no quorum. Heartbeats are modeled by their effect.
 */
public final class SimulatedController {
    /** The controller's address in the {@link SimulatedNetwork}. */
    public static final String ADDRESS = "controller";

    private static final long HEARTBEAT_MILLIS = 200;
    private static final long SILENCE_TIMEOUT_MILLIS = 1_500;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Map<String, Long> lastHeartbeatMillisByNode = new HashMap<>();
    private final List<BiConsumer<ShardMetadata, ShardMetadata>> shardListeners = new ArrayList<>();
    private Planner planner = new Planner(PlacementRule.DEFAULT);
    private ControllerState state = ControllerState.EMPTY;
    private final List<Command> queuedCommands = new ArrayList<>();
    private boolean hasQuorum = true;
    private long batchMillis;
    private long clockOffsetMillis;

    SimulatedController(SimulatedCluster cluster, Scheduler scheduler) {
        this.cluster = cluster;
        this.scheduler = scheduler;
        scheduler.scheduleRepeatedly(HEARTBEAT_MILLIS, () -> {
            cluster.getNodes().forEach(this::exchangeHeartbeat);
            if (planner.computeNextDeadlineMillis(state) <= scheduler.getWallClockMillis() + clockOffsetMillis) {
                commitCommand(new Command.Tick());
            }
            return true;
        });
    }

    public ClusterMetadata getMetadata() {
        return state.getMetadata();
    }

    public boolean hasQuorum() {
        return hasQuorum;
    }

    public void setQuorum(boolean available) {
        hasQuorum = available;
    }

    /** Returns the node's registered incarnation, or 0. */
    public long getIncarnation(String nodeName) {
        NodeMetadata node = getMetadata().findNode(nodeName);
        return node == null ? 0 : node.incarnation();
    }

    public void setBatchMillis(long millis) {
        batchMillis = millis;
    }

    public void setClockOffsetMillis(long millis) {
        clockOffsetMillis = millis;
    }

    /** Commits {@code command} within the batch time, in one log entry with the others of that time. */
    public void submitCommand(Command command) {
        if (batchMillis == 0) {
            commitCommand(command);
            return;
        }
        queuedCommands.add(command);
        if (queuedCommands.size() == 1) {
            scheduler.scheduleEvent(scheduler.drawMillis(batchMillis), () -> commitCommand(new Command.Tick()));
        }
    }

    /** Adds a listener for the old and new state of each changed shard. */
    public void addShardListener(BiConsumer<ShardMetadata, ShardMetadata> listener) {
        shardListeners.add(listener);
    }

    /** Replaces the state machine with one restored from its snapshot, as on a new leader. */
    public void restoreFromSnapshot() {
        WireWriter snapshot = new WireWriter();
        state.writeSnapshot(snapshot);
        state = ControllerState.readSnapshot(snapshot.toReader());
        planner = new Planner(PlacementRule.DEFAULT);
    }

    /** Commits a verdict of the failure detector, which may be wrong, or a node's shutdown announcement. */
    public void setNodeState(String nodeName, NodeState state) {
        NodeMetadata node = getMetadata().findNode(nodeName);
        if (node != null && node.state() != state) {
            commitCommand(new Command.SetNodeState(nodeName, node.incarnation(), state));
        }
    }

    /** Returns the command's value, or nothing if it failed or there is no quorum. */
    public OptionalLong commitCommand(Command command) {
        queuedCommands.add(command);
        List<Command> commands = List.copyOf(queuedCommands);
        queuedCommands.clear();
        if (!hasQuorum) {
            return OptionalLong.empty();
        }
        ClusterMetadata previous = getMetadata();
        Planner.Plan plan = planner.planChange(state, scheduler.getWallClockMillis() + clockOffsetMillis, commands);
        state = state.applyChange(plan.change());
        MetadataDelta delta = plan.change().delta();
        if (delta != null) {
            scheduler.traceEvent(ADDRESS, commands, delta.changedShards());
            for (ShardMetadata shard : delta.changedShards()) {
                ShardMetadata previousShard = previous.findShard(shard.shardId());
                if (previousShard != null) {
                    shardListeners.forEach(listener -> listener.accept(previousShard, shard));
                }
            }
            cluster.getNodes().forEach(this::publishMetadata);
            cluster.getClient().publishMetadata(getMetadata());
        }
        CommandResult result = plan.results().getLast();
        return result.failure() == null ? OptionalLong.of(result.value()) : OptionalLong.empty();
    }

    private void exchangeHeartbeat(SimulatedNode node) {
        NodeMetadata registered = getMetadata().findNode(node.getName());
        NodeProcess process = node.findProcess();
        if (registered == null || !hasQuorum) {
            lastHeartbeatMillisByNode.put(node.getName(), scheduler.getNowMillis());
        } else if (process != null
                && !process.isPaused()
                && process.getIncarnation() == registered.incarnation()
                && !cluster.getNetwork().isBlocked(node.getName(), ADDRESS)) {
            lastHeartbeatMillisByNode.put(node.getName(), scheduler.getNowMillis());
            if (!registered.isReachable()) {
                setNodeState(node.getName(), NodeState.LIVE);
            }
            publishMetadata(node);
        } else if (scheduler.getNowMillis() - lastHeartbeatMillisByNode.getOrDefault(node.getName(), 0L)
                > SILENCE_TIMEOUT_MILLIS) {
            setNodeState(node.getName(), NodeState.ABSENT);
        }
    }

    private void publishMetadata(SimulatedNode node) {
        NodeProcess process = node.findProcess();
        ClusterMetadata metadata = getMetadata();
        if (process != null && process.getMetadataVersion() < metadata.getVersion()) {
            cluster.getNetwork().sendMessage(ADDRESS, node.getName(), () -> process.receiveMetadata(metadata));
        }
    }
}
