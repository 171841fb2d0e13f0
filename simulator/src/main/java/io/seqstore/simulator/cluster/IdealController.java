package io.seqstore.simulator.cluster;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.server.ControllerCore;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.CommandResult;
import io.seqstore.controller.state.Planner;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One production controller on an {@link IdealRaft}. The commands of faults and scripts are planned beside it and commit
 * at once, which supersedes any entry that it has in flight.
 */
final class IdealController extends SimulatedController {
    private final Planner planner = new Planner(PlacementRule.DEFAULT);
    private final List<Command> queuedCommands = new ArrayList<>();
    private final SimulatedPorts ports;
    private final ControllerCore core;
    private final IdealRaft raft;
    private long clockOffsetMillis;

    IdealController(SimulatedCluster cluster, ControllerSpec spec) {
        super(cluster, spec);
        ports = new SimulatedPorts(
                cluster,
                ADDRESS,
                InstalledRelease.NEXT,
                new MemoryDisk(),
                () -> scheduler.getWallClockMillis() + clockOffsetMillis,
                () -> {});
        core = new ControllerCore(
                spec.createOptions(PlacementRule.DEFAULT),
                ports,
                stateMachine -> new IdealRaft(scheduler, getLog(), stateMachine));
        raft = (IdealRaft) core.getRaft();
    }

    @Override
    void startControllers() {
        try {
            core.start(ClusterWitness.NONE);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public List<ControllerMachine> getMachines() {
        return List.of();
    }

    @Override
    List<NodeAddress> getAddresses() {
        return raft.getVoters();
    }

    @Override
    @Nullable
    ControllerCore findLeaderCore() {
        return hasQuorum() ? core : null;
    }

    @Override
    public boolean hasQuorum() {
        return raft.hasLeader();
    }

    @Override
    public void setQuorum(boolean available) {
        raft.setQuorum(available);
    }

    @Override
    public void setBatchMillis(long millis) {
        raft.setMaxCommitMillis(millis);
    }

    @Override
    public void setClockOffsetMillis(long millis) {
        clockOffsetMillis = millis;
    }

    @Override
    public void repairControllers() {
        setQuorum(true);
        setBatchMillis(0);
    }

    @Override
    public void submitCommand(Command command) {
        if (raft.getMaxCommitMillis() == 0) {
            commitCommand(command);
            return;
        }
        queuedCommands.add(command);
        if (queuedCommands.size() == 1) {
            scheduler.scheduleEvent(
                    scheduler.drawMillis(raft.getMaxCommitMillis()), () -> commitCommand(new Command.Tick()));
        }
    }

    @Override
    public OptionalLong commitCommand(Command command) {
        queuedCommands.add(command);
        List<Command> commands = List.copyOf(queuedCommands);
        queuedCommands.clear();
        if (!hasQuorum()) {
            return OptionalLong.empty();
        }
        scheduler.traceEvent(ADDRESS, commands);
        Planner.Plan plan = planner.planChange(getLog().getState(), ports.getWallClockMillis(), commands);
        raft.commitEntry(plan.change().writeTo(new WireWriter()).toByteArray());
        commands.forEach(this::notifyFailureDetector);
        CommandResult result = plan.results().getLast();
        return result.failure() == null ? OptionalLong.of(result.value()) : OptionalLong.empty();
    }
}
