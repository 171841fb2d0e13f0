package io.seqstore.node.admin;

import io.seqstore.common.ShardId;
import io.seqstore.common.batch.ReceivedCounts;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.concurrent.BoundedExecutors;
import io.seqstore.node.concurrent.Futures;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.storage.NodeStorage;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.LongUnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Statistics and maintenance of the copies on all nodes. Thread-safe. */
public final class AdminService implements AutoCloseable {
    /** See {@link DerivedIndices#getBacklogRatio}. */
    private static final double THROTTLING_BACKLOG_RATIO = 0.5;

    private static final Duration STATISTICS_TIMEOUT = Duration.ofSeconds(3);

    private static final int CONCURRENT_VERIFICATIONS = 64;

    private final Peers peers;
    private final LocalCopies copies;
    private final DerivedIndices searchIndices;
    private final LongUnaryOperator searchCpuNanosByIndexId;
    private final ExecutorService maintenanceExecutor;
    private final ExecutorService feedExecutor;
    private final CopyMaintenance maintenance;
    private final CopyVerifier verifier;
    private final ArchiveStatistics archiveStatistics;
    private final OperationFeed feed;

    public AdminService(
            Peers peers,
            LocalCopies copies,
            DerivedIndices searchIndices,
            LongUnaryOperator searchCpuNanosByIndexId,
            NodeStorage storage,
            int processorCount) {
        this.peers = peers;
        this.copies = copies;
        this.searchIndices = searchIndices;
        this.searchCpuNanosByIndexId = searchCpuNanosByIndexId;
        maintenanceExecutor = BoundedExecutors.createExecutor("admin", Math.clamp(processorCount / 2, 1, 8));
        feedExecutor = BoundedExecutors.createExecutor("operation-feed", 2);
        maintenance = new CopyMaintenance(peers, copies, searchIndices, storage, maintenanceExecutor);
        archiveStatistics = new ArchiveStatistics(peers, STATISTICS_TIMEOUT);
        verifier = new CopyVerifier(peers, copies, maintenanceExecutor);
        feed = new OperationFeed(peers, copies, feedExecutor);
        peers.registerHandler(
                MessageTypes.COPY_STATISTICS,
                request -> copies.getStatuses(Set.copyOf(request.readList(WireReader::readShardId)))
                        .thenApply(this::createStatistics)
                        .thenApply(
                                statistics -> new WireWriter().writeCollection(statistics, CopyStatistics::writeTo)));
    }

    /** Returns the copies of {@code indices} on the nodes that answer. */
    public CompletableFuture<List<CopyStatistics>> getCopyStatistics(Collection<IndexMetadata> indices) {
        return Futures.collectSuccesses(groupShardsByNode(indices).entrySet(), entry -> {
                    WireWriter request = new WireWriter()
                            .writeCollection(entry.getValue(), (shardId, writer) -> writer.writeShardId(shardId));
                    return peers.sendRequest(
                                    entry.getKey(),
                                    Lane.SEARCH,
                                    MessageTypes.COPY_STATISTICS,
                                    request,
                                    STATISTICS_TIMEOUT)
                            .thenApply(response -> response.readList(CopyStatistics::readFrom));
                })
                .thenCombine(
                        archiveStatistics.fetchStatistics(indices),
                        (lists, archived) -> Stream.concat(lists.stream(), archived.stream())
                                .flatMap(List::stream)
                                .toList());
    }

    /** Returns all copies on this node. */
    public CompletableFuture<List<CopyStatistics>> getLocalCopyStatistics() {
        return copies.getStatuses().thenApply(this::createStatistics);
    }

    /** Checkpoints the WAL, and makes every copy index and commit its whole backlog. */
    public CompletableFuture<CopyCounts> flushIndices(Collection<IndexMetadata> indices) {
        return maintainIndices(indices, CopyMaintenance.Action.FLUSH);
    }

    /** Merges the search indices, and compacts whatever the retention floor allows. */
    public CompletableFuture<CopyCounts> forceMergeIndices(Collection<IndexMetadata> indices) {
        return maintainIndices(indices, CopyMaintenance.Action.FORCE_MERGE);
    }

    /** Compares digests of the stored operations of all in-sync copies. */
    public CompletableFuture<List<ShardVerification>> verifyIndices(Collection<IndexMetadata> indices) {
        List<ShardVerification> results = new ArrayList<>();
        CompletableFuture<Void> progress = CompletableFuture.completedFuture(null);
        for (List<ShardId> shardIds : indices.stream()
                .flatMap(index -> index.getShardIds().stream())
                .gather(Gatherers.windowFixed(CONCURRENT_VERIFICATIONS))
                .toList()) {
            progress = progress.thenCompose(ignored -> Futures.collectResults(shardIds, verifier::verifyShard))
                    .thenAccept(results::addAll);
        }
        return progress.thenApply(ignored -> results);
    }

    /** Reads at most {@code size} operations from one in-sync copy, or fails with {@link HistoryGoneException}. */
    public CompletableFuture<OperationPage> readOperations(
            ShardId shardId, long fromSeqNo, int size, @Nullable String preference) {
        return feed.readPage(shardId, fromSeqNo, size, preference);
    }

    @Override
    public void close() {
        maintenanceExecutor.shutdown();
        feedExecutor.shutdown();
    }

    private List<CopyStatistics> createStatistics(List<CopyStatus> statuses) {
        return statuses.stream().map(this::createCopyStatistics).toList();
    }

    private CopyStatistics createCopyStatistics(CopyStatus status) {
        long cpuNanos = searchCpuNanosByIndexId.applyAsLong(status.shardId().indexId());
        LocalCopy copy = copies.findCopy(status.shardId());
        if (copy == null) {
            return new CopyStatistics(
                    peers.getLocalNodeName(),
                    status,
                    0,
                    0,
                    0,
                    DerivedIndices.Statistics.EMPTY,
                    0,
                    0,
                    false,
                    ReceivedCounts.UNKNOWN,
                    cpuNanos);
        }
        var stored = copy.store().getStatistics();
        DerivedIndices.Statistics searchIndex = searchIndices.getStatistics(status.shardId());
        return new CopyStatistics(
                peers.getLocalNodeName(),
                status,
                stored.liveDocumentCount(),
                stored.sizeBytes() + searchIndex.storeBytes(),
                stored.retainedHistoryBytes(),
                copy.store().isSealing() ? searchIndex.withFurtherMerge() : searchIndex,
                stored.indexCount(),
                stored.deleteCount(),
                searchIndices.getBacklogRatio() > THROTTLING_BACKLOG_RATIO,
                stored.received(),
                cpuNanos);
    }

    private CompletableFuture<CopyCounts> maintainIndices(
            Collection<IndexMetadata> indices, CopyMaintenance.Action action) {
        int totalCopyCount = CopyCounts.countLocalCopies(indices);
        Map<String, List<ShardId>> shardsByNode = groupShardsByNode(indices);
        if (action == CopyMaintenance.Action.FORCE_MERGE) {
            // The log of a node that held a copy earlier can still have its sources.
            peers.getMetadata().getNodes().stream()
                    .filter(node -> node.descriptor().hasDataRole())
                    .forEach(node -> shardsByNode.putIfAbsent(node.name(), List.of()));
        }
        return maintenance.maintainCopies(shardsByNode, totalCopyCount, action);
    }

    /** Omits absent nodes and deleted indices. */
    private Map<String, List<ShardId>> groupShardsByNode(Collection<IndexMetadata> indices) {
        ClusterMetadata metadata = peers.getMetadata();
        Map<String, List<ShardId>> shardsByNode = new TreeMap<>();
        indices.stream()
                .flatMap(index -> index.getShardIds().stream())
                .map(metadata::findShard)
                .filter(Objects::nonNull)
                .forEach(shard -> {
                    for (AssignedCopy copy : shard.assignedCopies()) {
                        NodeMetadata node = metadata.findNode(copy.nodeName());
                        if (node != null && node.isReachable()) {
                            shardsByNode
                                    .computeIfAbsent(node.name(), name -> new ArrayList<>())
                                    .add(shard.shardId());
                        }
                    }
                });
        return shardsByNode;
    }
}
