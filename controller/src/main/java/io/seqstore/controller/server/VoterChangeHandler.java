package io.seqstore.controller.server;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.ControllerPorts;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.protocol.ControllerMembership;
import io.seqstore.controller.raft.MemberStatus;
import io.seqstore.controller.raft.Raft;
import io.seqstore.controller.state.Command;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists, adds and removes voters on the leader, one change at a time. Confined to the event loop of its controller. */
final class VoterChangeHandler {
    /** Exceeds the fsync of a slow disk, whose controller still completes a quorum. */
    private static final long FOLLOWER_TIMEOUT_MILLIS = 2_000;

    private static final long FOLLOWER_RETRY_MILLIS = 20;

    private final ControllerCore core;
    private final ControllerPorts ports;
    private final String nodeName;
    private final EventLoop loop;
    private final Raft raft;
    private final CommandQueue commandQueue;

    private CompletableFuture<?> voterChange = CompletableFuture.completedFuture(true);
    private long voterChangeTerm;

    VoterChangeHandler(ControllerCore core, ControllerPorts ports, CommandQueue commandQueue) {
        this.core = core;
        this.ports = ports;
        this.commandQueue = commandQueue;
        nodeName = ports.getNetwork().getLocalAddress().name();
        loop = core.getEventLoop();
        raft = core.getRaft();
    }

    CompletableFuture<WireWriter> handleRequest(WireReader payload) {
        core.requireLeadership();
        String addedAddress = payload.readOptionalString();
        String removedName = payload.readOptionalString();
        EntryConditions conditions = payload.hasRemaining() ? EntryConditions.readFrom(payload) : EntryConditions.NONE;
        long requestId = payload.hasRemaining() ? payload.readLong() : 0;
        long deadlineMillis = ports.getMonotonicMillis() + FOLLOWER_TIMEOUT_MILLIS;
        return raft.fetchStatuses()
                .thenComposeAsync(
                        statuses -> {
                            MemberStatus ownStatus = statuses.get(nodeName);
                            if (ownStatus == null) {
                                throw Raft.createUnavailableError(nodeName, "its Raft status is unknown");
                            }
                            return findInactiveVoters(ownStatus, statuses, deadlineMillis);
                        },
                        loop)
                .thenComposeAsync(
                        inactiveVoters -> {
                            conditions.requireSatisfied(core.getAppliedState().metadata());
                            return changeVoters(addedAddress, removedName, requestId, inactiveVoters);
                        },
                        loop);
    }

    /** Returns the voters that do not answer, or have not reached {@code ownStatus} by {@code deadlineMillis}. */
    private CompletableFuture<List<String>> findInactiveVoters(
            MemberStatus ownStatus, Map<String, MemberStatus> statuses, long deadlineMillis) {
        List<String> names = ownStatus.latestVoters().stream()
                .map(NodeAddress::name)
                .filter(name ->
                        !statuses.containsKey(name) || !statuses.get(name).followsLeader(ownStatus))
                .toList();
        if (names.stream().noneMatch(statuses::containsKey) || deadlineMillis < 0) {
            return CompletableFuture.completedFuture(names);
        }
        // The last round starts after the deadline, also if a silent voter has delayed this one.
        long nextDeadlineMillis = ports.getMonotonicMillis() < deadlineMillis ? deadlineMillis : -1;
        return CompletableFuture.completedFuture(raft)
                .thenComposeAsync(Raft::fetchStatuses, retry -> loop.schedule(FOLLOWER_RETRY_MILLIS, retry))
                .thenComposeAsync(newStatuses -> findInactiveVoters(ownStatus, newStatuses, nextDeadlineMillis), loop);
    }

    private CompletableFuture<WireWriter> changeVoters(
            @Nullable String addedAddress, @Nullable String removedName, long requestId, List<String> inactiveVoters) {
        core.requireLeadership();
        String voterName = addedAddress == null
                ? removedName
                : NodeAddress.parse(addedAddress).name();
        List<Command.RecordVoterChange> changes = voterName == null || requestId == 0
                ? List.of()
                : List.of(new Command.RecordVoterChange(voterName, requestId));
        if (changes.stream().anyMatch(core.getAppliedState().state()::isVoterChangeSuperseded)) {
            // The retry would undo the later request, so it only reads the voters.
            return changeVoters(null, null, 0, inactiveVoters);
        }
        Map<String, NodeAddress> voters = new TreeMap<>();
        Stream.concat(raft.getVoters().stream(), Stream.ofNullable(addedAddress).map(NodeAddress::parse))
                .filter(voter -> !voter.name().equals(removedName))
                .forEach(voter -> voters.put(voter.name(), voter));
        var membership = new ControllerMembership(nodeName, List.copyOf(voters.values()), inactiveVoters);
        if (addedAddress == null && removedName == null) {
            return CompletableFuture.completedFuture(membership.encode());
        } else if (voterChangeTerm == core.getLeaderTerm() && !voterChange.isDone()) {
            // Each change names all voters, so it would undo a concurrent one.
            throw Raft.createUnavailableError(nodeName, "it is changing the voters");
        }
        int liveCount =
                membership.listActiveVoters(core.getAppliedState().metadata()).size();
        // A repeated request finds its change in the log, and must not report a refusal.
        if (liveCount <= voters.size() / 2 && !membership.voters().equals(raft.getVoters())) {
            throw StoreException.ofIllegalArgument("only " + liveCount + " of the resulting controllers "
                    + voters.keySet() + " are live and voting, which is not a majority");
        }
        // Also without a difference, since the voters may be those of an uncommitted change.
        // Raft's entries for the voters carry no id. With the id recorded first, every later leader recognizes a retry.
        voterChange = commandQueue.submitCommands(List.copyOf(changes)).thenCompose(_ -> {
            core.requireLeadership();
            return raft.setVoters(membership.voters());
        });
        voterChangeTerm = core.getLeaderTerm();
        return voterChange.thenApply(_ -> membership.encode());
    }
}
