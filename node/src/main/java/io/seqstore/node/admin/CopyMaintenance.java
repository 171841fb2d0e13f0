package io.seqstore.node.admin;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.storage.NodeStorage;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Flushes or force-merges every copy of some indices, with one request per node. */
final class CopyMaintenance {
    private static final Logger LOG = LoggerFactory.getLogger(CopyMaintenance.class);
    private static final Duration TIMEOUT = Duration.ofHours(1);
    private static final long BARRIER_TIMEOUT_MILLIS = 2000;
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RELEASE_POLL_INTERVAL = Duration.ofMillis(20);

    /** What to do with each copy. */
    enum Action {
        FLUSH,
        FORCE_MERGE
    }

    private final Peers peers;
    private final LocalCopies copies;
    private final DerivedIndices searchIndices;
    private final NodeStorage storage;
    private final Executor executor;

    CopyMaintenance(
            Peers peers, LocalCopies copies, DerivedIndices searchIndices, NodeStorage storage, Executor executor) {
        this.storage = storage;
        this.peers = peers;
        this.copies = copies;
        this.searchIndices = searchIndices;
        this.executor = executor;
        peers.registerHandler(MessageTypes.MAINTENANCE, request -> {
            Action action = request.readEnum(Action.values());
            return Futures.collectResults(
                            request.readList(WireReader::readShardId), shardId -> maintainLocalCopy(shardId, action))
                    .thenApplyAsync(
                            outcomes -> {
                                if (action == Action.FORCE_MERGE) {
                                    eraseLog();
                                }
                                return new WireWriter().writeVarInt(Collections.frequency(outcomes, true));
                            },
                            executor);
        });
    }

    CompletableFuture<CopyCounts> maintainCopies(
            Map<String, List<ShardId>> shardsByNode, int totalCopyCount, Action action) {

        return Futures.collectResults(
                        shardsByNode.entrySet(), entry -> maintainNode(entry.getKey(), entry.getValue(), action))
                .thenApply(counts -> new CopyCounts(
                        totalCopyCount,
                        counts.stream().mapToInt(CopyCounts::successful).sum(),
                        counts.stream().mapToInt(CopyCounts::failed).sum()));
    }

    /** A node that is absent or fails counts as a failure even without a copy, because its log is not erased. */
    private CompletableFuture<CopyCounts> maintainNode(String nodeName, List<ShardId> shardIds, Action action) {
        int copyCount = shardIds.size();
        CopyCounts failure = new CopyCounts(copyCount, 0, Math.max(1, copyCount));
        if (!peers.isReachable(nodeName)) {
            return CompletableFuture.completedFuture(failure);
        }
        WireWriter request = new WireWriter()
                .writeEnum(action)
                .writeCollection(shardIds, (shardId, writer) -> writer.writeShardId(shardId));
        return peers.sendRequest(nodeName, Lane.SEARCH, MessageTypes.MAINTENANCE, request, TIMEOUT)
                .thenApply(WireReader::readVarInt)
                .thenApply(successCount -> new CopyCounts(copyCount, successCount, copyCount - successCount))
                .exceptionally(_ -> failure);
    }

    /** Returns whether the action succeeded. The barrier makes it cover every acknowledged write on an in-sync copy. */
    private CompletableFuture<Boolean> maintainLocalCopy(ShardId shardId, Action action) {
        boolean erasing = action == Action.FORCE_MERGE;
        CompletableFuture<Long> barrier = copies.passReadBarrier(shardId)
                .orTimeout(erasing ? Timeouts.READ_MILLIS : BARRIER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        return barrier.exceptionally(outOfSync -> Operation.NO_SEQ_NO)
                .thenRunAsync(() -> copies.getCopy(shardId).store().flush(), executor)
                .thenCompose(ignored -> searchIndices.flushIndex(shardId))
                // It follows the indexing, which reads the batches of requests faster than a merged one.
                .thenRun(() -> copies.getCopy(shardId).store().markIdle())
                // Without the barrier a merge still frees space, but can keep the terms of a deleted document.
                .thenCompose(ignored -> erasing
                        ? CompletableFuture.allOf(mergeCopy(shardId), barrier)
                        : CompletableFuture.completedFuture(null))
                .handle((ignored, failure) -> {
                    if (failure != null) {
                        LOG.warn(
                                "{} of shard {} failed: {}",
                                action,
                                shardId,
                                StoreException.from(failure).getReason());
                    }
                    return failure == null;
                });
    }

    /** The log files, also the recycled ones, still hold the versions that compaction dropped. */
    private void eraseLog() {
        try {
            waitForFormerCopies();
            storage.eraseLog();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Waits until the release of each unassigned copy has succeeded or failed. After a restart it may not have begun. */
    private void waitForFormerCopies() throws IOException {
        long deadlineNanos = System.nanoTime() + RELEASE_TIMEOUT.toNanos();
        Set<ShardId> shardIds = new HashSet<>(storage.listStoredShards());
        while (true) {
            shardIds.removeIf(this::isAssigned);
            if (shardIds.isEmpty()) {
                return;
            } else if (System.nanoTime() - deadlineNanos >= 0
                    || Thread.currentThread().isInterrupted()) {
                throw new IOException("the files of the former copies of shards " + shardIds + " are not deleted yet");
            }
            LockSupport.parkNanos(RELEASE_POLL_INTERVAL.toNanos());
            shardIds.retainAll(Set.copyOf(storage.listStoredShards()));
        }
    }

    private boolean isAssigned(ShardId shardId) {
        ShardMetadata shard = peers.getMetadata().findShard(shardId);
        return shard != null && shard.findAssignedCopy(peers.getLocalNodeName()) != null;
    }

    /** Must follow the flush of the search index, whose last commit limits compaction. */
    private CompletableFuture<Void> mergeCopy(ShardId shardId) {
        return searchIndices
                .forceMergeIndex(shardId)
                .thenRunAsync(
                        () -> {
                            try {
                                copies.getCopy(shardId).store().compact();
                            } catch (IOException e) {
                                throw new UncheckedIOException(e);
                            }
                        },
                        executor);
    }
}
