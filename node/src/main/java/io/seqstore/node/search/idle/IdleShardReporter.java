package io.seqstore.node.search.idle;

import io.seqstore.common.ShardId;
import io.seqstore.common.TimeBounds;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.indexing.IndexingService;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.node.shard.LocalCopyListener;
import io.seqstore.replication.idle.IdleShardChanges.Cursor;
import io.seqstore.replication.idle.IdleShardLog;
import io.seqstore.replication.idle.IdleShardLog.Candidate;
import io.seqstore.replication.port.CopyListener.CloseReason;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.query.field.TimeFilter;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Declares this node's idle primaries, and answers the polls of coordinators. A shard is idle once its search index has caught up
 * by its own schedule, and it has had no batch for one scan. Create it before the first copy opens. Thread-safe.
 */
public final class IdleShardReporter implements LocalCopyListener {

    private static final Logger LOGGER = LoggerFactory.getLogger(IdleShardReporter.class);
    private static final int MAX_REVOCATION_COUNT = 10_000;

    private final Peers peers;
    private final LocalCopies copies;
    private final IndexingService indexing;
    private final IdleShardLog log =
            new IdleShardLog(ThreadLocalRandom.current().nextLong(), MAX_REVOCATION_COUNT);

    /** The shards that have changed since they were last examined, each with whether that was since the last scan. */
    private final Map<ShardId, Boolean> changedShards = new ConcurrentHashMap<>();

    private final AtomicBoolean isScanning = new AtomicBoolean();

    public IdleShardReporter(Peers peers, LocalCopies copies, IndexingService indexing) {
        this.peers = peers;
        this.copies = copies;
        this.indexing = indexing;
        copies.addListener(this);
        peers.registerHandler(
                MessageTypes.POLL_IDLE_SHARDS,
                reader -> CompletableFuture.completedFuture(
                        log.readChanges(Cursor.readFrom(reader)).encode()));
    }

    @Override
    public void onCopyOpened(LocalCopy copy) {
        markChanged(copy.shardId());
    }

    @Override
    public void onCopyClosed(ShardId shardId, CloseReason reason) {
        log.revokeShard(shardId);
    }

    @Override
    public void onBatchArrived(ShardId shardId) {
        log.revokeShard(shardId);
        markChanged(shardId);
    }

    /** Coordinators discard a declaration when the in-sync set changes, so it has to be repeated. */
    public void observeMetadata(MetadataDelta delta) {
        for (ShardMetadata shard : delta.changedShards()) {
            if (peers.getLocalNodeName().equals(shard.primaryNode())) {
                markChanged(shard.shardId());
            }
        }
    }

    private void markChanged(ShardId shardId) {
        if (!changedShards.getOrDefault(shardId, false)) {
            changedShards.put(shardId, true);
        }
    }

    /** Starts a scan of the changed shards unless one is running. Call periodically. */
    public void startScan() {
        if (!changedShards.isEmpty() && isScanning.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> {
                try {
                    scanShards();
                } finally {
                    isScanning.set(false);
                }
            });
        }
    }

    private void scanShards() {
        List<ShardId> quietShards = new ArrayList<>();
        changedShards.forEach((shardId, isRecent) -> {
            if (isRecent) {
                changedShards.put(shardId, false);
            } else if (!isLocalPrimary(shardId)) {
                changedShards.remove(shardId, false);
            } else if (indexing.getStatistics(shardId).backlogOperationCount() == 0
                    && changedShards.remove(shardId, false)) {
                quietShards.add(shardId);
            }
        });
        for (ShardId shardId : quietShards) {
            Candidate candidate = copies.inspectCopy(shardId, log::registerCandidate)
                    .exceptionally(_ -> null)
                    .join();
            declareShard(shardId, candidate);
        }
    }

    private boolean isLocalPrimary(ShardId shardId) {
        ShardMetadata shard = peers.getMetadata().findShard(shardId);
        return shard != null
                && peers.getLocalNodeName().equals(shard.primaryNode())
                && copies.findCopy(shardId) != null;
    }

    private void declareShard(ShardId shardId, @Nullable Candidate candidate) {
        if (candidate == null) {
            markChanged(shardId);
        } else if (candidate.getStableSeqNo() < 0) {
            // A view would create the search index of an empty copy.
            log.declareShard(candidate, TimeBounds.EMPTY);
        } else {
            // The view is ready, unless a write has just arrived. The scan must not wait for a copy that cannot index.
            indexing.acquireView(shardId, candidate.getStableSeqNo(), /* searching= */ false)
                    .thenAccept(view -> declareView(candidate, view))
                    .exceptionally(failure -> {
                        LOGGER.debug("shard {} is searched until its time bounds can be read", shardId, failure);
                        markChanged(shardId);
                        return null;
                    });
        }
    }

    private void declareView(Candidate candidate, SearchView view) {
        try (view) {
            view.runGuarded(() -> {
                TimeBounds bounds = TimeFilter.computeBounds(view);
                if (bounds != null) {
                    log.declareShard(candidate, bounds);
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
