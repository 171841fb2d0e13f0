package io.seqstore.node.snapshot.restore;

import static io.seqstore.node.snapshot.SnapshotService.callRepository;

import io.seqstore.common.PeriodicTasks;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.Node;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.snapshot.NodeClosure;
import io.seqstore.node.snapshot.Repository;
import io.seqstore.node.snapshot.ShardTasks;
import io.seqstore.node.snapshot.SnapshotService;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs restores, and resumes those whose coordinator stopped or met an unavailable shard. Concurrent runs of one restore do
 * no harm, so the choice of the node only saves work. Thread-safe.
 */
public final class RestoreCoordinator implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestoreCoordinator.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

    private final Node node;
    private final Catalog catalog;
    private final MetadataAccess metadataAccess;
    private final ShardTasks tasks;
    private final NodeClosure closure;
    private final IOFunction<String, Repository> repositoryOpener;
    private final Set<String> runningIds = ConcurrentHashMap.newKeySet();
    private final Map<String, String> loggedDelayReasons = new ConcurrentHashMap<>();
    private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("restore-poll").factory());

    public RestoreCoordinator(
            Node node,
            Catalog catalog,
            ShardTasks tasks,
            NodeClosure closure,
            IOFunction<String, Repository> repositoryOpener) {
        this.node = node;
        this.catalog = catalog;
        metadataAccess = catalog.getMetadataAccess();
        this.tasks = tasks;
        this.closure = closure;
        this.repositoryOpener = repositoryOpener;
        PeriodicTasks.scheduleTask(scheduler, POLL_INTERVAL, this::resumeRestores);
    }

    /** Creates the indices of {@code plan} that an earlier attempt has not, and starts to fill them. Each opens once it is complete. */
    public CompletableFuture<?> startRestore(Repository repository, RestoreRequest request, RestorePlan plan)
            throws IOException {
        plan.listWarnings().forEach(LOGGER::warn);
        String id = UUID.randomUUID().toString();
        runningIds.add(id);
        try {
            return startRun(id, new RestoreEntry(request, node.getName(), /* isCreating= */ true), repository, plan)
                    .whenComplete((_, _) -> runningIds.remove(id));
        } catch (IOException | RuntimeException failure) {
            runningIds.remove(id);
            throw failure;
        }
    }

    private CompletableFuture<?> startRun(String id, RestoreEntry entry, Repository repository, RestorePlan plan)
            throws IOException {
        Closeable lock = repository.acquireRestoreLock(plan.snapshot());
        IndexRestore restore = new IndexRestore(catalog, node.getSearchService(), tasks, plan);
        ClusterMetadata metadata;
        try {
            metadata = closure.callAction(() -> entry.isCreating()
                    ? createMetadata(id, entry, restore)
                    : metadataAccess.fetchConfirmedMetadata().join());
        } catch (RuntimeException failure) {
            lock.close();
            throw failure;
        }
        return runAsync(() -> callRepository(() -> {
            try (lock) {
                return closure.callAction(() -> fillIndices(id, repository, restore, metadata));
            }
        }));
    }

    private ClusterMetadata createMetadata(String id, RestoreEntry entry, IndexRestore restore) {
        try {
            return restore.createMetadata((planner, isComplete) -> planner.addChange(RestoreEntry.ENTRIES.createChange(
                    planner.getMetadata(), id, new RestoreEntry(entry.request(), node.getName(), !isComplete))));
        } catch (RuntimeException failure) {
            if (!isTransient(failure)) {
                removeEntry(id);
            }
            throw failure;
        }
    }

    /** The entry stays only if a repetition can help, which it cannot with a corrupt snapshot. */
    private List<Boolean> fillIndices(
            String id, Repository repository, IndexRestore restore, ClusterMetadata metadata) {
        RestorePlan plan = restore.plan();
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        plan.selectIndices().forEach((name, source) -> {
            IndexMetadata target = metadata.findIndex(name);
            if (target != null && plan.isIncompleteCopy(target, source)) {
                results.add(SnapshotService.runInBackground(
                        "restore of index [" + name + "] from snapshot ["
                                + plan.snapshot().name() + "]",
                        () -> restore.restoreIndex(repository, source, target)));
            }
        });
        List<Boolean> needsRetry = Futures.collectResults(
                        results, result -> result.handle((_, failure) -> failure != null && isTransient(failure)))
                .join();
        if (!needsRetry.contains(true)) {
            removeEntry(id);
        }
        return Futures.collectResults(results, Function.identity()).join();
    }

    private void resumeRestores() {
        ClusterMetadata metadata = metadataAccess.getMetadata();
        Map<String, RestoreEntry> entries = RestoreEntry.ENTRIES.getValues(metadata);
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
        Repository repository = repositoryOpener.apply(request.repositoryName());
        // The global state was committed before the entry.
        return startRun(
                id, entry, repository, request.createPlan(repository.readSnapshot(request.snapshotName()), false));
    }

    /** A failure leaves the entry to the next poll. */
    private void removeEntry(String id) {
        try {
            metadataAccess.commitChanges(metadata -> RestoreEntry.planRemoval(metadata, id));
        } catch (RuntimeException failure) {
            LOGGER.debug("the entry of restore [{}] was not removed", id, failure);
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
    }
}
