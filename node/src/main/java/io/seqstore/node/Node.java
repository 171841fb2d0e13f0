package io.seqstore.node;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.seqstore.common.Endpoint;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.BlockCodec;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Setting;
import io.seqstore.common.settings.Settings;
import io.seqstore.controller.ControllerClient;
import io.seqstore.controller.ControllerServer;
import io.seqstore.controller.ControllerSettings;
import io.seqstore.controller.protocol.RuntimeFile;
import io.seqstore.migration.ControllerMigration;
import io.seqstore.node.admin.AdminService;
import io.seqstore.node.admin.ArchiveHandlers;
import io.seqstore.node.admin.NodeMetrics;
import io.seqstore.node.archive.ArchiveSettings;
import io.seqstore.node.archive.ArchivedShards;
import io.seqstore.node.archive.ShardUploader;
import io.seqstore.node.indexing.IndexingService;
import io.seqstore.node.indexing.IndexingSettings;
import io.seqstore.node.indexing.OperationSources;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.peer.SilenceMonitor;
import io.seqstore.node.read.GetService;
import io.seqstore.node.search.SearchService;
import io.seqstore.node.search.SearchSettings;
import io.seqstore.node.shard.DataNodeSettings;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.ShardRuntime;
import io.seqstore.node.snapshot.SnapshotService;
import io.seqstore.node.snapshot.blob.BlobStores;
import io.seqstore.node.warmup.PrimaryWarmup;
import io.seqstore.node.warmup.SuccessorWarmup;
import io.seqstore.node.write.BacklogCharges;
import io.seqstore.node.write.WriteService;
import io.seqstore.storage.NodeStorage;
import io.seqstore.storage.StorageSettings;
import io.seqstore.storage.io.DirectoryLock;
import io.seqstore.storage.io.LocalDisk;
import io.seqstore.transport.Transport;
import io.seqstore.transport.TransportTls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One cluster member without its HTTP interface: it creates the services and stops them in reverse order. */
public final class Node implements AutoCloseable {
    /** The settings of this module and of those below it. */
    public static final List<Setting<?>> SETTINGS = Stream.of(
                    NodeSettings.ALL,
                    ControllerSettings.ALL,
                    StorageSettings.ALL,
                    DataNodeSettings.ALL,
                    IndexingSettings.ALL,
                    SearchSettings.ALL,
                    BlobStores.S3_SETTINGS,
                    ArchiveSettings.ALL)
            .<Setting<?>>flatMap(List::stream)
            .toList();

    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final Settings settings;
    private final Deque<AutoCloseable> resources;
    private final PrometheusRegistry metricsRegistry = new PrometheusRegistry();
    private final CompletableFuture<Throwable> fatalFailure = new CompletableFuture<>();
    private final Transport transport;
    private final Peers peers;
    private final ControllerClient controller;
    private final ShardRuntime shards;

    private final WriteService writeService;
    private final BlobStores blobStores;
    private final ArchivedShards archivedShards;
    private final GetService getService;
    private final AdminService adminService;
    private final SearchService searchService;
    private final FeatureLevelFile levelFile;
    private final IndexingService indexingService;
    private final SuccessorWarmup successorWarmup;
    private volatile boolean joined;
    private volatile boolean leaving;

    private Node(Settings settings, @Nullable TransportTls tls, Deque<AutoCloseable> resources) throws IOException {
        this.settings = settings;
        this.resources = resources;
        resources.push(DirectoryLock.acquire(settings.get(NodeSettings.PATH_DATA)));
        levelFile = new FeatureLevelFile(new LocalDisk(), settings.get(NodeSettings.PATH_DATA), Release.CURRENT);
        RuntimeFile.deleteRecordsOfOtherBoots(settings.get(ControllerSettings.PATH_RUNTIME));
        transport = Transport.start(settings, tls);
        resources.push(transport);
        var levelTracker = new FeatureLevelTracker(levelFile, transport, fatalFailure::complete);
        resources.push(levelTracker);
        if (settings.get(NodeSettings.NODE_ROLES).contains("controller")) {
            ControllerMigration.migrateDirectory(settings, transport.getLocalAddress());
            ControllerServer server = ControllerServer.start(settings, transport);
            resources.push(server);
            stopOnFailure(server.getStartup());
            stopOnFailure(server.getFailure());
        }
        controller = ControllerClient.start(settings, transport);
        resources.push(controller);
        controller.getEviction().thenAccept(fatalFailure::complete);
        controller.addListener((metadata, _) -> levelTracker.observeMetadata(metadata));

        peers = new Peers(getName(), transport, controller::getMetadata);
        resources.push(new SilenceMonitor(peers));
        shards = new ShardRuntime(settings, peers, controller, levelFile::getRecordedLevel);
        resources.push(shards);
        indexingService =
                new IndexingService(settings, peers, controller, shards.getLocalCopies(), shards.getDiskBudget());
        resources.push(indexingService);
        shards.getLocalCopies().addListener(indexingService);
        shards.getPressureMonitor().setBacklogSource(indexingService::getBacklogRatio);

        blobStores = new BlobStores(settings, settings.get(SnapshotService.ALLOWED_ROOTS));
        archivedShards = new ArchivedShards(
                settings,
                controller,
                blobStores,
                shards.getDiskBudget(),
                new OperationSources(controller::getMetadata, indexingService.getFieldTypes())::createSource);
        resources.push(archivedShards);
        archivedShards.registerMetrics(metricsRegistry);
        new ShardUploader(controller, shards.getLocalCopies(), indexingService, blobStores).registerHandler(peers);
        writeService = new WriteService(
                peers,
                shards.getLoops(),
                shards.getLocalCopies(),
                shards.getPressureMonitor(),
                new BacklogCharges(peers, indexingService),
                archivedShards,
                metricsRegistry);
        controller.addListener(writeService::applyMetadata);
        getService = new GetService(
                peers,
                shards.getLoops(),
                shards.getLocalCopies(),
                archivedShards,
                settings.get(NodeSettings.NODE_PROCESSORS));
        resources.push(getService);
        searchService = new SearchService(
                settings,
                peers,
                shards.getLocalCopies(),
                indexingService,
                archivedShards,
                shards::isPausedAlone,
                shards::isShortOfCapacity);
        resources.push(searchService);
        PrimaryWarmup warmup = new PrimaryWarmup(peers, shards.getLocalCopies(), indexingService, searchService);
        resources.push(warmup);
        successorWarmup = new SuccessorWarmup(indexingService, searchService);
        controller.setIndexBacklog(warmup::getCatchUpBacklog);
        adminService = new AdminService(
                peers,
                shards.getLocalCopies(),
                indexingService,
                searchService::getSearchCpuNanos,
                shards.getStorage(),
                settings.get(NodeSettings.NODE_PROCESSORS));
        resources.push(adminService);
        ArchiveHandlers.registerHandlers(peers, archivedShards, searchService::getSearchCpuNanos);
        searchService.registerMetrics(metricsRegistry);
        indexingService.registerMetrics(metricsRegistry);
        controller.addListener(searchService::observeMetadata);
        NodeMetrics.registerMetrics(metricsRegistry, shards, adminService, controller::getMetadata);
    }

    /** Recovers the data directory and starts the services. The node serves no shard before {@link #joinCluster}. */
    public static Node start(Settings settings, @Nullable TransportTls tls) throws IOException {
        // These checks precede any change to the data directory.
        NodeSettings.getPublishHost(settings);
        BlockCodec.loadLibrary();
        Deque<AutoCloseable> resources = new ArrayDeque<>();
        try {
            return new Node(settings, tls, resources);
        } catch (IOException | RuntimeException e) {
            closeResources(resources);
            throw e;
        }
    }

    /** Registers with the controllers in the background, then opens the assigned copies. */
    public CompletableFuture<?> joinCluster(Endpoint httpEndpoint) {
        NodeStorage storage = shards.getStorage();
        return stopOnFailure(shards.reportPreviousProcess()
                .thenCompose(_ -> controller.registerNode(
                        httpEndpoint,
                        Long.toHexString(storage.getDiskId()),
                        storage::getDurablePosition,
                        shards::beginRegistration))
                .thenCompose(shards::startHosts)
                .thenRun(() -> {
                    joined = true;
                    LOG.info("node [{}] joined the cluster", getName());
                }));
    }

    /** Returns the highest feature level that this node has seen, also in an earlier process, or 0. */
    public int getDirectoryLevel() {
        return levelFile.getRecordedLevel();
    }

    /** Returns whether a load balancer should send requests to this node. */
    public boolean isReady() {
        return joined && !leaving;
    }

    /** See {@link ShardRuntime#isPausedAlone}. */
    public boolean isPausedAlone() {
        return shards.isPausedAlone();
    }

    /** See {@link IndexingService#hasHadPrimaryRole}. */
    public boolean hasHadPrimaryRole() {
        return indexingService.hasHadPrimaryRole();
    }

    /** Completes with the cause if the node cannot continue, in which case the process must exit. */
    public CompletableFuture<Throwable> getFatalFailure() {
        return fatalFailure;
    }

    /** Blocks while the node hands off its primaries and leaves its in-sync sets. It keeps coordinating requests. */
    public void leaveCluster() {
        leaving = true;
        if (!joined) {
            return;
        }
        long timeoutMillis = settings.get(DataNodeSettings.HANDOFF_TIMEOUT).toMillis();
        successorWarmup.shareTails(Duration.ofMillis(timeoutMillis / 2));
        try {
            shards.handOffCopies()
                    .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException e) {
            LOG.warn(
                    "stopping before the handoff finished, with shutdown.handoff_timeout={}ms: {}",
                    timeoutMillis,
                    e.getMessage());
        }
    }

    public Settings getSettings() {
        return settings;
    }

    public String getName() {
        return settings.get(NodeSettings.NODE_NAME);
    }

    public Peers getPeers() {
        return peers;
    }

    public Transport getTransport() {
        return transport;
    }

    public ControllerClient getController() {
        return controller;
    }

    public ClusterMetadata getMetadata() {
        return controller.getMetadata();
    }

    public NodeStorage getStorage() {
        return shards.getStorage();
    }

    public LocalCopies getLocalCopies() {
        return shards.getLocalCopies();
    }

    public WriteService getWriteService() {
        return writeService;
    }

    public BlobStores getBlobStores() {
        return blobStores;
    }

    public ArchivedShards getArchivedShards() {
        return archivedShards;
    }

    public GetService getGetService() {
        return getService;
    }

    public SearchService getSearchService() {
        return searchService;
    }

    public AdminService getAdminService() {
        return adminService;
    }

    public PrometheusRegistry getMetricsRegistry() {
        return metricsRegistry;
    }

    @Override
    public synchronized void close() {
        closeResources(resources);
    }

    private CompletableFuture<?> stopOnFailure(CompletableFuture<?> step) {
        return step.whenComplete((result, failure) -> {
            if (failure != null) {
                fatalFailure.complete(StoreException.from(failure));
            }
        });
    }

    private static void closeResources(Deque<AutoCloseable> resources) {
        while (!resources.isEmpty()) {
            AutoCloseable resource = resources.pop();
            try {
                resource.close();
            } catch (Exception e) {
                LOG.warn("cannot close {}", resource.getClass().getSimpleName(), e);
            }
        }
    }
}
