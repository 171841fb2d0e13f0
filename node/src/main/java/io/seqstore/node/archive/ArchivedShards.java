package io.seqstore.node.archive;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.seqstore.common.DiskBudget;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.settings.NodeSettings;
import io.seqstore.common.settings.Settings;
import io.seqstore.controller.ControllerClient;
import io.seqstore.node.concurrent.BoundedExecutors;
import io.seqstore.node.snapshot.blob.BlobStores;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import io.seqstore.search.index.OperationSource;
import io.seqstore.storage.History;
import io.seqstore.storage.HistoryOperation;
import io.seqstore.storage.history.MetadataCache;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Opens the archived shards that this node serves, and keeps the recently used ones open. Thread-safe.
 *
 * <p>An archived shard has no primary. Its read barrier is metadata that the controllers confirm after the read began, which shows that the
 * index has not been deleted, and so that its name has no other content.
 */
public final class ArchivedShards implements AutoCloseable {
    private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 16;
    private static final int MAX_OPEN_COUNT = 10_000;
    private static final int GET_THREAD_COUNT = 32;

    private record Pools(ThreadPoolExecutor getExecutor, ThreadPoolExecutor scanExecutor) {}

    private final ControllerClient controller;
    private final BlobStores stores;
    private final BiFunction<History, Long, OperationSource> sourceFactory;
    private final ArchivedShard.Resources resources;

    /** By repository, so that a hung store delays no other. */
    private final Map<String, Pools> poolsByRepository = new ConcurrentHashMap<>();

    /** Least recently used first. Each holds one reference. */
    private final LinkedHashMap<ShardId, ArchivedShard> openShards = new LinkedHashMap<>();

    private final Map<ShardId, CompletableFuture<ShardDirectory>> pendingDirectories = new ConcurrentHashMap<>();
    private long heapBytes;

    /** @param sourceFactory takes the history and the index id of a shard */
    public ArchivedShards(
            Settings settings,
            ControllerClient controller,
            BlobStores stores,
            DiskBudget diskBudget,
            BiFunction<History, Long, OperationSource> sourceFactory)
            throws IOException {
        this.controller = controller;
        this.stores = stores;
        this.sourceFactory = sourceFactory;
        resources = new ArchivedShard.Resources(
                new RangeCache(
                        settings.get(NodeSettings.PATH_DATA), settings.get(ArchiveSettings.CACHE_SIZE), diskBudget),
                new RangeFetcher(stores, controller::getMetadata, settings.get(ArchiveSettings.READ_TIMEOUT)),
                new MetadataCache(Runtime.getRuntime().maxMemory() / 64),
                diskBudget);
        controller.addListener((_, delta) -> {
            if (!delta.deletedIndexIds().isEmpty()) {
                Set<Long> deletedIds = Set.copyOf(delta.deletedIndexIds());
                Thread.startVirtualThread(() -> closeShards(shardId -> deletedIds.contains(shardId.indexId())));
            }
        });
    }

    /** By the local metadata. */
    public boolean isArchived(ShardId shardId) {
        return IndexArchive.findArchive(controller.getMetadata(), shardId) != null;
    }

    /** Returns whether the running searches have pinned more than the cache may hold. */
    public boolean isCacheOverfull() {
        return resources.cache().isOverfull();
    }

    /** Fails with status 503 without a controller quorum. A later {@link #acquireShard} fails if the index was deleted before this call. */
    public CompletableFuture<?> passReadBarrier() {
        return controller.fetchLatestMetadata();
    }

    /** The caller releases its reference. It waits for one request unless the shard is open. */
    public ArchivedShard acquireShard(ShardId shardId) {
        IndexArchive archive = getArchive(shardId);
        ArchivedShard open = acquireOpenShard(shardId);
        if (open != null) {
            return open;
        }
        IndexArchive.Shard shard = archive.getShard(shardId);
        CompletableFuture<ShardDirectory> directory = pendingDirectories.computeIfAbsent(
                shardId,
                _ -> resources
                        .fetcher()
                        .startRead(
                                archive.repositoryName(),
                                shard.directoryLength(),
                                store -> ShardDirectory.readDirectory(store, archive.snapshotName(), shard),
                                () -> {}));
        var _ = directory.whenComplete((_, _) -> pendingDirectories.remove(shardId, directory));
        try {
            return registerShard(
                    shardId,
                    new ArchivedShard(
                            resources,
                            controller.getMetadata().getIndex(shardId.indexId()).name(),
                            archive.repositoryName(),
                            StoreReads.waitForResult(directory),
                            shard.searchFormatVersion(),
                            history -> sourceFactory.apply(history, shardId.indexId())));
        } catch (IOException e) {
            throw StoreException.ofUnavailableShard("cannot use the archive cache: " + e);
        }
    }

    /** Returns the newest operation on {@code id}, which can be a delete. */
    public CompletableFuture<Optional<HistoryOperation>> findOperation(ShardId shardId, String id, Duration timeout) {
        CompletableFuture<Optional<HistoryOperation>> result = new CompletableFuture<Optional<HistoryOperation>>()
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
        // A supplier does not start once its future has timed out.
        return passReadBarrier()
                .thenCompose(_ -> result.completeAsync(
                        () -> {
                            ArchivedShard shard = acquireShard(shardId);
                            try {
                                long seqNo = shard.getHistory().findLatestSeqNo(id);
                                return Optional.ofNullable(
                                        seqNo < 0 ? null : shard.getHistory().readOperation(seqNo));
                            } finally {
                                shard.releaseReference();
                            }
                        },
                        getPools(shardId).getExecutor));
    }

    /** Runs {@code scan}, which reads much of the shard past the cache, on a thread that serves only such scans. */
    public <T> CompletableFuture<T> scanShard(ShardId shardId, ShardScan<T> scan) {
        return passReadBarrier()
                .thenCompose(_ ->
                        CompletableFuture.supplyAsync(() -> runScan(shardId, scan), getPools(shardId).scanExecutor));
    }

    private Pools getPools(ShardId shardId) {
        return poolsByRepository.computeIfAbsent(
                getArchive(shardId).repositoryName(),
                _ -> new Pools(
                        BoundedExecutors.createExecutor("archive-get", GET_THREAD_COUNT),
                        BoundedExecutors.createExecutor("archive-scan", 2)));
    }

    /** As {@link #scanShard}, on the calling thread and without a barrier. */
    public <T> T runScan(ShardId shardId, ShardScan<T> scan) {
        IndexArchive archive = getArchive(shardId);
        String location = RepositoryLocations.getLocation(controller.getMetadata(), archive.repositoryName());
        try {
            return scan.readShard(
                    new ShardBlobs(stores.openStore(location), archive.snapshotName()), archive.getShard(shardId));
        } catch (IOException e) {
            throw StoreReads.createError(location, e.toString());
        }
    }

    public interface ShardScan<T> {
        T readShard(ShardBlobs blobs, IndexArchive.Shard shard) throws IOException;
    }

    public void registerMetrics(PrometheusRegistry registry) {
        RangeFetcher fetcher = resources.fetcher();
        registerCounter(
                registry,
                "requests",
                "Range requests of searches and gets to the stores of archives",
                fetcher.requestCount);
        registerCounter(registry, "fetched_bytes", "Bytes that those requests returned", fetcher.fetchedBytes);
        registerCounter(
                registry,
                "failed_requests",
                "Those requests that failed, timed out or returned damaged bytes",
                fetcher.failureCount);
        GaugeWithCallback.builder()
                .name("seqstore_archive_cache_bytes")
                .help("Bytes of archives in the local cache")
                .callback(callback -> callback.call((double) resources.cache().getUsedBytes()))
                .register(registry);
    }

    private static void registerCounter(PrometheusRegistry registry, String name, String help, LongAdder counter) {
        CounterWithCallback.builder()
                .name("seqstore_archive_" + name + "_total")
                .help(help)
                .callback(callback -> callback.call(counter.doubleValue()))
                .register(registry);
    }

    @Override
    public void close() {
        for (Pools pools : poolsByRepository.values()) {
            pools.getExecutor.shutdown();
            pools.scanExecutor.shutdown();
        }
        closeShards(_ -> true);
    }

    private IndexArchive getArchive(ShardId shardId) {
        IndexArchive archive =
                controller.getMetadata().getIndex(shardId.indexId()).settings().getArchive();
        if (archive == null) {
            throw StoreException.ofUnavailableShard("shard " + shardId + " is not archived");
        }
        return archive;
    }

    private synchronized @Nullable ArchivedShard acquireOpenShard(ShardId shardId) {
        ArchivedShard shard = openShards.get(shardId);
        if (shard == null || shard.hasDamagedCache() || !shard.tryAcquireReference()) {
            return null;
        }
        openShards.putLast(shardId, shard);
        return shard;
    }

    /** Returns a new reference to {@code created}, or to the shard that another thread has opened meanwhile. */
    private ArchivedShard registerShard(ShardId shardId, ArchivedShard created) {
        List<ArchivedShard> unusedShards = new ArrayList<>();
        ArchivedShard acquired;
        synchronized (this) {
            acquired = acquireOpenShard(shardId);
            if (acquired != null) {
                unusedShards.add(created);
            } else {
                acquired = created;
                var _ = created.tryAcquireReference();
                Optional.ofNullable(openShards.remove(shardId)).ifPresent(unusedShards::add);
                heapBytes += created.getHeapBytes()
                        - unusedShards.stream()
                                .mapToLong(ArchivedShard::getHeapBytes)
                                .sum();
                openShards.putLast(shardId, created);
                while (openShards.size() > 1 && (heapBytes > MAX_HEAP_BYTES || openShards.size() > MAX_OPEN_COUNT)) {
                    unusedShards.add(requireNonNull(openShards.pollFirstEntry()).getValue());
                    heapBytes -= unusedShards.getLast().getHeapBytes();
                }
            }
        }
        unusedShards.forEach(ArchivedShard::releaseReference);
        return acquired;
    }

    private void closeShards(Predicate<ShardId> condition) {
        List<ArchivedShard> unusedShards = new ArrayList<>();
        synchronized (this) {
            openShards
                    .entrySet()
                    .removeIf(entry -> condition.test(entry.getKey()) && unusedShards.add(entry.getValue()));
            heapBytes -=
                    unusedShards.stream().mapToLong(ArchivedShard::getHeapBytes).sum();
        }
        unusedShards.forEach(ArchivedShard::releaseReference);
    }
}
