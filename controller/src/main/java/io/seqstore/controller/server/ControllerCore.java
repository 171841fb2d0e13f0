package io.seqstore.controller.server;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.ControllerPorts;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.port.Messenger;
import io.seqstore.controller.port.Network;
import io.seqstore.controller.protocol.ClusterWitness;
import io.seqstore.controller.protocol.ControllerMembership;
import io.seqstore.controller.protocol.Heartbeat;
import io.seqstore.controller.protocol.MetadataPoll;
import io.seqstore.controller.protocol.NodeUsage;
import io.seqstore.controller.raft.Raft;
import io.seqstore.controller.recovery.MetadataRecovery;
import io.seqstore.controller.state.AppliedState;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.Planner;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller: failure detection, planning, balancing and publication. It reaches its process only through {@link
 * ControllerPorts}, so the simulator runs all of it. Its state is confined to one event loop.
 */
public final class ControllerCore {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerCore.class);

    private static final int TICKS_PER_SECOND = (int) (1_000 / FailureDetector.TICK_MILLIS);

    private final ControllerPorts ports;
    private final Network network;
    private final String nodeName;
    private final EventLoop loop;
    private final EventLoop rebalanceLoop;
    private final Duration nodeTimeout;
    private final Raft raft;
    private final MetadataRecovery recovery;
    private final CommandQueue commandQueue;
    private final FailureDetector failureDetector;
    private final RebalanceScheduler rebalanceScheduler;
    private final PlannerWarmup plannerWarmup;
    private final MetadataPublisher publisher =
            new MetadataPublisher(Runtime.getRuntime().maxMemory() / 16);
    private final CompletableFuture<?> failure = new CompletableFuture<>();
    private volatile AppliedState state = AppliedState.INITIAL;

    /** The term that Raft has elected this controller for, or 0. */
    private long electedTerm;

    /** Equal to {@link #electedTerm}, but 0 while the state is known to lack a committed change. */
    private volatile long leaderTerm;

    private volatile String directoryClusterUuid = "";
    private volatile boolean elected;
    private long tickCount;
    private boolean stateChangeInFlight;

    public ControllerCore(
            ControllerOptions options, ControllerPorts ports, Function<Raft.StateMachine, Raft> raftFactory) {
        this.ports = ports;
        network = ports.getNetwork();
        nodeName = network.getLocalAddress().name();
        loop = ports.createEventLoop("controller");
        rebalanceLoop = ports.createEventLoop("rebalancer");
        nodeTimeout = options.nodeTimeout();
        raft = raftFactory.apply(new StateApplier(
                applied -> loop.execute(() -> followState(applied)),
                term -> {
                    elected = term > 0;
                    loop.execute(() -> followElection(term));
                },
                failure::completeExceptionally,
                this::adoptClusterUuid));
        recovery = new MetadataRecovery(
                nodeName,
                raft,
                loop,
                network,
                ports.getDisk(),
                ports.getDataDirectory(),
                ports.getRandom(),
                StateApplier::replayLog);
        commandQueue =
                new CommandQueue(nodeName, raft, loop, new Planner(options.placementRule()), ports::getWallClockMillis);
        plannerWarmup = new PlannerWarmup(options.placementRule());
        failureDetector = new FailureDetector(nodeTimeout.toMillis());
        rebalanceScheduler = new RebalanceScheduler(
                options.lowWatermarkPercent(), options.highWatermarkPercent(), options.rebalanceDelay());
    }

    /**
     * The future completes when the Raft log is open. It fails if the directory is unusable.
     *
     * @param localWitness what this node has seen, which must count before the first election
     */
    public CompletableFuture<?> start(ClusterWitness localWitness) throws IOException {
        if (localWitness.raftIndex() >= 0) {
            adoptClusterUuid(localWitness.clusterUuid());
        }
        recovery.recordWitness(nodeName, localWitness);
        recovery.start();
        registerHandler(MessageTypes.HEARTBEAT, loop, this::handleHeartbeat);
        registerHandler(MessageTypes.POLL_METADATA, loop, this::handlePoll);
        registerHandler(MessageTypes.SUBMIT_COMMANDS, loop, this::handleCommands);
        var voterChanges = new VoterChangeHandler(this, ports, commandQueue);
        registerHandler(MessageTypes.CHANGE_VOTERS, loop, (_, payload) -> voterChanges.handleRequest(payload));
        registerHandler(MessageTypes.READ_VERSION, loop, this::handleVersionRead);
        registerHandler(MessageTypes.READ_LOG_POSITION, loop, this::handlePositionRead);
        registerHandler(MessageTypes.REPORT_USAGE, rebalanceLoop, this::handleUsage);
        network.addDisconnectListener(this::probeDisconnectedNode);
        loop.scheduleRepeated(FailureDetector.TICK_MILLIS, this::runTick);
        rebalanceLoop.scheduleRepeated(RebalanceScheduler.INTERVAL_MILLIS, this::runRebalanceRound);
        return raft.start();
    }

    /** Fails if this controller cannot reproduce the committed state. It then takes no further part in the cluster. */
    public CompletableFuture<?> getFailure() {
        return failure;
    }

    public Raft getRaft() {
        return raft;
    }

    public AppliedState getAppliedState() {
        return state;
    }

    /** Returns 0 unless this controller serves as the leader. */
    public long getLeaderTerm() {
        return leaderTerm;
    }

    /** Returns whether Raft has made this controller the leader, which its event loop may not have learned yet. */
    public boolean isElected() {
        return elected;
    }

    public EventLoop getEventLoop() {
        return loop;
    }

    /** Counts {@code node} as absent until its next heartbeat. Runs on the event loop. */
    public void handleNodeUnreachable(NodeMetadata node) {
        failureDetector.recordDisconnection(node);
        raft.handleNodeDisconnected(node.name());
        proposeStateChanges();
    }

    /** Precedes the first Raft message, which names no cluster. */
    private void adoptClusterUuid(String clusterUuid) {
        if (!directoryClusterUuid.isEmpty() && !directoryClusterUuid.equals(clusterUuid)) {
            throw new IllegalStateException("the Raft log belongs to cluster [" + clusterUuid
                    + "], but the rest of path.data to cluster [" + directoryClusterUuid + "]");
        }
        directoryClusterUuid = clusterUuid;
        network.setClusterUuid(clusterUuid);
    }

    private void registerHandler(int messageType, EventLoop handlerLoop, Messenger.Handler handler) {
        network.registerHandler(
                messageType,
                (sender, payload) -> CompletableFuture.completedFuture(payload)
                        .thenComposeAsync(_ -> handler.handleMessage(sender, payload), handlerLoop));
    }

    private CompletableFuture<WireWriter> handleUsage(NodeAddress sender, WireReader payload) {
        rebalanceScheduler.recordUsage(sender.name(), NodeUsage.readFrom(payload));
        return CompletableFuture.completedFuture(new WireWriter(0));
    }

    private CompletableFuture<WireWriter> handleHeartbeat(NodeAddress sender, WireReader payload) {
        Heartbeat heartbeat = Heartbeat.readFrom(payload);
        recordWitness(sender.name(), heartbeat.witness());
        publisher.recordHeartbeat(sender, ports.getMonotonicMillis());
        NodeMetadata node = state.metadata().findNode(sender.name());
        long knownPosition = Math.max(
                failureDetector.getHighestLogPosition(sender.name(), heartbeat.incarnation()),
                state.state().getRecordedLogPosition(sender.name(), heartbeat.incarnation()));
        if (heartbeat.logPosition() < knownPosition && node != null) {
            // Only the sender can tell a delayed heartbeat from a process that was resumed from a snapshot.
            network.send(
                    sender,
                    MessageTypes.KNOWN_LOG_POSITION,
                    new WireWriter().writeVarLong(heartbeat.incarnation()).writeLong(knownPosition));
            return CompletableFuture.completedFuture(new WireWriter(0));
        }
        // A process at another address can register only once its predecessor is absent.
        if (heartbeat.incarnation() > 0 || node == null || node.getAddress().equals(sender)) {
            failureDetector.recordHeartbeat(sender.name(), heartbeat);
        }
        if (heartbeat.stopping()) {
            proposeStateChanges();
        }
        return CompletableFuture.completedFuture(new WireWriter(0));
    }

    /** Answers with the highest log position that an incarnation of {@code sender} has sent, or 0 if that is committed. */
    private CompletableFuture<WireWriter> handlePositionRead(NodeAddress sender, WireReader payload) {
        long incarnation = payload.readVarLong();
        long position = failureDetector.getHighestLogPosition(sender.name(), incarnation);
        boolean isCommitted = position <= state.state().getRecordedLogPosition(sender.name(), incarnation);
        return CompletableFuture.completedFuture(new WireWriter().writeLong(isCommitted ? 0 : position));
    }

    private CompletableFuture<WireWriter> handlePoll(NodeAddress sender, WireReader payload) {
        MetadataPoll poll = MetadataPoll.readFrom(payload);
        recordWitness(sender.name(), poll.witness());
        return publisher.handlePoll(sender, poll, ports.getMonotonicMillis());
    }

    private CompletableFuture<WireWriter> handleCommands(NodeAddress sender, WireReader payload) {
        requireLeadership();
        List<Command> commands = payload.readList(Command::readFrom);
        if (commands.getFirst() instanceof Command.RegisterNode) {
            // The old-disk check then compares with the last heartbeat of the previous incarnation.
            proposeCommands(failureDetector.collectLogPositions());
        }
        return commandQueue.submitCommands(commands);
    }

    private CompletableFuture<WireWriter> handleVersionRead(NodeAddress sender, WireReader payload) {
        requireLeadership();
        // Entries that Raft has applied may still wait in this loop's queue, so the version is read after them.
        return raft.confirmLeadership(leaderTerm)
                .thenApplyAsync(
                        _ -> {
                            requireLeadership(); // Only a former leader can be back at its snapshot.
                            return new WireWriter(10)
                                    .writeVarLong(state.metadata().getVersion());
                        },
                        loop);
    }

    void requireLeadership() {
        if (leaderTerm == 0) {
            throw Raft.createUnavailableError(nodeName, "it is not the leader");
        }
    }

    private void recordWitness(String witnessName, ClusterWitness witness) {
        recovery.recordWitness(witnessName, witness);
        if (recovery.isStateIncomplete()) {
            updateLeadership();
        }
    }

    /** A closed connection may be a stale one, so the node is absent only if it also fails a ping. */
    private void probeDisconnectedNode(NodeAddress peer) {
        NodeMetadata node = state.metadata().findNode(peer.name());
        if (node != null && node.getAddress().equals(peer)) {
            network.request(peer, MessageTypes.PING, new WireWriter(0), nodeTimeout)
                    .whenComplete((_, pingFailure) -> {
                        if (pingFailure != null) {
                            loop.execute(() -> handleNodeUnreachable(node));
                        }
                    });
        }
    }

    /** Balancing visits every shard, so it has its own loop and never delays a failover. */
    private void runRebalanceRound() {
        if (leaderTerm > 0) {
            List<Command> commands = rebalanceScheduler.planRound(state.metadata(), ports.getWallClockMillis());
            loop.execute(() -> proposeCommands(commands));
        } else {
            rebalanceScheduler.recordFollowerRole(ports.getWallClockMillis());
            plannerWarmup.warmUpIfGrown(state.state());
        }
    }

    private void runTick() {
        failureDetector.advanceTick();
        recovery.advanceTime(FailureDetector.TICK_MILLIS);
        updateLeadership();
        if (++tickCount % TICKS_PER_SECOND == 0) {
            publisher.expirePolls(raft.getVoters(), ports.getMonotonicMillis());
            failureDetector.removeDepartedNodes(state.metadata());
            requestAddition();
            if (leaderTerm > 0) {
                proposeCommands(failureDetector.collectLogPositions());
            }
            submitUnrecordedPositions();
        }
    }

    /** Only the leader accepts the commands. They are repeated until the state contains them. */
    private void submitUnrecordedPositions() {
        List<Command> commands = failureDetector.listUnrecordedPositions(state.state());
        proposeCommands(commands);
        if (leaderTerm == 0 && !commands.isEmpty()) {
            for (NodeAddress voter : raft.getVoters()) {
                if (!voter.name().equals(nodeName)) {
                    network.request(
                            voter,
                            MessageTypes.SUBMIT_COMMANDS,
                            new WireWriter().writeCollection(commands, Command::writeTo),
                            nodeTimeout);
                }
            }
        }
    }

    /** The leader refuses until this node has registered, so the request is repeated. */
    private void requestAddition() {
        NodeAddress leader = raft.getLeaderToJoin();
        if (leader != null) {
            network.request(
                    leader,
                    MessageTypes.CHANGE_VOTERS,
                    ControllerMembership.encodeChange(network.getLocalAddress(), null),
                    nodeTimeout);
        }
    }

    private void followElection(long term) {
        electedTerm = term;
        commandQueue.setLeaderTerm(term);
        updateLeadership();
    }

    private void followState(AppliedState applied) {
        ClusterMetadata previous = state.metadata();
        state = applied;
        if (previous.getClusterUuid().isEmpty()
                && !applied.metadata().getClusterUuid().isEmpty()) {
            // Nodes of another cluster may already be connected, if this controller has formed one alone.
            network.setClusterUuid(applied.metadata().getClusterUuid());
        }
        recovery.recordAppliedState(applied);
        publisher.publishState(applied);
        commandQueue.followState(applied);
        if (leaderTerm == 0) {
            updateLeadership();
        }
        MetadataDelta delta = applied.delta();
        if (leaderTerm > 0 && delta != null) {
            NodeChangeLog.logChanges(previous, delta);
            rebalanceLoop.execute(() -> rebalanceScheduler.recordChanges(
                    previous, delta, applied.state().getTimeMillis()));
        }
    }

    private void updateLeadership() {
        Command acceptedLoss = recovery.getAcceptedLoss();
        if (acceptedLoss != null && electedTerm > 0 && !stateChangeInFlight) {
            submitStateChanges(List.of(acceptedLoss));
        }
        long term = recovery.isStateIncomplete() ? 0 : electedTerm;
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
        if (state.metadata().getClusterUuid().isEmpty()) {
            UUID clusterUuid =
                    new UUID(ports.getRandom().nextLong(), ports.getRandom().nextLong());
            commands.add(new Command.InitializeCluster(clusterUuid.toString()));
        } else if (commandQueue.isPlanDue()) {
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
}
