package io.seqstore.node.snapshot;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.seqstore.common.PeriodicTasks;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ArchiveRequest;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.Node;
import io.seqstore.node.archive.ShardUploader;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.lifecycle.ArchivePlanner;
import io.seqstore.node.catalog.lifecycle.ArchiveRelease;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an {@link ArchiveProcedure} for each index that has a request, applies each {@link ArchiveRelease}, and pins each mount. The choice of the node only saves work. Thread-safe. */
final class ArchiveService implements ArchiveProcedure.Ports, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveService.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final long MAX_RETRY_DELAY_SECONDS = 30;

    /** A cluster with read-only access never succeeds. */
    private static final long MAX_PIN_RETRY_DELAY_SECONDS = 600;

    /** Of each kind in each repository, so that a hung one delays no other. Each data node also limits its uploads. */
    private static final int MAX_RUNNING_JOB_COUNT = 64;

    private final Node node;
    private final Peers peers;
    private final Catalog catalog;
    private final IOFunction<String, Repository> repositoryOpener;
    private final JobSet<Upload> uploads = new JobSet<>();
    private final JobSet<ArchiveRelease> releases = new JobSet<>();
    private final JobSet<Mount> pins = new JobSet<>();
    private final Set<Mount> pinnedMounts = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("archive-poll").factory());

    private record Upload(long indexId, String repositoryName) {}

    /** A move of the repository gives an index another {@code locationVersion}. */
    private record Mount(long indexId, String repositoryName, String snapshotName, long locationVersion) {}

    ArchiveService(Node node, Peers peers, Catalog catalog, IOFunction<String, Repository> repositoryOpener) {
        this.node = node;
        this.peers = peers;
        this.catalog = catalog;
        this.repositoryOpener = repositoryOpener;
        PeriodicTasks.scheduleTask(poller, POLL_INTERVAL, this::startJobs);
        GaugeWithCallback.builder()
                .name("seqstore_archive_delayed_jobs")
                .help("Uploads and deletions of archives that this node coordinates, and whose last try failed")
                .callback(callback -> callback.call((double) uploads.countFailed() + releases.countFailed()))
                .register(node.getMetricsRegistry());
    }

    private void startJobs() {
        ClusterMetadata metadata = node.getMetadata();
        boolean isLowest = node.isReady() && RepositoryNodes.isLowestDataNode(metadata, node.getName());
        if (!isLowest && uploads.jobs.isEmpty() && releases.jobs.isEmpty() && pins.jobs.isEmpty()) {
            return;
        }
        List<Upload> dueUploads = new ArrayList<>();
        for (IndexMetadata index : metadata.getIndices()) {
            ArchiveRequest request = index.settings().getArchiveRequest();
            if (request != null && RestoreBlock.findSource(index) == null) {
                String coordinator = ArchiveProcedure.findCoordinator(metadata, request);
                if (coordinator == null ? isLowest : coordinator.equals(node.getName())) {
                    dueUploads.add(new Upload(index.indexId(), request.repositoryName()));
                }
            }
        }
        uploads.startJobs(dueUploads, upload -> createUpload(metadata, upload));
        releases.startJobs(
                isLowest ? ArchiveRelease.ENTRIES.getValues(metadata).values() : List.of(),
                release -> new Job(
                        release.repositoryName(),
                        "the release of snapshot [" + release.snapshotName() + "]",
                        createRelease(release)::advanceRelease,
                        _ -> {},
                        MAX_RETRY_DELAY_SECONDS));
        Set<Mount> mounts = isLowest ? listMounts(metadata) : Set.of();
        pinnedMounts.retainAll(mounts);
        pins.startJobs(
                mounts.stream().filter(mount -> !pinnedMounts.contains(mount)).toList(),
                mount -> new Job(
                        mount.repositoryName,
                        "the pinning of snapshot [" + mount.snapshotName + "]",
                        () -> pinMount(mount),
                        _ -> {},
                        MAX_PIN_RETRY_DELAY_SECONDS));
    }

    private static Set<Mount> listMounts(ClusterMetadata metadata) {
        Set<Mount> mounts = new HashSet<>();
        for (IndexMetadata index : metadata.getIndices()) {
            IndexArchive archive = index.settings().getArchive();
            if (archive != null && !archive.ownsSnapshot() && RestoreBlock.findSource(index) == null) {
                mounts.add(new Mount(
                        index.indexId(),
                        archive.repositoryName(),
                        archive.snapshotName(),
                        RepositoryLocations.ENTRIES.getVersion(metadata, archive.repositoryName())));
            }
        }
        return mounts;
    }

    /** A mount completes without its pin if the store denies the write, which may be temporary. */
    private void pinMount(Mount mount) throws IOException {
        ArchiveSnapshot snapshot = new ArchiveSnapshot(openRepository(mount.repositoryName), mount.snapshotName);
        String clusterUuid = node.getMetadata().getClusterUuid();
        if (!snapshot.tryCreatePin(clusterUuid, mount.indexId)) {
            throw new IOException("the store denies the write, so other clusters can delete the snapshot");
        }
        // The release of the index can have preceded the write.
        if (fetchConfirmedMetadata().findIndex(mount.indexId) == null) {
            snapshot.deletePin(clusterUuid, mount.indexId);
        }
        pinnedMounts.add(mount);
    }

    /** Precedes a change of the registration, after which the releases cannot reach the store. A store that is gone must not prevent that change. */
    void applyReleases(String repositoryName) {
        try {
            for (ArchiveRelease release :
                    ArchiveRelease.ENTRIES.getValues(fetchConfirmedMetadata()).values()) {
                if (release.repositoryName().equals(repositoryName)) {
                    createRelease(release).advanceRelease();
                }
            }
        } catch (IOException | StoreException failure) {
            LOGGER.warn(
                    "repository [{}] can keep the pins and archives of deleted indices: {}",
                    repositoryName,
                    failure.toString());
        }
    }

    private Job createUpload(ClusterMetadata metadata, Upload upload) {
        long indexId = upload.indexId;
        String indexName = metadata.getIndex(indexId).name();
        ArchiveProcedure procedure = new ArchiveProcedure(
                this, indexId, node.getName(), metadata.getNode(node.getName()).incarnation());
        return new Job(
                upload.repositoryName,
                "the archiving of index [" + indexName + "]",
                () -> {
                    if (procedure.advanceIndex()) {
                        LOGGER.info("archived index [{}], and released its copies", indexName);
                    }
                },
                reason -> commitPlan(indexId, planner -> ArchivePlanner.planFailure(planner, indexId, reason)),
                MAX_RETRY_DELAY_SECONDS);
    }

    private ReleaseProcedure createRelease(ArchiveRelease release) {
        return new ReleaseProcedure(
                this,
                peers,
                change ->
                        node.getController().executeTransaction(List.of(change)).join(),
                release);
    }

    @Override
    public ClusterMetadata fetchConfirmedMetadata() {
        return catalog.getMetadataAccess().fetchConfirmedMetadata().join();
    }

    @Override
    public ClusterMetadata commitPlan(long indexId, Consumer<IndexPlanner> plan) {
        return ArchivePlanner.commitPlan(catalog, indexId, plan);
    }

    @Override
    public Repository openRepository(String name) throws IOException {
        return repositoryOpener.apply(name);
    }

    @Override
    public CompletableFuture<IndexArchive.Shard> uploadShard(
            ClusterMetadata metadata, ShardId shardId, String snapshotName) {
        String nodeName = metadata.getShard(shardId).primaryNode();
        if (nodeName == null) {
            return CompletableFuture.failedFuture(
                    StoreException.ofUnavailableShard(metadata.describeShard(shardId) + " has no primary"));
        }
        long incarnation = metadata.getNode(nodeName).incarnation();
        CompletableFuture<IndexArchive.Shard> upload =
                ShardUploader.requestUpload(peers, nodeName, metadata.getVersion(), shardId, snapshotName);
        ShardTasks.watchResponse(upload, () -> {
            if (!peers.isReachable(nodeName)
                    || node.getMetadata().getNode(nodeName).incarnation() != incarnation) {
                throw StoreException.ofUnavailableShard("node [" + nodeName + "] left the cluster");
            }
            return true;
        });
        return upload;
    }

    @Override
    public void close() {
        poller.shutdownNow();
    }

    /** Work that is repeated, with a growing delay after failures, for as long as the metadata asks for it. */
    private static final class Job {
        private final String repositoryName;
        private final String description;
        private final IORunnable work;
        private final Consumer<String> failureRecorder;
        private final long maxDelaySeconds;
        private volatile boolean isRunning;
        private volatile int failureCount;
        private volatile long dueNanos = System.nanoTime();

        Job(
                String repositoryName,
                String description,
                IORunnable work,
                Consumer<String> failureRecorder,
                long maxDelaySeconds) {
            this.repositoryName = repositoryName;
            this.maxDelaySeconds = maxDelaySeconds;
            this.description = description;
            this.work = work;
            this.failureRecorder = failureRecorder;
        }

        void runOnce() {
            try {
                SnapshotService.callRepository(() -> {
                    work.run();
                    return true;
                });
                failureCount = 0;
            } catch (StoreException failure) {
                int count = failureCount + 1;
                failureCount = count;
                dueNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Math.min(count, maxDelaySeconds));
                // A failover fails one try. Later reports follow at powers of two.
                if (count > 1 && Integer.bitCount(count) == 1) {
                    reportFailure(failure.getReason());
                }
            } finally {
                isRunning = false;
            }
        }

        private void reportFailure(String reason) {
            LOGGER.warn("{} has failed {} times, and will be retried: {}", description, failureCount, reason);
            try {
                failureRecorder.accept(reason);
            } catch (RuntimeException failure) {
                LOGGER.debug("cannot record the failure of {}", description, failure);
            }
        }
    }

    /** Only the poller changes it. */
    private static final class JobSet<K> {
        private final Map<K, Job> jobs = new ConcurrentHashMap<>();

        void startJobs(Collection<K> keys, Function<K, Job> jobFactory) {
            Set<K> currentKeys = Set.copyOf(keys);
            jobs.entrySet().removeIf(entry -> !entry.getValue().isRunning && !currentKeys.contains(entry.getKey()));
            Map<String, Integer> runningCounts = new HashMap<>();
            jobs.values().stream()
                    .filter(job -> job.isRunning)
                    .forEach(job -> runningCounts.merge(job.repositoryName, 1, Integer::sum));
            for (K key : keys) {
                Job job = jobs.computeIfAbsent(key, jobFactory);
                if (runningCounts.getOrDefault(job.repositoryName, 0) < MAX_RUNNING_JOB_COUNT
                        && !job.isRunning
                        && System.nanoTime() - job.dueNanos >= 0) {
                    runningCounts.merge(job.repositoryName, 1, Integer::sum);
                    job.isRunning = true;
                    Thread.startVirtualThread(job::runOnce);
                }
            }
        }

        long countFailed() {
            return jobs.values().stream().filter(job -> job.failureCount > 0).count();
        }
    }
}
