package io.seqstore.controller.raft;

import io.seqstore.common.StoreException;
import io.seqstore.common.settings.ControllerAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.protocol.ControlThreads;
import io.seqstore.controller.protocol.MessageTypes;
import io.seqstore.transport.InboundMessage;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's Raft service. It reopens Ratis after a disk failure, drives the {@link RejoinGate}, and replaces a
 * leader whose process has died without waiting for an election timeout. Thread-safe.
 */
public final class RaftNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);
    private static final long TICK_MILLIS = 100;
    private static final int TICKS_PER_REOPEN = 10;
    private static final int TICKS_PER_WARNING = 100;
    private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);
    private static final int FAST_ELECTION_ATTEMPTS = 20;
    private static final long FAST_ELECTION_RETRY_MILLIS = 10;

    /** Called on Ratis threads. */
    public interface Listener {
        void onStateApplied(AppliedState state);

        void onLeaderReady();
    }

    private interface MemberCall {
        CompletableFuture<RaftClientReply> sendRequest(RaftMember member) throws IOException;
    }

    private final ScheduledExecutorService executor = ControlThreads.createExecutor("raft-supervisor");
    private final ExecutorService requestExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("raft-request-", 0).daemon().factory());
    private final AtomicLong witnessedIndex = new AtomicLong(-1);
    private final CompletableFuture<@Nullable Void> started = new CompletableFuture<>();
    private final RaftOptions options;
    private final Transport transport;
    private final Listener listener;
    private final DirectoryFingerprint fingerprint;
    private volatile @Nullable RaftMember member;
    private volatile long disconnectedLeaderTerm = -1;
    private long tickCount;

    public RaftNode(RaftOptions options, Transport transport, Listener listener) {
        this.options = options;
        this.transport = transport;
        this.listener = listener;
        fingerprint = new DirectoryFingerprint(options.directory());
    }

    /** Opens the Raft directory in the background. The future fails if it is unusable. */
    public CompletableFuture<?> start() {
        transport.registerHandler(
                MessageTypes.RAFT_STATUS,
                message -> message.respondWhenComplete(CompletableFuture.supplyAsync(
                        () -> getStatus(getMember()).encode(), requestExecutor)));
        for (int messageType = MessageTypes.RAFT_REQUEST_VOTE;
                messageType <= MessageTypes.RAFT_START_ELECTION;
                messageType++) {
            transport.registerHandler(
                    messageType,
                    message -> message.respondWhenComplete(
                            CompletableFuture.supplyAsync(() -> handleRaftRequest(message), requestExecutor)));
        }
        ControlThreads.scheduleRepeated(executor, TICK_MILLIS, this::superviseMember);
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

    /** Notes that some node has seen {@code raftIndex} committed. No candidate with a shorter log is supported. */
    public long recordWitnessedIndex(long raftIndex) {
        return witnessedIndex.accumulateAndGet(raftIndex, Math::max);
    }

    public List<ControllerAddress> getVoters() {
        return getMember().getVoters();
    }

    /** Commits one log entry and returns the state machine's reply. Fails with status 503. */
    public CompletableFuture<WireReader> appendEntry(WireWriter entry) {
        return callMember(current -> current.appendEntry(entry))
                .thenApply(
                        reply -> new WireReader(reply.getMessage().getContent().toByteArray()));
    }

    public CompletableFuture<?> setVoters(List<ControllerAddress> voters) {
        return callMember(current -> current.setVoters(voters));
    }

    public CompletableFuture<?> transferLeadership(String successorName) {
        return callMember(current -> current.transferLeadership(successorName));
    }

    /** Notes that {@code nodeName} refuses connections. */
    public void handleNodeDisconnected(String nodeName) {
        executor.execute(() -> {
            RaftMember current = member;
            if (current != null
                    && RaftPeerId.valueOf(nodeName).equals(current.getInfo().getLeaderId())) {
                disconnectedLeaderTerm = current.getInfo().getCurrentTerm();
                attemptFastElection(current, nodeName, FAST_ELECTION_ATTEMPTS);
            }
        });
    }

    @Override
    public void close() {
        executor.close();
        closeMember();
    }

    /** When a majority has lost the leader, only its member with the most advanced log stands, so the vote is not split. */
    private void attemptFastElection(RaftMember current, String leaderName, int remainingAttempts) {
        Map<String, VoterStatus> statuses = new ConcurrentHashMap<>();
        var requests = current.getOtherVoters().stream()
                .filter(voter -> !voter.name().equals(leaderName))
                .map(voter -> requestStatus(voter, statuses::put));
        CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new))
                .whenCompleteAsync(
                        (ignored, failure) -> {
                            VoterStatus ownStatus = getStatus(current);
                            statuses.put(options.nodeName(), ownStatus);
                            if (!ownStatus.leaderDisconnected()
                                    || statuses.values().stream()
                                            .anyMatch(status -> status.term() > ownStatus.term())) {
                                return;
                            }
                            String candidate = Collections.max(
                                            new TreeMap<>(statuses).entrySet(),
                                            Map.Entry.comparingByValue(Comparator.comparing(VoterStatus::lastEntry)))
                                    .getKey();
                            boolean hasMajority = statuses.values().stream()
                                            .filter(VoterStatus::leaderDisconnected)
                                            .count()
                                    > current.getVoters().size() / 2;
                            if (hasMajority && candidate.equals(options.nodeName())) {
                                try {
                                    current.startElection(RaftPeerId.valueOf(leaderName));
                                } catch (IOException e) {
                                    LOG.warn("cannot start an election: {}", e.toString());
                                }
                            } else if (remainingAttempts > 1) {
                                executor.schedule(
                                        () -> attemptFastElection(current, leaderName, remainingAttempts - 1),
                                        FAST_ELECTION_RETRY_MILLIS,
                                        TimeUnit.MILLISECONDS);
                            }
                        },
                        executor);
    }

    private void superviseMember() {
        RaftMember current = member;
        try {
            if (current == null && tickCount++ % TICKS_PER_REOPEN == 0) {
                current = openMember();
                member = current;
                tickCount = 0;
                started.complete(null);
            }
            if (current != null && current.hasFailed()) {
                LOG.warn("the Raft server stopped and is reopened from [{}]", options.directory());
                closeMember();
                tickCount = 1;
            } else if (current != null) {
                updateGate(current);
                current.startRequestedTerm();
            }
        } catch (IOException | RuntimeException e) {
            if (!started.completeExceptionally(
                    new IOException("cannot open the controller directory [" + options.directory() + "]: " + e, e))) {
                LOG.warn("controller directory [{}] failed: {}", options.directory(), e.toString());
            }
        }
    }

    private void updateGate(RaftMember current) throws IOException {
        RejoinGate gate = current.getGate();
        if (!gate.acceptsLeader(Long.MAX_VALUE)) {
            List<ControllerAddress> otherVoters = current.getOtherVoters();
            Set<String> names =
                    otherVoters.stream().map(ControllerAddress::name).collect(Collectors.toSet());
            boolean timedOut =
                    ++tickCount * TICK_MILLIS > options.rejoinTimeout().toMillis()
                            && !options.rejoinTimeout().isNegative();
            if (!gate.tryOpen(names, timedOut) && tickCount % TICKS_PER_WARNING == 0) {
                LOG.warn(
                        "this controller's directory may be empty or old, so it does not vote until it has heard from {}",
                        otherVoters);
            }
            otherVoters.forEach(
                    voter -> requestStatus(voter, gate::recordStatus).thenRun(() -> gate.tryOpen(names, false)));
        } else if (!gate.isTrusted()
                && gate.isCaughtUp(current.getInfo().getCurrentTerm(), current.getLastEntry())
                && current.getInfo().getLastAppliedIndex()
                        >= current.getLastEntry().getIndex()) {
            fingerprint.recordFingerprint();
            gate.markTrusted();
        }
    }

    /** Falls back to the readable prefix of the log, then to an empty directory. Both make the controller untrusted. */
    private RaftMember openMember() throws IOException {
        try {
            return new RaftMember(options, transport, listener, witnessedIndex::get, false);
        } catch (IOException | RuntimeException e) {
            LOG.warn(
                    "cannot read controller directory [{}], truncating its log: {}", options.directory(), e.toString());
            fingerprint.invalidateFingerprint();
        }
        try {
            return new RaftMember(options, transport, listener, witnessedIndex::get, true);
        } catch (IOException | RuntimeException e) {
            if (options.initialVoters().size() == 1) {
                throw e;
            }
            Path corruptDirectory = Path.of(options.directory() + ".corrupt-" + System.currentTimeMillis());
            LOG.warn("moving the corrupt controller directory to [{}]: {}", corruptDirectory, e.toString());
            Files.move(options.directory(), corruptDirectory);
            return new RaftMember(options, transport, listener, witnessedIndex::get, false);
        }
    }

    private void closeMember() {
        try (RaftMember _ = member) {
            member = null;
        } catch (IOException e) {
            LOG.warn("cannot close the Raft server: {}", e.toString());
        }
    }

    private VoterStatus getStatus(RaftMember current) {
        long term = current.getInfo().getCurrentTerm();
        return new VoterStatus(
                term, current.getLastEntry(), current.getGate().isTrusted(), term == disconnectedLeaderTerm);
    }

    private CompletableFuture<?> requestStatus(ControllerAddress voter, BiConsumer<String, VoterStatus> consumer) {
        return transport
                .request(voter.endpoint(), Lane.CONTROL, MessageTypes.RAFT_STATUS, new WireWriter(0), STATUS_TIMEOUT)
                .thenAccept(response -> consumer.accept(voter.name(), VoterStatus.readFrom(response)));
    }

    private WireWriter handleRaftRequest(InboundMessage message) {
        try {
            if (message.getMessageType() == MessageTypes.RAFT_APPEND_ENTRIES) {
                disconnectedLeaderTerm = -1;
            }
            return new WireWriter()
                    .writeByteArray(getMember()
                            .getRpc()
                            .handleRequest(
                                    message.getMessageType(),
                                    message.getPayload().readByteArray())
                            .toByteArray());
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
