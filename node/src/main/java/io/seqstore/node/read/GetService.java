package io.seqstore.node.read;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.ShardRouting;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.MessageTypes;
import io.seqstore.node.shard.Peers;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.node.shard.ShardLoops;
import io.seqstore.replication.port.Callback;
import io.seqstore.replication.port.StoredOperation;
import io.seqstore.transport.Lane;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves linearizable gets from any in-sync copy. Concurrent gets share read barriers and frames. Thread-safe. */
public final class GetService {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(4);

    private final Peers peers;
    private final ShardLoops loops;
    private final ReadRouter router;

    public GetService(Peers peers, ShardLoops loops) {
        this.peers = peers;
        this.loops = loops;
        router = new ReadRouter(peers);
        peers.registerHandler(
                MessageTypes.GET,
                request -> getLocalDocument(request.readShardId(), request.readString())
                        .thenApply(document -> {
                            WireWriter response = new WireWriter();
                            document.ifPresent(found -> found.writeTo(response));
                            return response;
                        }));
    }

    /** The future completes on an I/O thread. Throws a status 400 error for an unsupported {@code preference}. */
    public CompletableFuture<Optional<Document>> getDocument(
            IndexMetadata index, String id, @Nullable String routing, @Nullable String preference) {
        ShardId shardId = new ShardId(index.indexId(), ShardRouting.getShardNumber(id, routing, index.getShardCount()));
        return router.routeRead(
                shardId,
                preference,
                nodeName -> nodeName.equals(peers.getLocalNodeName())
                        ? getLocalDocument(shardId, id)
                        : getRemoteDocument(nodeName, shardId, id));
    }

    private CompletableFuture<Optional<Document>> getRemoteDocument(String nodeName, ShardId shardId, String id) {
        return peers.sendRequest(
                        nodeName,
                        Lane.DATA,
                        MessageTypes.GET,
                        new WireWriter().writeShardId(shardId).writeString(id),
                        ATTEMPT_TIMEOUT)
                .thenApply(response ->
                        response.hasRemaining() ? Optional.of(Document.readFrom(response)) : Optional.empty());
    }

    private CompletableFuture<Optional<Document>> getLocalDocument(ShardId shardId, String id) {
        ShardLoop loop = loops.getLoop(shardId);
        return loop.callHost((host, callback) -> host.get(shardId, id, new Callback<>() {
            @Override
            public void onSuccess(Optional<StoredOperation> operation) {
                try {
                    callback.onSuccess(operation
                            .filter(found -> !found.getVersion().deleted())
                            .map(found -> readDocument(id, found, loop.getSourceReader())));
                } catch (RuntimeException e) {
                    if (e instanceof CorruptDataException) {
                        loop.execute(() -> host.failCopy(shardId, e));
                    }
                    onFailure(StoreException.ofUnavailableShard("cannot read [" + id + "] from the copy on node ["
                            + peers.getLocalNodeName() + "]: " + e.getMessage()));
                }
            }

            @Override
            public void onFailure(StoreException failure) {
                callback.onFailure(failure);
            }
        }));
    }

    private static Document readDocument(String id, StoredOperation operation, SourceReader sources) {
        Batch batch = operation.batch();
        int index = operation.operationIndex();
        return new Document(
                id,
                batch.getRouting(index),
                batch.getSeqNo(index),
                batch.getTerm(),
                batch.getVersion(index),
                sources.seek(batch, index).toByteArray());
    }
}
