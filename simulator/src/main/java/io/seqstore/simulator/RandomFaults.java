package io.seqstore.simulator;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.controller.state.Command;
import io.seqstore.simulator.cluster.NodeProcess;
import io.seqstore.simulator.cluster.Scheduler;
import io.seqstore.simulator.cluster.SimulatedCluster;
import io.seqstore.simulator.cluster.SimulatedController;
import io.seqstore.simulator.cluster.SimulatedNetwork;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Injects faults while requests are in flight, and again shortly after promotions and admissions. Each seed enables
 * only some kinds, so that rare combinations of a few kinds occur often.
 */
final class RandomFaults {
    private static final long MAX_FAULT_MILLIS = 6_000;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedController controller;
    private final RandomWorkload workload;
    private final List<Kind> enabledKinds = new ArrayList<>();
    private int remainingFaultCount;

    private enum Kind {
        KILL,
        POWER_LOSS,
        POWER_LOSS_EVERYWHERE,
        CRASH_IN_FILE_OPERATION,
        GRACEFUL_STOP,
        PAUSE,
        ISOLATION,
        ONE_WAY_PARTITION,
        STALE_METADATA,
        FALSE_SUSPICION,
        EMPTY_DISK,
        OLD_DISK,
        SLOW_DISK,
        DISK_ERROR,
        CORRUPTION,
        FLIPPED_BYTE,
        CLOCK_JUMP,
        QUORUM_LOSS,
        HANDOFF,
        RELOCATION,
        REPLICA_COUNT_CHANGE
    }

    RandomFaults(SimulatedCluster cluster, RandomWorkload workload, int faultCount) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.controller = cluster.getController();
        this.workload = workload;
        remainingFaultCount = faultCount;
        enabledKinds.add(scheduler.drawElement(List.of(Kind.KILL, Kind.FALSE_SUSPICION, Kind.STALE_METADATA)));
        for (int remaining = scheduler.getRandom().nextInt(1, 7); remaining > 0; remaining--) {
            enabledKinds.add(scheduler.drawElement(List.of(Kind.values())));
        }
        double followUpProbability = scheduler.drawElement(List.of(0.0, 0.2, 0.5));
        controller.addShardListener((previous, shard) -> {
            if (shard.inSyncVersion() != previous.inSyncVersion() && scheduler.drawBoolean(followUpProbability)) {
                scheduleFault(shard.shardId());
            }
        });
    }

    boolean hasRemainingFaults() {
        return remainingFaultCount > 0;
    }

    /** Schedules a burst of requests with a fault in its midst. */
    void scheduleFault(ShardId shardId) {
        if (hasRemainingFaults()) {
            remainingFaultCount--;
            int spanMillis = scheduler.drawElement(List.of(4, 15, 60));
            workload.scheduleBurst(shardId, spanMillis);
            scheduler.scheduleEvent(scheduler.getRandom().nextInt(spanMillis + 10), () -> injectFault(shardId));
        }
    }

    /** Ends all faults and starts every node. A process that an injected error may have damaged is restarted. */
    void repairCluster() {
        cluster.getNetwork().setConditions(SimulatedNetwork.Conditions.RELIABLE);
        cluster.getNetwork().unblockAllLinks();
        controller.setQuorum(true);
        setReplicaCount(cluster.getSpec().replicaCount());
        for (SimulatedNode node : cluster.getNodes()) {
            node.repairDisk();
            if (node.isMediaDamaged()) {
                node.eraseDisk();
            }
            NodeProcess process = node.findProcess();
            if (process != null && process.areFailuresExpected()) {
                node.killProcess();
            }
            node.startProcess();
            node.getProcess().setPaused(false);
        }
    }

    private void injectFault(ShardId shardId) {
        String primaryNode = cluster.getShard(shardId).primaryNode();
        SimulatedNode node =
                primaryNode != null && scheduler.drawBoolean(0.5) ? cluster.getNode(primaryNode) : drawNode();
        String name = node.getName();
        NodeProcess process = node.findProcess();
        if (process == null) {
            node.startProcess();
            return;
        }
        Kind kind = scheduler.drawElement(enabledKinds);
        scheduler.traceEvent("fault", kind, name);
        switch (kind) {
            case KILL -> stopAndRestart(node, node::killProcess);
            case POWER_LOSS -> stopAndRestart(node, node::cutPower);
            case POWER_LOSS_EVERYWHERE -> cluster.getNodes().forEach(each -> stopAndRestart(each, each::cutPower));
            case CRASH_IN_FILE_OPERATION ->
                stopAndRestart(node, () -> {
                    node.crashAfterFileOperations(scheduler.getRandom().nextInt(20));
                    if (scheduler.drawBoolean(0.3)) {
                        node.killProcess();
                    } else {
                        process.compactCopy(shardId);
                    }
                });
            case GRACEFUL_STOP -> stopAndRestart(node, node::stopGracefully);
            case PAUSE -> {
                process.setPaused(true);
                scheduleUndo(() -> process.setPaused(false));
                suspectSometimes(name);
            }
            case ISOLATION -> {
                cluster.getNodes().forEach(peer -> blockBothWays(name, peer.getName()));
                blockBothWays(name, SimulatedController.ADDRESS);
                suspectSometimes(name);
            }
            case ONE_WAY_PARTITION -> {
                String peer = scheduler.drawBoolean(0.3)
                        ? SimulatedController.ADDRESS
                        : drawNode().getName();
                scheduleUndo(
                        scheduler.drawBoolean(0.5)
                                ? cluster.getNetwork().blockLink(name, peer)
                                : cluster.getNetwork().blockLink(peer, name));
            }
            case STALE_METADATA -> {
                blockBothWays(name, SimulatedController.ADDRESS);
                controller.setNodeState(name, NodeState.ABSENT);
            }
            case FALSE_SUSPICION -> controller.setNodeState(name, NodeState.ABSENT);
            case EMPTY_DISK -> stopAndRestart(node, node::eraseDisk);
            case OLD_DISK -> {
                // An image that the controller cannot detect is a documented limit.
                if (controller.hasQuorum()) {
                    stopAndRestart(node, () -> node.restoreDiskImage(true));
                }
                drawNode().saveDiskImage();
            }
            case SLOW_DISK -> {
                node.setSyncMillis(scheduler.drawElement(List.of(30, 300, 2_500)));
                scheduleUndo(() -> node.setSyncMillis(1));
            }
            case DISK_ERROR -> node.failFileOperation(scheduler.getRandom().nextInt(20));
            case CORRUPTION -> process.reportCorruption(shardId);
            case FLIPPED_BYTE -> {
                node.flipRandomByte("");
                if (scheduler.drawBoolean(0.5)) {
                    stopAndRestart(node, node::killProcess);
                }
            }
            case CLOCK_JUMP -> node.setClockOffsetMillis(scheduler.getRandom().nextLong(-3_600_000, 3_600_000));
            case QUORUM_LOSS -> {
                controller.setQuorum(false);
                controller.restoreFromSnapshot();
                scheduleUndo(() -> controller.setQuorum(true));
            }
            case REPLICA_COUNT_CHANGE -> {
                setReplicaCount(scheduler.getRandom().nextInt(4));
                scheduleUndo(() -> setReplicaCount(cluster.getSpec().replicaCount()));
            }
            case HANDOFF ->
                controller.commitCommand(
                        new Command.MovePrimary(shardId, drawNode().getName()));
            case RELOCATION ->
                controller.commitCommand(
                        new Command.MoveCopy(shardId, name, drawNode().getName()));
        }
    }

    private void setReplicaCount(int replicaCount) {
        MetadataChange change = new MetadataChange.UpdateSettings(
                cluster.getShardIds().getFirst().indexId(),
                Map.of(IndexSettings.NUMBER_OF_REPLICAS.key(), String.valueOf(replicaCount)),
                List.of());
        controller.commitCommand(new Command.Transaction(scheduler.getRandom().nextLong(), List.of(change)));
    }

    private SimulatedNode drawNode() {
        return scheduler.drawElement(cluster.getNodes());
    }

    /** Shortens failure detection, so that the failover happens while the fault lasts. */
    private void suspectSometimes(String nodeName) {
        if (scheduler.drawBoolean(0.6)) {
            controller.setNodeState(nodeName, NodeState.ABSENT);
        }
    }

    private void stopAndRestart(SimulatedNode node, Runnable stop) {
        stop.run();
        scheduleUndo(node::startProcess);
    }

    private void blockBothWays(String left, String right) {
        scheduleUndo(cluster.getNetwork().blockLink(left, right));
        scheduleUndo(cluster.getNetwork().blockLink(right, left));
    }

    private void scheduleUndo(Runnable undo) {
        scheduler.scheduleEvent(
                Math.max(scheduler.drawMillis(MAX_FAULT_MILLIS), scheduler.drawMillis(MAX_FAULT_MILLIS)), undo);
    }
}
