package io.seqstore.node.shard;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;
import io.seqstore.storage.NodeStorage;
import io.seqstore.storage.SealedBatchSource;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes each primary the encoder of its shard's sealed batches, which the replicas fetch. A sealing thread has one request
 * outstanding, which bounds the memory of the responses. Requests are sent only from feature level 3 on. Thread-safe.
 */
public final class SealedBatchExchange implements SealedBatchSource {
    private static final Logger LOG = LoggerFactory.getLogger(SealedBatchExchange.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);
    private static final long CANCELLATION_POLL_MILLIS = 50;

    private final Peers peers;

    /** A node whose request failed is not asked for twice as long as that took, so that it stalls no other shard's sealing. */
    private final Map<String, Long> retryMillisByNode = new ConcurrentHashMap<>();

    private SealedBatchExchange(Peers peers) {
        this.peers = peers;
    }

    /** Connects {@code storage} to the other nodes. {@code fileExecutor} reads the batches that they request. */
    public static void connectStorage(Peers peers, NodeStorage storage, Executor fileExecutor) {
        peers.registerHandler(MessageTypes.SEALED_BATCH, payload -> {
            ShardId shardId = payload.readShardId();
            Request request = Request.readFrom(payload);
            return CompletableFuture.supplyAsync(
                    () -> storage.createOffer(shardId, request).encodeOffer(request), fileExecutor);
        });
        storage.setSealedBatchSource(new SealedBatchExchange(peers));
    }

    @Override
    public Offer fetchOffer(ShardId shardId, Request request, Runnable cancellationCheck) {
        ShardMetadata shard = peers.getMetadata().findShard(shardId);
        String primaryNode = shard == null ? null : shard.primaryNode();
        if (peers.getLocalNodeName().equals(primaryNode)) {
            return Offer.NONE;
        }
        long startMillis = ShardLoop.getMonotonicMillis();
        if (primaryNode == null
                || !peers.isReachable(primaryNode)
                || startMillis < retryMillisByNode.getOrDefault(primaryNode, startMillis)) {
            return Offer.PENDING;
        }
        WireWriter payload = new WireWriter().writeShardId(shardId);
        request.writeTo(payload);
        try {
            return Offer.readFrom(
                    waitForResponse(
                            peers.sendRequest(
                                    primaryNode, Lane.RECOVERY, MessageTypes.SEALED_BATCH, payload, REQUEST_TIMEOUT),
                            cancellationCheck),
                    request);
        } catch (ExecutionException | StoreException e) {
            LOG.debug("node [{}] sent no sealed batch of shard {}: {}", primaryNode, shardId, e.toString());
            long nowMillis = ShardLoop.getMonotonicMillis();
            retryMillisByNode.put(primaryNode, nowMillis + 2 * (nowMillis - startMillis));
            return Offer.PENDING;
        }
    }

    private static WireReader waitForResponse(CompletableFuture<WireReader> response, Runnable cancellationCheck)
            throws ExecutionException {
        while (true) {
            try {
                return response.get(CANCELLATION_POLL_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                cancellationCheck.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new ExecutionException(e);
            }
        }
    }
}
