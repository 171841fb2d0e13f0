package io.seqstore.simulator;

import io.seqstore.common.Release;
import io.seqstore.controller.state.Command;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.cluster.InstalledRelease;
import io.seqstore.simulator.cluster.Scheduler;
import io.seqstore.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;

/** A careless operator, who upgrades and rolls back machines in any order, and finalizes at any time. */
final class UpgradeFaults {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final List<Machine> machines = new ArrayList<>();
    private final boolean finalizing;

    private record Machine(InstalledRelease installed, Runnable kill, Runnable start) {
        void restartOn(Release release) {
            installed.setRelease(release);
            kill.run();
            start.run();
        }

        boolean isUpgraded() {
            return installed.getRelease().equals(InstalledRelease.NEXT);
        }
    }

    UpgradeFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.getScheduler();
        finalizing = scheduler.drawBoolean(0.8);
        cluster.getNodes()
                .forEach(node ->
                        machines.add(new Machine(node.getInstalledRelease(), node::killProcess, node::startProcess)));
        cluster.getController()
                .getMachines()
                .forEach(machine -> machines.add(
                        new Machine(machine.getInstalledRelease(), machine::killProcess, machine::startProcess)));
    }

    void injectFault() {
        Machine machine = scheduler.drawElement(machines);
        if (machine.isUpgraded()) {
            cluster.getCoverage().countState(Coverage.State.RELEASE_ROLLED_BACK);
            machine.restartOn(Release.CURRENT);
        } else {
            machines.stream()
                    .filter(other -> !other.isUpgraded() && (other.equals(machine) || scheduler.drawBoolean(0.8)))
                    .forEach(other -> other.restartOn(InstalledRelease.NEXT));
        }
        if (finalizing) {
            cluster.getController()
                    .submitCommand(new Command.FinalizeFeatureLevel(InstalledRelease.NEXT.maxFeatureLevel()));
        }
    }

    /** A finalization may still be committed, so then every machine needs the next release. Otherwise they stay mixed. */
    void repairMachines() {
        machines.stream()
                .filter(machine -> finalizing && !machine.isUpgraded())
                .forEach(machine -> machine.restartOn(InstalledRelease.NEXT));
    }
}
