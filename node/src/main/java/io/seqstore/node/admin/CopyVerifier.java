package io.seqstore.node.admin;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.admin.ShardVerification.CopyDigest;
import io.seqstore.node.archive.ServingNodes;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.storage.History;
import io.seqstore.storage.HistoryLease;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Compares the in-sync copies of a shard while writes and compaction continue. It first asks each copy for its bounds,
 * then for a digest with the lowest checkpoint and the highest compaction limit among them.
 */
final class CopyVerifier {
    private static final Duration BOUNDS_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration DIGEST_TIMEOUT = Duration.ofHours(1);
    private static final int MAX_ATTEMPT_COUNT = 10;
    private static final long RETRY_DELAY_MILLIS = 200;

    private record Bounds(long compactedSeqNo, long checkpoint) {
        Bounds intersectWith(Bounds other) {
            return new Bounds(Math.max(compactedSeqNo, other.compactedSeqNo), Math.min(checkpoint, other.checkpoint));
        }

        static Bounds readFrom(WireReader reader) {
            return new Bounds(reader.readSignedVarLong(), reader.readSignedVarLong());
        }

        WireWriter writeTo(WireWriter writer) {
            return writer.writeSignedVarLong(compactedSeqNo).writeSignedVarLong(checkpoint);
        }
    }

    private final Peers peers;
    private final LocalCopies copies;

    CopyVerifier(Peers peers, LocalCopies copies, Executor executor) {
        this.peers = peers;
        this.copies = copies;
        peers.registerHandler(MessageTypes.HISTORY_BOUNDS, request -> {
            ShardId shardId = request.readShardId();
            return copies.passReadBarrier(shardId)
                    .thenApply(ignored ->
                            getBounds(copies.getCopy(shardId).history()).writeTo(new WireWriter()));
        });
        peers.registerHandler(
                MessageTypes.HISTORY_DIGEST,
                request -> CompletableFuture.supplyAsync(
                        () -> computeLocalDigest(request.readShardId(), Bounds.readFrom(request)), executor));
    }

    /** Reports an unreadable copy in the result, and fails with status 503 if a copy stays unavailable. */
    CompletableFuture<ShardVerification> verifyShard(ShardId shardId) {
        return verifyWithRetries(shardId, MAX_ATTEMPT_COUNT);
    }

    private CompletableFuture<ShardVerification> verifyWithRetries(ShardId shardId, int remainingAttemptCount) {
        return compareCopies(shardId)
                .exceptionallyCompose(failure -> remainingAttemptCount > 1
                                && StoreException.from(failure).getStatus() == 503
                        ? Futures.runDelayed(
                                RETRY_DELAY_MILLIS, () -> verifyWithRetries(shardId, remainingAttemptCount - 1))
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<ShardVerification> compareCopies(ShardId shardId) {
        ClusterMetadata metadata = peers.getMetadata();
        IndexArchive archive = IndexArchive.findArchive(metadata, shardId);
        if (archive != null) {
            String nodeName = ServingNodes.listNodes(metadata, shardId, _ -> true, peers::isSilent, 1).stream()
                    .findFirst()
                    .orElseThrow(() -> StoreException.ofUnavailableShard("no data node is running"));
            return readDigest(
                            nodeName,
                            peers.sendRequest(
                                    nodeName,
                                    Lane.SEARCH,
                                    MessageTypes.VERIFY_ARCHIVE,
                                    new WireWriter().writeShardId(shardId),
                                    DIGEST_TIMEOUT))
                    .thenApply(digest -> new ShardVerification(
                            shardId, archive.getShard(shardId).checkpoint(), List.of(digest)));
        }
        ShardMetadata shard = metadata.getShard(shardId);
        List<String> nodeNames = shard.inSyncCopies().stream()
                .map(InSyncCopy::nodeName)
                .filter(nodeName -> metadata.isCopyStarted(shard, nodeName))
                .toList();
        return Futures.collectResults(
                        nodeNames,
                        nodeName -> peers.sendRequest(
                                        nodeName,
                                        Lane.SEARCH,
                                        MessageTypes.HISTORY_BOUNDS,
                                        new WireWriter().writeShardId(shardId),
                                        BOUNDS_TIMEOUT)
                                .thenApply(Bounds::readFrom))
                .thenCompose(allBounds -> {
                    Bounds bounds = allBounds.stream()
                            .reduce(Bounds::intersectWith)
                            .orElseThrow(() -> StoreException.ofUnavailableShard(
                                    "shard " + shardId + " has no in-sync copy on a live node"));
                    return Futures.collectResults(nodeNames, nodeName -> requestDigest(nodeName, shardId, bounds))
                            .thenApply(digests -> new ShardVerification(shardId, bounds.checkpoint, digests));
                });
    }

    private CompletableFuture<CopyDigest> requestDigest(String nodeName, ShardId shardId, Bounds bounds) {
        return readDigest(
                nodeName,
                peers.sendRequest(
                        nodeName,
                        Lane.SEARCH,
                        MessageTypes.HISTORY_DIGEST,
                        bounds.writeTo(new WireWriter().writeShardId(shardId)),
                        DIGEST_TIMEOUT));
    }

    private static CompletableFuture<CopyDigest> readDigest(String nodeName, CompletableFuture<WireReader> request) {
        return request.thenApply(
                        response -> new CopyDigest(nodeName, response.readVarLong(), response.readString(), null))
                .exceptionally(failure -> {
                    StoreException cause = StoreException.from(failure);
                    if (cause.getStatus() != 500) {
                        throw cause;
                    }
                    return new CopyDigest(nodeName, 0, "", cause.getReason());
                });
    }

    private static Bounds getBounds(History history) {
        return new Bounds(history.getCompactedSeqNo(), history.getStableCheckpoint());
    }

    private WireWriter computeLocalDigest(ShardId shardId, Bounds bounds) {
        History history = copies.getCopy(shardId).history();
        try (HistoryLease _ = history.acquireLease(bounds.compactedSeqNo)) {
            Bounds localBounds = getBounds(history);
            if (bounds.compactedSeqNo > bounds.checkpoint
                    || !localBounds.intersectWith(bounds).equals(bounds)) {
                throw StoreException.ofUnavailableShard("the copy of shard " + shardId + " on node ["
                        + peers.getLocalNodeName() + "] has " + localBounds + ", which does not cover " + bounds);
            }
            return encodeDigest(HistoryDigest.computeDigest(history, bounds.compactedSeqNo, bounds.checkpoint));
        }
    }

    static WireWriter encodeDigest(HistoryDigest digest) {
        return new WireWriter().writeVarLong(digest.operationCount()).writeString(digest.digest());
    }
}
