package io.seqstore.controller.server;

import io.seqstore.common.AdaptiveTimeout;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.controller.protocol.Heartbeat;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.ControllerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives node states from heartbeats, their metadata versions and closed connections. Time is counted in ticks of the controller's own thread,
 * so a controller that is paused or starved of CPU does not blame the nodes. A node that reports load gets more time once
 * heartbeats of loaded nodes have been late. Deterministic and not thread-safe.
 */
public final class FailureDetector {
    public static final long TICK_MILLIS = 100;

    /** When most nodes are silent at once, the likelier fault is the controller's own network or machine. */
    private static final int MAJORITY_SILENCE_FACTOR = 4;

    /** A loaded node gets the time that the latest one in this many loaded nodes needs, since its own first pause has no precedent. */
    private static final int LATE_NODE_DIVISOR = 10;

    /** A loaded node can take long to apply one large change of the metadata. */
    private static final int LOADED_STALENESS_FACTOR = 4;

    private static final class Observation {
        final long incarnation;
        final AdaptiveTimeout delays = new AdaptiveTimeout();
        long heardAtMillis;
        boolean disconnected;

        @Nullable
        Heartbeat heartbeat;

        /** The metadata version that the node last reported, and when it was last current, advanced or was silent. */
        long metadataVersion;

        long progressAtMillis;

        long highestLogPosition;
        long submittedLogPosition;

        /** A node can ask for the position of its previous incarnation after it has registered. */
        long previousIncarnation;

        long previousLogPosition;

        Observation(long incarnation, long nowMillis) {
            this.incarnation = incarnation;
            heardAtMillis = nowMillis;
            progressAtMillis = nowMillis;
        }

        boolean isLoaded() {
            return heartbeat != null && heartbeat.loaded();
        }
    }

    private final long timeoutMillis;
    private final Map<String, Observation> observations = new HashMap<>();
    private long nowMillis;

    public FailureDetector(long timeoutMillis) {
        this.timeoutMillis = timeoutMillis;
    }

    public void advanceTick() {
        nowMillis += TICK_MILLIS;
    }

    /** Returns the highest log position that this incarnation has sent, or 0. */
    public long getHighestLogPosition(String nodeName, long incarnation) {
        Observation observation = observations.get(nodeName);
        if (observation == null || incarnation == 0) {
            return 0;
        } else if (observation.incarnation == incarnation) {
            return observation.highestLogPosition;
        }
        return observation.previousIncarnation == incarnation ? observation.previousLogPosition : 0;
    }

    public void recordHeartbeat(String nodeName, Heartbeat heartbeat) {
        Observation observation = getObservation(nodeName, heartbeat.incarnation());
        if (observation.incarnation == heartbeat.incarnation()) {
            long gapMillis = nowMillis - observation.heardAtMillis;
            // No timeout covers a longer gap, so that was a fault.
            if (observation.isLoaded() && gapMillis <= getMaxTimeoutMillis()) {
                observation.delays.recordDelay(gapMillis - Heartbeat.INTERVAL_MILLIS, nowMillis);
            }
            observation.heardAtMillis = nowMillis;
            observation.disconnected = false;
            observation.heartbeat = heartbeat;
            observation.highestLogPosition = Math.max(observation.highestLogPosition, heartbeat.logPosition());
        } else if (heartbeat.incarnation() == 0 && observation.heartbeat == null) {
            // The node has not yet learned the result of its registration.
            observation.heardAtMillis = nowMillis;
        }
    }

    public void recordDisconnection(NodeMetadata node) {
        Observation observation = getObservation(node.name(), node.incarnation());
        observation.disconnected |= observation.incarnation == node.incarnation();
    }

    /** Silence that a new leader observed while it was itself cut off says nothing about the nodes. */
    public void beginLeadership(ClusterMetadata metadata) {
        boolean wasCutOff = isMajoritySilent(metadata);
        for (Observation observation : observations.values()) {
            observation.submittedLogPosition = 0;
            observation.progressAtMillis = nowMillis;
            observation.heardAtMillis = wasCutOff ? nowMillis : observation.heardAtMillis;
            observation.heartbeat = wasCutOff ? null : observation.heartbeat;
        }
    }

    /** Returns the commands that bring the node states in {@code metadata} in line with the observations. */
    public List<Command> computeStateChanges(ClusterMetadata metadata) {
        long minTimeoutMillis = isMajoritySilent(metadata) ? getMaxTimeoutMillis() : timeoutMillis;
        updateMetadataProgress(metadata);
        if (isMajorityStale(metadata)) {
            // The likelier fault is the controller's, and the last nodes to catch up after it need their whole timeout.
            observations.values().forEach(observation -> observation.progressAtMillis = nowMillis);
        }
        List<Command> commands = new ArrayList<>();
        for (NodeMetadata node : metadata.getNodes()) {
            Observation observation = getObservation(node.name(), node.incarnation());
            long silenceMillis = nowMillis - observation.heardAtMillis;
            long absenceTimeoutMillis = silenceMillis > minTimeoutMillis && node.isReachable() && observation.isLoaded()
                    ? Math.clamp(computeLoadedTimeoutMillis(observation), minTimeoutMillis, getMaxTimeoutMillis())
                    : minTimeoutMillis;
            NodeState state = node.state();
            if (observation.disconnected || silenceMillis > absenceTimeoutMillis || isStale(observation)) {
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
    public void removeDepartedNodes(ClusterMetadata metadata) {
        observations
                .entrySet()
                .removeIf(entry -> metadata.findNode(entry.getKey()) == null
                        && nowMillis - entry.getValue().heardAtMillis > timeoutMillis);
    }

    /** Returns a command for each log position that has advanced since the last call. */
    public List<Command> collectLogPositions() {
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

    /** Returns a command for each absent node that has sent a position which {@code state} lacks. The leader may not have received it. */
    public List<Command> listUnrecordedPositions(ControllerState state) {
        List<Command> commands = new ArrayList<>();
        for (NodeMetadata node : state.getMetadata().getNodes()) {
            long position = getHighestLogPosition(node.name(), node.incarnation());
            if (!node.isReachable() && position > state.getRecordedLogPosition(node.name(), node.incarnation())) {
                commands.add(new Command.RecordLogPosition(node.name(), node.incarnation(), position));
            }
        }
        return commands;
    }

    private void updateMetadataProgress(ClusterMetadata metadata) {
        for (Observation observation : observations.values()) {
            long version = observation.heartbeat == null
                    ? 0
                    : observation.heartbeat.witness().metadataVersion();
            if (version == 0
                    || version != observation.metadataVersion
                    || version >= metadata.getVersion()
                    || nowMillis - observation.heardAtMillis > timeoutMillis) {
                observation.progressAtMillis = nowMillis;
            }
            observation.metadataVersion = version;
        }
    }

    /** Such a node learns of no promotion and of no change of an in-sync set, so it cannot serve as a primary. */
    private boolean isStale(Observation observation) {
        return nowMillis - observation.progressAtMillis
                > (observation.isLoaded() ? LOADED_STALENESS_FACTOR : 1) * getMaxTimeoutMillis();
    }

    private boolean isMajorityStale(ClusterMetadata metadata) {
        int staleSurplus = 0;
        for (NodeMetadata node : metadata.getNodes()) {
            Observation observation = getObservation(node.name(), node.incarnation());
            if (node.descriptor().hasDataRole()
                    && !observation.disconnected
                    && nowMillis - observation.heardAtMillis <= timeoutMillis) {
                staleSurplus += nowMillis - observation.progressAtMillis > timeoutMillis ? 1 : -1;
            }
        }
        return staleSurplus > 0;
    }

    private long getMaxTimeoutMillis() {
        return MAJORITY_SILENCE_FACTOR * timeoutMillis;
    }

    private long computeLoadedTimeoutMillis(Observation observation) {
        long[] timeoutsMillis = observations.values().stream()
                .filter(Observation::isLoaded)
                .mapToLong(other -> other.delays.computeTimeoutMillis(nowMillis))
                .sorted()
                .toArray();
        return Heartbeat.INTERVAL_MILLIS
                + Math.max(
                        observation.delays.computeTimeoutMillis(nowMillis),
                        timeoutsMillis[timeoutsMillis.length - Math.ceilDiv(timeoutsMillis.length, LATE_NODE_DIVISOR)]);
    }

    private boolean isMajoritySilent(ClusterMetadata metadata) {
        int silentSurplus = 0;
        for (NodeMetadata node : metadata.getNodes()) {
            Observation observation = getObservation(node.name(), node.incarnation());
            if (node.isReachable() && !observation.disconnected) {
                silentSurplus += nowMillis - observation.heardAtMillis > timeoutMillis / 2 ? 1 : -1;
            }
        }
        return silentSurplus > 0;
    }

    /** Returns the observation of the node's newest known incarnation, which is at least {@code incarnation}. */
    private Observation getObservation(String nodeName, long incarnation) {
        Observation observation = observations.get(nodeName);
        if (observation == null || observation.incarnation < incarnation) {
            Observation previous = observation;
            observation = new Observation(incarnation, nowMillis);
            if (previous != null) {
                observation.previousIncarnation = previous.incarnation;
                observation.previousLogPosition = previous.highestLogPosition;
            }
            observations.put(nodeName, observation);
        }
        return observation;
    }
}
