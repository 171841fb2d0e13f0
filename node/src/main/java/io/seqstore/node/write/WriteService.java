package io.seqstore.node.write;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.archive.ArchivedShards;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.node.shard.SequenceNumbers;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.node.shard.ShardLoops;
import io.seqstore.node.shard.health.PressureMonitor;
import io.seqstore.replication.primary.WriteBlock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Coordinates document writes. Thread-safe. */
public final class WriteService {
    /** A request gets this long for its first attempt, even if its client has a shorter timeout or has disconnected. */
    public static final long MIN_TIMEOUT_MILLIS = 1000;

    private final Peers peers;
    private final ShardLoops loops;
    private final PressureMonitor pressure;
    private final WriteAdmission admission;
    private final WriteMetrics metrics;
    private final List<ShardWriter> writers;
    private final ShardSelector.Environment selectorEnvironment;
    private final Map<Long, ShardSelector> selectorsByIndexId = new ConcurrentHashMap<>();

    public WriteService(
            Peers peers,
            ShardLoops loops,
            LocalCopies copies,
            PressureMonitor pressure,
            BacklogCharges charges,
            ArchivedShards archives,
            PrometheusRegistry registry) {
        this.peers = peers;
        this.loops = loops;
        this.pressure = pressure;
        metrics = new WriteMetrics(registry);
        selectorEnvironment = new ShardSelector.Environment(
                peers.getLocalNodeName(),
                peers::isSilent,
                this::findBusyNodes,
                shard -> estimateOperationCount(copies, shard),
                new Random());
        admission = new WriteAdmission(
                loops, pressure, charges, metrics, Runtime.getRuntime().maxMemory() / 16);
        PrimaryClient primaries = new PrimaryClient(peers, admission);
        writers = loops.getLoops().stream()
                .map(loop -> new ShardWriter(loop, createRunner(loop, primaries, ArchivedWrites.of(archives)), metrics))
                .toList();
    }

    /**
     * Compresses the items on the calling thread and writes them, each at most once. Failures are reported per item.
     * The future completes on a shard's thread, so its dependents must not block.
     *
     * @param timeout how long each shard request is retried
     */
    public CompletableFuture<BulkResults> executeBulk(BulkWrite bulk, Duration timeout) {
        metrics.recordRefusedItems(bulk.countErrors());
        CompletableFuture<BulkResults> results = new CompletableFuture<>();
        AtomicInteger remainingCount = new AtomicInteger(1);
        Runnable countDown = () -> {
            if (remainingCount.decrementAndGet() == 0) {
                results.complete(new BulkResults(bulk));
            }
        };
        // The groups that a loop takes in one pass share their frames and fsyncs on every node.
        long queuedBytes = 0;
        try {
            for (ItemGroup first : bulk.getFirstGroups()) {
                boolean isOrdered = first.getShardNumber() != ItemGroup.ANY_SHARD;
                for (ItemGroup group = first; group != null; group = isOrdered ? null : group.getSuccessor()) {
                    remainingCount.incrementAndGet();
                    if (isOrdered) {
                        writeGroupsInOrder(group, bulk.getFailedShards(), timeout.toMillis(), countDown);
                    } else {
                        writeGroup(group, bulk.getFailedShards(), timeout.toMillis(), countDown);
                    }
                    queuedBytes += group.getSourceBytes();
                    if (queuedBytes >= ItemGroup.TARGET_SOURCE_BYTES) {
                        queuedBytes = 0;
                        startQueuedGroups();
                    }
                }
            }
        } finally {
            startQueuedGroups();
        }
        countDown.run();
        return results;
    }

    /** Counts a request whose items could not be parsed as one failed item. */
    public void recordMalformedRequest() {
        metrics.recordRefusedItems(1);
    }

    /** Counts a request that was refused unparsed, because it had queued for too long. */
    public void recordUnparsedRefusal() {
        metrics.recordRejection(WriteMetrics.Rejection.COORDINATOR_QUEUE);
    }

    /** Returns whether this node or a replication peer shows load, which tells overload from a fault. It does not block. */
    public boolean isClusterLoaded() {
        return admission.hasQueuedWrites() || pressure.hasLoadedNode();
    }

    /** Releases the state of deleted indices. */
    public void applyMetadata(ClusterMetadata metadata, MetadataDelta delta) {
        if (!delta.deletedIndexIds().isEmpty()) {
            selectorsByIndexId.keySet().removeIf(indexId -> metadata.findIndex(indexId) == null);
        }
    }

    private ShardRequestRunner createRunner(ShardLoop loop, PrimaryClient primaries, ArchivedWrites archivedWrites) {
        ShardRequestRunner runner =
                new ShardRequestRunner(loop, peers::getMetadata, primaries, archivedWrites, metrics);
        loop.addPoller(runner::advanceRetries, runner::hasPendingRequests);
        return runner;
    }

    private BusyNodes findBusyNodes() {
        return pressure.hasLoadedNode()
                ? BusyNodes.findIn(peers.getMetadata(), pressure::getNodePressure)
                : BusyNodes.NONE;
    }

    private static long estimateOperationCount(LocalCopies copies, ShardMetadata shard) {
        LocalCopy copy = copies.findCopy(shard.shardId());
        return copy == null
                ? 0
                : SequenceNumbers.estimateOperationCount(copy.history().getStableCheckpoint(), shard.primaryTerm());
    }

    /** Several groups of one shard may name the same document, so each waits for its predecessor. */
    private void writeGroupsInOrder(
            ItemGroup group, BulkWrite.FailedShards failedShards, long timeoutMillis, Runnable onComplete) {
        ItemGroup successor = group.getSuccessor();
        writeGroup(
                group,
                failedShards,
                timeoutMillis,
                successor == null
                        ? onComplete
                        : () -> {
                            writeGroupsInOrder(successor, failedShards, timeoutMillis, onComplete);
                            startQueuedGroups();
                        });
    }

    private void startQueuedGroups() {
        loops.getLoops().forEach(ShardLoop::startQueuedTasks);
    }

    private void writeGroup(
            ItemGroup group, BulkWrite.FailedShards failedShards, long timeoutMillis, Runnable onComplete) {
        ShardResponse failure = failedShards.findFailure(group);
        if (failure != null) {
            metrics.recordRefusedItems(group.getItemCount());
            group.trySetResponse(ShardResponse.ofFailure(
                    failure.shardId(),
                    failure.requestId(),
                    group.getItemCount(),
                    requireNonNull(failure.unansweredFailure())));
            onComplete.run();
            return;
        }
        IndexMetadata index = group.getIndex();
        if (index.settings().getArchive() != null) {
            refuseArchivedGroup(group, onComplete);
            return;
        }
        ShardSelector selector =
                selectorsByIndexId.computeIfAbsent(index.indexId(), _ -> new ShardSelector(selectorEnvironment, index));
        int shardNumber = group.getShardNumber() != ItemGroup.ANY_SHARD
                ? group.getShardNumber()
                : selector.selectShard(
                        peers.getMetadata(),
                        group.getItemCount(),
                        group.getSourceBytes(),
                        ShardLoop.getMonotonicMillis());
        ShardId shardId = new ShardId(index.indexId(), shardNumber);
        writers.get(loops.getLoopIndex(shardId)).writeGroup(shardId, selector, group, timeoutMillis, () -> {
            failedShards.recordResponse(group);
            onComplete.run();
        });
    }

    /** An archived shard has no primary that could refuse the write. */
    private void refuseArchivedGroup(ItemGroup group, Runnable onComplete) {
        IndexMetadata index = group.getIndex();
        int shardNumber = Math.max(0, group.getShardNumber());
        metrics.recordRefusedItems(group.getItemCount());
        group.trySetResponse(ShardResponse.ofFailure(
                new ShardId(index.indexId(), shardNumber),
                ShardWriter.generateRequestId(shardNumber, index.getShardCount()),
                group.getItemCount(),
                WriteBlock.createRefusal(index)));
        onComplete.run();
    }
}
