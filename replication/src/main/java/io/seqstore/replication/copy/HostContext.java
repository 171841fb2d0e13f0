package io.seqstore.replication.copy;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.replication.health.HealthVerdict;
import io.seqstore.replication.health.NodeProgress;
import io.seqstore.replication.health.SyncHistory;
import io.seqstore.replication.port.HostConfig;
import io.seqstore.replication.port.HostPorts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What the copies of one host share: ports, metadata, time and recovery budgets. */
public final class HostContext {
    /** A longer gap between two readings means that this process was paused, which is no evidence against a peer. */
    private static final long MAX_CLOCK_STEP_MILLIS = 250;

    private static final long MAX_TICK_DELAY_MILLIS = 100;

    private static final long FILE_COPY_BURST_MILLIS = 100;

    private final Set<String> laggingNodes = new HashSet<>();
    private final Map<String, NodeProgress> progressByNode = new HashMap<>();
    private final Map<String, SharedWindow> windowsByNode = new HashMap<>();
    private final HostConfig config;
    private final HostPorts ports;
    private final SyncHistory syncHistory;
    private final ReplayTracker replayTracker = new ReplayTracker();
    private final RoundTripEstimate roundTrip = new RoundTripEstimate();
    private ClusterMetadata metadata = ClusterMetadata.EMPTY;
    private HealthVerdict healthVerdict = HealthVerdict.NORMAL;
    private Set<String> unreachableNodes = Set.of();
    private long lastClockMillis;
    private long nowMillis;
    private long lastId;
    private int totalCatchUpWeight = 1;
    private int outOfSyncCopyCount;
    private double fileCopyResumeMillis;
    private long bytesAboveGaps;

    public HostContext(HostConfig config, HostPorts ports) {
        this.config = config;
        this.ports = ports;
        syncHistory = new SyncHistory(config.nodeName());
        lastClockMillis = ports.clock().getMonotonicMillis();
    }

    public HostConfig getConfig() {
        return config;
    }

    public HostPorts getPorts() {
        return ports;
    }

    public SyncHistory getSyncHistory() {
        return syncHistory;
    }

    public NodeProgress getNodeProgress(String nodeName) {
        return progressByNode.computeIfAbsent(nodeName, _ -> new NodeProgress());
    }

    /** Returns whether the copies of several live nodes are silent, and none advances. Keep-alives can still pass, as with a wrong MTU. */
    public boolean isCutOffFromAllCopies() {
        int silentCount = 0;
        for (Map.Entry<String, NodeProgress> entry : progressByNode.entrySet()) {
            NodeMetadata node = metadata.findNode(entry.getKey());
            if (entry.getValue().isProgressing(nowMillis)) {
                return false;
            }
            silentCount += node != null && node.isLive() && entry.getValue().isSilent(nowMillis) ? 1 : 0;
        }
        return silentCount > 1;
    }

    public RoundTripEstimate getRoundTrip() {
        return roundTrip;
    }

    public HealthVerdict getHealthVerdict() {
        return healthVerdict;
    }

    public void setHealthVerdict(HealthVerdict verdict) {
        healthVerdict = verdict;
    }

    /** Returns whether this node has no route to {@code nodeName}, or that node none to this one. */
    public boolean isUnreachable(String nodeName) {
        return !unreachableNodes.isEmpty() && unreachableNodes.contains(nodeName);
    }

    public void setUnreachableNodes(Set<String> nodeNames) {
        unreachableNodes = nodeNames;
    }

    public void addLaggingNode(String nodeName) {
        laggingNodes.add(nodeName);
    }

    public Set<String> drainLaggingNodes() {
        Set<String> nodeNames = Set.copyOf(laggingNodes);
        laggingNodes.clear();
        return nodeNames;
    }

    public ClusterMetadata getMetadata() {
        return metadata;
    }

    public void setMetadata(ClusterMetadata newMetadata) {
        metadata = newMetadata;
    }

    /** Returns whether the controller considers this incarnation of a node live. */
    public boolean isLive(String nodeName, long incarnation) {
        NodeMetadata node = metadata.findNode(nodeName);
        return node != null && node.isLive() && node.incarnation() == incarnation;
    }

    public boolean isAtFloodStage(String nodeName) {
        NodeMetadata node = metadata.findNode(nodeName);
        return node != null && node.isAtFloodStage();
    }

    /** Returns the time for which this host has been running, as of the last tick. */
    public long getNowMillis() {
        return nowMillis;
    }

    /** Returns whether work since the last tick, such as reads from a slow disk, is delaying the host's other copies. */
    public boolean isTickOverdue() {
        return ports.clock().getMonotonicMillis() - lastClockMillis > MAX_TICK_DELAY_MILLIS;
    }

    public void advanceTime() {
        long clockMillis = ports.clock().getMonotonicMillis();
        nowMillis += Math.clamp(clockMillis - lastClockMillis, 0, MAX_CLOCK_STEP_MILLIS);
        lastClockMillis = clockMillis;
    }

    /** Returns an id for a barrier or a report. Ids increase throughout this incarnation. */
    public long allocateId() {
        return ++lastId;
    }

    public ReplayTracker getReplayTracker() {
        return replayTracker;
    }

    public SharedWindow getSharedWindow(String nodeName) {
        return windowsByNode.computeIfAbsent(nodeName, _ -> new SharedWindow());
    }

    public void setCatchUpDemand(int totalWeight, int newOutOfSyncCopyCount) {
        totalCatchUpWeight = Math.max(1, totalWeight);
        outOfSyncCopyCount = newOutOfSyncCopyCount;
        ports.catchUpShare().setActive(totalWeight + outOfSyncCopyCount > 0);
    }

    /** Returns a copy's share of the catch-up budget. Copies that only follow the live stream have {@code weight} 0. */
    public int getCatchUpWindowBytes(int weight) {
        int budgetBytes = ports.catchUpShare().computeBytes(config.limits().catchUpBudgetBytes());
        if (weight == 0) {
            return budgetBytes / Math.max(totalCatchUpWeight, outOfSyncCopyCount);
        }
        return (int) ((long) budgetBytes * Math.clamp(weight, 1, totalCatchUpWeight) / totalCatchUpWeight);
    }

    public long getBytesAboveGaps() {
        return bytesAboveGaps;
    }

    public void addBytesAboveGaps(long byteCount) {
        bytesAboveGaps += byteCount;
    }

    public boolean isFileCopyThrottled() {
        return fileCopyResumeMillis > nowMillis;
    }

    public void chargeFileCopyBytes(int byteCount) {
        fileCopyResumeMillis = Math.max(fileCopyResumeMillis, (double) (nowMillis - FILE_COPY_BURST_MILLIS))
                + 1000.0 * byteCount / config.limits().fileCopyBytesPerSecond();
    }
}
