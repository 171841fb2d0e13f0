package io.seqstore.controller.raft;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.protocol.ControlThreads;
import io.seqstore.controller.protocol.MessageTypes;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.DivergedStateException;
import io.seqstore.transport.InboundMessage;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.ratis.protocol.RaftClientReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's Raft service. It reopens Ratis after a disk failure and drives the {@link RejoinGate}. Thread-safe.
 */
public final class RaftNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);
    private static final long TICK_MILLIS = 100;
    private static final int TICKS_PER_REOPEN = 10;
    private static final int TICKS_PER_WARNING = 100;

    /** Called on Ratis threads. */
    public interface Listener {
        void onStateApplied(AppliedState state);

        void onLeaderReady();

        default void onDiverged(DivergedStateException failure) {}
    }

    private interface MemberCall {
        CompletableFuture<RaftClientReply> sendRequest(RaftMember member) throws IOException;
    }

    private final ScheduledExecutorService executor = ControlThreads.createExecutor("raft-supervisor");
    private final ExecutorService requestExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("raft-request-", 0).daemon().factory());
    private final ScheduledExecutorService recoveryExecutor = ControlThreads.createExecutor("metadata-recovery");
    private final UnmatchedWitnesses unmatchedWitnesses = new UnmatchedWitnesses();
    private final CompletableFuture<@Nullable Void> started = new CompletableFuture<>();

    /** The reset delay is random, so that the controllers do not all reopen Ratis at the same time. */
    private final ElectionBackoff electionBackoff =
            new ElectionBackoff(ThreadLocalRandom.current().nextLong(120_000, 300_000));

    private final RaftOptions options;
    private final Transport transport;
    private final Listener listener;
    private final DirectoryFingerprint fingerprint;
    private final DirectoryOpener opener;
    private final MetadataRecovery recovery;
    private volatile @Nullable RaftMember member;

    private long tickCount;

    public RaftNode(RaftOptions options, Transport transport, Listener listener) throws IOException {
        this.options = options;
        this.transport = transport;
        this.listener = listener;
        fingerprint = new DirectoryFingerprint(options.getRaftDirectory());
        opener = new DirectoryOpener(options, fingerprint, this::createMember);
        recovery = new MetadataRecovery(options, transport, unmatchedWitnesses);
    }

    /** Opens the Raft directory in the background. The future fails if it is unusable. */
    public CompletableFuture<?> start() {
        transport.registerHandler(
                MessageTypes.RAFT_STATUS,
                message -> message.respondWhenComplete(CompletableFuture.supplyAsync(
                        () -> getMember().getFailover().getStatus().encode(), requestExecutor)));
        for (int messageType = MessageTypes.RAFT_REQUEST_VOTE;
                messageType <= MessageTypes.RAFT_START_ELECTION;
                messageType++) {
            transport.registerHandler(
                    messageType,
                    message -> message.respondWhenComplete(
                            CompletableFuture.supplyAsync(() -> handleRaftRequest(message), requestExecutor)));
        }
        transport.registerHandler(
                MessageTypes.APPROVE_RECOVERY,
                message -> message.respondWhenComplete(CompletableFuture.supplyAsync(
                        () -> {
                            recovery.handleApproval(getMember().getGate(), message.getPayload());
                            return new WireWriter(0);
                        },
                        requestExecutor)));
        ControlThreads.scheduleRepeated(recoveryExecutor, TICK_MILLIS, this::runRecoveryRound);
        ControlThreads.scheduleRepeated(executor, TICK_MILLIS, this::superviseMember);
        if (options.initialVoters().size() > 1) {
            executor.schedule(
                    () -> requestExecutor.execute(new LeaderWarmup(options, transport)),
                    LeaderWarmup.DELAY_SECONDS,
                    TimeUnit.SECONDS);
        }
        return started;
    }

    /** Returns the term if this controller is the leader and has applied all committed entries, else 0. */
    public long getLeaderTerm() {
        RaftMember current = member;
        if (current == null) {
            return 0;
        }
        long term = current.getInfo().getCurrentTerm();
        return current.getInfo().isLeaderReady() && term == current.getInfo().getCurrentTerm() ? term : 0;
    }

    /** Notes what a node has seen committed. No candidate with a shorter log is supported. */
    public void recordWitness(String nodeName, ClusterWitness witness) {
        unmatchedWitnesses.recordWitness(nodeName, witness);
    }

    /** Sets the state that the witnesses are compared with. */
    public void recordAppliedState(AppliedState state) {
        unmatchedWitnesses.applyState(state);
        recovery.applyState(state);
    }

    /** Returns whether the recorded state is known to lack a change, so that it must not be served. */
    public boolean isStateIncomplete() {
        return !unmatchedWitnesses.isEmpty() || getAcceptedLoss() != null;
    }

    /** Returns the command that a leader must commit before any other, if an operator has accepted a loss. */
    public @Nullable Command getAcceptedLoss() {
        return recovery.getAcceptedLoss();
    }

    public List<NodeAddress> getVoters() {
        return getMember().getVoters();
    }

    /** Returns no voter while Ratis is being reopened. */
    public List<NodeAddress> findVoters() {
        RaftMember current = member;
        return current == null ? List.of() : current.getVoters();
    }

    /** Commits one log entry and returns the state machine's reply. Fails with status 503. */
    public CompletableFuture<WireReader> appendEntry(WireWriter entry) {
        return callMember(current -> current.appendEntry(entry))
                .thenApply(
                        reply -> new WireReader(reply.getMessage().getContent().toByteArray()));
    }

    /** Completes once a majority is still in {@code term}, so that no later leader existed at the time of this call. */
    public CompletableFuture<?> confirmLeadership(long term) {
        List<NodeAddress> otherVoters = getMember().getOtherVoters();
        AtomicInteger missingCount = new AtomicInteger((otherVoters.size() + 1) / 2);
        CompletableFuture<Long> confirmed =
                otherVoters.isEmpty() ? CompletableFuture.completedFuture(term) : new CompletableFuture<>();
        VoterStatus.requestAll(transport, otherVoters, (voterName, status) -> {
                    if (status.term() == term
                            && status.directoryState() == DirectoryState.CURRENT
                            && missingCount.decrementAndGet() == 0) {
                        confirmed.complete(term);
                    }
                })
                .whenComplete((ignored, failure) -> {
                    if (missingCount.get() > 0) {
                        confirmed.completeExceptionally(createUnavailableError("no majority confirmed term=" + term));
                    }
                });
        return confirmed;
    }

    public CompletableFuture<?> setVoters(List<NodeAddress> voters) {
        return callMember(current -> current.setVoters(voters));
    }

    /** Notes that {@code nodeName} refuses connections. */
    public void handleNodeDisconnected(String nodeName) {
        executor.execute(() -> {
            RaftMember current = member;
            if (current != null) {
                current.getFailover().handleNodeDisconnected(nodeName, executor);
            }
        });
    }

    /** Transfers the leadership first, if this controller has it. */
    @Override
    public void close() {
        recoveryExecutor.shutdown();
        executor.close();
        if (getLeaderTerm() > 0) {
            getMember().getFailover().transferLeadership();
        }
        closeMember();
    }

    private void superviseMember() {
        RaftMember current = member;
        try {
            if (current == null && tickCount++ % TICKS_PER_REOPEN == 0) {
                current = opener.openMember(!started.isDone());
                member = current;
                tickCount = 0;
                started.complete(null);
            }
            if (current != null
                    && (current.hasFailed()
                            || electionBackoff.observeTerm(
                                    current.getInfo().getCurrentTerm(), System.nanoTime() / 1_000_000))) {
                LOG.warn(
                        "reopening the Raft server: failed={} electionTimeoutMultiplier={}",
                        current.hasFailed(),
                        electionBackoff.getMultiplier());
                closeMember();
                tickCount = 1;
            } else if (current != null) {
                updateGate(current);
                current.startNewTermIfNeeded();
                current.getFailover().checkFlushProgress();
            }
        } catch (IOException | RuntimeException e) {
            if (!started.completeExceptionally(new IOException(
                    "cannot open the controller directory [" + options.getRaftDirectory() + "]: " + e, e))) {
                LOG.warn("controller directory [{}] failed: {}", options.getRaftDirectory(), e.toString());
            }
        }
    }

    private void runRecoveryRound() {
        RaftMember current = member;
        try {
            if (current != null) {
                recovery.runRound(current);
            }
        } catch (IOException e) {
            LOG.warn("cannot check the Raft log for lost entries: {}", e.toString());
        }
    }

    private void updateGate(RaftMember current) throws IOException {
        RejoinGate gate = current.getGate();
        if (!gate.isOpen()) {
            List<NodeAddress> otherVoters = current.getOtherVoters();
            Set<String> names = otherVoters.stream().map(NodeAddress::name).collect(Collectors.toSet());
            boolean timedOut =
                    ++tickCount * TICK_MILLIS > options.rejoinTimeout().toMillis()
                            && !options.rejoinTimeout().isNegative();
            if (!gate.tryOpen(names, timedOut) && tickCount % TICKS_PER_WARNING == 0) {
                LOG.warn(
                        "this controller's directory may be empty or old, so it does not vote until it has heard from {}"
                                + "; start a lost controller with an empty path.data, or see cluster.controller_rejoin_timeout"
                                + "; if all are running, the one with the most advanced Raft log has logged the reason",
                        otherVoters);
            }
            VoterStatus.requestAll(transport, otherVoters, (voterName, status) -> {
                gate.recordStatus(voterName, status);
                gate.tryOpen(names, false);
            });
        } else if (gate.getDirectoryState() != DirectoryState.CURRENT
                && gate.isCaughtUp(current.getInfo().getCurrentTerm(), current.getLastEntry())
                && current.getInfo().getLastAppliedIndex()
                        >= current.getLastEntry().getIndex()) {
            if (gate.getDirectoryState() == DirectoryState.REPLACED) {
                fingerprint.recordFingerprint();
            }
            gate.markCurrent();
            current.recordProgress();
        }
    }

    private RaftMember createMember(boolean truncateCorruptLog) throws IOException {
        return new RaftMember(
                options,
                transport,
                TransportRpc.Sender.of(transport),
                listener,
                () -> getAcceptedLoss() == null ? unmatchedWitnesses.getMaxRaftIndex() : -1,
                options.createProperties(electionBackoff.getMultiplier(), truncateCorruptLog));
    }

    private void closeMember() {
        try (RaftMember _ = member) {
            member = null;
        } catch (IOException e) {
            LOG.warn("cannot close the Raft server: {}", e.toString());
        }
    }

    private WireWriter handleRaftRequest(InboundMessage message) {
        try {
            RaftMember current = getMember();
            byte[] reply = current.getRpc()
                    .handleRequest(
                            message.getMessageType(), message.getPayload().readByteArray())
                    .toByteArray();
            current.recordProgress();
            return new WireWriter().writeByteArray(reply);
        } catch (IOException e) {
            throw createUnavailableError(e.toString());
        }
    }

    private CompletableFuture<RaftClientReply> callMember(MemberCall call) {
        try {
            return call.sendRequest(getMember()).handle((reply, failure) -> {
                if (failure != null || !reply.isSuccess()) {
                    throw createUnavailableError(String.valueOf(failure != null ? failure : reply.getException()));
                }
                return reply;
            });
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(createUnavailableError(e.toString()));
        }
    }

    private RaftMember getMember() {
        RaftMember current = member;
        if (current == null) {
            throw createUnavailableError("the Raft server is not running");
        }
        return current;
    }

    public StoreException createUnavailableError(String reason) {
        return new StoreException(503, "not_master_exception", "controller [" + options.nodeName() + "]: " + reason);
    }
}
