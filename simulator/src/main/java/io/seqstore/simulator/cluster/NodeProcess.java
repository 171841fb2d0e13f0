package io.seqstore.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.Endpoint;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.controller.state.Command;
import io.seqstore.replication.ShardHost;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.port.DetachedCopy;
import io.seqstore.replication.port.HostConfig;
import io.seqstore.simulator.check.CheckedStore;
import io.seqstore.simulator.check.InvariantViolation;
import io.seqstore.storage.NodeStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a node: the production shard host on the production storage, driven by simulated events. */
public final class NodeProcess {
    private static final long TICK_MILLIS = 50;
    private static final long MAINTENANCE_MILLIS = 300;
    private static final Endpoint UNUSED_ENDPOINT = new Endpoint("simulated.invalid", 1);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedNode node;
    private final NodeStorage storage;
    private final ProcessPorts ports;
    private final String diskId;
    private final List<Step> deferredSteps = new ArrayList<>();
    private @Nullable ShardHost host;
    private long incarnation;
    private ClusterMetadata metadata = ClusterMetadata.EMPTY;
    private long reportedPosition;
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

    NodeProcess(SimulatedCluster cluster, SimulatedNode node, NodeStorage storage, String diskId) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.node = node;
        this.storage = storage;
        this.diskId = diskId;
        ports = new ProcessPorts(cluster, node, this, storage);
        reportedPosition = storage.getDurablePosition();
        storage.setFailureListener((shardId, cause) ->
                scheduler.scheduleEvent(1, () -> runOnHost(target -> target.failCopy(shardId, cause))));
        long processId = scheduler.getRandom().nextLong();
        scheduler.scheduleEvent(0, () -> registerNode(processId));
        repeatWhileRunning(TICK_MILLIS, () -> requireNonNull(host).tick());
        repeatWhileRunning(MAINTENANCE_MILLIS, () -> {
            ports.resendControllerRequests(metadata);
            storage.runMaintenance(node.getWallClockMillis());
        });
    }

    public boolean isPaused() {
        return paused;
    }

    /** Stops or continues the process, as SIGSTOP and SIGCONT do. */
    public void setPaused(boolean newPaused) {
        paused = newPaused;
        if (!paused) {
            deferredSteps.forEach(
                    step -> scheduler.scheduleEvent(scheduler.getRandom().nextInt(3), () -> runStep(step)));
            deferredSteps.clear();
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
    }

    public long getMetadataVersion() {
        return metadata.getVersion();
    }

    public @Nullable CopyStatus findStatus(ShardId shardId) {
        return host == null ? null : host.getStatus(shardId);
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

    long getDurablePosition() {
        return storage.getDurablePosition();
    }

    public void expectFailures() {
        failuresExpected = true;
    }

    void receiveMetadata(ClusterMetadata received) {
        runOnHost(target -> {
            metadata = received.getVersion() > metadata.getVersion() ? received : metadata;
            target.applyMetadata(received);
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
        if (paused) {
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
            if (!paused) {
                runStep(step);
            }
            return isRunning();
        });
    }

    private void registerNode(long processId) {
        if (!isRunning() || host != null) {
            return;
        }
        String name = node.getName();
        SimulatedController controller = cluster.getController();
        NodeMetadata previous = controller.getMetadata().findNode(name);
        Command command = new Command.RegisterNode(
                new NodeDescriptor(name, name, name, UNUSED_ENDPOINT, UNUSED_ENDPOINT, false, true),
                previous == null ? 0 : previous.incarnation(),
                processId,
                diskId,
                node.getDiskIncarnation(),
                reportedPosition);
        Command finalPosition = node.findMemoryRecord();
        cluster.getNetwork().sendMessage(name, SimulatedController.ADDRESS, () -> {
            if (finalPosition != null) {
                controller.submitCommand(finalPosition);
            }
            controller.commitCommand(command).ifPresent(registeredIncarnation -> {
                ClusterMetadata current = controller.getMetadata();
                cluster.getNetwork()
                        .sendMessage(
                                SimulatedController.ADDRESS, name, () -> startHost(registeredIncarnation, current));
            });
        });
        scheduler.scheduleEvent(MAINTENANCE_MILLIS, () -> registerNode(processId));
    }

    private void startHost(long registeredIncarnation, ClusterMetadata current) {
        if (host == null && isRunning()) {
            incarnation = registeredIncarnation;
            node.setDiskIncarnation(registeredIncarnation);
            recordPositionInMemory();
            host = new ShardHost(
                    new HostConfig(
                            node.getName(),
                            incarnation,
                            _ -> true,
                            cluster.getSpec().limits()),
                    ports.toHostPorts());
            receiveMetadata(current);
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
        long syncMillis = (long) node.getSyncMillis() + scheduler.getRandom().nextInt(3);
        scheduler.scheduleEvent(
                syncMillis,
                () -> runStep(() -> {
                    syncScheduled = false;
                    target.onLogSynced(syncMillis);
                    long position = storage.commitLog();
                    reportedPosition = position;
                    recordPositionInMemory();
                    scheduler.scheduleEvent(
                            scheduler.getRandom().nextInt(2), () -> runStep(() -> target.onLogDurable(position)));
                }));
    }
}
