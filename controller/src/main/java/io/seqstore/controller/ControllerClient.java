package io.seqstore.controller;

import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.UnreachablePeers;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.client.CatchUpTracker;
import io.seqstore.controller.client.IncarnationFile;
import io.seqstore.controller.client.LeaderRequests;
import io.seqstore.controller.client.LinkReportSchedule;
import io.seqstore.controller.client.MetadataSubscription;
import io.seqstore.controller.client.MonitoredLoop;
import io.seqstore.controller.client.ShardRequestBatcher;
import io.seqstore.controller.client.UsageSampler;
import io.seqstore.controller.client.VersionReader;
import io.seqstore.controller.client.VoterLinks;
import io.seqstore.controller.client.WitnessStore;
import io.seqstore.controller.port.ControllerPorts;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.port.Network;
import io.seqstore.controller.protocol.ControllerMembership;
import io.seqstore.controller.protocol.Heartbeat;
import io.seqstore.controller.protocol.NodeUsage;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.CommandResult;
import io.seqstore.transport.MessageTypes;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every node's link to the controllers: registration, heartbeats, metadata and requests. Thread-safe. Listeners and
 * futures run on the {@code controller-client} thread and must not block.
 */
public final class ControllerClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerClient.class);
    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);
    private static final long USAGE_INTERVAL_MILLIS = 5_000;
    private static final long WITNESS_INTERVAL_MILLIS = 1_000;

    /** The value of a committed command, with metadata that contains its effect. */
    record Committed(long value, ClusterMetadata metadata) {}

    private final MonitoredLoop loop;
    private final EventLoop heartbeatLoop;
    private final EventLoop diskLoop;
    private final CompletableFuture<StoreException> eviction = new CompletableFuture<>();
    private final ControllerPorts ports;
    private final Network network;
    private final String nodeName;
    private final NodeRegistrar registrar;
    private final WitnessStore witnessStore;
    private final LeaderRequests leaderRequests;
    private final MetadataSubscription subscription;
    private final ShardRequestBatcher shardRequests;
    private final UsageSampler usageSampler = new UsageSampler();
    private final LinkReportSchedule linkReports = new LinkReportSchedule();
    private final VersionReader versionReader;
    private final VoterLinks voterLinks;
    private volatile LongSupplier durableLogPosition = () -> 0;
    private volatile Supplier<Map<ShardId, Long>> writeCounters = Map::of;
    private volatile Supplier<Set<String>> impairedPeers = Set::of;
    private volatile Supplier<Set<String>> outlierPeers = Set::of;
    private volatile Supplier<UnreachablePeers> unreachablePeers = () -> UnreachablePeers.NONE;
    private volatile long loadEndMillis = Long.MIN_VALUE;
    private volatile BooleanSupplier floodStage = () -> false;
    private volatile BooleanSupplier diskFailed = () -> false;
    private volatile BooleanSupplier shardThreadStalled = () -> false;
    private volatile ToLongFunction<ShardId> indexBacklog = _ -> 0;
    private volatile boolean withholdingHeartbeats;
    private volatile double diskUsedFraction;
    private volatile long incarnation;
    private volatile boolean stopping;

    /** Starts following the metadata. It does not wait for a controller. {@link #close} closes {@code ports}. */
    public ControllerClient(Settings settings, ControllerPorts ports, WitnessStore witnessStore) throws IOException {
        this.ports = ports;
        this.witnessStore = witnessStore;
        network = ports.getNetwork();
        nodeName = network.getLocalAddress().name();
        var incarnationFile = new IncarnationFile(ports.getDisk(), ports.getDataDirectory());
        loop = new MonitoredLoop(ports.createEventLoop("controller-client"), ports::getMonotonicMillis);
        heartbeatLoop = ports.createEventLoop("heartbeat");
        diskLoop = ports.createEventLoop("controller-client-disk");
        leaderRequests = new LeaderRequests(network, loop);
        subscription = new MetadataSubscription(
                ports,
                loop,
                leaderRequests,
                ControllerSettings.getControllers(settings, network.getLocalAddress()),
                witnessStore);
        shardRequests =
                new ShardRequestBatcher(commands -> leaderRequests.sendCommands(commands, COMMAND_TIMEOUT), loop);
        versionReader = new VersionReader(leaderRequests, FETCH_TIMEOUT);
        voterLinks = new VoterLinks(network);
        registrar =
                new NodeRegistrar(this, settings, ports, loop, diskLoop, subscription, leaderRequests, incarnationFile);
        subscription.getDivergence().thenAccept(failure -> eviction.complete(StoreException.from(failure)));
        network.registerHandler(
                MessageTypes.PING,
                // The response is padded like the request, which tests large packets in both directions.
                (_, padding) -> CompletableFuture.completedFuture(new WireWriter()
                        .writeVarLong(incarnation)
                        .writeString(leaderRequests.getLeadershipId())
                        .writeRawBytes(new byte[padding.getRemainingBytes()], 0, padding.getRemainingBytes())));
        network.registerHandler(
                MessageTypes.READ_WITNESS,
                (_, _) -> CompletableFuture.supplyAsync(
                        () -> witnessStore.getExactWitness().writeTo(new WireWriter().writeString(nodeName)), loop));
        network.registerHandler(MessageTypes.KNOWN_LOG_POSITION, (_, payload) -> {
            verifyLogPosition(payload.readVarLong(), payload.readLong());
            return CompletableFuture.completedFuture(new WireWriter(0));
        });
        loop.execute(subscription::pollControllers);
        heartbeatLoop.scheduleRepeated(Heartbeat.INTERVAL_MILLIS, this::sendHeartbeats);
        diskLoop.scheduleRepeated(USAGE_INTERVAL_MILLIS, this::reportUsage);
        diskLoop.scheduleRepeated(WITNESS_INTERVAL_MILLIS, witnessStore::persistWitness);
    }

    /** Starts the client of a server process. */
    public static ControllerClient start(Settings settings, Transport transport) throws IOException {
        return new ControllerClient(
                settings, new LocalPorts(settings, transport), ControllerSettings.openWitnessStore(settings));
    }

    /**
     * Registers this process, retrying until a controller accepts it. The future gives the new incarnation once
     * listeners have seen it. The node must append nothing to its log until then.
     *
     * @param diskId changes when the data directory is erased
     * @param logPosition the durable log position; read now and for every heartbeat, so it must not block
     * @param processRecorder notes that the process with this id has appended nothing, and returns the earlier ids with that note
     */
    public CompletableFuture<Long> registerNode(
            Endpoint httpEndpoint, String diskId, LongSupplier logPosition, LongFunction<List<Long>> processRecorder) {
        durableLogPosition = logPosition;
        return registrar.registerNode(httpEndpoint, diskId, logPosition, processRecorder, this::adoptIncarnation);
    }

    /** Records on the disk that {@code stoppedIncarnation} acknowledges nothing beyond {@code logPosition}. Blocks. */
    public void recordStop(long stoppedIncarnation, long logPosition) {
        registrar.recordStop(stoppedIncarnation, logPosition);
    }

    /** Returns {@link ClusterMetadata#EMPTY} until a controller has answered. */
    public ClusterMetadata getMetadata() {
        return subscription.getMetadata();
    }

    /** Returns the highest metadata version that this node is known to have seen, also in an earlier process. */
    public long getWitnessedVersion() {
        return Math.max(getMetadata().getVersion(), witnessStore.getWitness().metadataVersion());
    }

    /** Returns the name of the last known controller leader. */
    public @Nullable String getLeaderName() {
        NodeAddress leader = leaderRequests.getLeader();
        return leader == null ? null : leader.name();
    }

    /** Completes if the node is removed, another process takes its name, its metadata diverges, or it has lost writes. The process must exit. */
    public CompletableFuture<StoreException> getEviction() {
        return eviction;
    }

    /** Calls {@code listener} with all present metadata as one delta, if there is any, and then with each change. */
    public void addListener(BiConsumer<ClusterMetadata, MetadataDelta> listener) {
        subscription.addListener(listener);
    }

    /** Supplies the cumulative operation count of each local primary, for balancing. It may block briefly. */
    public void setWriteCounters(Supplier<Map<ShardId, Long>> counters) {
        writeCounters = counters;
    }

    /** Supplies {@link NodeUsage#impairedPeers} and {@link NodeUsage#outlierPeers}. */
    public void setImpairedPeers(Supplier<Set<String>> impairedNames, Supplier<Set<String>> outlierNames) {
        impairedPeers = impairedNames;
        outlierPeers = outlierNames;
    }

    /** Supplies {@link NodeUsage#unreachablePeers}. It must not block. */
    public void setUnreachablePeers(Supplier<UnreachablePeers> peers) {
        unreachablePeers = peers;
    }

    /** Sets {@link NodeUsage#loaded} and {@link Heartbeat#loaded} for one interval of the reports. */
    public void recordLoad() {
        loadEndMillis = ports.getMonotonicMillis() + USAGE_INTERVAL_MILLIS;
    }

    /** Supplies whether this node's disk is at its flood-stage watermark. */
    public void setFloodStage(BooleanSupplier atFloodStage) {
        floodStage = atFloodStage;
    }

    /** Supplies whether this node's disk has failed, for allocation. It must not block. */
    public void setDiskFailed(BooleanSupplier failed) {
        diskFailed = failed;
    }

    /** Supplies whether a shard thread is stalled. The node then sends no heartbeat, so that its primaries are replaced. */
    public void setShardThreadStalled(BooleanSupplier stalled) {
        shardThreadStalled = stalled;
    }

    /** Supplies the backlog of a local copy that is not search-ready, as {@link CatchUpTracker} needs it. It must not block. */
    public void setIndexBacklog(ToLongFunction<ShardId> backlog) {
        indexBacklog = backlog;
    }

    /** Returns whether this node withholds its heartbeats, because one of its threads is stalled. */
    public boolean isStalled() {
        return withholdingHeartbeats;
    }

    /** Returns the first metadata that satisfies {@code condition}, or fails with {@link TimeoutException}. */
    public CompletableFuture<ClusterMetadata> waitForMetadata(Predicate<ClusterMetadata> condition, Duration timeout) {
        return subscription.waitUntil(condition).orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Returns metadata that contains every change committed before this call, or fails with status 503. */
    public CompletableFuture<ClusterMetadata> fetchLatestMetadata() {
        return versionReader.readVersion().thenCompose(version -> waitForVersion(version, FETCH_TIMEOUT));
    }

    /** Sends {@code request} until it is committed or a newer one for its shard replaces it. */
    public void submitInSyncRequest(InSyncRequest request) {
        shardRequests.submitCommand(request.shardId(), new Command.ChangeInSyncSet(request));
    }

    /** Sends {@code report} until it is committed or a newer one for its shard replaces it. */
    public void submitCopyReport(CopyReport report) {
        shardRequests.submitCommand(report.shardId(), new Command.ReportCopy(report));
    }

    /** Applies {@code changes} atomically and at most once. After status 503 the outcome is unknown. */
    public CompletableFuture<ClusterMetadata> executeTransaction(List<? extends MetadataChange> changes) {
        return executeCommand(new Command.Transaction(ports.getRandom().nextLong(), List.copyOf(changes)));
    }

    /** Commits {@code command} and returns metadata that contains its effect. */
    public CompletableFuture<ClusterMetadata> executeCommand(Command command) {
        return commitCommand(command).thenApply(Committed::metadata);
    }

    /** As {@link #executeCommand}, but at most once, and only if {@code conditions} hold. */
    public CompletableFuture<ClusterMetadata> executeOperatorCommand(EntryConditions conditions, Command command) {
        return executeCommand(new Command.OperatorRequest(
                conditions, command, ports.getRandom().nextLong()));
    }

    /** Adds or removes a voting controller. With two null arguments it only reads the membership. */
    public CompletableFuture<ControllerMembership> changeVoters(
            @Nullable NodeAddress added, @Nullable String removedName) {
        return changeVoters(added, removedName, EntryConditions.NONE);
    }

    /** A leader of release 0.2.0 ignores {@code conditions}. */
    public CompletableFuture<ControllerMembership> changeVoters(
            @Nullable NodeAddress added, @Nullable String removedName, EntryConditions conditions) {
        WireWriter payload = ControllerMembership.encodeChange(added, removedName);
        return leaderRequests
                .sendRequest(
                        MessageTypes.CHANGE_VOTERS,
                        conditions.writeTo(payload).writeLong(ports.getRandom().nextLong()),
                        COMMAND_TIMEOUT)
                .thenApply(ControllerMembership::readFrom);
    }

    public VoterLinks getVoterLinks() {
        return voterLinks;
    }

    /** Reports the disk and the write rates before the next interval ends. */
    public void requestUsageReport() {
        diskLoop.execute(this::reportUsage);
    }

    /** Has this node marked {@link NodeState#STOPPING}. */
    public void announceShutdown() {
        stopping = true;
        heartbeatLoop.execute(this::sendHeartbeats);
    }

    @Override
    public void close() {
        ports.close();
        sendHeartbeats();
        witnessStore.persistWitness();
    }

    private void adoptIncarnation(long registeredIncarnation) {
        incarnation = registeredIncarnation;
        var tracker = new CatchUpTracker(
                nodeName, incarnation, loop, shardRequests, shardId -> indexBacklog.applyAsLong(shardId));
        subscription.addListener(tracker::followMetadata);
        heartbeatLoop.execute(this::sendHeartbeats);
        subscription
                .waitUntil(metadata -> {
                    NodeMetadata node = metadata.findNode(nodeName);
                    return node == null || node.incarnation() != registeredIncarnation;
                })
                .thenRun(() -> eviction.complete(new StoreException(
                        503,
                        "node_closed_exception",
                        "node [" + nodeName
                                + "] was removed from the cluster, or another process registered with its name")));
    }

    private void verifyLogPosition(long reportedIncarnation, long reportedPosition) {
        long position = durableLogPosition.getAsLong();
        if (reportedIncarnation == incarnation && position < reportedPosition) {
            eviction.complete(new StoreException(
                    503,
                    "node_closed_exception",
                    "node [" + nodeName + "] has reported logPosition=" + reportedPosition + ", but is at logPosition="
                            + position + ", so its machine was resumed from a snapshot"));
        }
    }

    CompletableFuture<Committed> commitCommand(Command command) {
        return leaderRequests.sendCommands(List.of(command), COMMAND_TIMEOUT).thenCompose(response -> {
            long version = response.readVarLong();
            CommandResult result = response.readList(CommandResult::readFrom).getFirst();
            if (result.failure() != null) {
                throw result.failure();
            }
            return waitForVersion(version, COMMAND_TIMEOUT)
                    .thenApply(metadata -> new Committed(result.value(), metadata));
        });
    }

    /** Runs on the event loop, so listeners have seen any version that is already present. */
    private CompletableFuture<ClusterMetadata> waitForVersion(long version, Duration timeout) {
        ClusterMetadata present = getMetadata();
        if (present.getVersion() >= version) {
            return CompletableFuture.completedFuture(present);
        }
        CompletableFuture<ClusterMetadata> result =
                subscription.waitUntil(metadata -> metadata.getVersion() >= version);
        leaderRequests.failAfter(result, timeout, "metadata version=" + version + " was committed but not received");
        return result;
    }

    private boolean isLoaded() {
        return ports.getMonotonicMillis() < loadEndMillis;
    }

    private void sendHeartbeats() {
        // A primary needs its own thread and the controller-client thread to resign.
        boolean stalled = shardThreadStalled.getAsBoolean() || loop.isStalled(isLoaded());
        if (stalled && !withholdingHeartbeats) {
            LOG.warn("sending no heartbeats while a shard thread or the controller-client thread is stalled");
        }
        withholdingHeartbeats = stalled;
        if (stalled) {
            return;
        }
        Heartbeat heartbeat = new Heartbeat(
                incarnation, stopping, durableLogPosition.getAsLong(), witnessStore.getWitness(), isLoaded());
        for (NodeAddress controller : subscription.getReachableControllers()) {
            network.send(controller, MessageTypes.HEARTBEAT, heartbeat.encode());
        }
        // Writes wait until the flood stage is published, and would time out before the next regular report.
        NodeMetadata node = getMetadata().findNode(nodeName);
        boolean failed = diskFailed.getAsBoolean();
        if (node != null
                && (node.isAtFloodStage() != floodStage.getAsBoolean()
                        || (node.diskState() == DiskState.FAILED && !failed)
                        || linkReports.tryStartReport(
                                getImpairedPeers(),
                                unreachablePeers.get().getReportedNames(),
                                ports.getMonotonicMillis()))) {
            requestUsageReport();
        }
        NodeAddress leader = leaderRequests.getLeader();
        if (node != null && leader != null && !node.isImpaired() && !floodStage.getAsBoolean() && failed) {
            // The regular report reads the disk, which may fail or block.
            network.send(
                    leader,
                    MessageTypes.REPORT_USAGE,
                    new NodeUsage(
                                    diskUsedFraction,
                                    false,
                                    Map.of(),
                                    getImpairedPeers(),
                                    true,
                                    outlierPeers.get(),
                                    false,
                                    unreachablePeers.get().getReportedNames())
                            .encode());
        }
    }

    /** Pings are small, so they miss the links that drop large packets. */
    private Set<String> getImpairedPeers() {
        Set<String> nodeNames = new HashSet<>(impairedPeers.get());
        nodeNames.addAll(unreachablePeers.get().nodeNames());
        return nodeNames;
    }

    private void reportUsage() {
        try {
            NodeAddress leader = leaderRequests.getLeader();
            if (leader != null && incarnation > 0 && !stopping) {
                diskUsedFraction = ports.readDiskUsedFraction();
                var usage = new NodeUsage(
                        diskUsedFraction,
                        floodStage.getAsBoolean(),
                        usageSampler.sampleWriteRates(writeCounters.get(), ports.getMonotonicMillis()),
                        getImpairedPeers(),
                        diskFailed.getAsBoolean(),
                        outlierPeers.get(),
                        isLoaded(),
                        unreachablePeers.get().getReportedNames());
                network.send(leader, MessageTypes.REPORT_USAGE, usage.encode());
            }
        } catch (IOException e) {
            LOG.warn("cannot access the data directory: {}", e.toString());
        }
    }
}
