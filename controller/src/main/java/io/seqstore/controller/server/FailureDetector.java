package io.seqstore.controller.server;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.controller.protocol.Heartbeat;
import io.seqstore.controller.state.Command;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Derives node states from heartbeats and closed connections. Time advances only up to the next check, so a controller that
 * is paused or starved of CPU takes that for no node's silence. Thread-safe, since heartbeats are recorded on the I/O thread.
 */
public final class FailureDetector {
    /** The least time between two checks. The check that finds a timeout follows another one by this time. */
    public static final long TICK_MILLIS = 100;

    /** When most nodes are silent at once, the likelier fault is the controller's own network or machine. */
    private static final int MAJORITY_SILENCE_FACTOR = 4;

    private static final class Observation {
        final long incarnation;
        long heardAtMillis;
        boolean disconnected;

        @Nullable
        Heartbeat heartbeat;

        long submittedLogPosition;

        Observation(long incarnation, long nowMillis) {
            this.incarnation = incarnation;
            heardAtMillis = nowMillis;
        }
    }

    private final long timeoutMillis;
    private final Map<String, Observation> observations = new HashMap<>();
    private final LongSupplier monotonicMillis;
    private long checkDueMillis;

    public FailureDetector(long timeoutMillis, LongSupplier monotonicMillis) {
        this.timeoutMillis = timeoutMillis;
        this.monotonicMillis = monotonicMillis;
        checkDueMillis = monotonicMillis.getAsLong();
    }

    /** Sets the time of the next check. If the previous one is overdue, its delay does not count as silence. */
    public synchronized void setCheckDueMillis(long dueMillis) {
        long nowMillis = monotonicMillis.getAsLong();
        long delayMillis = Math.max(0, nowMillis - checkDueMillis);
        observations.values().forEach(observation -> observation.heardAtMillis += delayMillis);
        checkDueMillis = dueMillis;
    }

    /** Returns the time until the state of a node in {@code metadata} may need a change. */
    public synchronized long computeCheckDelayMillis(ClusterMetadata metadata) {
        long delayMillis = timeoutMillis;
        for (NodeMetadata node : metadata.getNodes()) {
            Observation observation = getObservation(node.name(), node.incarnation());
            if (node.isReachable()) {
                long remainingMillis = observation.heardAtMillis + timeoutMillis + 1 - getNowMillis();
                delayMillis = Math.min(delayMillis, observation.disconnected ? 0 : remainingMillis);
            }
        }
        return Math.max(TICK_MILLIS, delayMillis - TICK_MILLIS);
    }

    public synchronized void recordHeartbeat(String nodeName, Heartbeat heartbeat) {
        Observation observation = getObservation(nodeName, heartbeat.incarnation());
        if (observation.incarnation == heartbeat.incarnation()) {
            observation.heardAtMillis = getNowMillis();
            observation.disconnected = false;
            observation.heartbeat = heartbeat;
        } else if (heartbeat.incarnation() == 0 && observation.heartbeat == null) {
            // The node has not yet learned the result of its registration.
            observation.heardAtMillis = getNowMillis();
        }
    }

    public synchronized void recordDisconnection(NodeMetadata node) {
        Observation observation = getObservation(node.name(), node.incarnation());
        observation.disconnected |= observation.incarnation == node.incarnation();
    }

    /** Silence that a new leader observed while it was itself cut off says nothing about the nodes. */
    public synchronized void beginLeadership(ClusterMetadata metadata) {
        boolean wasCutOff = isMajoritySilent(metadata);
        for (Observation observation : observations.values()) {
            observation.submittedLogPosition = 0;
            observation.heardAtMillis = wasCutOff ? getNowMillis() : observation.heardAtMillis;
            observation.heartbeat = wasCutOff ? null : observation.heartbeat;
        }
    }

    /** Returns the commands that bring the node states in {@code metadata} in line with the observations. */
    public synchronized List<Command> computeStateChanges(ClusterMetadata metadata) {
        long absenceTimeoutMillis = timeoutMillis * (isMajoritySilent(metadata) ? MAJORITY_SILENCE_FACTOR : 1);
        List<Command> commands = new ArrayList<>();
        for (NodeMetadata node : metadata.getNodes()) {
            Observation observation = getObservation(node.name(), node.incarnation());
            long silenceMillis = getNowMillis() - observation.heardAtMillis;
            NodeState state = node.state();
            if (observation.disconnected || silenceMillis > absenceTimeoutMillis) {
                state = NodeState.ABSENT;
            } else if (observation.heartbeat != null && silenceMillis <= timeoutMillis / 2) {
                state = observation.heartbeat.stopping() ? NodeState.STOPPING : NodeState.LIVE;
            }
            if (state != node.state()) {
                commands.add(new Command.SetNodeState(node.name(), node.incarnation(), state));
            }
        }
        return commands;
    }

    /** Forgets the nodes that are not in {@code metadata} and no longer send heartbeats. */
    public synchronized void removeDepartedNodes(ClusterMetadata metadata) {
        observations
                .entrySet()
                .removeIf(entry -> metadata.findNode(entry.getKey()) == null
                        && getNowMillis() - entry.getValue().heardAtMillis > timeoutMillis);
    }

    /** Returns a command for each log position that has advanced since the last call. */
    public synchronized List<Command> collectLogPositions() {
        List<Command> commands = new ArrayList<>();
        observations.forEach((nodeName, observation) -> {
            if (observation.heartbeat != null
                    && observation.incarnation > 0
                    && observation.heartbeat.logPosition() > observation.submittedLogPosition) {
                observation.submittedLogPosition = observation.heartbeat.logPosition();
                commands.add(new Command.RecordLogPosition(
                        nodeName, observation.incarnation, observation.submittedLogPosition));
            }
        });
        return commands;
    }

    private long getNowMillis() {
        return Math.min(monotonicMillis.getAsLong(), checkDueMillis);
    }

    private boolean isMajoritySilent(ClusterMetadata metadata) {
        int silentSurplus = 0;
        for (NodeMetadata node : metadata.getNodes()) {
            Observation observation = getObservation(node.name(), node.incarnation());
            if (node.isReachable() && !observation.disconnected) {
                silentSurplus += getNowMillis() - observation.heardAtMillis > timeoutMillis / 2 ? 1 : -1;
            }
        }
        return silentSurplus > 0;
    }

    /** Returns the observation of the node's newest known incarnation, which is at least {@code incarnation}. */
    private Observation getObservation(String nodeName, long incarnation) {
        Observation observation = observations.get(nodeName);
        if (observation == null || observation.incarnation < incarnation) {
            observation = new Observation(incarnation, getNowMillis());
            observations.put(nodeName, observation);
        }
        return observation;
    }
}
