package io.seqstore.replication.copy;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.replication.flow.FlowControl;
import io.seqstore.replication.flow.HealthPolicy;
import io.seqstore.replication.flow.LoadMeter;
import io.seqstore.replication.flow.NodeLoad;
import io.seqstore.replication.port.HostConfig;
import io.seqstore.replication.port.HostPorts;

/** What the copies of one host share: ports, metadata, time and recovery budgets. */
public final class HostContext {
    /** A longer delay of a wake-up means that this process was paused, which is no evidence against a peer. */
    private static final long MAX_CLOCK_STEP_MILLIS = 250;

    private static final long FILE_COPY_BURST_MILLIS = 100;

    private final HostConfig config;
    private final HostPorts ports;
    private final FlowControl flowControl;
    private final LoadMeter loadMeter;
    private final HealthPolicy healthPolicy = new HealthPolicy();
    private final ReplayTracker replayTracker = new ReplayTracker();
    private ClusterMetadata metadata = ClusterMetadata.EMPTY;
    private long lastClockMillis;
    private long nowMillis;
    private long lastId;
    private int totalCatchUpWeight = 1;
    private double fileCopyResumeMillis;

    public HostContext(HostConfig config, HostPorts ports) {
        this.config = config;
        this.ports = ports;
        flowControl = new FlowControl(config.limits().maxQueuedWriteBytes());
        loadMeter = new LoadMeter(ports.load()::getBacklogPercent);
        lastClockMillis = ports.clock().getMonotonicMillis();
    }

    public HostConfig getConfig() {
        return config;
    }

    public HostPorts getPorts() {
        return ports;
    }

    public FlowControl getFlowControl() {
        return flowControl;
    }

    public NodeLoad sampleLoad() {
        return loadMeter.sampleLoad(nowMillis);
    }

    public HealthPolicy getHealthPolicy() {
        return healthPolicy;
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

    /** Returns the time for which this host has been running, as of the last {@link #advanceTime}. */
    public long getNowMillis() {
        return nowMillis;
    }

    /** @param wakeUpMillis the running time until which the host may have slept on purpose */
    public void advanceTime(long wakeUpMillis) {
        long clockMillis = ports.clock().getMonotonicMillis();
        long sleepMillis = Math.max(0, wakeUpMillis - nowMillis);
        loadMeter.recordSchedulingDelay(Math.max(0, clockMillis - lastClockMillis - sleepMillis), clockMillis);
        nowMillis += Math.clamp(clockMillis - lastClockMillis, 0, sleepMillis + MAX_CLOCK_STEP_MILLIS);
        lastClockMillis = clockMillis;
    }

    /** Converts a running time to the monotonic clock. */
    public long toClockMillis(long runningMillis) {
        return lastClockMillis + runningMillis - nowMillis;
    }

    /** Returns an id for a barrier or a report. Ids increase throughout this incarnation. */
    public long allocateId() {
        return ++lastId;
    }

    public ReplayTracker getReplayTracker() {
        return replayTracker;
    }

    public void setTotalCatchUpWeight(int weight) {
        totalCatchUpWeight = Math.max(1, weight);
    }

    /** Returns a copy's share of the catch-up budget. */
    public int getCatchUpWindowBytes(int weight) {
        return (int) ((long) config.limits().catchUpBudgetBytes()
                * Math.clamp(weight, 1, totalCatchUpWeight)
                / totalCatchUpWeight);
    }

    public boolean isFileCopyThrottled() {
        return fileCopyResumeMillis > nowMillis;
    }

    public void chargeFileCopyBytes(int byteCount) {
        fileCopyResumeMillis = Math.max(fileCopyResumeMillis, (double) (nowMillis - FILE_COPY_BURST_MILLIS))
                + 1000.0 * byteCount / config.limits().fileCopyBytesPerSecond();
    }
}
