package io.seqstore.node.snapshot;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.prometheus.metrics.core.metrics.Counter;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.node.Node;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.EntryType;
import io.seqstore.node.catalog.IndexGroup;
import io.seqstore.node.catalog.LifecyclePolicy;
import io.seqstore.node.catalog.MetadataAccess;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.Templates;
import io.seqstore.node.ingest.Pipeline;
import io.seqstore.node.search.SearchService;
import io.seqstore.node.shard.Futures;
import io.seqstore.node.shard.Peers;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.node.snapshot.blob.BlobStores;
import io.seqstore.search.mapping.FieldCatalog;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers repositories, and coordinates snapshots and restores. Its methods block until the background work has started. */
public final class SnapshotService {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotService.class);
    private static final EntryType<String> LOCATIONS = new EntryType<>("snapshot_repository", String.class);
    private static final List<EntryType<JsonNode>> GLOBAL_ENTRY_TYPES = List.of(
            Templates.COMPOSABLE, Templates.COMPONENTS, Templates.LEGACY, LifecyclePolicy.ENTRIES, Pipeline.ENTRIES);

    private final Catalog catalog;
    private final MetadataAccess metadataAccess;
    private final BlobStores stores;
    private final Counter failureCounter;
    private final ShardTasks tasks;
    private final SearchService searchService;

    public SnapshotService(Node node, Catalog catalog) {
        this.catalog = catalog;
        metadataAccess = catalog.getMetadataAccess();
        stores = new BlobStores(node.getSettings());
        failureCounter = Counter.builder()
                .name("seqstore_snapshot_failures")
                .help("Snapshots that this node started and that failed")
                .register(node.getMetricsRegistry());
        searchService = node.getSearchService();
        tasks = new ShardTasks(
                new Peers(node.getName(), node.getTransport(), node::getMetadata),
                node.getLocalCopies(),
                node.getWriteService(),
                stores);
    }

    /** Runs {@code action}, reporting an I/O failure as a repository error. */
    public static <T> T callRepository(Callable<T> action) {
        try {
            return action.call();
        } catch (IOException e) {
            throw new StoreException(500, "repository_exception", e.toString(), e);
        } catch (Exception e) {
            throw StoreException.from(e);
        }
    }

    /** @param verifiesAccess whether to write to the repository first, so that a wrong bucket or credential is found now */
    public void registerRepository(String name, String location, boolean verifiesAccess) throws IOException {
        Repository.validateName(name);
        BlobStore store = stores.openStore(location);
        if (verifiesAccess) {
            IOUtils.close(store.tryLock());
        }
        metadataAccess.commitChanges(metadata -> List.of(LOCATIONS.createChange(metadata, name, location)));
    }

    /** Leaves the files of the repository as they are. */
    public void unregisterRepository(String name) {
        fetchLocation(name);
        metadataAccess.commitChanges(metadata -> List.of(LOCATIONS.createChange(metadata, name, null)));
    }

    public Map<String, String> fetchLocations() {
        return LOCATIONS.getValues(metadataAccess.fetchReportMetadata().join());
    }

    private String fetchLocation(String repositoryName) {
        return Optional.ofNullable(fetchLocations().get(repositoryName))
                .orElseThrow(() -> createMissingError(repositoryName));
    }

    public static StoreException createMissingError(String repositoryName) {
        return new StoreException(
                404, "repository_missing_exception", "repository [" + repositoryName + "] is missing");
    }

    public Repository openRepository(String name) {
        return new Repository(stores.openStore(fetchLocation(name)));
    }

    public void deleteSnapshots(Repository repository, List<String> names) throws IOException {
        Set<String> restoredUuids = metadataAccess.fetchReportMetadata().join().getIndices().stream()
                .map(RestoreBlock::findSource)
                .filter(Objects::nonNull)
                .map(RestorePlan::parseSnapshotUuid)
                .collect(Collectors.toSet());
        repository.deleteSnapshots(names, restoredUuids);
    }

    /**
     * Starts a snapshot.
     *
     * @param indexAuthorizer receives the name of each selected index, and throws to refuse the snapshot
     */
    public CompletableFuture<Snapshot> startSnapshot(
            Repository repository,
            String name,
            SnapshotOptions options,
            @Nullable String policyName,
            Consumer<String> indexAuthorizer)
            throws IOException {
        ClusterMetadata metadata = metadataAccess.fetchConfirmedMetadata().join();
        List<String> indexNames = NameSelection.selectIndices(
                metadata.getIndices().stream().map(IndexMetadata::name).toList(),
                options.indices(),
                options.ignoresUnavailable());
        indexNames.forEach(indexAuthorizer);
        Snapshot started = describeSnapshot(
                Repository.validateName(name), metadata, indexNames, options.includesGlobalState(), policyName);
        BlobStore.Lock lock = repository.acquireLock();
        try {
            Map<ShardId, Snapshot.Shard> previousShards = findPreviousShards(repository, lock, started.clusterUuid());
            repository.beginSnapshot(started, lock);
            return runInBackground("snapshot [" + name + "]", () -> {
                try (lock) {
                    return completeSnapshot(repository, lock, started, previousShards, options.verifiesReusedFiles());
                } catch (IOException | RuntimeException e) {
                    failureCounter.inc();
                    throw e;
                }
            });
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(lock);
            throw e;
        }
    }

    /** Creates the indices of {@code plan}, or resumes their restore, and starts to fill them. Each opens once it is complete. */
    public CompletableFuture<?> startRestore(Repository repository, RestorePlan plan) {
        ClusterMetadata metadata = createIndices(plan);
        return Futures.collectResults(
                plan.selectIndices().entrySet(),
                entry -> runInBackground(
                        "restore of index [" + entry.getKey() + "] from snapshot ["
                                + plan.snapshot().name() + "]",
                        () -> restoreIndex(repository, entry.getValue(), metadata.getIndex(entry.getKey()))));
    }

    private ClusterMetadata createIndices(RestorePlan plan) {
        AtomicBoolean isComplete = new AtomicBoolean();
        ClusterMetadata metadata;
        do {
            metadata = catalog.commitPlan(planner -> isComplete.set(plan.addChanges(planner)));
        } while (!isComplete.get());
        return metadata;
    }

    private ClusterMetadata restoreIndex(Repository repository, Snapshot.Index source, IndexMetadata target) {
        catalog.waitForActiveShards(target.name(), target.settings().getMinInSyncCopies(), Duration.ofMinutes(1));
        Futures.collectResults(
                        target.getShardIds(),
                        shardId -> tasks.restoreShard(
                                repository, shardId, source.shards().get(shardId.shardNumber())))
                .join();
        return metadataAccess.commitChanges(metadata -> List.of(new MetadataChange.UpdateSettings(
                target.indexId(), Map.of(), List.of(IndexSettings.RESTORE_SOURCE_KEY))));
    }

    private static Snapshot describeSnapshot(
            String name,
            ClusterMetadata metadata,
            List<String> indexNames,
            boolean includeGlobalState,
            @Nullable String policyName) {
        Map<String, Map<String, String>> globalEntries = new TreeMap<>();
        if (includeGlobalState) {
            GLOBAL_ENTRY_TYPES.forEach(type -> globalEntries.put(
                    type.getKind(),
                    metadata.getEntries(type.getKind()).stream()
                            .collect(Collectors.toMap(MetadataEntry::name, MetadataEntry::json))));
        }
        return new Snapshot(
                name,
                UUID.randomUUID().toString(),
                metadata.getClusterUuid(),
                FaultPoints.getWallClockMillis(),
                new Snapshot.Outcome(Snapshot.State.IN_PROGRESS, 0, 0, null),
                indexNames.stream()
                        .map(metadata::getIndex)
                        .map(RestoreBlock::requireRestored)
                        .map(index -> new Snapshot.Index(
                                index.name(),
                                index.indexId(),
                                index.settings().getValues(),
                                index.getMappingJson(),
                                List.of()))
                        .toList(),
                IndexGroup.ENTRIES.getValues(metadata),
                globalEntries,
                policyName);
    }

    /** Returns what the latest snapshot of each shard holds. */
    private static Map<ShardId, Snapshot.Shard> findPreviousShards(
            Repository repository, BlobStore.Lock lock, String clusterUuid) throws IOException {
        Map<ShardId, Snapshot.Shard> shards = new HashMap<>();
        Map<Long, Long> startMillisByIndexId = new HashMap<>();
        for (String name : repository.listSnapshotNames()) {
            Snapshot snapshot = repository.readEndedSnapshot(name, lock);
            for (Snapshot.Index index :
                    snapshot.clusterUuid().equals(clusterUuid) ? snapshot.indices() : List.<Snapshot.Index>of()) {
                if (!index.shards().isEmpty()
                        && startMillisByIndexId.merge(index.indexId(), snapshot.startMillis(), Math::max)
                                == snapshot.startMillis()) {
                    IntStream.range(0, index.shards().size())
                            .forEach(number -> shards.put(
                                    new ShardId(index.indexId(), number),
                                    index.shards().get(number)));
                }
            }
        }
        return shards;
    }

    private Snapshot completeSnapshot(
            Repository repository,
            BlobStore.Lock lock,
            Snapshot started,
            Map<ShardId, Snapshot.Shard> previousShards,
            boolean verifiesReusedFiles)
            throws IOException {
        List<Snapshot.Index> indices;
        try {
            Map<Long, CompletableFuture<List<Snapshot.Shard>>> shardsByIndexId = new HashMap<>();
            for (IndexMetadata index : findSources(started, metadataAccess.getMetadata())) {
                shardsByIndexId.put(
                        index.indexId(),
                        Futures.collectResults(
                                index.getShardIds(),
                                shardId -> snapshotShard(
                                        repository,
                                        shardId,
                                        previousShards.getOrDefault(shardId, Snapshot.Shard.EMPTY),
                                        verifiesReusedFiles)));
            }
            // No task may still write to the repository once its lock is released.
            Futures.collectSuccesses(shardsByIndexId.values(), Function.identity())
                    .join();
            indices = collectIndices(started, shardsByIndexId);
        } catch (RuntimeException e) {
            repository.endSnapshot(started.withFailure(StoreException.from(e).getReason()), lock);
            throw e;
        }
        Snapshot completed = started.withSuccess(indices, previousShards.values());
        repository.endSnapshot(completed, lock);
        return completed;
    }

    /** Returns the content of the indices that still exist. A failure counts only if no index was deleted meanwhile. */
    private List<Snapshot.Index> collectIndices(
            Snapshot started, Map<Long, CompletableFuture<List<Snapshot.Shard>>> shardsByIndexId) {
        List<IndexMetadata> sources = findSources(started, metadataAccess.getMetadata());
        while (true) {
            try {
                Map<Long, List<Snapshot.Shard>> shards = sources.stream()
                        .collect(Collectors.toMap(
                                IndexMetadata::indexId,
                                index -> requireNonNull(shardsByIndexId.get(index.indexId()))
                                        .join()));
                Map<String, FieldCatalog> fields = searchService.collectFieldCatalogs(sources);
                return started.indices().stream()
                        .filter(index -> shards.containsKey(index.indexId()))
                        .map(index -> index.withContent(
                                requireNonNull(shards.get(index.indexId())), requireNonNull(fields.get(index.name()))))
                        .toList();
            } catch (RuntimeException failure) {
                List<IndexMetadata> remaining = findSources(
                        started, metadataAccess.fetchConfirmedMetadata().join());
                if (remaining.size() == sources.size()) {
                    throw failure;
                }
                sources = remaining;
            }
        }
    }

    private static List<IndexMetadata> findSources(Snapshot snapshot, ClusterMetadata metadata) {
        return snapshot.indices().stream()
                .map(index -> metadata.findIndex(index.indexId()))
                .filter(Objects::nonNull)
                .toList();
    }

    private CompletableFuture<Snapshot.Shard> snapshotShard(
            Repository repository, ShardId shardId, Snapshot.Shard previous, boolean verifiesReusedFiles) {
        return tasks.snapshotShard(repository, shardId, previous, verifiesReusedFiles)
                .thenApplyAsync(
                        shard -> {
                            if (!callRepository(() -> repository.containsFiles(shard))) {
                                throw new StoreException(
                                        500,
                                        "repository_verification_exception",
                                        "location [" + repository.getLocation()
                                                + "] is not the same shared directory on every node");
                            }

                            return shard;
                        },
                        Thread::startVirtualThread);
    }

    private static <T> CompletableFuture<T> runInBackground(String description, Callable<T> action) {
        LOGGER.info("{} started", description);
        return CompletableFuture.supplyAsync(() -> callRepository(action), Thread::startVirtualThread)
                .whenComplete((result, failure) -> {
                    if (failure == null) {
                        LOGGER.info("{} completed", description);
                    } else {
                        LOGGER.warn(
                                "{} failed: {}",
                                description,
                                StoreException.from(failure).getReason());
                    }
                });
    }
}
