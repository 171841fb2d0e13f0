package io.seqstore.node.shard;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.seqstore.common.DiskBudget;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.PeriodicTasks;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Settings;
import io.seqstore.controller.ControllerClient;
import io.seqstore.controller.ControllerSettings;
import io.seqstore.controller.state.Command;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.health.FloodStageMonitor;
import io.seqstore.node.shard.health.HealthMonitor;
import io.seqstore.node.shard.health.PressureMonitor;
import io.seqstore.node.update.DocumentUpdater;
import io.seqstore.replication.CopyFilePolicy;
import io.seqstore.replication.ShardHost;
import io.seqstore.replication.port.BackgroundExecutor;
import io.seqstore.replication.port.CatchUpShares;
import io.seqstore.replication.port.Clock;
import io.seqstore.replication.port.ControllerPort;
import io.seqstore.replication.port.HostConfig;
import io.seqstore.replication.port.HostPorts;
import io.seqstore.replication.port.ReplicationLimits;
import io.seqstore.storage.NodeStorage;
import io.seqstore.storage.StorageConfig;
import io.seqstore.storage.StorageThreads;
import io.seqstore.storage.io.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the replication state machines of this node on its event loops, its storage and its controller client. */
public final class ShardRuntime implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRuntime.class);
    private static final long MONITOR_INTERVAL_MILLIS = 250;
    private static final long STOP_TIMEOUT_SECONDS = 10;

    /** The last nodes of a cluster stop without a controller quorum. */
    private static final long FINAL_POSITION_TIMEOUT_MILLIS = 1_000;

    private static final long FINAL_POSITION_RETRY_MILLIS = 100;

    private final Peers peers;
    private final ControllerClient controller;
    private final NodeStorage storage;
    private final LogPositionRecord positionRecord;
    private final StorageThreads storageThreads;
    private final PressureMonitor pressure;
    private final ShardLoops loops;
    private final LocalCopies copies;
    private final HealthMonitor health;
    private final DiskBudget diskBudget;
    private final DocumentUpdater updater;

    /** Its queue is bounded by the copies, each of which has few file operations pending. */
    private final ScheduledExecutorService fileExecutor;

    private volatile LongConsumer syncListener = durationNanos -> {};
    private volatile long startedIncarnation;

    /** Recovers the storage. No copy opens before {@link #startHosts}. */
    public ShardRuntime(Settings settings, Peers peers, ControllerClient controller, IntSupplier durableFeatureLevel)
            throws IOException {
        this.peers = peers;
        this.controller = controller;
        updater = new DocumentUpdater(settings.get(NodeSettings.MAX_DOCUMENT_SIZE));
        pressure = new PressureMonitor(peers);
        storage = NodeStorage.open(new LocalDisk(), settings.get(NodeSettings.PATH_DATA), StorageConfig.from(settings));
        ReceiveBudget receiveBudget = new ReceiveBudget(Runtime.getRuntime().maxMemory(), storage::getAppendedPosition);
        receiveBudget.setDurablePosition(storage.getDurablePosition());
        loops = new ShardLoops(peers, pressure, receiveBudget);
        copies = new LocalCopies(peers.getLocalNodeName(), loops);
        storage.setFeatureLevel(durableFeatureLevel);
        storage.setReleasableCopyFilter(copy ->
                CopyFilePolicy.isDeletableAtFloodStage(controller.getMetadata(), peers.getLocalNodeName(), copy));
        positionRecord = new LogPositionRecord(
                settings.get(ControllerSettings.PATH_RUNTIME),
                peers.getLocalNodeName(),
                settings.get(NodeSettings.PATH_DATA));
        FloodStageMonitor floodStageMonitor = new FloodStageMonitor(settings, copies, storage, pressure);
        diskBudget = floodStageMonitor.getBudget();
        storageThreads = StorageThreads.start(
                storage,
                position -> {
                    positionRecord.updatePosition(position);
                    receiveBudget.setDurablePosition(position);
                    loops.notifyHosts(host -> host.onLogDurable(position));
                },
                failure -> loops.notifyHosts(host -> host.onLogFailure(failure)),
                (shardId, failure) -> loops.getLoop(shardId).notifyHost(host -> host.failCopy(shardId, failure)));
        CommitDispatcher commitDispatcher = new CommitDispatcher(peers.getTransport(), storageThreads);
        storageThreads.setCommitTrigger(commitDispatcher::scheduleCommit);
        health = new HealthMonitor(peers, pressure, loops, copies, storage);
        storageThreads.setSyncListener(durationNanos -> {
            commitDispatcher.recordCommit(durationNanos);
            health.recordSync(durationNanos);
            syncListener.accept(durationNanos);
        });
        fileExecutor = Executors.newScheduledThreadPool(
                Math.clamp(settings.get(NodeSettings.NODE_PROCESSORS), 2, 8),
                new DefaultThreadFactory("shard-files", true));
        SealedBatchExchange.connectStorage(peers, storage, fileExecutor);
        Duration monitorInterval = Duration.ofMillis(MONITOR_INTERVAL_MILLIS);
        PeriodicTasks.scheduleTask(fileExecutor, Duration.ZERO, monitorInterval, floodStageMonitor::checkDisk);
        controller.setFloodStage(pressure::isAtFloodStage);
    }

    /** Tells the controllers where the log of the previous process ended, if that is known. It must precede the registration. */
    public CompletableFuture<?> reportPreviousProcess() {
        Command command = positionRecord.readFinalPosition();
        return command == null ? CompletableFuture.completedFuture(null) : commitWithRetries(command);
    }

    /** Returns the earlier processes that ended during their registration. It must follow {@link #reportPreviousProcess}. */
    public List<Long> beginRegistration(long processId) {
        return positionRecord.beginRegistration(processId);
    }

    private CompletableFuture<ClusterMetadata> commitWithRetries(Command command) {
        Executor retryExecutor =
                CompletableFuture.delayedExecutor(FINAL_POSITION_RETRY_MILLIS, TimeUnit.MILLISECONDS, fileExecutor);
        return controller
                .executeCommand(command)
                .exceptionallyComposeAsync(_ -> commitWithRetries(command), retryExecutor);
    }

    /** Opens the assigned copies, once the controller has registered this process as {@code incarnation}. */
    public CompletableFuture<Void> startHosts(long incarnation) {
        return CompletableFuture.runAsync(() -> createHosts(incarnation), fileExecutor);
    }

    private void createHosts(long incarnation) {
        positionRecord.beginIncarnation(incarnation, storage.getDiskId(), storage.getDurablePosition());
        startedIncarnation = incarnation;
        List<ShardLoop> allLoops = loops.getLoops();
        ReplicationLimits limits =
                ReplicationLimits.ofDefaults(Runtime.getRuntime().maxMemory(), allLoops.size());
        CatchUpShares catchUpShares = new CatchUpShares(allLoops.size());
        for (ShardLoop loop : allLoops) {
            HostConfig config = new HostConfig(
                    peers.getLocalNodeName(),
                    incarnation,
                    shardId -> loops.getLoop(shardId).equals(loop),
                    limits);
            HostPorts ports = new HostPorts(
                    storage,
                    new FileTaskExecutor(fileExecutor, loop),
                    loop.getOutbox(),
                    new ControllerAdapter(controller, loop),
                    new SystemClock(),
                    updater,
                    copies.createCopyListener(),
                    catchUpShares.createShare());
            ShardHost host = new ShardHost(config, ports);
            loop.execute(() -> loop.setHost(host));
            health.attachHost(loop, host);
        }
        controller.addListener(
                (metadata, delta) -> allLoops.forEach(loop -> loop.execute(() -> loop.applyMetadata(metadata, delta))));
        controller.setWriteCounters(this::collectWriteCounters);
        health.start(controller);
    }

    /** Has the node marked as stopping. The future completes once its exit stalls no shard that can do without it. */
    public CompletableFuture<?> handOffCopies() {
        controller.announceShutdown();
        return Futures.collectResults(
                loops.getLoops(),
                loop -> loop.<Boolean>callHost((host, callback) -> host.beginShutdown(() -> callback.onSuccess(true))));
    }

    /** {@code listener} receives the duration of each fsync of the WAL, in nanoseconds. */
    public void setSyncListener(LongConsumer listener) {
        syncListener = listener;
    }

    public ShardLoops getLoops() {
        return loops;
    }

    public LocalCopies getLocalCopies() {
        return copies;
    }

    /** See {@link HealthMonitor#isPausedAlone}. */
    public boolean isPausedAlone() {
        return health.isPausedAlone();
    }

    /** See {@link HealthMonitor#isShortOfCapacity}. */
    public boolean isShortOfCapacity() {
        return health.isShortOfCapacity();
    }

    public PressureMonitor getPressureMonitor() {
        return pressure;
    }

    public DiskBudget getDiskBudget() {
        return diskBudget;
    }

    public NodeStorage getStorage() {
        return storage;
    }

    @Override
    public void close() throws IOException {
        health.close();
        Futures.collectResults(loops.getLoops(), loop -> CompletableFuture.runAsync(() -> loop.setHost(null), loop))
                .completeOnTimeout(List.of(), STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        // An interrupt would close the file channels that the tasks share with the storage.
        fileExecutor.close();
        storageThreads.close();
        CompletableFuture<?> finalPositionCommit = commitFinalPosition();
        try (positionRecord) {
            storage.close();
        }
        finalPositionCommit.join();
    }

    /** With this position, the copies are promoted without the others after a reboot too. No shard learns of a later one. */
    private CompletableFuture<?> commitFinalPosition() {
        if (startedIncarnation == 0) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<?> commit = controller
                .executeCommand(new Command.RecordFinalPosition(
                        peers.getLocalNodeName(),
                        startedIncarnation,
                        Long.toHexString(storage.getDiskId()),
                        storage.getDurablePosition()))
                .orTimeout(FINAL_POSITION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .handle((_, failure) -> {
                    if (failure != null) {
                        LOG.info(
                                "no controller quorum recorded the shutdown, so after a reboot this node's copies wait for the others");
                    }
                    return null;
                });
        controller.recordStop(startedIncarnation, storage.getDurablePosition());
        return commit;
    }

    private Map<ShardId, Long> collectWriteCounters() {
        ClusterMetadata metadata = peers.getMetadata();
        Map<ShardId, Long> counters = new HashMap<>();
        for (LocalCopy copy : copies.getCopies()) {
            ShardMetadata shard = metadata.findShard(copy.shardId());
            if (shard != null && peers.getLocalNodeName().equals(shard.primaryNode())) {
                counters.put(
                        copy.shardId(),
                        SequenceNumbers.estimateOperationCount(
                                copy.history().getStableCheckpoint(), shard.primaryTerm()));
            }
        }
        return counters;
    }

    private record FileTaskExecutor(Executor fileExecutor, ShardLoop loop) implements BackgroundExecutor {
        @Override
        public <T> void execute(Callable<T> task, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
            fileExecutor.execute(() -> {
                try {
                    T result = task.call();
                    loop.notifyHost(host -> onSuccess.accept(result));
                } catch (Exception e) {
                    loop.notifyHost(host -> onFailure.accept(e));
                } catch (InternalError e) {
                    // A mapped read reports an I/O error this way. The copy would otherwise wait for the task for ever.
                    loop.notifyHost(host -> onFailure.accept(new IOException(e)));
                }
            });
        }
    }

    private record ControllerAdapter(ControllerClient client, ShardLoop loop) implements ControllerPort {
        @Override
        public void submitInSyncRequest(InSyncRequest request) {
            client.submitInSyncRequest(request);
        }

        @Override
        public void submitCopyReport(CopyReport report) {
            client.submitCopyReport(report);
        }

        @Override
        public void fetchLatestMetadata(Consumer<ClusterMetadata> callback) {
            client.fetchLatestMetadata().thenAccept(metadata -> loop.notifyHost(host -> callback.accept(metadata)));
        }
    }

    private static final class SystemClock implements Clock {
        @Override
        public long getMonotonicMillis() {
            return ShardLoop.getMonotonicMillis();
        }

        @Override
        public long getWallClockMillis() {
            return FaultPoints.getWallClockMillis();
        }
    }
}
