package io.seqstore.node.snapshot;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.seqstore.common.Json;
import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.archive.ArchivedShards;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.read.ReadRouter;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.node.snapshot.blob.BlobStores;
import io.seqstore.node.write.WriteService;
import io.seqstore.storage.History;
import io.seqstore.storage.HistoryOperation;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** Runs the snapshot or the restore of each shard on a node that holds a copy of it. */
public final class ShardTasks {
    static final Duration TASK_TIMEOUT = Duration.ofHours(24);
    private static final long LIVENESS_CHECK_MILLIS = 5000;
    private static final int CONCURRENT_TASK_COUNT = 2;
    private static final String OTHER_CAUSE = "";

    /** Increments are reused until they total this multiple of the copy's size; the excess is superseded versions. */
    private static final int MAX_SIZE_RATIO = 2;

    /** Below this size the ratio means little, because small batches are compressed only later, in a segment. */
    private static final long MIN_REPLACED_BYTES = 16 << 20;

    /**
     * @param shard what to restore, or what an earlier snapshot holds
     * @param verifiesReusedFiles whether a snapshot reads the increments of {@code shard} before it relies on them
     * @param mappingVersions for a restore, the result of {@link MappingHistory#translateVersions}
     */
    private record Task(
            String location,
            ShardId shardId,
            Snapshot.Shard shard,
            boolean verifiesReusedFiles,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Integer> mappingVersions) {}

    private final Peers peers;
    private final LocalCopies copies;
    private final WriteService writeService;
    private final BlobStores stores;
    private final ArchivedShards archives;

    /** By location, so that a hung mount delays no other. A queue holds at most one task per local copy and running request. */
    private final Map<String, Executor> executors = new ConcurrentHashMap<>();

    ShardTasks(Peers peers, LocalCopies copies, WriteService writeService, BlobStores stores, ArchivedShards archives) {
        this.archives = archives;
        this.peers = peers;
        this.copies = copies;
        this.stores = stores;
        this.writeService = writeService;
        registerHandler(MessageTypes.SNAPSHOT_SHARD, this::writeIncrement);
        registerHandler(MessageTypes.RESTORE_SHARD, this::restoreDocuments);
    }

    /** Extends {@code previous} to cover every write acknowledged before this call. */
    CompletableFuture<Snapshot.Shard> snapshotShard(
            Repository repository, ShardId shardId, Snapshot.Shard previous, boolean verifiesReusedFiles) {
        return sendTask(
                MessageTypes.SNAPSHOT_SHARD,
                new Task(repository.getLocation(), shardId, previous, verifiesReusedFiles, List.of()));
    }

    public CompletableFuture<Snapshot.Shard> restoreShard(
            Repository repository, ShardId shardId, Snapshot.Shard shard, List<Integer> mappingVersions) {
        return sendTask(
                MessageTypes.RESTORE_SHARD, new Task(repository.getLocation(), shardId, shard, false, mappingVersions));
    }

    private CompletableFuture<Snapshot.Shard> sendTask(int messageType, Task task) {
        return routeTask(messageType, task, new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet())
                .thenApply(response -> decodeJson(response, Snapshot.Shard.class));
    }

    /**
     * Both tasks can be repeated. The router's retry period may be over when a long task fails, so the task gets a further
     * one for each node that becomes unavailable, as in a rolling restart, and one for all other failures.
     *
     * @param retriedCauses the unavailable node with which each earlier period ended, or {@link #OTHER_CAUSE}
     */
    private CompletableFuture<WireReader> routeTask(
            int messageType, Task task, Map<String, StoreException> repositoryFailures, Set<String> retriedCauses) {
        AtomicReference<String> lastCause = new AtomicReference<>(OTHER_CAUSE);
        AtomicReference<@Nullable StoreException> lastCorruption = new AtomicReference<>();
        CompletableFuture<WireReader> attempt = new ReadRouter(peers).routeRead(task.shardId, null, nodeName -> {
            lastCause.set(OTHER_CAUSE);
            StoreException earlierFailure = repositoryFailures.get(nodeName);
            if (earlierFailure != null) {
                return CompletableFuture.failedFuture(earlierFailure);
            }
            CompletableFuture<WireReader> response =
                    peers.sendRequest(nodeName, Lane.SEARCH, messageType, encodeJson(task), TASK_TIMEOUT);
            watchResponse(response, () -> {
                if (!peers.isReachable(nodeName)) {
                    throw StoreException.ofUnavailableShard("node [" + nodeName + "] left the cluster");
                }
                return true;
            });
            return response.exceptionallyCompose(
                            failure -> messageType == MessageTypes.RESTORE_SHARD && mayLackFormat(nodeName, failure)
                                    ? startTask(task, CompletableFuture.completedFuture(true), this::restoreDocuments)
                                            .thenApply(result -> new WireReader(result.toByteArray()))
                                    : CompletableFuture.failedFuture(failure))
                    .exceptionally(failure -> {
                        StoreException cause = StoreException.from(failure);
                        lastCorruption.set(
                                cause.getStatus() == 500 && cause.getType().equals("corrupt_index_exception")
                                        ? cause
                                        : null);
                        if (cause.getStatus() == 503 && cause.getType().equals("repository_exception")) {
                            repositoryFailures.put(nodeName, cause);
                        } else if (cause.getStatus() == 503) {
                            lastCause.set(nodeName);
                        }
                        throw cause;
                    });
        });
        return attempt.exceptionallyCompose(failure -> {
            StoreException corruption = lastCorruption.get();
            if (corruption != null && messageType == MessageTypes.RESTORE_SHARD) {
                // The router reports this as an unavailable copy, but no later attempt can read the snapshot.
                return CompletableFuture.failedFuture(corruption);
            }
            return StoreException.from(failure).getStatus() == 503 && retriedCauses.add(lastCause.get())
                    ? routeTask(messageType, task, repositoryFailures, retriedCauses)
                    : CompletableFuture.failedFuture(failure);
        });
    }

    /** An earlier release takes a later format for damage. Any node that reads the files can write their documents, so this one does. */
    private boolean mayLackFormat(String nodeName, Throwable failure) {
        return StoreException.from(failure).getStatus() == 500
                && !FeatureLevels.isSupportedByNode(peers.getMetadata(), nodeName, Release.CURRENT.maxFeatureLevel());
    }

    /** Repeats {@code check}, which may block, until {@code response} is done, and fails that if the check does. */
    static void watchResponse(CompletableFuture<?> response, Callable<?> check) {
        CompletableFuture.delayedExecutor(LIVENESS_CHECK_MILLIS, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                .execute(() -> {
                    try {
                        if (!response.isDone()) {
                            SnapshotService.callRepository(check);
                            watchResponse(response, check);
                        }
                    } catch (StoreException failure) {
                        response.completeExceptionally(failure);
                    }
                });
    }

    private void registerHandler(int messageType, IOFunction<Task, Snapshot.Shard> handler) {
        peers.registerHandler(messageType, request -> {
            Task task = decodeJson(request, Task.class);
            return startTask(
                    task,
                    archives.isArchived(task.shardId)
                            ? archives.passReadBarrier()
                            : copies.passReadBarrier(task.shardId),
                    handler);
        });
    }

    private CompletableFuture<WireWriter> startTask(
            Task task, CompletableFuture<?> barrier, IOFunction<Task, Snapshot.Shard> handler) {
        Repository repository = new Repository(stores.openStore(task.location));
        Executor executor = executors.computeIfAbsent(
                task.location, _ -> RepositoryThreads.createExecutor("snapshot-", CONCURRENT_TASK_COUNT));
        // A task does not start once its response has failed.
        CompletableFuture<WireWriter> response = barrier.thenApplyAsync(
                _ -> encodeJson(SnapshotService.callRepository(() -> handler.apply(task))), executor);
        watchResponse(response, () -> {
            repository.verifyId(null);
            return true;
        });
        return response;
    }

    private Snapshot.Shard restoreDocuments(Task task) throws IOException {
        new ShardRestore(peers, writeService, task.shardId, task.mappingVersions)
                .restoreDocuments(new Repository(stores.openStore(task.location)), task.shard);
        return task.shard;
    }

    private Snapshot.Shard writeIncrement(Task task) throws IOException {
        Repository repository = new Repository(stores.openStore(task.location));
        if (archives.isArchived(task.shardId)) {
            // A backup must outlive the archive, so it has the operations too.
            return archives.runScan(
                    task.shardId,
                    (blobs, shard) -> extendShard(
                            repository, task, blobs.openHistory(shard), shard.historyId(), shard.sizeBytes()));
        }
        LocalCopy copy = copies.getCopy(task.shardId);
        History history = copy.history();
        try (var _ = history.acquireLease(Operation.NO_SEQ_NO)) {
            // The copy may have been replaced while the task was queued.
            copies.passReadBarrier(task.shardId).join();
            long unreplayableSeqNo = history.getUnreplayableSeqNo();
            Snapshot.Shard shard = extendShard(
                    repository,
                    task,
                    history,
                    copy.historyId(),
                    copy.store().getStatistics().sizeBytes());
            if (!copy.equals(copies.findCopy(task.shardId)) || history.getUnreplayableSeqNo() != unreplayableSeqNo) {
                throw StoreException.ofUnavailableShard(
                        "the copy of shard " + task.shardId + " was replaced during its snapshot");
            }
            return shard;
        }
    }

    private static Snapshot.Shard extendShard(
            Repository repository, Task task, History history, long historyId, long sizeBytes) throws IOException {
        long unreplayableSeqNo = history.getUnreplayableSeqNo();
        long checkpoint = history.getStableCheckpoint();
        boolean reusable = task.shard.historyId() == historyId
                && task.shard.computeCheckpoint() >= unreplayableSeqNo
                && task.shard.computeSizeBytes() <= Math.max(MIN_REPLACED_BYTES, MAX_SIZE_RATIO * sizeBytes)
                && repository.containsFiles(task.shard)
                && isPrefix(task.shard, history)
                && ((!task.verifiesReusedFiles && unreplayableSeqNo < 0)
                        || IncrementFile.isReusable(repository, task.shard, unreplayableSeqNo));
        Snapshot.Shard base = reusable ? task.shard : Snapshot.Shard.EMPTY;
        List<Snapshot.Increment> increments = new ArrayList<>(base.increments());
        if (checkpoint > base.computeCheckpoint()) {
            increments.add(IncrementFile.writeRange(repository, history, base.computeCheckpoint() + 1, checkpoint));
        }
        return new Snapshot.Shard(historyId, increments, null);
    }

    /** Returns whether {@code history}, cut at the checkpoint of {@code shard}, ends with the same operation. */
    private static boolean isPrefix(Snapshot.Shard shard, History history) {
        Snapshot.OperationIdentity expected = shard.findLastOperation();
        long checkpoint = shard.computeCheckpoint();
        if (expected == null || checkpoint > history.getStableCheckpoint()) {
            return false;
        }
        HistoryOperation actual = history.readOperation(expected.seqNo());
        return actual != null
                && Snapshot.OperationIdentity.of(actual.operation()).equals(expected)
                && history.readOverlappingBatches(expected.seqNo() + 1, checkpoint, 1).stream()
                        .allMatch(batch ->
                                batch.findCeilingIndex(expected.seqNo() + 1) == batch.findCeilingIndex(checkpoint + 1));
    }

    private static WireWriter encodeJson(Object value) {
        return new WireWriter().writeString(Json.MAPPER.valueToTree(value).toString());
    }

    private static <T> T decodeJson(WireReader reader, Class<T> type) {
        return SnapshotService.callRepository(() -> Json.MAPPER.readValue(reader.readString(), type));
    }
}
