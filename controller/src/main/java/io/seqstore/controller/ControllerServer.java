package io.seqstore.controller;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.client.NodeNameFile;
import io.seqstore.controller.client.WitnessStore;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.protocol.ControlThreads;
import io.seqstore.controller.protocol.ControllerMembership;
import io.seqstore.controller.protocol.Heartbeat;
import io.seqstore.controller.protocol.MessageTypes;
import io.seqstore.controller.protocol.MetadataPoll;
import io.seqstore.controller.protocol.NodeUsage;
import io.seqstore.controller.raft.AppliedState;
import io.seqstore.controller.raft.MicroRaftMember;
import io.seqstore.controller.raft.Raft;
import io.seqstore.controller.raft.RaftDirectory;
import io.seqstore.controller.raft.RaftPorts;
import io.seqstore.controller.raft.RaftSettings;
import io.seqstore.controller.raft.ReplicatedState;
import io.seqstore.controller.recovery.MetadataRecovery;
import io.seqstore.controller.server.CommandQueue;
import io.seqstore.controller.server.FailureDetector;
import io.seqstore.controller.server.MetadataPublisher;
import io.seqstore.controller.server.NodeChangeLog;
import io.seqstore.controller.server.ProcessPorts;
import io.seqstore.controller.server.RebalanceScheduler;
import io.seqstore.controller.state.Command;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.transport.Disconnection;
import io.seqstore.transport.InboundMessage;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The controller role of a node. Its state is confined to the {@code controller} thread. */
public final class ControllerServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerServer.class);
    private static final int TICKS_PER_SECOND = (int) (1_000 / FailureDetector.TICK_MILLIS);

    private final ScheduledExecutorService executor = ControlThreads.createExecutor("controller");
    private final ScheduledExecutorService rebalanceExecutor = ControlThreads.createExecutor("rebalancer");
    private final RebalanceScheduler rebalanceScheduler;
    private final Transport transport;
    private final String nodeName;
    private final Duration nodeTimeout;
    private final ScheduledExecutorService raftExecutor = ControlThreads.createExecutor("raft");
    private final Raft raft;
    private final MetadataRecovery recovery;
    private final CommandQueue commandQueue;
    private final FailureDetector failureDetector;
    private final MetadataPublisher publisher = new MetadataPublisher();
    private final CompletableFuture<?> started;
    private final CompletableFuture<?> failure = new CompletableFuture<>();
    private volatile AppliedState state = AppliedState.INITIAL;
    private volatile boolean raftLeader;
    private long raftLeaderTerm;
    private long leaderTerm;
    private long tickCount;
    private boolean stateChangeInFlight;

    private ControllerServer(Settings settings, Transport transport, int snapshotInterval) throws IOException {
        this.transport = transport;
        nodeName = settings.get(NodeSettings.NODE_NAME);
        nodeTimeout = settings.get(ControllerSettings.NODE_TIMEOUT);
        Path dataDirectory = settings.get(NodeSettings.PATH_DATA);
        Path runtimeDirectory = settings.get(ControllerSettings.PATH_RUNTIME);
        var raftPorts = new ProcessPorts(raftExecutor, transport);
        var ports = new ProcessPorts(executor, transport);
        raft = new MicroRaftMember(
                new RaftSettings(
                        transport.getLocalAddress(),
                        ControllerSettings.getControllers(settings, transport),
                        settings.get(ControllerSettings.REJOIN_TIMEOUT),
                        snapshotInterval),
                new RaftPorts(
                        raftPorts,
                        raftPorts,
                        RaftDirectory.createLocal(nodeName, dataDirectory, runtimeDirectory),
                        new Random()),
                new RaftListener());
        recovery = new MetadataRecovery(
                nodeName, raft, ports, ports, new LocalDisk(), dataDirectory, new Random(), ReplicatedState::replayLog);
        recovery.recordWitness(nodeName, new WitnessStore(nodeName, dataDirectory, runtimeDirectory).getWitness());
        commandQueue = new CommandQueue(raft, executor);
        failureDetector = new FailureDetector(nodeTimeout.toMillis());
        rebalanceScheduler = new RebalanceScheduler(
                settings.get(ControllerSettings.LOW_WATERMARK_PERCENT),
                settings.get(ControllerSettings.HIGH_WATERMARK_PERCENT),
                settings.get(ControllerSettings.REBALANCE_DELAY));
        recovery.start();
        started = raft.start();
    }

    /** Starts the controller in {@code path.data/raft}, without waiting. The caller must hold the directory lock. */
    public static ControllerServer start(Settings settings, Transport transport) throws IOException {
        return start(settings, transport, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
    }

    static ControllerServer start(Settings settings, Transport transport, int snapshotInterval) throws IOException {
        NodeNameFile.verifyName(settings.get(NodeSettings.PATH_DATA), settings.get(NodeSettings.NODE_NAME));
        ControllerServer server = new ControllerServer(settings, transport, snapshotInterval);
        server.registerHandler(MessageTypes.HEARTBEAT, server::handleHeartbeat);
        server.registerHandler(MessageTypes.POLL_METADATA, server::handlePoll);
        server.registerHandler(MessageTypes.SUBMIT_COMMANDS, server::handleCommands);
        server.registerHandler(MessageTypes.CHANGE_VOTERS, server::handleVoterChange);
        server.registerHandler(MessageTypes.READ_VERSION, server::handleVersionRead);
        transport.addDisconnectListener(server::probeDisconnectedNode);
        ControlThreads.scheduleRepeated(server.executor, FailureDetector.TICK_MILLIS, server::runTick);
        transport.registerHandler(MessageTypes.REPORT_USAGE, server::handleUsage);
        ControlThreads.scheduleRepeated(
                server.rebalanceExecutor, RebalanceScheduler.INTERVAL_MILLIS, server::runRebalanceRound);
        return server;
    }

    /** Completes when the Raft log is open. It fails if the directory is unusable, and the process must then exit. */
    public CompletableFuture<?> getStartup() {
        return started;
    }

    /** Fails if this controller cannot reproduce the committed state. The process must then exit. */
    public CompletableFuture<?> getFailure() {
        return failure;
    }

    /** Transfers the leadership, if this controller has it, and stops. Call it before closing the transport. */
    @Override
    public void close() {
        executor.shutdownNow();
        rebalanceExecutor.shutdownNow();
        raft.stop().join();
        raftExecutor.close();
    }

    /** Lets a test delay the controller thread. */
    void runOnControllerThread(Runnable task) {
        executor.execute(task);
    }

    boolean isRaftLeader() {
        return raftLeader;
    }

    private void registerHandler(int messageType, Consumer<InboundMessage> handler) {
        transport.registerHandler(
                messageType,
                message -> executor.execute(() -> {
                    try {
                        handler.accept(message);
                    } catch (RuntimeException e) {
                        message.respondWithFailure(e);
                    }
                }));
    }

    private void handleUsage(InboundMessage message) {
        rebalanceExecutor.execute(
                () -> rebalanceScheduler.recordUsage(message.getSender(), NodeUsage.readFrom(message.getPayload())));
    }

    /** Planning visits every shard, so it has its own thread and never delays a failover. */
    private void runRebalanceRound() {
        if (raftLeader) {
            List<Command> commands = rebalanceScheduler.planRound(state.metadata(), FaultPoints.getWallClockMillis());
            executor.execute(() -> proposeCommands(commands));
        } else {
            rebalanceScheduler.recordFollowerRole(FaultPoints.getWallClockMillis());
        }
    }

    private void handleHeartbeat(InboundMessage message) {
        Heartbeat heartbeat = Heartbeat.readFrom(message.getPayload());
        recordWitness(message.getSender(), heartbeat.witness());
        failureDetector.recordHeartbeat(message.getSender(), heartbeat);
        if (heartbeat.stopping()) {
            proposeStateChanges();
        }
    }

    private void handlePoll(InboundMessage message) {
        MetadataPoll poll = MetadataPoll.readFrom(message.getPayload());
        recordWitness(message.getSender(), poll.witness());
        publisher.handlePoll(poll, message);
    }

    private void recordWitness(String witnessName, ClusterWitness witness) {
        recovery.recordWitness(witnessName, witness);
        if (recovery.isStateIncomplete()) {
            updateLeadership();
        }
    }

    private void handleCommands(InboundMessage message) {
        requireLeadership();
        List<Command> commands = message.getPayload().readList(Command::readFrom);
        if (commands.getFirst() instanceof Command.RegisterNode) {
            // The old-disk check then compares with the last heartbeat of the previous incarnation.
            proposeCommands(failureDetector.collectLogPositions());
        }
        message.respondWhenComplete(commandQueue.submitCommands(commands));
    }

    private void handleVersionRead(InboundMessage message) {
        requireLeadership();
        // A new leader's last applied entries may still wait in this executor's queue, so the version is read after
        // them.
        message.respondWhenComplete(raft.confirmLeadership(leaderTerm)
                .thenApplyAsync(
                        ignored ->
                                new WireWriter(10).writeVarLong(state.metadata().getVersion()),
                        executor));
    }

    private void handleVoterChange(InboundMessage message) {
        requireLeadership();
        String addedAddress = message.getPayload().readOptionalString();
        String removedName = message.getPayload().readOptionalString();
        Map<String, NodeAddress> voters = new TreeMap<>();
        Stream.concat(raft.getVoters().stream(), Stream.ofNullable(addedAddress).map(NodeAddress::parse))
                .filter(voter -> !voter.name().equals(removedName))
                .forEach(voter -> voters.put(voter.name(), voter));
        var membership = new ControllerMembership(nodeName, List.copyOf(voters.values()));
        if (membership.voters().equals(raft.getVoters())) {
            message.respond(membership.encode());
            return;
        }
        long liveCount = state.metadata().getNodes().stream()
                .filter(node -> node.isLive() && voters.containsKey(node.name()))
                .count();
        if (liveCount <= voters.size() / 2) {
            throw StoreException.ofIllegalArgument("only " + liveCount + " of the resulting controllers "
                    + voters.keySet() + " are live, which is not a majority");
        }
        message.respondWhenComplete(raft.setVoters(membership.voters()).thenApply(ignored -> membership.encode()));
    }

    private void requireLeadership() {
        if (leaderTerm == 0) {
            throw Raft.createUnavailableError(nodeName, "it is not the leader");
        }
    }

    /** A closed connection may be a stale one, so the node is absent only if it also fails a ping. */
    private void probeDisconnectedNode(Disconnection disconnection) {
        if (!disconnection.inbound() || disconnection.lane() != Lane.CONTROL) {
            return;
        }
        for (NodeMetadata node : state.metadata().getNodes()) {
            if (node.getAddress().equals(disconnection.peer())) {
                transport
                        .request(node.getAddress(), Lane.CONTROL, MessageTypes.PING, new WireWriter(0), nodeTimeout)
                        .whenCompleteAsync(
                                (response, failure) -> {
                                    if (failure != null) {
                                        failureDetector.recordDisconnection(node);
                                        raft.handleNodeDisconnected(node.name());
                                        proposeStateChanges();
                                    }
                                },
                                executor);
            }
        }
    }

    private void runTick() {
        failureDetector.advanceTick();
        updateLeadership();
        if (++tickCount % TICKS_PER_SECOND != 0) {
            return;
        }
        publisher.expirePolls(raft.getVoters());
        failureDetector.removeDepartedNodes(state.metadata());
        if (leaderTerm > 0) {
            proposeCommands(failureDetector.collectLogPositions());
        }
    }

    private void updateLeadership() {
        Command acceptedLoss = recovery.getAcceptedLoss();
        if (acceptedLoss != null && raftLeaderTerm > 0 && !stateChangeInFlight) {
            submitStateChanges(List.of(acceptedLoss));
        }
        long term = recovery.isStateIncomplete() ? 0 : raftLeaderTerm;
        if (term != leaderTerm) {
            LOG.info(
                    term > 0 ? "controller [{}] leads term {}" : "controller [{}] no longer leads term {}",
                    nodeName,
                    Math.max(term, leaderTerm));
            leaderTerm = term;
            publisher.setLeaderTerm(term);
            if (term > 0) {
                failureDetector.beginLeadership(state.metadata());
            }
        }
        proposeStateChanges();
    }

    private void proposeStateChanges() {
        if (leaderTerm == 0 || stateChangeInFlight) {
            return;
        }
        List<Command> commands = failureDetector.computeStateChanges(state.metadata());
        long nowMillis = FaultPoints.getWallClockMillis();
        if (state.metadata().getClusterUuid().isEmpty()) {
            commands.add(new Command.InitializeCluster(UUID.randomUUID().toString()));
        } else if (commandQueue.isPlanDue(nowMillis)) {
            commands.add(new Command.Tick());
        }
        if (!commands.isEmpty()) {
            submitStateChanges(commands);
        }
    }

    private void submitStateChanges(List<Command> commands) {
        stateChangeInFlight = true;
        commandQueue
                .submitCommands(commands)
                .whenComplete((ignored, failure) -> stateChangeInFlight = false)
                .thenRun(this::proposeStateChanges);
    }

    private void proposeCommands(List<Command> commands) {
        if (leaderTerm > 0 && !commands.isEmpty()) {
            commandQueue.submitCommands(commands);
        }
    }

    private final class RaftListener extends ReplicatedState {
        @Override
        protected void publishState(AppliedState applied) {
            executor.execute(() -> {
                ClusterMetadata previous = state.metadata();
                state = applied;
                commandQueue.followState(applied);
                recovery.recordAppliedState(applied);
                publisher.publishState(applied);
                if (leaderTerm == 0) {
                    updateLeadership();
                }
                MetadataDelta delta = applied.delta();
                if (leaderTerm > 0 && delta != null) {
                    NodeChangeLog.logChanges(previous, delta);
                    rebalanceExecutor.execute(() -> rebalanceScheduler.recordChanges(
                            previous, delta, applied.state().getTimeMillis()));
                }
            });
        }

        @Override
        public void handleFailure(RuntimeException e) {
            failure.completeExceptionally(e);
        }

        @Override
        public void changeLeaderTerm(long term) {
            raftLeader = term > 0;
            executor.execute(() -> {
                raftLeaderTerm = term;
                commandQueue.setLeaderTerm(term);
                updateLeadership();
            });
        }
    }
}
