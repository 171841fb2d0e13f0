package io.seqstore.node.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.PeriodicTasks;
import io.seqstore.common.Release;
import io.seqstore.common.RequestTrace;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Quantities;
import io.seqstore.common.settings.Settings;
import io.seqstore.node.archive.ArchivedShards;
import io.seqstore.node.fields.FieldTypeService;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.node.indexing.IndexingService;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.read.CopyChooser;
import io.seqstore.node.search.idle.IdleIndexFilter;
import io.seqstore.node.search.idle.IdleShardReporter;
import io.seqstore.node.search.scheduling.FairQueue;
import io.seqstore.node.search.scheduling.SearchAdmission;
import io.seqstore.node.search.scheduling.SearchScheduler;
import io.seqstore.node.search.view.CoalescingTimer;
import io.seqstore.node.search.view.PendingBarriers;
import io.seqstore.node.search.view.ViewRenewer;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.node.shard.LocalCopyListener;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.query.field.TimeFilter;
import io.seqstore.search.task.SearchTask;
import io.seqstore.transport.Lane;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Search on one node: it coordinates requests, and serves other coordinators from its own copies. Thread-safe. */
public final class SearchService implements AutoCloseable {
    /** After this time, no copy answers a search from an earlier read barrier. */
    public static final Duration BARRIER_EXPIRY_DELAY = Refresher.EXPIRY_DELAY;

    private static final int MAX_ATTEMPT_COUNT = 3;

    /** Most of them wait for the store. Each has a thread, and some megabytes of heap. */
    private static final int MAX_STARTED_ARCHIVE_JOBS =
            Math.clamp(Runtime.getRuntime().maxMemory() >> 23, 32, 256);

    /** Lets a copy that failed during a fetch close, so that the next attempt uses another. */
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    /** The in-sync copies that did and did not index the acknowledged writes. */
    public record RefreshCounts(int successfulCopies, int failedCopies) {}

    private final Peers peers;
    private final SearchStatistics statistics = new SearchStatistics();
    private final CopyChooser chooser;
    private final Duration maxDuration;
    private final SearchScheduler scheduler;
    private final SearchScheduler archiveScheduler;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("search-timer").daemon().factory());
    private final SearchContexts contexts;
    private final Refresher refresher;
    private final FieldTypeService fieldTypes;
    private final Scrolls scrolls;
    private final PointsInTime pointsInTime;
    private final IdleShardReporter idleShardReporter;
    private final IdleIndexFilter idleIndexFilter;

    public SearchService(
            Settings settings,
            Peers peers,
            LocalCopies copies,
            IndexingService indexing,
            ArchivedShards archives,
            BooleanSupplier isPausedAlone,
            BooleanSupplier isShortOfCapacity) {
        long memoryLimit = settings.get(SearchSettings.MEMORY_LIMIT);
        int maxScrollCount = settings.get(SearchSettings.MAX_OPEN_SCROLLS);
        this.peers = peers;
        chooser = new CopyChooser(peers::isSilent);
        maxDuration = settings.get(SearchSettings.MAX_DURATION);
        contexts = new SearchContexts(
                settings.get(SearchSettings.QUEUE_SIZE),
                maxScrollCount,
                memoryLimit < 0 ? Runtime.getRuntime().maxMemory() / 5 : memoryLimit);
        int slotCount = Math.max(2, settings.get(NodeSettings.NODE_PROCESSORS));
        scheduler = new SearchScheduler(slotCount, contexts::isMemoryScarce, statistics::recordCpuTime);
        int archiveSlotCount = Math.max(2, settings.get(NodeSettings.NODE_PROCESSORS) / 2);
        archiveScheduler = new SearchScheduler(
                new FairQueue(archiveSlotCount, () -> archives.isCacheOverfull() ? 0 : MAX_STARTED_ARCHIVE_JOBS),
                contexts::isMemoryScarce,
                statistics::recordCpuTime);
        scrolls = new Scrolls(peers, contexts, this::createTask, maxScrollCount);
        LocalViews views = new LocalViews(
                peers::getMetadata,
                copies,
                indexing,
                new RemoteSources(peers, copies, indexing),
                archives,
                archiveScheduler);
        PendingBarriers barriers = new PendingBarriers(views);
        ViewRenewer renewer =
                new ViewRenewer(barriers, System::nanoTime, System::currentTimeMillis, new CoalescingTimer(timer));
        fieldTypes = indexing.getFieldTypes();
        refresher = new Refresher(peers, renewer);
        copies.addListener(new LocalCopyListener() {
            @Override
            public void onCopyOpened(LocalCopy copy) {
                renewer.invalidateBarrier(copy.shardId());
            }
        });
        ShardRunner runner = new ShardRunner(
                peers.getLocalNodeName(),
                views,
                renewer,
                barriers,
                contexts,
                scheduler,
                new SearchAdmission(System.nanoTime()),
                isPausedAlone,
                // A request that waits for its view holds no slot, but costs indexing.
                () -> contexts.getRequestCount() < slotCount
                        && scheduler.hasFreeSlot()
                        && !isShortOfCapacity.getAsBoolean());
        pointsInTime = new PointsInTime(peers, chooser, runner);
        QueryHandler queryHandler = new QueryHandler(runner, peers::getMetadata, statistics);
        SearchMessage.QUERY.registerHandler(peers, queryHandler::handleQuery);
        SearchMessage.FETCH.registerHandler(peers, queryHandler::handleFetch);
        SearchMessage.LIST_FIELDS.registerHandler(
                peers, message -> runner.handleRequest(message, (_, _) -> new FieldCollection(peers)));
        SearchMessage.RELEASE_CONTEXT.registerHandler(
                peers, message -> contexts.removeContext(message.getPayload().readLong()));
        peers.getTransport().addDisconnectListener(disconnection -> {
            if (disconnection.inbound() && disconnection.lane() == Lane.SEARCH) {
                contexts.abandonRequests(disconnection.peer().name());
            }
        });
        PeriodicTasks.scheduleTask(timer, Duration.ofSeconds(1), this::removeExpiredState);
        idleIndexFilter = new IdleIndexFilter(peers);
        idleShardReporter = new IdleShardReporter(peers, copies, indexing);
        PeriodicTasks.scheduleTask(timer, Duration.ofSeconds(1), idleShardReporter::startScan);
    }

    /** Must receive every metadata version. */
    public void observeMetadata(ClusterMetadata metadata, MetadataDelta delta) {
        idleIndexFilter.observeMetadata(metadata, delta);
        idleShardReporter.observeMetadata(delta);
        refresher.observeMetadata(metadata, delta);
        // A coordinator that has lost power or is paused closes no connection.
        for (NodeMetadata node : delta.changedNodes()) {
            if (!node.isReachable() && !node.name().equals(peers.getLocalNodeName())) {
                contexts.abandonRequests(node.name());
            }
        }
        if (!delta.deletedIndexIds().isEmpty()) {
            contexts.releaseHistories(Set.copyOf(delta.deletedIndexIds()));
            statistics.removeDeletedIndices(metadata);
        }
    }

    /** Closes this node's part of the scrolls and points in time that are charged to {@code owner}. */
    public void closeViewsOfOwner(String owner) {
        scrolls.removeScrollsOfOwner(owner);
        contexts.removeContextsOfOwner(owner);
    }

    /** Returns the task of one request, which the caller closes after it has rendered the response. */
    public SearchTask createTask() {
        return contexts.createTask(maxDuration);
    }

    /** As {@link #createTask()}, for a search that adds its spans to {@code trace}. */
    public SearchTask createTask(RequestTrace trace) {
        return contexts.createTask(maxDuration, trace);
    }

    /**
     * Runs a search, or opens a scroll and returns its first page. Blocks.
     *
     * @param requestFactory resolves the indices for each attempt. If one is deleted during an attempt, the search starts
     *     again, because an alias may now name others. The last attempt skips a deleted index, unless another has replaced it.
     */
    public SearchResult executeSearch(Supplier<SearchRequest> requestFactory, SearchTask task)
            throws IOException, InterruptedException {
        for (int attempt = 1; ; attempt++) {
            boolean isLastAttempt = attempt == MAX_ATTEMPT_COUNT;
            SearchRequest request = requestFactory.get();
            DistributedSearch search = openSearch(request);
            String scrollId = null;
            try {
                SearchResult result = search.executePage(task);
                boolean hasDeletedIndex = search.countDeletedIndices() > 0;
                if (hasDeletedIndex && isLastAttempt && !request.coversIndices(requestFactory.get())) {
                    throw StoreException.ofUnavailableShard("the indices were replaced during each of "
                            + MAX_ATTEMPT_COUNT + " attempts of the search");
                }
                if (isLastAttempt || !hasDeletedIndex) {
                    scrollId = registerIfScroll(search, request);
                    result.scrollId = scrollId;
                    return result;
                }
            } catch (DistributedSearch.FetchFailedException e) {
                if (isLastAttempt) {
                    throw e;
                }
                Thread.sleep(RETRY_DELAY);
            } finally {
                if (scrollId == null) {
                    search.close();
                }
            }
        }
    }

    /**
     * Runs a search on indices that are not confirmed yet. Returns null if {@link #executeSearch} has to repeat it. Blocks.
     *
     * @param areIndicesConfirmed called after the search, whether it succeeded or failed
     */
    public @Nullable SearchResult attemptSearch(
            SearchRequest request, BooleanSupplier areIndicesConfirmed, SearchTask task)
            throws IOException, InterruptedException {
        return attemptSearch(request, FaultPoints.getWallClockMillis(), areIndicesConfirmed, task);
    }

    private @Nullable SearchResult attemptSearch(
            SearchRequest request, long nowMillis, BooleanSupplier areIndicesConfirmed, SearchTask task)
            throws IOException, InterruptedException {
        try (var search = new DistributedSearch(peers, chooser, scheduler, statistics, request, nowMillis)) {
            SearchResult result = search.executePage(task);
            return areIndicesConfirmed.getAsBoolean() && search.countDeletedIndices() == 0 ? result : null;
        } catch (StoreException e) {
            if (e instanceof DistributedSearch.FetchFailedException || !areIndicesConfirmed.getAsBoolean()) {
                return null;
            }
            throw e;
        }
    }

    /** A request whose indices the controllers confirmed after the search began, in {@code metadataVersion} or an earlier one. */
    public record ConfirmedRequest(SearchRequest request, long metadataVersion) {}

    /**
     * Runs a search of a time range without the indices that cannot match it. Returns null if the search is of another kind, or has
     * to be repeated on all indices. Blocks.
     *
     * @param assumed the request on the indices of the local metadata
     * @param confirmation waits for the controllers
     */
    public @Nullable SearchResult attemptTimeRangeSearch(
            SearchRequest assumed, Supplier<Optional<ConfirmedRequest>> confirmation, SearchTask task)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long nowMillis = FaultPoints.getWallClockMillis();
        TimeFilter filter = assumed.indices().size() > 1
                        && assumed.readsAllShards()
                        && FaultPoints.allowsShortcuts()
                        && FeatureLevels.hasLevel(peers.getMetadata(), Release.FEATURE_LEVEL_0_4_0)
                ? TimeFilter.findInSearch(assumed.body(), nowMillis)
                : null;
        if (filter == null) {
            return null;
        }
        var answeredLogs = idleIndexFilter.pollNodes(
                assumed.indices(),
                new JsonFields("search", assumed.body())
                        .getParsed("timeout", Duration.ofMillis(-1), Quantities::parseDuration));
        ConfirmedRequest confirmed = confirmation.get().orElse(null);
        // The body has the filters of the aliases, which can be ranges too.
        if (confirmed == null
                || confirmed.request.indices().isEmpty()
                || !confirmed.request.body().equals(assumed.body())) {
            return null;
        }
        IdleIndexFilter.Selection selection = idleIndexFilter.selectIndices(
                confirmed.request.indices(), filter, answeredLogs.join(), confirmed.metadataVersion);
        task.getTrace()
                .recordSpan("selection", System.nanoTime() - startNanos, "omitted=" + selection.omittedShardCount());
        try {
            SearchResult result =
                    attemptSearch(confirmed.request.withIndices(selection.indices()), nowMillis, () -> true, task);
            if (result != null) {
                result.omittedShardCount = selection.omittedShardCount();
            }
            return result;
        } catch (StoreException e) {
            // A field of an omitted index can make the request valid.
            if (e.getStatus() == 400 && selection.omittedShardCount() > 0) {
                return null;
            }
            throw e;
        }
    }

    private @Nullable String registerIfScroll(DistributedSearch search, SearchRequest request) {
        if (request.scrollKeepAlive() == null) {
            return null;
        }
        long bodyLength = request.body().toString().length();
        return scrolls.registerScroll(
                search,
                request.scrollKeepAlive(),
                request.owner(),
                QueryHandler.PARSED_BYTES_PER_BODY_BYTE * bodyLength
                        + SearchContext.BYTES_PER_SHARD * search.getShardCount());
    }

    /** Returns a search whose pages the caller requests itself. It must be closed. */
    public DistributedSearch openSearch(SearchRequest request) {
        if (request.scrollKeepAlive() != null) {
            Scrolls.validateKeepAlive("scroll", request.scrollKeepAlive());
        }
        return new DistributedSearch(peers, chooser, scheduler, statistics, request, FaultPoints.getWallClockMillis());
    }

    public PointsInTime getPointsInTime() {
        return pointsInTime;
    }

    public Scrolls getScrolls() {
        return scrolls;
    }

    /** Once this completes, a search on any copy of the shards sees every write acknowledged before the call. It never fails. */
    public CompletableFuture<Void> refreshShards(Collection<ShardId> shardIds) {
        return CompletableFuture.allOf(refresher.invalidateViews(shardIds), fieldTypes.decideShardFields(shardIds));
    }

    /** As {@link #refreshShards}, and also waits until the in-sync copies have indexed those writes. Returns how many have. Blocks. */
    public RefreshCounts refreshAndIndexShards(Collection<ShardId> shardIds) throws InterruptedException {
        refresher.invalidateViews(shardIds).join();
        try (SearchTask task = createTask()) {
            return refresher.renewViews(shardIds, task);
        }
    }

    /** Returns the explicit and dynamic fields of each index by its name, including those of every acknowledged write. Blocks. */
    public Map<String, MappedFields> collectFieldCatalogs(Collection<IndexMetadata> indices) {
        refresher
                .invalidateViews(indices.stream()
                        .flatMap(index -> index.getShardIds().stream())
                        .toList())
                .join();
        try (SearchTask task = createTask()) {
            ClusterMetadata metadata =
                    fieldTypes.waitForMetadata(new FieldCollection(peers).findMetadataVersion(indices, chooser, task));
            Map<String, MappedFields> catalogs = new TreeMap<>();
            for (IndexMetadata index : indices) {
                catalogs.put(
                        index.name(),
                        MappedFieldsReader.getCatalog(
                                metadata, Objects.requireNonNullElse(metadata.findIndex(index.indexId()), index)));
            }
            return catalogs;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw StoreException.from(e);
        }
    }

    /** Returns the CPU time that searches have used on this node's copies of an index since the process started. */
    public long getSearchCpuNanos(long indexId) {
        return statistics.getCpuNanos(indexId);
    }

    /** Returns {@code indices.search} of Elasticsearch's node statistics. */
    public ObjectNode renderStatistics() {
        ObjectNode output = Json.MAPPER.createObjectNode().put("open_contexts", contexts.getOpenCount());
        statistics.renderFields(output);
        return output;
    }

    public void registerMetrics(PrometheusRegistry registry) {
        statistics.registerMetrics(registry);
        GaugeWithCallback.builder()
                .name("seqstore_search_open_contexts")
                .help("Searches and scrolls that hold views on this node")
                .callback(callback -> callback.call(contexts.getOpenCount()))
                .register(registry);
        GaugeWithCallback.builder()
                .name("seqstore_search_waiting_requests")
                .help("Search requests with work that waits for a search thread on this node")
                .callback(callback -> callback.call(scheduler.getWaitingRequestCount()))
                .register(registry);
        GaugeWithCallback.builder()
                .name("seqstore_search_memory_bytes")
                .help("Heap reserved by searches")
                .callback(callback -> callback.call((double) contexts.getReservedBytes()))
                .register(registry);
    }

    private void removeExpiredState() {
        scrolls.removeExpiredScrolls();
        contexts.removeExpiredContexts();
        refresher.removeExpiredRemovals();
        chooser.removeExpiredEntries(System.nanoTime());
    }

    @Override
    public void close() {
        timer.shutdownNow();
        contexts.removeAllContexts();
        scheduler.close();
        archiveScheduler.close();
    }
}
