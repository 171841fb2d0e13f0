package io.seqstore.controller.raft;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.port.Messenger;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One run of a MicroRaft node, with its transport. It changes MicroRaft's behavior only through what Raft tolerates
 * anyway: it drops or delays messages, and lets timeouts expire early. Not thread-safe.
 */
final class MicroRaftNode implements Transport {
    private static final int ELECTION_ATTEMPT_COUNT = 20;
    private static final long ELECTION_RETRY_MILLIS = 10;
    private static final int PRE_VOTE_TICKS = 4;
    private static final Duration LARGE_REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** The member's part. */
    interface Host {
        /** Returns the loop on which each task is followed by {@link #runTasks}. */
        EventLoop getEventLoop();

        NodeAddress resolveAddress(NodeAddress address);

        boolean acceptsCandidate(EntryId lastEntry);

        /** Must precede each message. */
        void publishStatus();

        /** Replaces this node by one that starts in {@code minimumTerm}. */
        void restartNode(long minimumTerm);
    }

    private final Voter localVoter;
    private final Host host;
    private final Messenger messenger;
    private final MicroRaftStore store;
    private final MicroRaftScheduler scheduler;
    private final RaftNode node;
    /** The term and previous index of the large request that a follower has not yet handled. */
    private final Map<RaftEndpoint, EntryId> largeRequests = new HashMap<>();

    private FollowerAcknowledgments acknowledgments = new FollowerAcknowledgments();
    private int acknowledgedTerm;
    private int remainingAttemptCount;
    private int attemptTerm;
    private long tickCount;
    /** Until this tick, this node's pre-vote takes precedence over that of a less advanced candidate. */
    private long precedenceEndTick;
    /** Until this tick, this node leaves the election to a candidate that got its pre-vote. */
    private long yieldEndTick;

    MicroRaftNode(
            RaftSettings settings,
            RaftPorts ports,
            Host host,
            MicroRaftStore store,
            StateMachine stateMachine,
            long minimumTerm) {
        this.host = host;
        this.store = store;
        localVoter = new Voter(settings.localAddress());
        messenger = ports.messenger();
        scheduler = new MicroRaftScheduler(ports.random());
        RaftConfig config = RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(MicroRaftScheduler.HEARTBEAT_SECONDS)
                .setLeaderHeartbeatTimeoutSecs(MicroRaftScheduler.TIMEOUT_SECONDS)
                .setLeaderElectionTimeoutMillis(TimeUnit.SECONDS.toMillis(MicroRaftScheduler.TIMEOUT_SECONDS))
                .setCommitCountToTakeSnapshot(settings.snapshotInterval())
                .setMaxPendingLogEntryCount(
                        store.getLog().entries().size() + RaftConfig.DEFAULT_MAX_PENDING_LOG_ENTRY_COUNT)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
        node = RaftNode.newBuilder()
                .setGroupId(MicroRaftCodec.GROUP_ID)
                .setRestoredState(store.restoreState(localVoter, minimumTerm))
                .setConfig(config)
                .setModelFactory(MicroRaftCodec.MODEL)
                .setExecutor(scheduler)
                .setClock(scheduler.createClock())
                .setRandom(new Random(ports.random().nextLong()))
                .setTransport(this)
                .setStore(store)
                .setStateMachine(stateMachine)
                .build();
        node.start();
    }

    RaftNode getNode() {
        return node;
    }

    @Nullable
    String getLeaderName() {
        return node.getTerm().getLeaderEndpoint() instanceof Voter leader ? leader.getId() : null;
    }

    boolean isLeader() {
        return localVoter.getId().equals(getLeaderName());
    }

    /** Runs what MicroRaft has queued, and returns whether it is still running. */
    boolean runTasks() {
        try {
            scheduler.runTasks();
        } catch (RuntimeException | AssertionError e) {
            // Besides a failed write, this can be a transfer of the leadership to a voter that was removed meanwhile.
            store.refuseWrites(new IOException("MicroRaft failed: " + e, e));
            return false;
        }
        return node.getStatus() != RaftNodeStatus.TERMINATED;
    }

    /** A member that has not caught up gets no timeout, since it could elect itself from an early list of voters. */
    void advanceTick(int timeoutMultiplier, boolean caughtUp) {
        tickCount++;
        scheduler.advanceTick(timeoutMultiplier);
        if (caughtUp) {
            scheduler.fireTimers(false);
        }
    }

    int countTicksUntilDue() {
        return scheduler.countTicksUntilDue();
    }

    /** Lets the timeouts expire repeatedly, until the term changes or a leader is heard. */
    void startElection() {
        boolean scheduled = remainingAttemptCount > 0;
        remainingAttemptCount = ELECTION_ATTEMPT_COUNT;
        attemptTerm = node.getTerm().getTerm();
        if (!scheduled) {
            attemptElection();
        }
    }

    void handleMessage(RaftMessage message) {
        int term = node.getTerm().getTerm();
        if (term != acknowledgedTerm) {
            yieldEndTick = 0;
            acknowledgedTerm = term;
            acknowledgments = new FollowerAcknowledgments();
        }
        if (message instanceof AppendEntriesSuccessResponse response && response.getTerm() == term) {
            acknowledgments
                    .releaseResponses(response, node.getEffectiveMembers().getVotingMembers())
                    .forEach(node::handle);
        } else if (message instanceof AppendEntriesFailureResponse response
                && response.getTerm() == term
                && isLeader()) {
            if (acknowledgments.showsLostEntry(response)) {
                startElection();
            } else {
                acknowledgments
                        .multiplyRefusal(
                                response, store.getLog().snapshot().lastEntry().index())
                        .forEach(node::handle);
            }
        } else if (message instanceof PreVoteResponse && message.getTerm() > term + 1 && getLeaderName() == null) {
            // MicroRaft takes no term from a pre-vote, so the only voter that can be elected could be refused for ever.
            host.restartNode(message.getTerm());
        } else if (admitMessage(message, term)) {
            node.handle(message);
        }
    }

    /** MicroRaft passes no {@code target} if it completes a snapshot while it knows no leader. */
    @Override
    public void send(@Nullable RaftEndpoint target, RaftMessage message) {
        EntryId candidateEntry = findCandidateEntry(message);
        // MicroRaft counts a candidate's own vote even if the candidate is not a voter.
        boolean voting = node.getEffectiveMembers().getVotingMembers().contains(localVoter);
        if (target == null || (candidateEntry != null && !(voting && host.acceptsCandidate(candidateEntry)))) {
            return;
        }
        if (message instanceof PreVoteResponse response && response.isGranted()) {
            yieldEndTick = tickCount + PRE_VOTE_TICKS;
        } else if (message instanceof PreVoteRequest) {
            if (tickCount < yieldEndTick) {
                return;
            }
            precedenceEndTick = tickCount + PRE_VOTE_TICKS;
        }
        try {
            store.flushVote();
        } catch (IOException e) {
            // The store keeps the failure, on which the member stops this node.
            return;
        }
        host.publishStatus();
        NodeAddress destination = host.resolveAddress(((Voter) target).address());
        EntryId position = message instanceof AppendEntriesRequest append
                ? new EntryId(append.getTerm(), append.getPreviousLogIndex())
                : null;
        // MicroRaft repeats a request at about every heartbeat, which would pile up copies of large entries.
        boolean repeated = position != null && position.equals(largeRequests.get(target));
        WireWriter payload = MicroRaftCodec.encodeMessage(message, repeated ? 0 : MicroRaftCodec.CHUNK_BYTES);
        if (position == null || payload.getLength() < MicroRaftStore.LARGE_ENTRY_BYTES) {
            messenger.send(destination, MessageTypes.RAFT_MESSAGE, payload);
        } else {
            largeRequests.put(target, position);
            messenger
                    .request(destination, MessageTypes.RAFT_MESSAGE, payload, LARGE_REQUEST_TIMEOUT)
                    .whenCompleteAsync((_, _) -> largeRequests.remove(target, position), host.getEventLoop());
        }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    /** Of two simultaneous candidates, only one passes the pre-vote, so that the vote is not split. */
    private boolean admitMessage(RaftMessage message, int term) {
        if (isGrantedVote(message) && !host.acceptsCandidate(store.getLog().getLastEntry())) {
            // This node sends no request with its present log, so the vote is for that of an earlier process.
            return false;
        } else if (message instanceof AppendEntriesRequest && message.getTerm() >= term) {
            attemptTerm = -1;
        } else if (message instanceof PreVoteResponse response) {
            precedenceEndTick = response.isGranted() ? precedenceEndTick : 0;
            return tickCount >= yieldEndTick;
        }
        EntryId candidateEntry = findCandidateEntry(message);
        if (candidateEntry == null) {
            return true;
        }
        int order = candidateEntry.compareTo(store.getLog().getLastEntry());
        boolean preferred =
                order != 0 ? order > 0 : ((Voter) message.getSender()).getId().compareTo(localVoter.getId()) < 0;
        return host.acceptsCandidate(candidateEntry)
                && (preferred || message instanceof VoteRequest || tickCount >= precedenceEndTick);
    }

    private void attemptElection() {
        if (node.getTerm().getTerm() != attemptTerm) {
            remainingAttemptCount = 0;
        } else if (--remainingAttemptCount > 0) {
            scheduler.expireClock();
            if (tickCount >= yieldEndTick
                    && host.acceptsCandidate(store.getLog().getLastEntry())) {
                scheduler.fireTimers(true);
            }
            host.getEventLoop().schedule(ELECTION_RETRY_MILLIS, this::attemptElection);
        }
    }

    private static boolean isGrantedVote(RaftMessage message) {
        return (message instanceof PreVoteResponse preVote && preVote.isGranted())
                || (message instanceof VoteResponse vote && vote.isGranted());
    }

    private static @Nullable EntryId findCandidateEntry(RaftMessage message) {
        return switch (message) {
            case PreVoteRequest request -> new EntryId(request.getLastLogTerm(), request.getLastLogIndex());
            case VoteRequest request -> new EntryId(request.getLastLogTerm(), request.getLastLogIndex());
            default -> null;
        };
    }
}
