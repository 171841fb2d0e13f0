package io.seqstore.controller.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.microraft.MembershipChangeMode;
import io.microraft.Ordered;
import io.microraft.RaftNode;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Implements {@link Raft} with MicroRaft. It opens the directory, starts a node once the {@link VotingGate} allows it, and
 * begins again after a failed write. All but its volatile fields are confined to the event loop.
 */
public final class MicroRaftMember implements Raft {
    private static final Logger LOG = LoggerFactory.getLogger(MicroRaftMember.class);
    private static final long STATUS_INTERVAL_MILLIS = 100;
    private static final long IDLE_STATUS_INTERVAL_MILLIS = 2_000;
    private static final long REOPEN_DELAY_MILLIS = 1_000;
    private static final long CLUSTER_CHECK_INTERVAL_MILLIS = 1_000;
    private static final long WARNING_INTERVAL_MILLIS = 10_000;
    private static final long STOP_TIMEOUT_MILLIS = 1_500;

    /** The state from one opening of the directory until a failure. */
    private static final class Session {
        final MicroRaftStore store;
        final MicroRaftStateMachine stateMachine;
        final VotingGate gate;
        long elapsedMillis;

        @Nullable
        MicroRaftNode node;

        Session(MicroRaftStore store, MicroRaftStateMachine stateMachine, VotingGate gate) {
            this.store = store;
            this.stateMachine = stateMachine;
            this.gate = gate;
        }

        boolean isCaughtUp() {
            return gate.acceptsLog(store.getLog().getLastEntry());
        }

        boolean hasAppliedAllEntries() {
            return stateMachine.getAppliedIndex()
                    == store.getLog().getLastEntry().index();
        }

        boolean hasCommitInTerm() {
            return store.getEntryTerm(stateMachine.getAppliedIndex())
                    == store.getLog().term();
        }
    }

    private final RaftSettings settings;
    private final RaftPorts ports;
    private final StateMachine stateMachine;
    private final String nodeName;
    private final NodeHost loop = new NodeHost();
    private final TickTimer tickTimer;
    private final TimeoutBackoff backoff = new TimeoutBackoff();
    private final MemberStatusClient statusClient;
    private final VoterAddresses addresses;
    private final CompletableFuture<@Nullable Void> started = new CompletableFuture<>();
    private volatile List<NodeAddress> voters;
    /** Is updated before each message, and read without the event loop, so that no read waits for an fsync. */
    private volatile @Nullable MemberStatus publishedStatus;

    /** Describes a log that is readable but cannot be written. The other members' gates wait for it all the same. */
    private volatile @Nullable MemberStatus readOnlyStatus;

    private volatile boolean leaderKnown;
    private volatile long witnessedIndex;
    private volatile @Nullable NodeAddress leaderToJoin;
    private @Nullable Session session;
    private long leaderTerm;
    private boolean stopped;

    public MicroRaftMember(RaftSettings settings, RaftPorts ports, StateMachine stateMachine) {
        this.settings = settings;
        this.ports = ports;
        this.stateMachine = stateMachine;
        tickTimer = new TickTimer(loop, ports.monotonicMillis(), this::runTick, this::countTicksUntilDue);
        nodeName = settings.localAddress().name();
        statusClient = new MemberStatusClient(settings.localAddress(), ports.messenger(), ports.monotonicMillis());
        addresses = new VoterAddresses(settings.initialVoters(), loop, statusClient::requestStatus);
        voters = resolveVoters(settings.initialVoters());
    }

    @Override
    public CompletableFuture<?> start() {
        loop.execute(this::openDirectory);
        loop.execute(this::verifyConfiguredCluster);
        ports.messenger()
                .registerHandler(
                        MessageTypes.RAFT_MESSAGE,
                        (sender, payload) -> callSession(current -> {
                            RaftMessage message = MicroRaftCodec.decodeMessage(new Voter(sender), payload);
                            if (isSoleVoter(current)) {
                                refuseMessage(current, sender, message);
                            } else if (current.node != null) {
                                current.node.handleMessage(message);
                                // The response tells the leader that a large request is handled, fsync included.
                                current.node.runTasks();
                            }
                            return completedFuture(new WireWriter(0));
                        }));
        ports.messenger().registerHandler(MessageTypes.RAFT_MEMBER_STATUS, (_, _) -> {
            MemberStatus status = Optional.ofNullable(publishedStatus).orElse(readOnlyStatus);
            return status == null
                    ? CompletableFuture.failedFuture(createUnavailableError("its Raft directory is not open"))
                    : completedFuture(status.encode());
        });
        return started;
    }

    @Override
    public CompletableFuture<?> stop() {
        CompletableFuture<@Nullable Void> transferred = new CompletableFuture<>();
        callLeader(this::transferLeadership).whenComplete((_, _) -> transferred.complete(null));
        loop.schedule(STOP_TIMEOUT_MILLIS, () -> transferred.complete(null));
        return transferred.thenRunAsync(
                () -> {
                    stopped = true;
                    closeSession();
                },
                loop);
    }

    @Override
    public CompletableFuture<?> appendEntry(long term, byte[] payload) {
        return callLeader(node -> term == leaderTerm
                ? node.replicate(payload)
                : CompletableFuture.failedFuture(createUnavailableError("it does not lead term=" + term)));
    }

    /** A voter that is still in {@code term} has elected no later leader, unless it has lost its vote. */
    @Override
    public CompletableFuture<?> confirmLeadership(long term) {
        return completedFuture(term)
                .thenAccept(this::requireLeadership)
                .thenApply(_ -> getOtherVoters())
                .thenCompose(others -> statusClient.waitForStatuses(
                        others,
                        (others.size() + 1) / 2,
                        Runnable::run,
                        status -> status.term() == term && status.isCurrent()))
                // A member that has opened its directory again meanwhile is back at the state of its snapshot.
                .thenRun(() -> requireLeadership(term));
    }

    private void requireLeadership(long term) {
        MemberStatus ownStatus = publishedStatus;
        if (ownStatus == null || !ownStatus.leader() || ownStatus.term() != term) {
            throw createUnavailableError("it does not lead term=" + term);
        }
    }

    @Override
    public List<NodeAddress> getVoters() {
        return voters;
    }

    @Override
    public CompletableFuture<?> setVoters(List<NodeAddress> newVoters) {
        return callLeader(node -> {
            Optional<NodeAddress> added = newVoters.stream()
                    .filter(voter ->
                            voters.stream().noneMatch(present -> present.name().equals(voter.name())))
                    .findFirst();
            Optional<NodeAddress> removed = Voter.toAddresses(
                            node.getEffectiveMembers().getVotingMembers())
                    .stream()
                    .sorted(Comparator.comparing(NodeAddress::name))
                    .filter(voter -> newVoters.stream().noneMatch(kept -> addresses.isAddressOf(voter, kept)))
                    .findFirst();
            CompletableFuture<?> change;
            if (added.isPresent()) {
                // The change takes effect at once, so a voter whose gate has not opened could cost the quorum.
                change = statusClient
                        .waitForStatuses(List.of(added.get()), 1, loop, status -> status.term() > 0)
                        .thenCompose(_ -> {
                            addresses.setSelected(added.get(), true);
                            return changeVoter(added.get(), MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
                        });
            } else if (removed.isEmpty()) {
                // This commits an earlier change whose outcome was unknown.
                return node.replicate(new byte[0]).thenApply(_ -> true);
            } else if (removed.get().name().equals(nodeName)) {
                change = transferLeadership(node).thenRun(() -> {
                    throw createUnavailableError("it has transferred the leadership, so that it can be removed");
                });
            } else {
                change = changeVoter(removed.get(), MembershipChangeMode.REMOVE_MEMBER);
            }
            return change.thenCompose(_ -> setVoters(newVoters)).thenApply(_ -> true);
        });
    }

    @Override
    public void handleNodeDisconnected(String disconnectedName) {
        loop.execute(() -> {
            if (session != null
                    && session.node != null
                    && disconnectedName.equals(session.node.getLeaderName())
                    && !session.node.isLeader()) {
                session.node.startElection();
            }
        });
    }

    @Override
    public boolean hasLeader() {
        return leaderKnown;
    }

    @Override
    public @Nullable NodeAddress getLeaderToJoin() {
        return leaderToJoin;
    }

    @Override
    public void setWitnessedIndex(long index) {
        witnessedIndex = index;
    }

    @Override
    public CompletableFuture<Map<String, MemberStatus>> fetchStatuses() {
        Map<String, MemberStatus> statuses = new TreeMap<>();
        if (!started.isDone()) {
            return completedFuture(statuses); // A connection that is opened now may name no cluster.
        }
        return statusClient
                .collectStatuses(voters, loop, (voter, status) -> statuses.put(voter.name(), status))
                .thenApply(_ -> statuses);
    }

    @Override
    public CompletableFuture<RaftLog> readLog() {
        return callSession(current -> {
            RaftLog log = current.store.getStoredLog();
            return completedFuture(new RaftLog(log.term(), log.votedFor(), log.snapshot(), List.copyOf(log.entries())));
        });
    }

    @Override
    public CompletableFuture<?> approveRejoin(long gateId) {
        return callSession(current -> {
            if (current.gate.getId() == gateId) {
                current.gate.approveRejoin();
            }
            return completedFuture(gateId);
        });
    }

    @Override
    public void skipTerms() {
        loop.execute(() -> {
            if (session != null && session.node != null) {
                RaftLog log = session.store.getStoredLog();
                long minimumTerm = log.getLastEntry().getNextEpochTerm();
                if (log.term() < minimumTerm) {
                    updateLeaderTerm(0);
                    loop.restartNode(minimumTerm);
                }
            }
        });
    }

    /** A disk that refuses writes does not fail the start, so that the node can still delete indices. */
    private void openDirectory() {
        if (stopped) {
            return;
        }
        RaftDirectory directory = ports.directory();
        try {
            RaftLog log = directory.readLog(settings.initialVoters());
            stateMachine.verifyLog(log);
            started.complete(null);
            var store = openStore(directory, log);
            session = new Session(
                    store,
                    new MicroRaftStateMachine(stateMachine, store),
                    new VotingGate(
                            settings, ports.random().nextLong(), directory.getState(), directory.isConfigurationNew()));
            session.gate.resumeCatchUp(directory.getCatchUpTarget());
            voters = resolveVoters(log.getVoters());
            session.stateMachine.restoreSnapshot();
        } catch (IOException | RuntimeException e) {
            if (!started.completeExceptionally(
                    new IOException("cannot open the controller directory [" + directory.getPath() + "]: " + e, e))) {
                scheduleReopening(e.toString());
            }
        }
    }

    /** Returns whether this member can elect itself without asking another one, so that it must never follow one. */
    private boolean isSoleVoter(Session current) {
        return getStatus(current).hasOnlyVoter(nodeName)
                && (ports.directory().getState() == DirectoryState.CURRENT
                        || settings.initialVoters().size() == 1);
    }

    /**
     * A snapshot follows the removal of a voter, so a removed one has led only earlier terms. Any other leader has a group
     * that counts this member as a voter, and whose entries this member would continue alone.
     */
    private void refuseMessage(Session current, NodeAddress sender, RaftMessage message) {
        if ((message instanceof AppendEntriesRequest || message instanceof InstallSnapshotRequest)
                && message.getTerm()
                        >= current.store.getLog().snapshot().lastEntry().term()) {
            stopAfterFailure(
                    new IllegalStateException(
                            "controller [" + sender.name() + "] leads a cluster in which this node is a voter, but ["
                                    + ports.directory().getPath()
                                    + "] names it as the only voter; set cluster.controllers as on that controller, and if this repeats, start with an empty path.data"));
        }
    }

    /**
     * A node that once started without {@code cluster.controllers} may have formed a cluster of its own, which it would keep
     * serving to the clients of the configured one. Repeats for as long as this member is the only voter.
     */
    private void verifyConfiguredCluster() {
        List<NodeAddress> configured = settings.initialVoters();
        if (session == null || configured.size() == 1 || !getStatus(session).hasOnlyVoter(nodeName)) {
            return;
        }
        statusClient
                .findForeignMembers(configured, loop)
                .thenAcceptAsync(
                        foreignNames -> {
                            if (foreignNames.size() <= configured.size() / 2) {
                                loop.schedule(CLUSTER_CHECK_INTERVAL_MILLIS, this::verifyConfiguredCluster);
                            } else if (!stopped) {
                                stopAfterFailure(
                                        new IllegalStateException(
                                                "controllers " + foreignNames
                                                        + " of cluster.controllers belong to another cluster than the one that this node has formed alone;"
                                                        + " to join them, start with an empty path.data, and to read this node's data, start it without cluster.controllers"));
                            }
                        },
                        loop);
    }

    private void stopAfterFailure(RuntimeException failure) {
        stopped = true;
        closeSession();
        stateMachine.handleFailure(failure);
    }

    private MicroRaftStore openStore(RaftDirectory directory, RaftLog log) throws IOException {
        try {
            var store = new MicroRaftStore(directory, log);
            readOnlyStatus = null;
            return store;
        } catch (IOException e) {
            // The member does not vote, so it reports what it would after a reboot.
            DirectoryState state =
                    directory.getState() == DirectoryState.CURRENT ? DirectoryState.UNVERIFIED : directory.getState();
            readOnlyStatus = new MemberStatus(
                    0,
                    log.term(),
                    log.getLastEntry(),
                    state,
                    false,
                    log.snapshot().voters(),
                    log.getVoters());
            throw e;
        }
    }

    private void scheduleReopening(String reason) {
        LOG.warn("controller directory [{}] failed: {}", ports.directory().getPath(), reason);
        loop.schedule(REOPEN_DELAY_MILLIS, this::openDirectory);
    }

    private void closeSession() {
        Session closed = session;
        session = null;
        publishedStatus = null;
        leaderKnown = false;
        leaderToJoin = null;
        updateLeaderTerm(0);
        if (closed != null && closed.node != null) {
            closed.store.refuseWrites(new IOException("the Raft member has stopped"));
            closed.node.getNode().terminate();
            closed.node.runTasks();
        }
    }

    private void runTick() {
        Session current = session;
        if (current == null) {
            return;
        }
        if (ports.directory().getState() != DirectoryState.CURRENT
                && current.elapsedMillis % getStatusIntervalMillis(current) == 0) {
            statusClient.requestStatuses(
                    resolveVoters(current.gate.findPeers(getStatus(current))), loop, current.gate::recordStatus);
        }
        current.elapsedMillis += MicroRaftScheduler.TICK_MILLIS;
        if (current.node != null) {
            current.node.advanceTick(
                    backoff.observeTick(current.store.getLog().term(), current.hasCommitInTerm()),
                    current.isCaughtUp());
        } else if (current.elapsedMillis % WARNING_INTERVAL_MILLIS == 0) {
            LOG.warn(
                    "this controller's directory may be empty or old, so it does not vote until it has heard from {}"
                            + "; start a lost controller with an empty path.data, or see cluster.controller_rejoin_timeout"
                            + "; if all are running, the one with the most advanced Raft log has logged the reason",
                    current.gate.findPeers(getStatus(current)));
        }
    }

    /** A non-voter's directory never becomes current, and the leader contacts it once it is added. */
    private long getStatusIntervalMillis(Session current) {
        return current.node != null && current.gate.isIdleNonVoter(getStatus(current))
                ? IDLE_STATUS_INTERVAL_MILLIS
                : STATUS_INTERVAL_MILLIS;
    }

    /** Until the directory is current, the gate needs every tick, or that of the next poll if it is idle. */
    private int countTicksUntilDue() {
        Session current = session;
        if (current == null || current.node == null) {
            return 1;
        }
        int nodeTickCount = current.node.countTicksUntilDue();
        if (ports.directory().getState() == DirectoryState.CURRENT) {
            return nodeTickCount;
        }
        long millisUntilPoll = Math.floorMod(-current.elapsedMillis, IDLE_STATUS_INTERVAL_MILLIS);
        return current.gate.isIdleNonVoter(getStatus(current))
                ? Math.min(nodeTickCount, 1 + (int) (millisUntilPoll / MicroRaftScheduler.TICK_MILLIS))
                : 1;
    }

    /** Follows every task: runs what the task has queued in MicroRaft, and acts on the result. */
    private void advanceSession(Session current) {
        boolean running = false;
        try {
            running = current.stateMachine.getFailure() == null && runNode(current);
        } catch (IOException e) {
            current.store.refuseWrites(e);
        } finally {
            RuntimeException failure = current.stateMachine.getFailure();
            if (failure != null) {
                stopAfterFailure(failure);
            } else if (session == current && (!running || current.store.getFailure() != null)) {
                String reason = String.valueOf(current.store.getFailure());
                closeSession();
                scheduleReopening(reason);
            }
        }
    }

    private boolean runNode(Session current) throws IOException {
        boolean verified = ports.directory().getState() == DirectoryState.CURRENT;
        if (!verified) {
            current.gate.evaluateStatuses(getStatus(current), current.elapsedMillis);
        }
        NodeAddress leader = verified ? null : current.gate.findLeaderToJoin(getStatus(current));
        leaderToJoin = leader == null ? null : addresses.resolveAddress(leader);
        if (current.node == null) {
            if (!current.gate.isOpen()) {
                return true;
            }
            long minimumTerm = current.gate.getMinimumTerm();
            if (current.gate.isLogSuperseded(getStatus(current))) {
                LOG.warn("replacing the Raft log, because the controllers have recovered without it");
                minimumTerm =
                        Math.max(minimumTerm, getStatus(current).lastEntry().getNextEpochTerm());
                current.store.beginReplacement();
                current.stateMachine.restoreSnapshot();
            }
            if (!current.isCaughtUp()) {
                current.store.replaceInitialVoters(current.gate.findCommittedVoters(getStatus(current)));
            }
            current.node = new MicroRaftNode(settings, ports, loop, current.store, current.stateMachine, minimumTerm);
            current.node.startElection();
        } else if (current.store.isReplacing() && !current.gate.isLogSuperseded(getStatus(current))) {
            // The entries of the later epoch are lost, so the stored log may be the last with a committed entry.
            closeSession();
            loop.execute(this::openDirectory);
            return true;
        }
        MicroRaftNode node = current.node;
        if (!node.runTasks() || current.store.getFailure() != null) {
            return false;
        }
        current.store.flushVote();
        ports.directory().recordCatchUp(current.gate.getMinimumEntry());
        long votersIndex = node.getNode().getCommittedMembers().getLogIndex();
        current.stateMachine.applyVoterChanges(votersIndex);
        // A snapshot can restart the node, so a leader first commits the entries that have made the log large.
        boolean compactable = !node.isLeader() || current.hasAppliedAllEntries();
        if (!current.store.isReplacing()
                && (current.store.needsSnapshot(current.stateMachine.getAppliedIndex(), votersIndex, compactable)
                        || current.store.isTruncationReversed())) {
            node.getNode().takeSnapshot();
            if (!node.runTasks()) {
                return false;
            } else if (current.store.hasManyLargeEntries() || current.store.isTruncationReversed()) {
                // MicroRaft retains a fixed number of compacted entries, whatever their size. A new node retains none.
                closeSession();
                loop.execute(this::openDirectory);
                return true;
            }
        }
        if (!verified && current.isCaughtUp() && current.hasAppliedAllEntries()) {
            current.store.rewriteLog(DirectoryState.CURRENT);
        }
        voters = resolveVoters(
                Voter.toAddresses(node.getNode().getEffectiveMembers().getVotingMembers()));
        leaderKnown = node.getLeaderName() != null;
        updateLeaderTerm(
                node.isLeader() && current.hasCommitInTerm()
                        ? current.store.getLog().term()
                        : 0);
        return true;
    }

    private void updateLeaderTerm(long term) {
        if (term != leaderTerm) {
            leaderTerm = term;
            loop.publishStatus();
            stateMachine.changeLeaderTerm(term);
        }
    }

    /** The successor is the voter that answers first. */
    private CompletableFuture<Ordered<Object>> transferLeadership(RaftNode node) {
        return statusClient
                .waitForStatuses(getOtherVoters(), 1, loop, MemberStatus::isCurrent)
                .thenCompose(successor -> node.transferLeadership(new Voter(successor)));
    }

    private CompletableFuture<?> changeVoter(NodeAddress voter, MembershipChangeMode mode) {
        return callLeader(node -> node.changeMembership(
                new Voter(voter), mode, node.getCommittedMembers().getLogIndex()));
    }

    private MemberStatus getStatus(Session current) {
        RaftLog log = current.store.getStoredLog();
        return new MemberStatus(
                current.gate.getId(),
                log.term(),
                log.getLastEntry(),
                ports.directory().getState(),
                leaderTerm > 0,
                log.snapshot().voters(),
                log.getVoters());
    }

    private List<NodeAddress> getOtherVoters() {
        return voters.stream().filter(voter -> !voter.name().equals(nodeName)).toList();
    }

    private List<NodeAddress> resolveVoters(List<NodeAddress> addresses) {
        return addresses.stream()
                .map(loop::resolveAddress)
                .distinct()
                .sorted(Comparator.comparing(NodeAddress::name))
                .toList();
    }

    private <T> CompletableFuture<T> callSession(Function<Session, CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> completedFuture(session)
                .thenCompose(current -> current == null
                        ? CompletableFuture.failedFuture(createUnavailableError("its Raft directory is not open"))
                        : call.apply(current))
                .whenComplete((value, failure) -> {
                    if (failure == null) {
                        result.complete(value);
                    } else {
                        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                        result.completeExceptionally(
                                cause instanceof StoreException
                                        ? cause
                                        : createUnavailableError(String.valueOf(cause)));
                    }
                }));
        return result;
    }

    private <T> CompletableFuture<T> callLeader(Function<RaftNode, CompletableFuture<T>> call) {
        return callSession(current -> current.node == null || leaderTerm == 0
                ? CompletableFuture.failedFuture(createUnavailableError("it is not the leader"))
                : call.apply(current.node.getNode()));
    }

    private StoreException createUnavailableError(String reason) {
        return Raft.createUnavailableError(nodeName, reason);
    }

    private final class NodeHost implements EventLoop, MicroRaftNode.Host {
        @Override
        public void execute(Runnable task) {
            ports.eventLoop().execute(() -> runTask(task));
        }

        @Override
        public void schedule(long delayMillis, Runnable task) {
            ports.eventLoop().schedule(delayMillis, () -> runTask(task));
        }

        @Override
        public EventLoop getEventLoop() {
            return this;
        }

        @Override
        public NodeAddress resolveAddress(NodeAddress address) {
            return addresses.resolveAddress(address);
        }

        @Override
        public boolean acceptsCandidate(EntryId lastEntry) {
            return session != null && session.gate.acceptsLog(lastEntry) && lastEntry.index() >= witnessedIndex;
        }

        @Override
        public void publishStatus() {
            publishedStatus = session == null ? null : getStatus(session);
        }

        @Override
        public void restartNode(long minimumTerm) {
            Session current = requireNonNull(session);
            current.stateMachine.restoreSnapshot();
            current.node = new MicroRaftNode(settings, ports, this, current.store, current.stateMachine, minimumTerm);
        }

        private void runTask(Runnable task) {
            try {
                tickTimer.beginTask();
                task.run();
            } finally {
                finishTask();
            }
        }

        private void finishTask() {
            try {
                if (session != null) {
                    advanceSession(session);
                    publishStatus();
                }
            } finally {
                tickTimer.endTask();
            }
        }
    }
}
