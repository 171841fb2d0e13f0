package io.seqstore.node.snapshot.restore;

import static io.seqstore.node.snapshot.SnapshotService.callRepository;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.PeriodicTasks;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.Node;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.snapshot.NodeClosure;
import io.seqstore.node.snapshot.Repository;
import io.seqstore.node.snapshot.RestorePins;
import io.seqstore.node.snapshot.ShardTasks;
import io.seqstore.node.snapshot.Snapshot;
import io.seqstore.node.snapshot.SnapshotService;
import io.seqstore.node.snapshot.blob.RepositoryLocations;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs restores, and resumes those whose coordinator stopped or met an unavailable shard. Concurrent runs of one restore do
 * no harm, so the choice of the node only saves work. Thread-safe.
 */
public final class RestoreCoordinator implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestoreCoordinator.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

    /** Another node has adopted a restore without indices, and so deletes its pin. */
    private static final class TakeoverException extends StoreException {
        TakeoverException() {
            super(
                    503,
                    "snapshot_restore_exception",
                    "another node took over the restore while this one was absent; repeat the request");
        }
    }

    private final Node node;
    private final Catalog catalog;
    private final MetadataAccess metadataAccess;
    private final ShardTasks tasks;
    private final NodeClosure closure;
    private final IOFunction<String, Repository> repositoryOpener;
    private final Function<String, Repository> locationOpener;
    private final Set<String> runningIds = ConcurrentHashMap.newKeySet();

    /** By restore id. A lock stays between the runs of its restore, until the entry is gone. */
    private final Map<String, Closeable> locks = new ConcurrentHashMap<>();

    private final Map<String, String> loggedDelayReasons = new ConcurrentHashMap<>();
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("restore-poll").factory());

    public RestoreCoordinator(
            Node node,
            Catalog catalog,
            ShardTasks tasks,
            NodeClosure closure,
            IOFunction<String, Repository> repositoryOpener,
            Function<String, Repository> locationOpener) {
        this.node = node;
        this.catalog = catalog;
        metadataAccess = catalog.getMetadataAccess();
        this.tasks = tasks;
        this.closure = closure;
        this.repositoryOpener = repositoryOpener;
        this.locationOpener = locationOpener;
        PeriodicTasks.scheduleTask(scheduler, POLL_INTERVAL, this::resumeRestores);
    }

    /** Creates the indices of {@code plan} that an earlier attempt has not, and starts to fill them. Each opens once it is complete. */
    public CompletableFuture<?> startRestore(Repository repository, RestoreRequest request, RestorePlan plan)
            throws IOException {
        plan.listWarnings().forEach(LOGGER::warn);
        String id = UUID.randomUUID().toString();
        runningIds.add(id);
        try {
            String pinLocation = usesPins(metadataAccess.getMetadata()) ? repository.getLocation() : null;
            return startRun(
                            id,
                            new RestoreEntry(request, node.getName(), /* isCreating= */ true, pinLocation),
                            repository,
                            plan)
                    .whenComplete((_, _) -> runningIds.remove(id));
        } catch (IOException | RuntimeException failure) {
            runningIds.remove(id);
            throw failure;
        }
    }

    private CompletableFuture<?> startRun(String id, RestoreEntry entry, Repository repository, RestorePlan plan)
            throws IOException {
        closeLock(locks.put(id, repository.acquireRestoreLock(plan.snapshot())));
        IndexRestore restore = new IndexRestore(catalog, node.getSearchService(), tasks, plan);
        RestorePins pins = new RestorePins(repository, plan.snapshot().name());
        ClusterMetadata metadata = closure.callAction(() -> entry.isCreating()
                ? createMetadata(id, entry, restore, pins)
                : metadataAccess.fetchConfirmedMetadata().join());
        createPin(id, pins, metadata);
        return runAsync(() -> callRepository(() -> closure.callAction(() -> fillIndices(id, pins, restore, metadata))));
    }

    /**
     * Follows the entry, which records that the pin must be deleted. A node of release 0.4.0 would remove only the entry. A read-only
     * or full store can still be restored from, so a failure leaves the pin to the next run.
     */
    private static void createPin(String id, RestorePins pins, ClusterMetadata metadata) {
        try {
            if (usesPins(metadata) && !pins.tryCreatePin(metadata.getClusterUuid(), id)) {
                LOGGER.info(
                        "the restore of snapshot [{}] has no pin, because the store denies the write",
                        pins.snapshotName());
            }
        } catch (IOException failure) {
            LOGGER.warn("the restore of snapshot [{}] has no pin: {}", pins.snapshotName(), failure.toString());
        }
    }

    private static boolean usesPins(ClusterMetadata metadata) {
        return FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_5_0);
    }

    private ClusterMetadata createMetadata(String id, RestoreEntry entry, IndexRestore restore, RestorePins pins) {
        boolean canLoseLock = pins.repository().canLocksExpire();
        try {
            return restore.createMetadata(
                    () -> {
                        FaultPoints.hit("restore.before_pin");
                        if (canLoseLock) {
                            protectSnapshot(id, entry, restore.plan().snapshot(), pins);
                        }
                        FaultPoints.hit("restore.before_indices");
                    },
                    (planner, isComplete) -> {
                        if (canLoseLock && !entry.isProtecting(planner.getMetadata(), id)) {
                            throw new TakeoverException();
                        }
                        planner.addChange(RestoreEntry.ENTRIES.createChange(
                                planner.getMetadata(),
                                id,
                                new RestoreEntry(entry.request(), node.getName(), !isComplete, entry.pinLocation())));
                    });
        } catch (RuntimeException failure) {
            if (!isTransient(failure) || failure instanceof TakeoverException) {
                endRestore(id, pins);
            }
            throw failure;
        }
    }

    /**
     * The lock expires while this node is paused. A deletion marks the description and then looks for entries and pins, and this
     * writes both and then reads the description, so one sees the other.
     */
    private void protectSnapshot(String id, RestoreEntry entry, Snapshot snapshot, RestorePins pins) {
        createPin(
                id,
                pins,
                metadataAccess.commitChanges(latest -> List.of(RestoreEntry.ENTRIES.createChange(latest, id, entry))));
        callRepository(() -> {
            pins.repository().requireSuccess(snapshot);
            return true;
        });
    }

    /** The entry stays only if a repetition can help, which it cannot with a corrupt snapshot. */
    private List<Boolean> fillIndices(String id, RestorePins pins, IndexRestore restore, ClusterMetadata metadata) {
        RestorePlan plan = restore.plan();
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        plan.selectIndices().forEach((name, source) -> {
            IndexMetadata target = metadata.findIndex(name);
            if (target != null && plan.isIncompleteCopy(target, source)) {
                results.add(SnapshotService.runInBackground(
                        "restore of index [" + name + "] from snapshot ["
                                + plan.snapshot().name() + "]",
                        () -> restore.restoreIndex(pins.repository(), source, target)));
            }
        });
        List<Boolean> needsRetry = Futures.collectResults(
                        results, result -> result.handle((_, failure) -> failure != null && isTransient(failure)))
                .join();
        if (!needsRetry.contains(true)) {
            deleteUnregisteredPin(id, RestoreEntry.ENTRIES.findValue(metadata, id), pins.repository());
            endRestore(id, pins);
        }
        return Futures.collectResults(results, Function.identity()).join();
    }

    private void resumeRestores() {
        // Before the metadata is read, because a restore runs until its entry is there.
        List<String> idleIds =
                locks.keySet().stream().filter(id -> !runningIds.contains(id)).toList();
        ClusterMetadata metadata = metadataAccess.getMetadata();
        Map<String, RestoreEntry> entries = RestoreEntry.ENTRIES.getValues(metadata);
        idleIds.stream()
                .filter(id -> !entries.containsKey(id))
                .forEach(id -> Thread.startVirtualThread(() -> closeLock(locks.remove(id))));
        loggedDelayReasons.keySet().retainAll(entries.keySet());
        entries.forEach((id, entry) -> {
            if (entry.isAssignedTo(metadata, node.getName()) && runningIds.add(id)) {
                var _ = runAsync(() -> callRepository(() -> resumeRestore(id, entry.request())))
                        .thenCompose(Function.identity())
                        .whenComplete((_, failure) -> {
                            String reason = failure == null
                                    ? null
                                    : StoreException.from(failure).getReason();
                            if (reason != null && !reason.equals(loggedDelayReasons.put(id, reason))) {
                                LOGGER.warn(
                                        "cannot resume the restore of snapshot [{}]: {}",
                                        entry.request().snapshotName(),
                                        reason);
                            }
                            runningIds.remove(id);
                        });
            }
        });
    }

    private CompletableFuture<?> resumeRestore(String id, RestoreRequest request) throws IOException {
        ClusterMetadata metadata =
                metadataAccess.commitChanges(latest -> RestoreEntry.planAdoption(latest, id, node.getName()));
        RestoreEntry entry = RestoreEntry.ENTRIES.findValue(metadata, id);
        if (entry == null) {
            return CompletableFuture.completedFuture(null);
        }
        if (!entry.hasIncompleteIndex(metadata)) {
            closeLock(locks.remove(id));
            boolean mayHavePin = usesPins(metadata)
                    && RepositoryLocations.ENTRIES.findValue(metadata, request.repositoryName()) != null;
            Repository registered = mayHavePin ? repositoryOpener.apply(request.repositoryName()) : null;
            deleteUnregisteredPin(id, entry, registered);
            endRestore(id, registered == null ? null : new RestorePins(registered, request.snapshotName()));
            return CompletableFuture.completedFuture(null);
        }
        Repository repository = repositoryOpener.apply(request.repositoryName());
        // The global state was committed before the entry.
        return startRun(
                id, entry, repository, request.createPlan(repository.readSnapshot(request.snapshotName()), false));
    }

    /** Tries once, because the store may be gone for good. */
    private void deleteUnregisteredPin(String id, @Nullable RestoreEntry entry, @Nullable Repository registered) {
        String location = entry == null ? null : entry.pinLocation();
        if (entry == null || location == null || (registered != null && location.equals(registered.getLocation()))) {
            return;
        }
        String snapshotName = entry.request().snapshotName();
        try {
            new RestorePins(locationOpener.apply(location), snapshotName).deletePin(id);
        } catch (IOException | StoreException failure) {
            LOGGER.warn(
                    "location [{}] can keep the pin of snapshot [{}]: {}", location, snapshotName, failure.toString());
        }
    }

    /** A failure leaves the entry to the next poll. */
    private void endRestore(String id, @Nullable RestorePins pins) {
        try {
            if (pins != null && usesPins(metadataAccess.getMetadata())) {
                pins.deletePin(id);
            }
            metadataAccess.commitChanges(metadata -> RestoreEntry.planRemoval(metadata, id));
        } catch (IOException | RuntimeException failure) {
            LOGGER.debug("the entry of restore [{}] was not removed", id, failure);
        }
        closeLock(locks.remove(id));
    }

    private static void closeLock(@Nullable Closeable lock) {
        try {
            IOUtils.close(lock);
        } catch (IOException failure) {
            LOGGER.warn("cannot release the lock of a restore: {}", failure.toString());
        }
    }

    private static boolean isTransient(Throwable failure) {
        int status = StoreException.from(failure).getStatus();
        return status == 429 || status >= 503;
    }

    private static <T> CompletableFuture<T> runAsync(Supplier<T> action) {
        return CompletableFuture.supplyAsync(action, Thread::startVirtualThread);
    }

    @Override
    public void close() {
        scheduler.shutdownNow();
        // A hung store must not delay the shutdown.
        locks.keySet().forEach(id -> Thread.startVirtualThread(() -> closeLock(locks.remove(id))));
    }
}
