package io.seqstore.simulator.cluster;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;

import io.seqstore.common.NodeAddress;
import io.seqstore.controller.protocol.ControllerMembership;
import io.seqstore.controller.raft.Raft;
import io.seqstore.controller.server.ControllerCore;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.CommandResult;
import io.seqstore.simulator.check.Coverage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Production controllers on the production Raft log, each on a machine of its own. */
public final class ControllerGroup extends SimulatedController {
    private static final long VOTER_CHANGE_RETRY_MILLIS = 300;

    private final List<ControllerMachine> machines = new ArrayList<>();
    /** The voters once the operator's last change is complete. */
    private final List<ControllerMachine> voters = new ArrayList<>();

    private List<NodeAddress> configuredAddresses;
    private boolean changingVoters;
    private boolean healthy = true;

    ControllerGroup(SimulatedCluster cluster, ControllerSpec spec) {
        super(cluster, spec);
        for (int number = 1; number <= spec.voterCount(); number++) {
            machines.add(new ControllerMachine(cluster, spec, ADDRESS + "-" + number));
        }
        voters.addAll(machines);
        configuredAddresses = listVoterAddresses();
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
    public List<ControllerMachine> getMachines() {
        return machines;
    }

    @Override
    List<NodeAddress> getAddresses() {
        return configuredAddresses;
    }

    /** Returns whether the cluster must survive if {@code machine} loses its disk now. */
    public boolean toleratesDiskLoss(ControllerMachine machine) {
        long replacedCount = voters.stream()
                .filter(voter -> voter.equals(machine) || voter.isDiskReplaced())
                .count();
        return !changingVoters && voters.contains(machine) && replacedCount <= (voters.size() - 1) / 2;
    }

    /** Follows docs/cluster.md to add a new machine or remove {@code machine}, unless another change is under way. */
    public void changeVoters(ControllerMachine machine, boolean adding) {
        if (changingVoters || voters.stream().anyMatch(ControllerMachine::isDiskReplaced)) {
            return;
        }
        if (adding) {
            var added = new ControllerMachine(cluster, spec, ADDRESS + "-" + (machines.size() + 1));
            added.getInstalledRelease().setRelease(InstalledRelease.NEXT);
            added.replaceDisk(false);
            machines.add(added);
            voters.add(added);
            added.startProcess();
            repeatVoterChange(SimulatedPorts.createAddress(added.getName()), null);
        } else if (voters.size() > 1 && machines.indexOf(machine) < spec.voterCount() && voters.remove(machine)) {
            // Only an initial voter is removed, because a repeated request to add another one may still be under way.
            repeatVoterChange(null, machine.getName());
        }
    }

    /** Sends the request through random nodes, and updates the configuration once one has succeeded. */
    private void repeatVoterChange(@Nullable NodeAddress added, @Nullable String removedName) {
        changingVoters = true;
        CompletableFuture<ControllerMembership> result = new CompletableFuture<>();
        result.thenAccept(membership -> scheduler.runCheck(() -> {
            changingVoters = false;
            configuredAddresses = listVoterAddresses();
            checkRule(
                    membership.voters().equals(configuredAddresses),
                    "a change has other voters than requested",
                    membership);
            cluster.getCoverage().countState(added == null ? Coverage.State.VOTER_REMOVED : Coverage.State.VOTER_ADDED);
        }));
        scheduler.scheduleRepeatedly(VOTER_CHANGE_RETRY_MILLIS, () -> {
            ControllerMachine sender = scheduler.drawElement(machines);
            if (!result.isDone() && sender.isRunning()) {
                sender.getClient().changeVoters(added, removedName).thenAccept(result::complete);
            }
            return !result.isDone();
        });
    }

    private List<NodeAddress> listVoterAddresses() {
        return voters.stream()
                .map(ControllerMachine::getName)
                .sorted()
                .map(SimulatedPorts::createAddress)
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
        cluster.runUntil("the voters have changed", () -> !changingVoters);
        healthy = true;
        commitCommand(new Command.Tick());
        long index = getLog().getLastIndex();
        cluster.runUntil(
                "every controller has caught up",
                () -> voters.stream()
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
