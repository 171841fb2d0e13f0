package io.seqstore.simulator;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.state.Command;
import io.seqstore.simulator.cluster.ControllerGroup;
import io.seqstore.simulator.cluster.NodeProcess;
import io.seqstore.simulator.cluster.Scheduler;
import io.seqstore.simulator.cluster.SimulatedClient;
import io.seqstore.simulator.cluster.SimulatedCluster;
import io.seqstore.simulator.cluster.SimulatedController;
import io.seqstore.simulator.cluster.SimulatedNetwork;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Injects and later undoes faults. Each seed enables only some kinds, so that rare combinations of a few occur often. */
final class RandomFaults {
    /** Kinds that act on the same part of the protocol: fencing, assignment, catch-up, durability and promotion. */
    private static final List<List<Kind>> RELATED_KINDS = List.of(
            List.of(Kind.STALE_METADATA, Kind.ISOLATION, Kind.STALLED_LINK, Kind.PAUSE),
            List.of(Kind.REPLICA_COUNT_CHANGE, Kind.STALLED_CONTROLLER_LINK, Kind.STALE_METADATA, Kind.RELOCATION),
            List.of(Kind.CLOSED_CONNECTION, Kind.SLOW_TASKS, Kind.SLOW_DISK, Kind.CORRUPTION, Kind.POWER_LOSS),
            List.of(
                    Kind.OLD_DISK,
                    Kind.POWER_LOSS_EVERYWHERE,
                    Kind.CRASH_IN_FILE_OPERATION,
                    Kind.FLIPPED_BYTE,
                    Kind.DISK_ERROR),
            List.of(Kind.RECENT_DISK_IMAGE, Kind.STALLED_LINK, Kind.HANDOFF, Kind.GRACEFUL_STOP, Kind.KILL));

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedController controller;
    private final List<Kind> enabledKinds = new ArrayList<>();
    private final @Nullable ControllerFaults controllerFaults;
    private final long maxFaultMillis;
    private boolean repaired;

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
        RECENT_DISK_IMAGE,
        FLOOD_STAGE,
        SLOW_DISK,
        DISK_ERROR,
        CORRUPTION,
        FLIPPED_BYTE,
        CLOCK_JUMP,
        QUORUM_LOSS,
        HANDOFF,
        RELOCATION,
        REPLICA_COUNT_CHANGE,
        STALLED_LINK,
        STALLED_CONTROLLER_LINK,
        CLOSED_CONNECTION,
        SLOW_TASKS,
        COMPACTION,
        DRAIN,
        NODE_REMOVAL,
        FORCED_PROMOTION
    }

    RandomFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.controller = cluster.getController();
        controllerFaults = controller instanceof ControllerGroup group
                ? new ControllerFaults(cluster, group, this::scheduleUndo)
                : null;
        maxFaultMillis = scheduler.drawElement(List.of(200, 1_000, 6_000));
        enabledKinds.add(
                scheduler.drawElement(List.of(Kind.KILL, Kind.FALSE_SUSPICION, Kind.STALE_METADATA, Kind.HANDOFF)));
        List<Kind> relatedKinds = scheduler.drawElement(RELATED_KINDS);
        double relatedProbability = scheduler.drawElement(List.of(0.0, 0.8));
        for (int remaining = scheduler.getRandom().nextInt(2, 9); remaining > 0; remaining--) {
            enabledKinds.add(scheduler.drawElement(
                    scheduler.drawBoolean(relatedProbability) ? relatedKinds : List.of(Kind.values())));
        }
    }

    /** Ends all faults and starts every node. A process that an injected error may have damaged is restarted. */
    void repairCluster() {
        repaired = true;
        cluster.getNetwork().setConditions(SimulatedNetwork.Conditions.RELIABLE);
        cluster.getNetwork().unblockAllLinks();
        controller.repairControllers();
        cluster.setReplicaCount(cluster.getSpec().replicaCount());
        for (SimulatedNode node : cluster.getNodes()) {
            controller.commitCommand(new Command.SetDraining(node.getName(), false));
            node.setDiskState(DiskState.NORMAL);
            node.repairDisk();
            if (node.isMediaDamaged()) {
                node.eraseDisk();
            }
            NodeProcess process = node.findProcess();
            if (process != null && process.needsRestart()) {
                node.killProcess();
            }
            node.startProcess();
            node.getProcess().setPaused(false);
        }
    }

    /** Injects one of the enabled faults, or starts {@code node} if it is not running. */
    void injectFault(ShardId shardId, SimulatedNode node) {
        if (repaired || !cluster.hasIndex()) {
            return;
        }
        if (controllerFaults != null && scheduler.drawBoolean(0.4)) {
            controllerFaults.injectFault();
            return;
        }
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
                boolean positionRecorded = scheduler.drawBoolean(0.5);
                stopAndRestart(node, () -> node.restoreDiskImage(positionRecorded));
                cluster.getNodes().forEach(SimulatedNode::saveDiskImage);
            }
            case RECENT_DISK_IMAGE -> {
                Runnable restoreImage = node.captureDiskImage();
                scheduleUndo(() -> restartFromImage(node, restoreImage));
            }
            case FLOOD_STAGE -> {
                node.setDiskState(DiskState.AT_FLOOD_STAGE);
                scheduleUndo(() -> node.setDiskState(DiskState.NORMAL));
            }
            case SLOW_DISK -> {
                node.setSyncMillis(scheduler.drawElement(List.of(30, 300, 2_500)));
                scheduleUndo(() -> node.setSyncMillis(1));
            }
            case DISK_ERROR -> node.failFileOperation(scheduler.getRandom().nextInt(20));
            case CORRUPTION -> process.reportCorruption(shardId);
            case FLIPPED_BYTE -> {
                node.flipRandomByte("");
                if (scheduler.drawBoolean(0.6)) {
                    stopAndRestart(node, scheduler.drawBoolean(0.5) ? node::killProcess : node::cutPower);
                }
            }
            case CLOCK_JUMP -> {
                node.setClockOffsetMillis(scheduler.getRandom().nextLong(-3_600_000, 3_600_000));
                controller.setClockOffsetMillis(scheduler.getRandom().nextLong(-3_600_000, 3_600_000));
            }
            case QUORUM_LOSS -> {
                controller.setQuorum(false);
                scheduleUndo(() -> controller.setQuorum(true));
            }
            case REPLICA_COUNT_CHANGE -> {
                cluster.setReplicaCount(scheduler.getRandom().nextInt(4));
                scheduleUndo(() -> cluster.setReplicaCount(cluster.getSpec().replicaCount()));
            }
            case STALLED_LINK ->
                stallOneWay(
                        name,
                        scheduler.drawBoolean(0.3)
                                ? SimulatedClient.ADDRESS
                                : drawNode().getName());
            case STALLED_CONTROLLER_LINK -> stallOneWay(name, SimulatedController.ADDRESS);
            case CLOSED_CONNECTION -> cluster.getNodes().forEach(peer -> peer.closeConnection(name));
            case SLOW_TASKS -> {
                node.setTaskDelayMillis(2_000);
                scheduleUndo(() -> node.setTaskDelayMillis(0));
            }
            case COMPACTION -> process.compactCopy(shardId);
            case DRAIN -> {
                controller.submitCommand(new Command.SetDraining(name, true));
                controller.submitCommand(
                        new Command.MoveCopy(shardId, name, drawNode().getName()));
                scheduleUndo(() -> controller.submitCommand(new Command.SetDraining(name, false)));
            }
            case NODE_REMOVAL -> {
                stopAsOperator(node);
                cluster.removeNode(name);
            }
            case FORCED_PROMOTION -> {
                ShardMetadata shard = cluster.getShard(shardId);
                // A command that commits later could find the stopped nodes running again.
                if (controller.hasQuorum() && shard.findInSyncCopy(name) == null && shard.primaryTerm() > 0) {
                    shard.inSyncCopies().forEach(member -> stopAsOperator(cluster.getNode(member.nodeName())));
                    cluster.forcePromotion(shardId, name);
                }
            }
            case HANDOFF ->
                controller.submitCommand(
                        new Command.MovePrimary(shardId, drawNode().getName()));
            case RELOCATION ->
                controller.submitCommand(
                        new Command.MoveCopy(shardId, name, drawNode().getName()));
        }
    }

    /** The restored node starts first, and each other node is killed, loses power or keeps running. */
    private void restartFromImage(SimulatedNode restored, Runnable restoreImage) {
        double stopProbability = scheduler.drawElement(List.of(0.5, 1.0, 1.0));
        double rebootProbability = scheduler.drawElement(List.of(0.5, 1.0, 1.0));
        for (SimulatedNode node : cluster.getNodes()) {
            if (scheduler.drawBoolean(stopProbability)) {
                stopAndRestart(node, scheduler.drawBoolean(rebootProbability) ? node::cutPower : node::killProcess);
            }
        }
        restoreImage.run();
        restored.startProcess();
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

    private void stopAsOperator(SimulatedNode node) {
        stopAndRestart(node, node::killProcess);
        controller.setNodeState(node.getName(), NodeState.ABSENT);
    }

    private void stallOneWay(String left, String right) {
        boolean forward = scheduler.drawBoolean(0.5);
        cluster.getNetwork().stallLink(forward ? left : right, forward ? right : left, drawFaultMillis());
    }

    private void scheduleUndo(Runnable undo) {
        scheduler.scheduleEvent(drawFaultMillis(), () -> {
            if (!repaired) {
                undo.run();
            }
        });
    }

    private long drawFaultMillis() {
        return Math.max(scheduler.drawMillis(maxFaultMillis), scheduler.drawMillis(maxFaultMillis));
    }
}
