package io.seqstore.simulator;

import io.seqstore.simulator.cluster.ControllerGroup;
import io.seqstore.simulator.cluster.ControllerMachine;
import io.seqstore.simulator.cluster.Scheduler;
import io.seqstore.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Injects faults into replicated controllers. At most a minority of their disks is replaced at one time. */
final class ControllerFaults {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final ControllerGroup group;
    private final List<ControllerMachine> machines;
    private final Consumer<Runnable> undoScheduler;
    private final List<Kind> enabledKinds = new ArrayList<>();

    private enum Kind {
        KILL,
        ADDRESS_REUSE,
        GRACEFUL_STOP,
        POWER_LOSS,
        POWER_LOSS_EVERYWHERE,
        PAUSE,
        STALLED_THREAD,
        ISOLATION,
        ONE_WAY_PARTITION,
        EMPTY_DISK,
        OLD_DISK,
        DISK_ERROR,
        VOTER_CHANGE
    }

    ControllerFaults(SimulatedCluster cluster, ControllerGroup group, Consumer<Runnable> undoScheduler) {
        this.cluster = cluster;
        this.group = group;
        this.undoScheduler = undoScheduler;
        scheduler = cluster.getScheduler();
        machines = group.beginFaults();
        machines.forEach(ControllerMachine::saveDiskImage);
        for (int remaining = scheduler.getRandom().nextInt(1, 5); remaining > 0; remaining--) {
            enabledKinds.add(scheduler.drawElement(List.of(Kind.values())));
        }
    }

    void injectFault() {
        ControllerMachine leader = group.findLeader();
        ControllerMachine machine =
                leader != null && scheduler.drawBoolean(0.6) ? leader : scheduler.drawElement(machines);
        if (!machine.isRunning()) {
            machine.startProcess();
            return;
        }
        Kind kind = scheduler.drawElement(enabledKinds);
        scheduler.traceEvent("fault", kind, machine.getName());
        switch (kind) {
            case KILL -> stopAndRestart(machine, machine::killProcess);
            case ADDRESS_REUSE -> {
                stopAndRestart(machine, machine::killProcess);
                cluster.getNetwork()
                        .reassignAddress(
                                machine.getName(),
                                scheduler.drawElement(machines).getName());
            }
            case GRACEFUL_STOP -> machine.stopGracefully(machine::startProcess);
            case POWER_LOSS -> stopAndRestart(machine, machine::cutPower);
            case POWER_LOSS_EVERYWHERE -> machines.forEach(each -> stopAndRestart(each, each::cutPower));
            case PAUSE -> {
                machine.setPaused(true);
                undoScheduler.accept(() -> machine.setPaused(false));
            }
            case STALLED_THREAD ->
                machine.stallRandomThread(scheduler.getRandom().nextLong(3_000));
            case ISOLATION -> {
                List<Runnable> repairs = new ArrayList<>();
                for (ControllerMachine peer : machines) {
                    if (!peer.equals(machine)) {
                        repairs.add(cluster.getNetwork().blockLink(machine.getName(), peer.getName()));
                        repairs.add(cluster.getNetwork().blockLink(peer.getName(), machine.getName()));
                    }
                }
                undoScheduler.accept(() -> repairs.forEach(Runnable::run));
            }
            case ONE_WAY_PARTITION -> {
                String peer = scheduler.drawBoolean(0.5)
                        ? scheduler.drawElement(machines).getName()
                        : scheduler.drawElement(cluster.getNodes()).getName();
                undoScheduler.accept(
                        scheduler.drawBoolean(0.5)
                                ? cluster.getNetwork().blockLink(machine.getName(), peer)
                                : cluster.getNetwork().blockLink(peer, machine.getName()));
            }
            case EMPTY_DISK, OLD_DISK -> replaceDisk(machine, kind == Kind.OLD_DISK);
            case VOTER_CHANGE -> group.changeVoters(machine, scheduler.drawBoolean(0.5));
            case DISK_ERROR -> machine.failFileOperation(scheduler.getRandom().nextInt(10));
        }
    }

    private void replaceDisk(ControllerMachine machine, boolean fromImage) {
        if (group.toleratesDiskLoss(machine)) {
            if (scheduler.drawBoolean(0.5)) {
                machine.cutPower();
            }
            stopAndRestart(machine, () -> machine.replaceDisk(fromImage));
        }
        scheduler.drawElement(machines).saveDiskImage();
    }

    private void stopAndRestart(ControllerMachine machine, Runnable stop) {
        stop.run();
        undoScheduler.accept(machine::startProcess);
    }
}
