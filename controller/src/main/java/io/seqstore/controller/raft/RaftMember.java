package io.seqstore.controller.raft;

import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** One run of the Ratis server, from opening its directory until it closes or fails. Thread-safe. */
final class RaftMember implements AutoCloseable {
    private static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));
    private static final long TRANSFER_TIMEOUT_MILLIS = 1_000;

    private final RaftOptions options;
    private final RaftPeerId peerId;
    private final ClientId clientId =
            ClientId.valueOf(new UUID(1, ThreadLocalRandom.current().nextLong()));
    private final Map<String, Endpoint> knownEndpoints = new ConcurrentHashMap<>();
    private final AtomicLong termToEnd = new AtomicLong(-1);
    private final LongSupplier witnessedIndex;
    private final RejoinGate gate = new RejoinGate();
    private final ProgressRecord progressRecord;
    private final RatisMetadataFiles metadataFiles;
    private final RatisStateMachine stateMachine;
    private final TransportRpc rpc;
    private final LeaderFailover failover;
    private final RaftServer server;
    private final RaftServer.Division division;

    RaftMember(
            RaftOptions options,
            Transport transport,
            TransportRpc.Sender sender,
            RaftNode.Listener listener,
            LongSupplier witnessedIndex,
            RaftProperties properties)
            throws IOException {
        this.options = options;
        this.witnessedIndex = witnessedIndex;
        peerId = RaftPeerId.valueOf(options.nodeName());
        progressRecord = new ProgressRecord(options);
        metadataFiles = new RatisMetadataFiles(getLogDirectory(options));
        metadataFiles.restoreFiles();
        stateMachine = new RatisStateMachine(listener, this);
        rpc = new TransportRpc(transport.getLocalEndpoint(), sender, this);
        failover = new LeaderFailover(options.nodeName(), this, transport);
        List<RaftPeer> peers = registerPeers(options.initialVoters());
        boolean isInitialVoter = knownEndpoints.containsKey(options.nodeName());
        Parameters parameters = new Parameters();
        parameters.put(TransportRpcType.PARAMETER_KEY, rpc, TransportRpc.class);
        server = RaftServer.newBuilder()
                .setServerId(peerId)
                .setGroup(RaftGroup.valueOf(GROUP_ID, isInitialVoter ? peers : List.of()))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(properties)
                .setParameters(parameters)
                .setStateMachine(stateMachine)
                .build();
        try {
            division = server.getDivision(GROUP_ID);
            server.start();
            verifyDirectory();
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    RaftServer getServer() {
        return server;
    }

    TransportRpc getRpc() {
        return rpc;
    }

    RejoinGate getGate() {
        return gate;
    }

    LeaderFailover getFailover() {
        return failover;
    }

    long getLogStartIndex() {
        return division.getRaftLog().getStartIndex();
    }

    long getFlushIndex() {
        return division.getRaftLog().getFlushIndex();
    }

    DivisionInfo getInfo() {
        return division.getInfo();
    }

    boolean hasFailed() {
        return stateMachine.hasLogFailed() || !getInfo().isAlive() || !metadataFiles.preserveFiles();
    }

    TermIndex getLastEntry() {
        return selectLaterOfSnapshotAnd(division.getRaftLog().getLastEntryTermIndex());
    }

    /** Returns the state that would result if the log were committed through {@code lastIndex}. */
    AppliedState replayLog(long lastIndex) throws IOException {
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        ReplicatedState state = snapshot == null
                ? new ReplicatedState()
                : new ReplicatedState(snapshot.getFiles().getFirst().getPath());
        for (long index = snapshot == null ? 0 : snapshot.getIndex() + 1; index <= lastIndex; index++) {
            LogEntryProto entry = division.getRaftLog().get(index);
            if (entry == null) {
                throw new IOException("the Raft log has no entry with index=" + index);
            } else if (entry.hasStateMachineLogEntry()) {
                state.applyEntry(entry);
            }
        }
        return state.toAppliedState(lastIndex, null);
    }

    /** Must precede each Raft message and each published state. */
    void recordProgress() {
        metadataFiles.preserveFiles();
        if (gate.getDirectoryState() == DirectoryState.CURRENT && !isSoleVoter()) {
            synchronized (progressRecord) {
                progressRecord.recordProgress(
                        metadataFiles.getDurableTerm(),
                        selectLaterOfSnapshotAnd(division.getRaftLog().getTermIndex(getFlushIndex())));
            }
        }
    }

    /** Returns whether the log was truncated to before the snapshot. Ratis cannot append to such a log. */
    boolean isLogBehindSnapshot() {
        TermIndex logEntry = division.getRaftLog().getLastEntryTermIndex();
        long logEndIndex = logEntry == null ? getLogStartIndex() - 1 : logEntry.getIndex();
        return getLogStartIndex() >= 0 && logEndIndex < stateMachine.getSnapshotIndex();
    }

    /** Returns whether entries are gone that only an unreadable or missing snapshot held. */
    boolean hasLostSnapshot() throws IOException {
        return getLogStartIndex() > stateMachine.getSnapshotIndex() + 1
                || (!isSoleVoter()
                        && RatisStateMachine.readCorruptSnapshotIndex(getSnapshotDirectory())
                                > getLastEntry().getIndex());
    }

    /** Ratis acknowledges a received snapshot without an fsync. */
    void syncSnapshots() throws IOException {
        Path directory = getSnapshotDirectory();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path :
                    Stream.concat(paths, Stream.of(directory.resolve(".."))).toList()) {
                try (FileChannel channel = FileChannel.open(path)) {
                    channel.force(true);
                }
            }
        }
    }

    private Path getSnapshotDirectory() {
        return getLogDirectory(options).resolveSibling("sm");
    }

    static Path getLogDirectory(RaftOptions options) {
        return options.getRaftDirectory().resolve(GROUP_ID.getUuid().toString(), "current");
    }

    boolean isSoleVoter() {
        return division.getRaftConf().getAllPeers().size() == 1;
    }

    private void verifyDirectory() throws IOException {
        DirectoryFingerprint fingerprint = new DirectoryFingerprint(options.getRaftDirectory());
        long term = getInfo().getCurrentTerm();
        boolean intact = fingerprint.isIntact();
        DirectoryState state = intact ? progressRecord.verifyProgress(term, getLastEntry()) : DirectoryState.REPLACED;
        if (state == DirectoryState.REPLACED) {
            if (intact) {
                fingerprint.invalidateFingerprint();
            }
            progressRecord.deleteRecord();
        }
        gate.initializeDirectory(state, term);
    }

    private TermIndex selectLaterOfSnapshotAnd(@Nullable TermIndex entry) {
        TermIndex logEntry = Objects.requireNonNullElse(entry, VoterStatus.NO_ENTRY);
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        return snapshot != null && snapshot.getIndex() > logEntry.getIndex() ? snapshot.getTermIndex() : logEntry;
    }

    List<NodeAddress> getVoters() {
        Collection<RaftPeer> peers = division.getRaftConf().getAllPeers();
        if (peers.isEmpty()) {
            return options.initialVoters();
        }
        return peers.stream()
                .map(peer -> new NodeAddress(
                        peer.getId().toString(),
                        knownEndpoints.getOrDefault(peer.getId().toString(), Endpoint.parse(peer.getAddress()))))
                .sorted(Comparator.comparing(NodeAddress::name))
                .toList();
    }

    List<NodeAddress> getOtherVoters() {
        return getVoters().stream()
                .filter(voter -> !voter.name().equals(options.nodeName()))
                .toList();
    }

    @Nullable
    Endpoint findEndpoint(String voterName) {
        Endpoint endpoint = knownEndpoints.get(voterName);
        return endpoint != null
                ? endpoint
                : getVoters().stream()
                        .filter(voter -> voter.name().equals(voterName))
                        .map(NodeAddress::endpoint)
                        .findAny()
                        .orElse(null);
    }

    boolean acceptsCandidate(long term, boolean preVote, TermIndex lastEntry) {
        return gate.acceptsCandidate(term, preVote, lastEntry) && lastEntry.getIndex() >= witnessedIndex.getAsLong();
    }

    CompletableFuture<RaftClientReply> appendEntry(WireWriter entry) throws IOException {
        return server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(peerId)
                .setGroupId(GROUP_ID)
                .setCallId(CallId.getAndIncrement())
                .setMessage(RatisStateMachine.toMessage(entry))
                .setType(RaftClientRequest.writeRequestType())
                .build());
    }

    CompletableFuture<RaftClientReply> setVoters(List<NodeAddress> voters) throws IOException {
        return server.setConfigurationAsync(new SetConfigurationRequest(
                clientId, peerId, GROUP_ID, CallId.getAndIncrement(), registerPeers(voters)));
    }

    /** With a null {@code successorName}, the leader only steps down. */
    CompletableFuture<RaftClientReply> transferLeadership(@Nullable String successorName) throws IOException {
        return server.transferLeadershipAsync(new TransferLeadershipRequest(
                clientId,
                peerId,
                GROUP_ID,
                CallId.getAndIncrement(),
                successorName == null ? null : RaftPeerId.valueOf(successorName),
                TRANSFER_TIMEOUT_MILLIS));
    }

    /** Starts an election at once, as if {@code leaderId} had transferred its leadership to this controller. */
    void startElection(RaftPeerId leaderId) throws IOException {
        var header = RaftRpcRequestProto.newBuilder()
                .setRequestorId(leaderId.toByteString())
                .setReplyId(peerId.toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP_ID));
        server.startLeaderElection(StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(header)
                .setLeaderLastEntry(getLastEntry().toProto())
                .build());
    }

    void requestNewTerm(long presentTerm) {
        termToEnd.set(presentTerm);
    }

    /** Ratis never restarts a failed log appender. A new term replaces all appenders and their follower state. */
    void startNewTermIfNeeded() throws IOException {
        boolean requested =
                termToEnd.get() == getInfo().getCurrentTerm() && getInfo().isLeader();
        if (requested
                || (getInfo().isLeaderReady()
                        && getOtherVoters().stream().anyMatch(rpc::hasAppenderStopped)
                        && getInfo().isLeaderReady())) {
            transferLeadership(null).join();
            startElection(peerId);
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private List<RaftPeer> registerPeers(List<NodeAddress> voters) {
        voters.forEach(voter -> knownEndpoints.put(voter.name(), voter.endpoint()));
        return voters.stream()
                .map(voter -> RaftPeer.newBuilder()
                        .setId(voter.name())
                        .setAddress(voter.endpoint().toString())
                        .build())
                .toList();
    }
}
