package io.seqstore.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.ShardHost;
import io.seqstore.replication.idle.IdleShardLog;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.port.DetachedCopy;
import io.seqstore.replication.port.HostConfig;
import io.seqstore.simulator.check.CheckedStore;
import io.seqstore.simulator.check.InvariantViolation;
import io.seqstore.storage.NodeStorage;
import io.seqstore.storage.io.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One run of a node: the production shard host on the production storage, driven by simulated events. */
public final class NodeProcess {
    private static final long TICK_MILLIS = 50;
    private static final long MAINTENANCE_MILLIS = 300;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedNode node;
    private final NodeStorage storage;
    private final ProcessPorts ports;
    private final SimulatedPorts controlPorts;
    private final CheckedClient controlClient;
    private final String diskId;
    private final List<Step> deferredSteps = new ArrayList<>();
    private final List<Runnable> deferredTasks = new ArrayList<>();
    private @Nullable ShardHost host;
    private @Nullable SimulatedHealthMonitor healthMonitor;
    private long blockedUntilMillis;
    private long incarnation;
    private ClusterMetadata metadata = ClusterMetadata.EMPTY;
    private long reportedPosition;
    private long heartbeatPosition;
    private long syncCount;
    private boolean syncScheduled;
    private boolean paused;
    private boolean failuresExpected;
    private boolean corruptionReported;
    private boolean stopping;
    private boolean logFailed;

    /** One uninterrupted piece of the process's work. An {@link IOException} is a failure of the WAL. */
    interface Step {
        void run() throws IOException;
    }

    NodeProcess(SimulatedCluster cluster, SimulatedNode node, NodeStorage storage, String diskId, Disk disk)
            throws IOException {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.node = node;
        this.storage = storage;
        this.diskId = diskId;
        controlPorts = new SimulatedPorts(cluster, node.getName(), disk, node::getWallClockMillis, node::cutPower);
        controlClient = new CheckedClient(cluster, controlPorts, "data", node.getWitnessRecord());
        ports = new ProcessPorts(cluster, node, this, storage);
        reportedPosition = storage.getDurablePosition();
        heartbeatPosition = reportedPosition;
        storage.setFailureListener((shardId, cause) ->
                scheduler.scheduleEvent(1, () -> runOnHost(target -> target.failCopy(shardId, cause))));
        joinCluster();
        repeatWhileRunning(TICK_MILLIS, () -> {
            // A deadline that the host omits then fails the liveness check.
            if (ports.getMonotonicMillis() >= requireNonNull(host).getNextTickMillis()) {
                host.tick();
                if (healthMonitor != null) {
                    healthMonitor.onTick(host);
                }
            }
        });
        repeatWhileRunning(MAINTENANCE_MILLIS, () -> {
            storage.runMaintenance(node.getWallClockMillis());
        });
    }

    /** Has the process see the log position 0 from now on, as after its machine was resumed from an early snapshot. */
    public void rewindLogPosition() {
        node.setWithholdingLogPositions(true);
        heartbeatPosition = 0;
    }

    NodeStorage getStorage() {
        return storage;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Stops or continues the process, as SIGSTOP and SIGCONT do. */
    public void setPaused(boolean newPaused) {
        paused = newPaused;
        controlPorts.setPaused(paused);
        if (!paused) {
            resumeSteps();
            deferredTasks.forEach(task -> scheduler.scheduleEvent(0, () -> runOnOtherThread(task)));
            deferredTasks.clear();
        }
    }

    /** Keeps the shard thread from running for {@code durationMillis}, while heartbeats and pings continue. */
    public void blockShardThread(long durationMillis) {
        blockedUntilMillis = Math.max(blockedUntilMillis, scheduler.getNowMillis() + durationMillis);
        scheduler.scheduleEvent(durationMillis, this::resumeSteps);
    }

    private boolean isShardThreadBlocked() {
        return paused || scheduler.getNowMillis() < blockedUntilMillis;
    }

    private void resumeSteps() {
        deferredSteps.forEach(
                step -> scheduler.scheduleEvent(scheduler.getRandom().nextInt(3), () -> runStep(step)));
        deferredSteps.clear();
    }

    /** Runs {@code task} once the process is not paused. */
    void runOnOtherThread(Runnable task) {
        if (paused) {
            deferredTasks.add(task);
        } else if (isRunning()) {
            task.run();
        }
    }

    /** Returns null before the registration, and without {@link SimulatedCluster#startHealthMonitors}. */
    public @Nullable SimulatedHealthMonitor findHealthMonitor() {
        return healthMonitor;
    }

    void startHealthMonitorIfEnabled() {
        if (cluster.hasHealthMonitors() && host != null) {
            healthMonitor = new SimulatedHealthMonitor(cluster, node.getName(), this);
        }
    }

    /** Returns whether a fault was injected that may fail copies until the next restart. */
    public boolean areFailuresExpected() {
        return failuresExpected || corruptionReported || node.isMediaDamaged();
    }

    /** Returns whether the process is stopping, or a copy may have failed in a way that a primary cannot repair. */
    public boolean needsRestart() {
        return failuresExpected || stopping;
    }

    void markStopping() {
        stopping = true;
        controlClient.getClient().announceShutdown();
    }

    public long getSyncCount() {
        return syncCount;
    }

    /** Calls {@code callback} unless the controllers fail to confirm the metadata. */
    public void fetchLatestMetadata(Consumer<ClusterMetadata> callback) {
        getControlClient().fetchLatestMetadata(callback);
    }

    public long getMetadataVersion() {
        return metadata.getVersion();
    }

    public @Nullable CopyStatus findStatus(ShardId shardId) {
        return host == null ? null : host.getStatus(shardId);
    }

    IdleShardLog getIdleShardLog() {
        return ports.idleShardLog;
    }

    IdleShardLog.@Nullable Candidate registerIdleCandidate(ShardId shardId) {
        CopyStatus status = isShardThreadBlocked() ? null : findStatus(shardId);
        ShardMetadata shard = metadata.findShard(shardId);
        return status == null || shard == null ? null : ports.idleShardLog.registerCandidate(status, shard);
    }

    /** Returns the store of an open copy. */
    public @Nullable CheckedStore findStore(ShardId shardId) {
        return ports.findOpenStore(shardId);
    }

    public List<DetachedCopy> listDetachedCopies() {
        return storage.listDetachedCopies();
    }

    /** Reports a copy as corrupt, as a scrub would. */
    public void reportCorruption(ShardId shardId) {
        corruptionReported = true;
        cluster.getChecker().recordCorruptionReport(shardId, node.getName(), incarnation);
        runOnHost(target -> target.failCopy(shardId, new CorruptDataException("injected corruption")));
    }

    /** Compacts a copy as far as its retention floor allows. */
    public void compactCopy(ShardId shardId) {
        runStep(() -> ports.compactCopy(shardId));
    }

    /** Holds back the next background task until the returned action runs. */
    public Runnable holdNextTask() {
        return ports.holdNextTask();
    }

    long getIncarnation() {
        return incarnation;
    }

    /** Makes this process a defective build, which reads each response of a controller as {@code decoder} rewrites it. */
    public void setPollDecoder(UnaryOperator<byte[]> decoder) {
        controlPorts.setPollDecoder(decoder);
    }

    void reportDiskState(DiskState state) {
        controlPorts.setDiskUsedFraction(
                switch (state) {
                    case NORMAL, FAILED -> 0;
                    case ABOVE_LOW_WATERMARK -> 0.87;
                    case ABOVE_HIGH_WATERMARK, AT_FLOOD_STAGE -> 0.99;
                });
        controlClient.getClient().setFloodStage(() -> state == DiskState.AT_FLOOD_STAGE);
        controlClient.getClient().setDiskFailed(() -> state == DiskState.FAILED);
        controlClient.getClient().requestUsageReport();
    }

    SimulatedPorts getControlPorts() {
        return controlPorts;
    }

    CheckedClient getControlClient() {
        return controlClient;
    }

    long getDurablePosition() {
        return storage.getDurablePosition();
    }

    public void expectFailures() {
        failuresExpected = true;
    }

    void receiveMetadata(ClusterMetadata received) {
        runOnHost(target -> {
            if (received.getVersion() > metadata.getVersion()) {
                MetadataDelta delta = received.computeDeltaFrom(metadata);
                metadata = received;
                target.applyMetadata(received, delta);
            }
        });
    }

    public void runOnHost(Consumer<ShardHost> action) {
        ShardHost target = host;
        if (target != null) {
            runStep(() -> action.accept(target));
        }
    }

    /** Runs a step, flushes the host, and checks the invariants. */
    void runStep(Step step) {
        ShardHost target = host;
        if (!isRunning() || target == null) {
            return;
        }
        if (isShardThreadBlocked()) {
            deferredSteps.add(step);
            return;
        }
        try {
            executeStep(target, step);
        } catch (SimulatedNode.ProcessCrash _) {
            node.cutPower();
        }
    }

    private void executeStep(ShardHost target, Step step) {
        target.advanceTime();
        try {
            step.run();
        } catch (IOException failure) {
            logFailed = true;
            target.onLogFailure(failure);
        }
        // An event loop handles a varying number of events between two flushes.
        if (scheduler.drawBoolean(0.1)) {
            scheduler.scheduleEvent(scheduler.getRandom().nextInt(2), () -> runStep(() -> {}));
        } else {
            target.flush();
        }
        checkCopies(target);
        scheduleSync(target);
    }

    boolean isRunning() {
        return equals(node.findProcess());
    }

    private void repeatWhileRunning(long intervalMillis, Step step) {
        scheduler.scheduleRepeatedly(intervalMillis, () -> {
            if (!isShardThreadBlocked()) {
                runStep(step);
            }
            return isRunning();
        });
    }

    /** Like a server, it first reports where the log of the previous process ended. */
    private void joinCluster() {
        Command finalPosition = node.findMemoryRecord();
        CompletableFuture<?> reported = finalPosition == null
                ? CompletableFuture.completedFuture(true)
                : controlClient.getClient().executeCommand(finalPosition);
        reported.whenComplete((_, failure) -> {
            if (failure == null) {
                controlClient.joinCluster(
                        diskId,
                        this::readHeartbeatPosition,
                        node::beginRegistration,
                        this::startHost,
                        this::followMetadata,
                        this::restartProcess);
            } else {
                joinCluster();
            }
        });
    }

    private long readHeartbeatPosition() {
        if (!node.isWithholdingLogPositions()) {
            heartbeatPosition = reportedPosition;
        }
        return heartbeatPosition;
    }

    /** A shard host may skip versions. */
    private void followMetadata(ClusterMetadata published) {
        receiveMetadata(
                scheduler.drawBoolean(0.5)
                        ? published
                        : controlClient.getClient().getMetadata());
    }

    private void restartProcess() {
        if (isRunning()) {
            node.killProcess();
            node.startProcess();
        }
    }

    private void startHost(long registeredIncarnation) {
        if (host == null && isRunning()) {
            incarnation = registeredIncarnation;
            recordPositionInMemory();
            host = new ShardHost(
                    new HostConfig(
                            node.getName(),
                            incarnation,
                            _ -> true,
                            cluster.getSpec().limits()),
                    ports.toHostPorts());
            startHealthMonitorIfEnabled();
            receiveMetadata(controlClient.getClient().getMetadata());
        }
    }

    private void recordPositionInMemory() {
        node.setMemoryRecord(new Command.RecordFinalPosition(node.getName(), incarnation, diskId, reportedPosition));
    }

    private void checkCopies(ShardHost target) {
        for (ShardId shardId : cluster.getShardIds()) {
            CopyStatus status = target.getStatus(shardId);
            CheckedStore store = findStore(shardId);
            if (status != null && store != null) {
                store.checkStatus(status, getDurablePosition());
            } else if (status != null) {
                InvariantViolation.checkRule(
                        status.failure() == null || areFailuresExpected(),
                        "a copy failed without an injected fault",
                        node.getName(),
                        status);
            }
        }
    }

    private void scheduleSync(ShardHost target) {
        if (syncScheduled || logFailed || storage.getAppendedPosition() <= reportedPosition) {
            return;
        }
        syncScheduled = true;
        syncCount++;
        long syncMillis = (long) node.getSyncMillis() + scheduler.getRandom().nextInt(3);
        scheduler.scheduleEvent(
                syncMillis,
                () -> runStep(() -> {
                    syncScheduled = false;
                    target.onLogSynced(syncMillis, 0);
                    long position = storage.commitLog();
                    reportedPosition = position;
                    recordPositionInMemory();
                    scheduler.scheduleEvent(
                            scheduler.getRandom().nextInt(2), () -> runStep(() -> target.onLogDurable(position)));
                }));
    }
}
