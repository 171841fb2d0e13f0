package io.seqstore.rest;

import io.seqstore.common.Endpoint;
import io.seqstore.common.StoreException;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Setting;
import io.seqstore.common.settings.Settings;
import io.seqstore.node.Node;
import io.seqstore.node.admin.ReadinessQuery;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.WriteBlocks;
import io.seqstore.node.catalog.lifecycle.Finalizer;
import io.seqstore.node.catalog.lifecycle.LifecycleService;
import io.seqstore.node.catalog.lifecycle.RolloverService;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.ingest.CpuBudget;
import io.seqstore.node.ingest.GeoIpDatabases;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.node.snapshot.SnapshotService;
import io.seqstore.rest.allocation.AllocationEndpoints;
import io.seqstore.rest.cat.CatEndpoints;
import io.seqstore.rest.cluster.FeatureLevelEndpoints;
import io.seqstore.rest.cluster.HealthEndpoint;
import io.seqstore.rest.cluster.InfoEndpoints;
import io.seqstore.rest.cluster.NodeStatistics;
import io.seqstore.rest.cluster.StatisticsEndpoints;
import io.seqstore.rest.cluster.TaskEndpoints;
import io.seqstore.rest.document.BulkWarmup;
import io.seqstore.rest.document.GetEndpoints;
import io.seqstore.rest.document.HeldBulkFilter;
import io.seqstore.rest.document.WriteEndpoints;
import io.seqstore.rest.http.HttpLimits;
import io.seqstore.rest.http.HttpServer;
import io.seqstore.rest.http.HttpServices;
import io.seqstore.rest.http.HttpStatistics;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RequestFilter;
import io.seqstore.rest.http.RequestResources;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.indices.AliasEndpoints;
import io.seqstore.rest.indices.BlockEndpoint;
import io.seqstore.rest.indices.DataStreamEndpoints;
import io.seqstore.rest.indices.IndexEndpoints;
import io.seqstore.rest.indices.ReplicationEndpoints;
import io.seqstore.rest.indices.TemplateEndpoints;
import io.seqstore.rest.monitoring.MonitoringHandlers;
import io.seqstore.rest.monitoring.StallDetector;
import io.seqstore.rest.search.SearchEndpoints;
import io.seqstore.rest.security.CertificateMonitor;
import io.seqstore.rest.security.NodeSecurity;
import io.seqstore.rest.security.Revocations;
import io.seqstore.rest.security.SecurityEndpoints;
import io.seqstore.rest.security.TenantBoundaries;
import io.seqstore.rest.snapshot.SnapshotEndpoints;
import io.seqstore.storage.NodeStorage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The composition root of a process: one node and its HTTP interface. */
public final class Server implements AutoCloseable {
    public static final List<Setting<?>> SETTINGS = Stream.<List<Setting<?>>>of(
                    Node.SETTINGS,
                    HttpLimits.ALL,
                    NodeSecurity.SETTINGS,
                    List.of(SnapshotService.ALLOWED_ROOTS),
                    List.of(GeoIpDatabases.DIRECTORY, InfoEndpoints.COMPATIBLE_VERSION, LifecycleService.POLL_INTERVAL))
            .flatMap(List::stream)
            .toList();

    private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(3);

    private final Node node;
    private final BulkWarmup bulkWarmup;
    private final HttpServices services;
    private final LifecycleService lifecycle;
    private final Finalizer finalizer;
    private final SnapshotService snapshots;
    private final HttpServer httpServer;
    private final ExecutorService pipelineWorkers;
    private final CertificateMonitor certificates;
    private final StallDetector stallDetector = new StallDetector(ShardLoop::getMonotonicMillis);
    private final CompletableFuture<Boolean> membership = new CompletableFuture<>();

    /** Validates {@code settings} and returns once the node listens for HTTP. It joins its cluster in the background. */
    public static Server start(Settings settings) throws IOException {
        settings.validate(SETTINGS);
        NodeSecurity security = new NodeSecurity(settings);
        Node node = Node.start(settings, security.createTransportTls());
        try {
            return new Server(node, security);
        } catch (IOException | RuntimeException failure) {
            node.close();
            throw failure;
        }
    }

    private Server(Node node, NodeSecurity security) throws IOException {
        this.node = node;
        bulkWarmup = new BulkWarmup(node);
        Settings settings = node.getSettings();
        int processorCount = settings.get(NodeSettings.NODE_PROCESSORS);
        Catalog catalog = new Catalog(settings, node.getController(), node.getPeers());
        RolloverService rollover = new RolloverService(catalog, node.getAdminService());
        Revocations revocations = new Revocations(node, catalog.getMetadataAccess(), security.isEnabled());
        node.getStorage().setEarliestClock(catalog.getMetadataAccess()::sampleEarliestClockMillis);
        HttpLimits limits = HttpLimits.from(settings);
        services = new HttpServices(
                new Router(),
                new HeldBulkFilter(
                        requireMembership(security.createRequestFilter(catalog.getMetadataAccess(), revocations)),
                        catalog.getMetadataAccess(),
                        node.getPeers().getRoutes()),
                limits,
                RequestResources.createForWrites(limits, processorCount),
                RequestResources.createForReads(limits, processorCount),
                new HttpStatistics(),
                node.getTransport().getBusyPolling());
        snapshots = new SnapshotService(node, catalog);
        certificates = security.startCertificateMonitor(node);
        pipelineWorkers = Executors.newFixedThreadPool(processorCount, CpuBudget.createThreadFactory("pipeline-"));
        finalizer = new Finalizer(node.getController(), catalog.getMetadataAccess(), node::getDirectoryLevel);
        registerEndpoints(catalog, rollover, revocations);
        InetSocketAddress address =
                new InetSocketAddress(settings.get(NodeSettings.NETWORK_HOST), settings.get(NodeSettings.HTTP_PORT));
        httpServer = new HttpServer(address, processorCount, security.createHttpTls(), services);
        httpServer.getEventLoops().forEach(stallDetector::addExecutor);
        stallDetector.addExecutor(Thread::startVirtualThread);
        lifecycle = new LifecycleService(
                settings,
                catalog,
                rollover,
                TenantBoundaries::selectSuccessorNames,
                new WriteBlocks(catalog.getMetadataAccess(), node.getAdminService()),
                snapshots.getScheduler());
        bulkWarmup.startWarmup();
        node.joinCluster(getHttpEndpoint()).thenRun(() -> {
            revocations.startAnswering();
            membership.complete(true);
        });
        LOGGER.info("node [{}] serves HTTP on {}", node.getName(), getHttpEndpoint());
    }

    private void registerEndpoints(Catalog catalog, RolloverService rollover, Revocations revocations) {
        Router router = services.router();
        MetadataAccess metadataAccess = catalog.getMetadataAccess();
        NodeStatistics nodeStatistics = new NodeStatistics(node, services.statistics());
        HealthEndpoint health = new HealthEndpoint(
                node.getSettings().get(NodeSettings.CLUSTER_NAME),
                metadataAccess,
                () -> waitForMembership(JOIN_TIMEOUT));
        health.register(router);
        FeatureLevelEndpoints.register(router, node.getController(), finalizer);
        AllocationEndpoints.register(
                router,
                node.getController(),
                node.getAdminService(),
                certificates,
                new ReadinessQuery(node.getPeers()));
        new WriteEndpoints(
                        catalog,
                        node.getWriteService(),
                        node.getGetService(),
                        node.getSearchService()::refreshShards,
                        services.writeResources().workers(),
                        pipelineWorkers,
                        new GeoIpDatabases(node.getSettings()),
                        services.limits().maxDocumentBytes(),
                        bulkWarmup::stopWarmup)
                .register(router);
        new GetEndpoints(
                        metadataAccess,
                        node.getGetService(),
                        services.busyPolling(),
                        node.getSearchService()::refreshShards)
                .register(router);
        new IndexEndpoints(catalog, node.getSearchService()::collectFieldCatalogs).register(router);
        new BlockEndpoint(metadataAccess, new WriteBlocks(metadataAccess, node.getAdminService())).register(router);
        SearchEndpoints.register(router, catalog, node);
        new SecurityEndpoints(metadataAccess, revocations).register(router);
        new SnapshotEndpoints(snapshots).register(router);
        new AliasEndpoints(catalog).register(router);
        new TemplateEndpoints(metadataAccess).register(router);
        new DataStreamEndpoints(catalog, rollover).register(router);
        new ReplicationEndpoints(catalog, node.getAdminService()).register(router);
        new InfoEndpoints(node.getSettings(), metadataAccess).register(router);
        StatisticsEndpoints statistics = new StatisticsEndpoints(node, catalog, nodeStatistics);
        statistics.register(router);
        new TaskEndpoints(node, statistics, router.getRunningTasks(), router.getBackgroundTasks()).register(router);
        node.getController().addListener((metadata, delta) -> {
            if (NodeSecurity.changesCredentials(delta)) {
                router.getBackgroundTasks().releaseRevokedTasks(metadata);
                NodeSecurity.listDeletedOwners(delta).forEach(node.getSearchService()::closeViewsOfOwner);
            }
        });
        new CatEndpoints(node, catalog, health, nodeStatistics).register(router);
        MonitoringHandlers.register(
                router,
                node,
                metadataAccess,
                services.statistics(),
                certificates,
                stallDetector,
                bulkWarmup::isPending);
    }

    /** See {@link Router#listRoutes}. */
    public List<String> listRoutes() {
        return services.router().listRoutes();
    }

    /** Holds back requests on indices until the node has joined, because its metadata may be older than its process. */
    private RequestFilter requireMembership(RequestFilter next) {
        return (request, privilege) -> privilege.isIndexPrivilege()
                ? waitForMembership(request, privilege).thenCompose(joined -> next.authenticate(request, privilege))
                : next.authenticate(request, privilege);
    }

    /** The wait of a document write counts toward its {@code timeout}. */
    private CompletableFuture<?> waitForMembership(RestRequest request, Privilege privilege) {
        if (membership.isDone()) {
            return membership;
        }
        long startNanos = System.nanoTime();
        return waitForMembership(
                        privilege == Privilege.WRITE ? request.getRemainingTimeout(JOIN_TIMEOUT) : JOIN_TIMEOUT)
                .thenRun(() -> request.setWaitTime(Duration.ofNanos(System.nanoTime() - startNanos)));
    }

    private CompletableFuture<?> waitForMembership(Duration requestedTimeout) {
        if (membership.isDone()) {
            return membership;
        }
        long timeoutMillis = Math.min(requestedTimeout.toMillis(), JOIN_TIMEOUT.toMillis());
        return membership.copy().orTimeout(timeoutMillis, TimeUnit.MILLISECONDS).exceptionally(timeout -> {
            throw new StoreException(
                    503,
                    "master_not_discovered_exception",
                    "node [" + node.getName() + "] has not joined its cluster within " + timeoutMillis + " ms");
        });
    }

    public NodeStorage getStorage() {
        return node.getStorage();
    }

    public Endpoint getHttpEndpoint() {
        return new Endpoint(
                NodeSettings.getPublishHost(node.getSettings()),
                httpServer.getAddress().getPort());
    }

    /** Completes with the cause if the node cannot continue, in which case the process must exit. */
    public CompletableFuture<Throwable> getFatalFailure() {
        return node.getFatalFailure();
    }

    /** Hands off the node's primaries, finishes the requests in progress, and stops. */
    @Override
    public void close() {
        bulkWarmup.stopWarmup();
        lifecycle.close();
        finalizer.close();
        certificates.close();
        node.leaveCluster();
        httpServer.close();
        snapshots.close();
        node.close();
        services.writeResources().workers().shutdown();
        pipelineWorkers.shutdown();
        services.readResources().workers().shutdown();
    }
}
