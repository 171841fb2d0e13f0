package io.seqstore.node.snapshot;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.common.settings.Setting;
import io.seqstore.node.Node;
import io.seqstore.node.archive.ArchiveKeys;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.lifecycle.ArchivePlanner;
import io.seqstore.node.catalog.lifecycle.LifecyclePolicy;
import io.seqstore.node.catalog.lifecycle.PolicyUpgrade;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexResources;
import io.seqstore.node.catalog.template.Templates;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.node.ingest.Pipeline;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.search.SearchService;
import io.seqstore.node.snapshot.blob.BlobStore;
import io.seqstore.node.snapshot.blob.BlobStores;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import io.seqstore.node.snapshot.restore.RestoreCoordinator;
import io.seqstore.node.snapshot.restore.RestorePlan;
import io.seqstore.node.snapshot.restore.RestoreRequest;
import io.seqstore.search.mapping.MappedFields;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers repositories, and coordinates snapshots and restores. Its methods block until the background work has started. */
public final class SnapshotService implements AutoCloseable {
    /** The directories within which repositories may lie. */
    public static final Setting<List<Path>> ALLOWED_ROOTS = Setting.ofList(
            "path.repo", "", text -> Path.of(text).toAbsolutePath().normalize());

    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotService.class);
    private static final EntryType<String> LOCATIONS = RepositoryLocations.ENTRIES;

    /** Each type precedes those that refer to it. */
    public static final List<EntryType<JsonNode>> GLOBAL_ENTRY_TYPES = List.of(
            Pipeline.ENTRIES, LifecyclePolicy.ENTRIES, Templates.COMPONENTS, Templates.LEGACY, Templates.COMPOSABLE);

    private final MetadataAccess metadataAccess;
    private final BlobStores stores;
    private final ShardTasks tasks;
    private final RepositoryIdentities identities;
    private final SearchService searchService;
    private final NodeClosure closure = new NodeClosure();
    private final RestoreCoordinator restores;
    private final SnapshotScheduler scheduler;
    private final ArchiveService archives;

    public SnapshotService(Node node, Catalog catalog) {
        metadataAccess = catalog.getMetadataAccess();
        stores = node.getBlobStores();
        searchService = node.getSearchService();
        Peers peers = new Peers(node.getName(), node.getTransport(), node::getMetadata);
        identities = new RepositoryIdentities(peers, stores);
        tasks = new ShardTasks(peers, node.getLocalCopies(), node.getWriteService(), stores, node.getArchivedShards());
        restores = new RestoreCoordinator(
                node,
                catalog,
                tasks,
                closure,
                this::openRepository,
                location -> new Repository(stores.openStore(location)));
        scheduler = new SnapshotScheduler(this, metadataAccess, node.getName());
        scheduler.registerMetrics(node.getMetricsRegistry());
        archives = new ArchiveService(node, peers, catalog, this::openRepository);
    }

    public SnapshotScheduler getScheduler() {
        return scheduler;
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

    /** Repeating a registration only verifies it, because the directory may be absent for lack of a mount. */
    public void registerRepository(String name, String location) throws IOException {
        Repository.validateName(name);
        ClusterMetadata current = metadataAccess.fetchConfirmedMetadata().join();
        boolean isBucket = location.startsWith(BlobStores.S3_SCHEME);
        if (isBucket) {
            FeatureLevels.requireLevel(current, Release.FEATURE_LEVEL_0_4_0, "repository type [s3]");
        }
        Repository repository = new Repository(stores.openStore(location));
        String id = RepositoryIdentities.findId(current, name);
        if (id != null && location.equals(LOCATIONS.findValue(current, name))) {
            repository.verifyId(id);
            return;
        }
        RepositoryIdentities.Identity identity = repository.createDirectories() || isBucket || repository.hasId()
                ? identities.createIdentity(repository)
                : null;
        RepositoryMove move = new RepositoryMove(name, repository);
        if (identity != null && identity.id().equals(id)) {
            // Outside the transaction, which then checks only the archives that have completed meanwhile.
            move.requireArchives(current);
        }
        storeRegistration(name, location, identity, move::requireArchives);
    }

    /** @param contentVerifier throws if {@code location} lacks an archive that the metadata names */
    private void storeRegistration(
            String name,
            @Nullable String location,
            RepositoryIdentities.@Nullable Identity identity,
            Consumer<ClusterMetadata> contentVerifier) {
        archives.applyReleases(name);
        metadataAccess.commitChanges(metadata -> {
            String previousId = RepositoryIdentities.findId(metadata, name);
            boolean keepsContent = previousId == null
                    ? Objects.equals(location, LOCATIONS.findValue(metadata, name))
                    : identity != null && identity.id().equals(previousId);
            List<String> users = keepsContent
                    ? List.of()
                    : ArchivePlanner.listUsers(metadata, (repositoryName, _) -> repositoryName.equals(name));
            if (!users.isEmpty()) {
                throw new StoreException(
                        400,
                        "repository_conflict_exception",
                        "repository [" + name + "] holds the archives of " + users.size() + " indices, such as ["
                                + users.getFirst()
                                + "]; until they are deleted, it can only move to a location with the same repository.id");
            }
            if (!Objects.equals(location, LOCATIONS.findValue(metadata, name))) {
                contentVerifier.accept(metadata);
            }
            return identity == null && previousId == null
                    ? List.of(LOCATIONS.createChange(metadata, name, location))
                    : List.of(
                            LOCATIONS.createChange(metadata, name, location),
                            RepositoryIdentities.ENTRIES.createChange(metadata, name, identity));
        });
    }

    /** Leaves the files of the repository as they are. */
    public void unregisterRepository(String name) {
        fetchLocation(name);
        storeRegistration(name, null, null, _ -> {});
    }

    public Map<String, String> fetchLocations() {
        return LOCATIONS.getValues(metadataAccess.fetchConfirmedMetadata().join());
    }

    private String fetchLocation(String repositoryName) {
        return RepositoryLocations.getLocation(
                metadataAccess.fetchConfirmedMetadata().join(), repositoryName);
    }

    public Repository openRepository(String name) throws IOException {
        Repository repository = new Repository(stores.openStore(fetchLocation(name)));
        repository.verifyId(RepositoryIdentities.findId(metadataAccess.getMetadata(), name));
        return repository;
    }

    /** As {@link #openRepository}, and gives the repository an identity if it has none. */
    private Repository openRepositoryForSnapshot(String name) throws IOException {
        String location = fetchLocation(name);
        Repository repository = openRepository(name);
        var identity = RepositoryIdentities.findId(metadataAccess.getMetadata(), name) == null
                ? identities.createIdentity(repository)
                : null;
        if (identity != null) {
            metadataAccess.commitChanges(metadata -> location.equals(LOCATIONS.findValue(metadata, name))
                    ? List.of(RepositoryIdentities.ENTRIES.createChange(metadata, name, identity))
                    : List.of());
        }
        return repository;
    }

    /**
     * Needs a controller quorum, because stale metadata can name a former repository or lack a restore.
     *
     * @param ignoresOtherClusters whether the snapshot is deleted although another cluster has pinned it
     */
    public void deleteSnapshot(String repositoryName, String name, boolean ignoresOtherClusters) throws IOException {
        metadataAccess.fetchConfirmedMetadata().join();
        Repository repository = openRepository(repositoryName);
        Supplier<ClusterMetadata> confirmedMetadata =
                () -> closure.waitForResult(metadataAccess.fetchConfirmedMetadata());
        if (ArchiveKeys.isArchiveName(name)) {
            new ArchiveDeletion(repository, name, confirmedMetadata).deleteSnapshot(ignoresOtherClusters);
        } else {
            repository.deleteSnapshot(name, confirmedMetadata, ignoresOtherClusters, identities::verifyExclusion);
        }
    }

    /** @param isReadAllowed a refused index gives status 403, because a wildcard must not omit it silently */
    public CompletableFuture<Snapshot> startSnapshot(
            String repositoryName,
            String name,
            SnapshotOptions options,
            Snapshot.@Nullable PolicyRun policyRun,
            Predicate<String> isReadAllowed)
            throws IOException {
        if (ArchiveKeys.isArchiveName(name)) {
            throw new StoreException(
                    400,
                    "invalid_snapshot_name_exception",
                    "name [" + name + "] has the form that is reserved for archives");
        }
        Repository repository = openRepositoryForSnapshot(repositoryName);
        ClusterMetadata metadata = metadataAccess.fetchConfirmedMetadata().join();
        List<IndexMetadata> indices = options.selectIndices(metadata);
        indices.forEach(
                index -> IndexResources.checkResolvedIndex(metadata, isReadAllowed, index.name(), index.name()));
        Set<String> requiredNames = options.listRequiredNames();
        indices.stream().filter(index -> requiredNames.contains(index.name())).forEach(RestoreBlock::requireRestored);
        Snapshot described =
                describeSnapshot(Repository.validateName(name), metadata, indices, options.includesGlobalState());
        BlobStore.Lock lock = repository.acquireLock();
        try {
            EarlierSnapshots earlier = EarlierSnapshots.readSnapshots(repository, lock, described.clusterUuid());
            Snapshot started = described.withPolicyRun(policyRun == null ? null : earlier.orderRun(policyRun));
            repository.beginSnapshot(started, lock);
            return runInBackground("snapshot [" + name + "]", () -> {
                try (lock) {
                    return completeSnapshot(
                            repository, lock, started, requiredNames, earlier.shards(), options.verifiesReusedFiles());
                }
            });
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** @param plan the plan of {@code request} */
    public CompletableFuture<?> startRestore(Repository repository, RestoreRequest request, RestorePlan plan)
            throws IOException {
        return restores.startRestore(repository, request, plan);
    }

    /** Fails the running snapshots and restores, which releases their locks. */
    @Override
    public void close() {
        scheduler.close();
        archives.close();
        restores.close();
        closure.endWaits();
    }

    private static Snapshot describeSnapshot(
            String name, ClusterMetadata metadata, List<IndexMetadata> indices, boolean includeGlobalState) {
        Map<String, Map<String, String>> globalEntries = new TreeMap<>();
        if (includeGlobalState) {
            GLOBAL_ENTRY_TYPES.forEach(type -> globalEntries.put(
                    type.getKind(),
                    metadata.getEntries(type.getKind()).stream()
                            .collect(Collectors.toMap(MetadataEntry::name, MetadataEntry::json))));
        }
        return Snapshot.describeIndices(
                name,
                metadata,
                indices,
                IndexGroup.ENTRIES.getValues(metadata),
                FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_4_0)
                        ? globalEntries
                        : PolicyUpgrade.upgradeEntries(globalEntries));
    }

    private Snapshot completeSnapshot(
            Repository repository,
            BlobStore.Lock lock,
            Snapshot started,
            Set<String> requiredNames,
            Map<ShardId, Snapshot.Shard> previousShards,
            boolean verifiesReusedFiles)
            throws IOException {
        List<Snapshot.Index> indices;
        try {
            indices = closure.callAction(() -> storeIndices(repository, started, previousShards, verifiesReusedFiles));
            Set<String> omittedNames = started.listOmittedNames(indices);
            omittedNames.retainAll(requiredNames);
            if (!omittedNames.isEmpty()) {
                throw new StoreException(
                        404,
                        "index_not_found_exception",
                        "indices " + omittedNames + " were deleted during the snapshot");
            }
        } catch (RuntimeException e) {
            repository.recordFailure(started, StoreException.from(e).getReason(), lock, identities::verifyExclusion);
            throw e;
        }
        Snapshot completed = started.withSuccess(indices, previousShards.values());
        repository.endSnapshot(completed, lock);
        return completed;
    }

    private List<Snapshot.Index> storeIndices(
            Repository repository,
            Snapshot started,
            Map<ShardId, Snapshot.Shard> previousShards,
            boolean verifiesReusedFiles) {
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
        // A task that still ran after the release of the lock would leave an unused file.
        Futures.collectSuccesses(shardsByIndexId.values(), Function.identity()).join();
        return collectIndices(started, shardsByIndexId);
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
                Map<String, MappedFields> fields = collectFieldCatalogs(sources);
                return started.indices().stream()
                        .filter(index -> shards.containsKey(index.indexId()))
                        .map(index -> {
                            MappedFields indexFields = requireNonNull(fields.get(index.name()));
                            return index.withContent(
                                    requireNonNull(shards.get(index.indexId())),
                                    indexFields,
                                    MappingHistory.listEarlierMappings(
                                            metadataAccess.getMetadata(), index.indexId(), indexFields.getMapping()));
                        })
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

    /** If a search index is unavailable, as during its rebuild, the restore decides the types that no search has seen yet. */
    private Map<String, MappedFields> collectFieldCatalogs(List<IndexMetadata> indices) {
        try {
            return searchService.collectFieldCatalogs(indices);
        } catch (StoreException failure) {
            ClusterMetadata metadata = metadataAccess.fetchConfirmedMetadata().join();
            if (failure.getStatus() != 503
                    || indices.stream().anyMatch(index -> MappedFieldsReader.isUpgrading(metadata, index.indexId()))) {
                throw failure;
            }
            return indices.stream()
                    .collect(Collectors.toMap(
                            IndexMetadata::name,
                            index -> MappedFieldsReader.getCatalog(metadata, metadata.getIndex(index.indexId()))));
        }
    }

    private static List<IndexMetadata> findSources(Snapshot snapshot, ClusterMetadata metadata) {
        return snapshot.indices().stream()
                .filter(index -> !index.awaitsRestore())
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
                                                + "] is not the same directory or bucket on every node");
                            }

                            return shard;
                        },
                        Thread::startVirtualThread);
    }

    public static <T> CompletableFuture<T> runInBackground(String description, Callable<T> action) {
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
