package io.seqstore.controller;

import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeDescriptor;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.client.IncarnationFile;
import io.seqstore.controller.client.LeaderRequests;
import io.seqstore.controller.client.MetadataSubscription;
import io.seqstore.controller.client.NodeNameFile;
import io.seqstore.controller.client.ShardRequestBatcher;
import io.seqstore.controller.client.UsageSampler;
import io.seqstore.controller.client.VersionReader;
import io.seqstore.controller.client.WitnessStore;
import io.seqstore.controller.protocol.ControlThreads;
import io.seqstore.controller.protocol.ControllerMembership;
import io.seqstore.controller.protocol.Heartbeat;
import io.seqstore.controller.protocol.MessageTypes;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.CommandResult;
import io.seqstore.transport.Lane;
import io.seqstore.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
    private record Committed(long value, ClusterMetadata metadata) {}

    private final ScheduledExecutorService executor = ControlThreads.createExecutor("controller-client");
    private final ScheduledExecutorService heartbeatExecutor = ControlThreads.createExecutor("heartbeat");
    private final ScheduledExecutorService diskExecutor = ControlThreads.createExecutor("controller-client-disk");
    private final CompletableFuture<StoreException> eviction = new CompletableFuture<>();
    private final Settings settings;
    private final Transport transport;
    private final String nodeName;
    private final IncarnationFile incarnationFile;
    private final WitnessStore witnessStore;
    private final LeaderRequests leaderRequests;
    private final MetadataSubscription subscription;
    private final ShardRequestBatcher shardRequests;
    private final UsageSampler usageSampler;
    private final VersionReader versionReader;
    private volatile LongSupplier durableLogPosition = () -> 0;
    private volatile Supplier<Map<ShardId, Long>> writeCounters = Map::of;
    private volatile Supplier<Set<String>> impairedPeers = Set::of;
    private volatile long incarnation;
    private volatile boolean stopping;

    private ControllerClient(Settings settings, Transport transport) throws IOException {
        this.settings = settings;
        this.transport = transport;
        nodeName = settings.get(NodeSettings.NODE_NAME);
        Path dataDirectory = Files.createDirectories(settings.get(NodeSettings.PATH_DATA));
        NodeNameFile.verifyName(dataDirectory, nodeName);
        incarnationFile = new IncarnationFile(dataDirectory);
        witnessStore = new WitnessStore(nodeName, dataDirectory, settings.get(ControllerSettings.PATH_RUNTIME));
        leaderRequests = new LeaderRequests(transport, executor);
        subscription = new MetadataSubscription(
                transport,
                executor,
                leaderRequests,
                ControllerSettings.getControllers(settings, transport),
                witnessStore);
        shardRequests =
                new ShardRequestBatcher(commands -> leaderRequests.sendCommands(commands, COMMAND_TIMEOUT), executor);
        versionReader = new VersionReader(leaderRequests, FETCH_TIMEOUT);
        subscription.getDivergence().thenAccept(failure -> eviction.complete(StoreException.from(failure)));
        usageSampler = new UsageSampler(dataDirectory);
    }

    /** Starts following the metadata. It does not wait for a controller. */
    public static ControllerClient start(Settings settings, Transport transport) throws IOException {
        ControllerClient client = new ControllerClient(settings, transport);
        transport.registerHandler(MessageTypes.PING, message -> message.respond(new WireWriter(0)));
        transport.registerHandler(
                MessageTypes.READ_WITNESS,
                message -> client.executor.execute(() -> message.respond(
                        client.witnessStore.getExactWitness().writeTo(new WireWriter().writeString(client.nodeName)))));
        client.executor.execute(client.subscription::pollControllers);
        ControlThreads.scheduleRepeated(client.heartbeatExecutor, Heartbeat.INTERVAL_MILLIS, client::sendHeartbeats);
        ControlThreads.scheduleRepeated(client.diskExecutor, USAGE_INTERVAL_MILLIS, client::reportUsage);
        ControlThreads.scheduleRepeated(
                client.diskExecutor, WITNESS_INTERVAL_MILLIS, client.witnessStore::persistWitness);
        return client;
    }

    /**
     * Registers this process, retrying until a controller accepts it. The future gives the new incarnation once
     * listeners have seen it. The node must append nothing to its log until then.
     *
     * @param diskId changes when the data directory is erased
     * @param logPosition the durable log position; read now and for every heartbeat, so it must not block
     */
    public CompletableFuture<Long> registerNode(Endpoint httpEndpoint, String diskId, LongSupplier logPosition) {
        durableLogPosition = logPosition;
        List<String> roles = settings.get(NodeSettings.NODE_ROLES);
        var descriptor = new NodeDescriptor(
                nodeName,
                settings.get(NodeSettings.NODE_RACK),
                NodeSettings.getHostId(settings),
                transport.getLocalEndpoint(),
                httpEndpoint,
                roles.contains("controller"),
                roles.contains("data"));
        long processId = ThreadLocalRandom.current().nextLong();
        long startPosition = logPosition.getAsLong();
        return attemptRegistration(metadata -> {
                    NodeMetadata previous = metadata.findNode(nodeName);
                    return new Command.RegisterNode(
                            descriptor,
                            previous == null ? 0 : previous.incarnation(),
                            processId,
                            diskId,
                            incarnationFile.getIncarnation(),
                            startPosition);
                })
                .thenApplyAsync(
                        committed -> {
                            incarnationFile.recordIncarnation(committed.value);
                            return adoptIncarnation(committed.value);
                        },
                        diskExecutor);
    }

    /** Returns {@link ClusterMetadata#EMPTY} until a controller has answered. */
    public ClusterMetadata getMetadata() {
        return subscription.getMetadata();
    }

    /** Returns the name of the last known controller leader. */
    public @Nullable String getLeaderName() {
        NodeAddress leader = leaderRequests.getLeader();
        return leader == null ? null : leader.name();
    }

    /** Completes if the node is removed, another process takes its name, or its metadata diverges. The process must exit. */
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

    /** Supplies the nodes to which this node's links are slow or broken, for allocation. */
    public void setImpairedPeers(Supplier<Set<String>> nodeNames) {
        impairedPeers = nodeNames;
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
        return executeCommand(
                new Command.Transaction(ThreadLocalRandom.current().nextLong(), List.copyOf(changes)));
    }

    /** Commits {@code command} and returns metadata that contains its effect. */
    public CompletableFuture<ClusterMetadata> executeCommand(Command command) {
        return commitCommand(command, COMMAND_TIMEOUT).thenApply(Committed::metadata);
    }

    /** Adds and removes a voting controller. With two null arguments it only reads the membership. */
    public CompletableFuture<ControllerMembership> changeVoters(
            @Nullable NodeAddress added, @Nullable String removedName) {
        WireWriter payload = new WireWriter()
                .writeOptionalString(added == null ? null : added.toString())
                .writeOptionalString(removedName);
        return leaderRequests
                .sendRequest(MessageTypes.CHANGE_VOTERS, payload, COMMAND_TIMEOUT)
                .thenApply(ControllerMembership::readFrom);
    }

    /** Has this node marked {@link NodeState#STOPPING}. */
    public void announceShutdown() {
        stopping = true;
        heartbeatExecutor.execute(this::sendHeartbeats);
    }

    @Override
    public void close() {
        heartbeatExecutor.shutdownNow();
        executor.shutdownNow();
        sendHeartbeats();
        diskExecutor.execute(witnessStore::persistWitness);
        diskExecutor.close();
    }

    private CompletableFuture<Committed> attemptRegistration(Function<ClusterMetadata, Command> commandFactory) {
        return subscription
                .waitUntil(metadata -> metadata.getVersion() > 0)
                .thenCompose(metadata -> commitCommand(commandFactory.apply(metadata), COMMAND_TIMEOUT))
                .exceptionallyCompose(failure -> {
                    LOG.warn(
                            "registration failed and is retried: {}",
                            StoreException.from(failure).getReason());
                    return CompletableFuture.completedFuture(commandFactory)
                            .thenComposeAsync(
                                    this::attemptRegistration,
                                    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, executor));
                });
    }

    private long adoptIncarnation(long registeredIncarnation) {
        incarnation = registeredIncarnation;
        heartbeatExecutor.execute(this::sendHeartbeats);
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
        return registeredIncarnation;
    }

    private CompletableFuture<Committed> commitCommand(Command command, Duration timeout) {
        return leaderRequests.sendCommands(List.of(command), timeout).thenCompose(response -> {
            long version = response.readVarLong();
            CommandResult result = response.readList(CommandResult::readFrom).getFirst();
            if (result.failure() != null) {
                throw result.failure();
            }
            return waitForVersion(version, timeout).thenApply(metadata -> new Committed(result.value(), metadata));
        });
    }

    /** Runs on the executor, so listeners have seen any version that is already present. */
    private CompletableFuture<ClusterMetadata> waitForVersion(long version, Duration timeout) {
        ClusterMetadata present = getMetadata();
        if (present.getVersion() >= version) {
            return CompletableFuture.completedFuture(present);
        }
        return waitForMetadata(metadata -> metadata.getVersion() >= version, timeout)
                .exceptionally(failure -> {
                    throw new StoreException(
                            503,
                            "master_not_discovered_exception",
                            "metadata version=" + version + " was committed but not received",
                            failure);
                });
    }

    private void sendHeartbeats() {
        Heartbeat heartbeat =
                new Heartbeat(incarnation, stopping, durableLogPosition.getAsLong(), witnessStore.getWitness());
        for (NodeAddress controller : subscription.getReachableControllers()) {
            transport.send(controller, Lane.CONTROL, MessageTypes.HEARTBEAT, heartbeat.encode());
        }
    }

    private void reportUsage() {
        try {
            NodeAddress leader = leaderRequests.getLeader();
            if (leader != null && !stopping) {
                transport.send(
                        leader,
                        Lane.CONTROL,
                        MessageTypes.REPORT_USAGE,
                        usageSampler
                                .sampleUsage(writeCounters.get(), impairedPeers.get())
                                .encode());
            }
        } catch (IOException e) {
            LOG.warn("cannot access the data directory: {}", e.toString());
        }
    }
}
