package io.seqstore.node.read;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.ShardRouting;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.archive.ArchivedShards;
import io.seqstore.node.concurrent.BoundedExecutors;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.node.shard.ShardLoops;
import io.seqstore.node.shard.health.StallWatchdog;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.replication.port.StoredOperation;
import io.seqstore.storage.StoredCopy;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Serves linearizable gets from any in-sync copy. Concurrent gets share read barriers and frames. Thread-safe. */
public final class GetService implements AutoCloseable {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(4);

    private final Peers peers;
    private final ShardLoops loops;
    private final ReadRouter router;
    private final LocalCopies copies;
    private final ArchivedShards archives;
    private final ThreadPoolExecutor readExecutor;
    private final StallWatchdog watchdog = new StallWatchdog();

    public GetService(Peers peers, ShardLoops loops, LocalCopies copies, ArchivedShards archives, int processorCount) {
        this.archives = archives;
        this.copies = copies;
        readExecutor = BoundedExecutors.createExecutor("get", processorCount);
        this.peers = peers;
        this.loops = loops;
        router = new ReadRouter(peers);
        peers.registerHandler(
                MessageTypes.GET,
                request -> getLocalDocument(request.readShardId(), request.readString(), Runnable::run)
                        .thenApply(document -> {
                            WireWriter response = new WireWriter().writeBoolean(document.isPresent());
                            document.ifPresent(found -> found.writeTo(response));
                            return response;
                        }));
    }

    /**
     * The future completes on an I/O thread. Throws a status 400 error for an unsupported {@code preference}.
     *
     * @param executor continues a local get after its barrier, because work on the shard's thread delays other barriers
     */
    public CompletableFuture<Optional<Document>> getDocument(
            IndexMetadata index, String id, @Nullable String routing, @Nullable String preference, Executor executor) {
        ShardId shardId = getShardId(index, id, routing);
        return router.routeRead(
                        shardId,
                        preference,
                        nodeName -> nodeName.equals(peers.getLocalNodeName())
                                ? getLocalDocument(shardId, id, executor)
                                : getRemoteDocument(nodeName, shardId, id))
                .exceptionally(failure -> {
                    StoreException cause = StoreException.from(failure);
                    throw cause.getStatus() == 404 ? StoreException.ofDeletedShard(shardId) : cause;
                });
    }

    public static ShardId getShardId(IndexMetadata index, String id, @Nullable String routing) {
        return new ShardId(index.indexId(), ShardRouting.getShardNumber(id, routing, index.getShardCount()));
    }

    /** Returns whether {@code preference} forbids reading other copies than those that it names. */
    public boolean isRestrictive(@Nullable String preference) {
        return Preference.parse(preference, peers.getLocalNodeName()).onlyListedNodes();
    }

    @Override
    public void close() {
        readExecutor.shutdown();
    }

    private CompletableFuture<Optional<Document>> getRemoteDocument(String nodeName, ShardId shardId, String id) {
        return peers.sendRequest(
                        nodeName,
                        Lane.DATA,
                        MessageTypes.GET,
                        new WireWriter().writeShardId(shardId).writeString(id),
                        ATTEMPT_TIMEOUT)
                .thenApply(response ->
                        response.readBoolean() ? Optional.of(Document.readFrom(response)) : Optional.empty());
    }

    private CompletableFuture<Optional<Document>> getArchivedDocument(ShardId shardId, String id) {
        return archives.findOperation(shardId, id, ATTEMPT_TIMEOUT)
                .thenApply(newest -> newest.filter(stored -> stored.operation().type() == OperationType.INDEX)
                        .map(stored -> new Document(
                                id,
                                stored.operation().routing(),
                                stored.operation().seqNo(),
                                stored.term(),
                                stored.operation().version(),
                                stored.source())));
    }

    private CompletableFuture<Optional<Document>> getCopyDocument(ShardId shardId, String id, Executor executor) {
        ShardLoop loop = loops.getLoop(shardId);
        return loop.<Optional<DocumentVersion>>callHost((host, callback) -> {
                    loop.recordGet();
                    host.getVersion(shardId, id, callback);
                })
                .thenComposeAsync(
                        version -> version.isEmpty()
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : loadDocument(copies.getCopy(shardId).store(), id, version.get()),
                        executor);
    }

    /** Times out like a remote attempt, because the disk or the shard's thread can block. */
    private CompletableFuture<Optional<Document>> getLocalDocument(ShardId shardId, String id, Executor executor) {
        CompletableFuture<Optional<Document>> document = archives.isArchived(shardId)
                ? getArchivedDocument(shardId, id)
                : getCopyDocument(shardId, id, executor);
        return watchdog.applyTimeout(document, ATTEMPT_TIMEOUT)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof TimeoutException || failure.getCause() instanceof TimeoutException
                                ? StoreException.ofUnavailableShard("node [" + peers.getLocalNodeName()
                                        + "] did not read its copy within " + ATTEMPT_TIMEOUT.toSeconds() + " s")
                                : failure));
    }

    /** Disk reads and decompression leave the shard's thread, so that they delay no write or barrier. */
    private CompletableFuture<Optional<Document>> loadDocument(StoredCopy store, String id, DocumentVersion version) {
        StoredOperation cached = store.findCachedOperation(version.seqNo());
        if (cached != null) {
            return CompletableFuture.completedFuture(Optional.of(createDocument(id, version, cached)));
        }
        CompletableFuture<Optional<Document>> result = new CompletableFuture<>();
        return result.completeAsync(
                () -> {
                    FaultPoints.hit("get.disk_read");
                    return Optional.of(createDocument(id, version, store.findOperation(version.seqNo())));
                },
                task -> {
                    readExecutor.execute(task);
                    // Abandoned reads would fill the queue of a blocked disk, and its 429 makes no get try another
                    // copy.
                    watchdog.applyTimeout(result, ATTEMPT_TIMEOUT).whenComplete((_, failure) -> {
                        if (failure != null) {
                            readExecutor.remove(task);
                        }
                    });
                });
    }

    private static Document createDocument(String id, DocumentVersion version, @Nullable StoredOperation operation) {
        if (operation == null || !operation.getVersion().equals(version)) {
            throw StoreException.ofUnavailableShard(
                    "seqNo=" + version.seqNo() + " was superseded and compacted during the read");
        }
        Batch batch = operation.batch();
        int index = operation.operationIndex();
        return new Document(
                id,
                batch.getRouting(index),
                version.seqNo(),
                version.term(),
                version.version(),
                new SourceReader().seek(batch, index).toByteArray());
    }
}
