package io.seqstore.simulator.cluster;

import io.seqstore.common.NodeAddress;
import io.seqstore.controller.raft.Raft;
import io.seqstore.controller.server.ControllerCore;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.CommandResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Production controllers on the production Raft log, each on a machine of its own. */
public final class ControllerGroup extends SimulatedController {
    private final List<ControllerMachine> machines = new ArrayList<>();
    private boolean healthy = true;

    ControllerGroup(SimulatedCluster cluster, ControllerSpec spec) {
        super(cluster, spec);
        for (int number = 1; number <= spec.voterCount(); number++) {
            machines.add(new ControllerMachine(cluster, spec, ADDRESS + "-" + number));
        }
    }

    /** Returns the machines for faults. Until {@link #repairControllers}, no command waits for its commit. */
    public List<ControllerMachine> beginFaults() {
        healthy = false;
        return machines;
    }

    /** Returns the running controller with the highest term that considers itself the leader. */
    public @Nullable ControllerMachine findLeader() {
        return machines.stream()
                .filter(machine -> machine.getLeaderTerm() > 0)
                .max(Comparator.comparingLong(ControllerMachine::getLeaderTerm))
                .orElse(null);
    }

    @Override
    void startControllers() {
        machines.forEach(ControllerMachine::startProcess);
    }

    @Override
    List<NodeAddress> getAddresses() {
        return machines.stream()
                .map(machine -> SimulatedPorts.createAddress(machine.getName()))
                .toList();
    }

    @Override
    @Nullable
    ControllerCore findLeaderCore() {
        ControllerMachine leader = findLeader();
        return leader == null ? null : leader.getCore();
    }

    @Override
    public boolean hasQuorum() {
        return healthy;
    }

    @Override
    public void setQuorum(boolean available) {
        healthy &= available;
        machines.subList(machines.size() / 2, machines.size())
                .forEach(available ? ControllerMachine::startProcess : ControllerMachine::killProcess);
    }

    /** The network and the faults decide how long a commit takes. */
    @Override
    public void setBatchMillis(long millis) {}

    @Override
    public void setClockOffsetMillis(long millis) {
        scheduler.drawElement(machines).setClockOffsetMillis(millis);
    }

    @Override
    public void repairControllers() {
        machines.forEach(ControllerMachine::repairMachine);
        healthy = true;
        commitCommand(new Command.Tick());
        long index = getLog().getLastIndex();
        cluster.runUntil(
                "every controller has caught up",
                () -> machines.stream()
                        .allMatch(machine -> machine.getCore().getAppliedState().raftIndex() >= index));
    }

    @Override
    public void submitCommand(Command command) {
        // A commit that waits runs other events, which the caller does not expect.
        scheduler.scheduleEvent(0, () -> commitCommand(command));
    }

    @Override
    public OptionalLong commitCommand(Command command) {
        scheduler.traceEvent(ADDRESS, command);
        notifyFailureDetector(command);
        if (!healthy) {
            sendToLeader(command);
            return OptionalLong.empty();
        }
        List<CommandResult> results = new ArrayList<>();
        cluster.runUntil("the controllers commit a command", () -> {
            CompletableFuture<CommandResult> attempt = sendToLeader(command);
            attempt.thenAccept(results::add);
            scheduler.runUntil(() -> !results.isEmpty(), attempt.isDone() ? 20 : 500);
            return !results.isEmpty();
        });
        return results.getFirst().failure() == null
                ? OptionalLong.of(results.getFirst().value())
                : OptionalLong.empty();
    }

    private CompletableFuture<CommandResult> sendToLeader(Command command) {
        ControllerMachine leader = findLeader();
        return leader == null
                ? CompletableFuture.failedFuture(Raft.createUnavailableError(ADDRESS, "there is no leader"))
                : leader.submitCommand(command);
    }
}
