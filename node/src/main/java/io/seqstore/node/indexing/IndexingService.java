package io.seqstore.node.indexing;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.seqstore.common.DiskBudget;
import io.seqstore.common.MappingBudget;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.settings.Settings;
import io.seqstore.controller.ControllerClient;
import io.seqstore.node.fields.FieldTypeService;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.node.shard.LocalCopyListener;
import io.seqstore.replication.port.CopyListener.CloseReason;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.ShardIndex;
import io.seqstore.search.mapping.FieldProposal;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The search indices of this node's copies. Register it as a listener before the first copy opens. Thread-safe. */
public final class IndexingService implements LocalCopyListener, DerivedIndices, AutoCloseable {

    private final Peers peers;
    private final IndexingPipeline pipeline;
    private final FieldTypeService fieldTypes;
    private final Map<ShardId, CopyPipeline> copiesByShard = new ConcurrentHashMap<>();

    public IndexingService(
            Settings nodeSettings,
            Peers peers,
            ControllerClient controller,
            LocalCopies copies,
            DiskBudget diskBudget) {
        this.peers = peers;
        IndexingSettings settings = IndexingSettings.from(nodeSettings);
        pipeline = new IndexingPipeline(settings, peers, diskBudget, this::getCopy, copiesByShard.values());
        // A scan has a parser of its own, so the heap holds only as many as it has indexing threads.
        Semaphore scanPermits = new Semaphore(settings.threadCount(), true);
        fieldTypes = new FieldTypeService(peers, controller, new FieldTypeService.LocalScanner() {
            @Override
            public List<FieldProposal> scanFields(ShardId shardId) {
                scanPermits.acquireUninterruptibly();
                try {
                    return getCopy(shardId).getWorker().scanFields();
                } finally {
                    scanPermits.release();
                }
            }

            @Override
            public List<FieldProposal> readRecordedFields(ShardId shardId) {
                return getCopy(shardId)
                        .getWorker()
                        .readRecordedFields(copies.passReadBarrier(shardId).join());
            }
        });
        controller.addListener(this::observeMetadata);
    }

    /**
     * Returns a view that covers {@code minimumSeqNo}; the caller must close it. The future is already complete if the
     * operations are indexed, and otherwise completes on a virtual thread. It fails with status 503 if the copy closes.
     *
     * @param searching false for an explicit refresh, for which a replica pulls segments instead of filling its tail
     */
    public CompletableFuture<SearchView> acquireView(ShardId shardId, long minimumSeqNo, boolean searching) {
        return callCopy(shardId, copy -> {
            fieldTypes.requireUpgradableFields(shardId.indexId());
            if (searching) {
                copy.recordSearch();
            }
            return copy.acquireView(minimumSeqNo);
        });
    }

    /** Completes once a view that covers {@code minimumSeqNo} would have every field whose type can be decided now. */
    public CompletableFuture<Void> awaitReindexing(ShardId shardId, long minimumSeqNo) {
        // A view compares the segments with the latest catalog.
        return acquireView(shardId, minimumSeqNo, /* searching= */ true)
                .thenAccept(SearchView::close)
                .thenCompose(_ -> callCopy(shardId, CopyPipeline::awaitReindexing));
    }

    /** Returns 0 if {@link #isSearchReady}, and else the operations that the index lacks, at least 1. It does not block. */
    public long getCatchUpBacklog(ShardId shardId) {
        CopyPipeline copy = copiesByShard.get(shardId);
        if (copy == null) {
            return Long.MAX_VALUE;
        }
        return copy.getStatus().searchReady() ? 0 : Math.max(1, copy.getBacklog());
    }

    /** Returns whether the copy is search-ready, and this node has extended an index within the last {@code period}. */
    public boolean isIndexingProgressing(ShardId shardId, Duration period) {
        return isSearchReady(shardId) && System.nanoTime() - pipeline.lastExtensionNanos < period.toNanos();
    }

    /** Returns the shards whose primary is here, has been searched recently, and has operations that no segment covers. */
    public List<ShardId> listSearchedPrimaries() {
        ClusterMetadata metadata = peers.getMetadata();
        return copiesByShard.entrySet().stream()
                .filter(entry -> entry.getValue().hasSearchedTail())
                .map(Map.Entry::getKey)
                .filter(shardId -> {
                    ShardMetadata shard = metadata.findShard(shardId);
                    return shard != null
                            && peers.getLocalNodeName().equals(shard.primaryNode())
                            && shard.inSyncCopies().size() > 1;
                })
                .toList();
    }

    /** Returns whether a copy of this process has had to build its own segments. */
    public boolean hasHadPrimaryRole() {
        return pipeline.hadPrimaryRole;
    }

    /** See {@link ShardIndex#indexAndDiscard}. Blocks. */
    public void indexAndDiscard(ShardId shardId, long fromSeqNo, long toSeqNo) throws IOException {
        getCopy(shardId).getWorker().getOpenIndex().index().indexAndDiscard(fromSeqNo, toSeqNo);
    }

    /** Returns the executor on which threads that must not block call {@link #acquireView}. */
    public Executor getViewExecutor() {
        return pipeline.pool.getViewExecutor();
    }

    public void registerMetrics(PrometheusRegistry registry) {
        pipeline.metrics.registerMetrics(registry);
    }

    public FieldTypeService getFieldTypes() {
        return fieldTypes;
    }

    @Override
    public CompletableFuture<Void> flushIndex(ShardId shardId) {
        return callCopy(shardId, CopyPipeline::flushIndex);
    }

    @Override
    public CompletableFuture<Void> forceMergeIndex(ShardId shardId) {
        return callCopy(shardId, CopyPipeline::forceMergeIndex);
    }

    @Override
    public double getBacklogRatio() {
        return Math.max(pipeline.getBacklogRatio(), MappingBudget.PROCESS.getPressure());
    }

    @Override
    public Map<Long, Long> getBacklogWeights() {
        // Every index adds mappings.
        return MappingBudget.PROCESS.getPressure() > pipeline.getBacklogRatio()
                ? copiesByShard.keySet().stream()
                        .collect(Collectors.groupingBy(ShardId::indexId, Collectors.counting()))
                : pipeline.getBacklogWeights();
    }

    /** Returns, without blocking, whether the copy is in sync, and a search would wait no longer than on a copy that never left. */
    public boolean isSearchReady(ShardId shardId) {
        CopyPipeline copy = copiesByShard.get(shardId);
        return copy != null && copy.getStatus().searchReady();
    }

    @Override
    public Statistics getStatistics(ShardId shardId) {
        CopyPipeline copy = copiesByShard.get(shardId);
        return copy == null ? Statistics.EMPTY : copy.getStatistics();
    }

    @Override
    public void onCopyOpened(LocalCopy localCopy) {
        ShardId shardId = localCopy.shardId();
        closeCopy(shardId);
        HistorySource source = createSource(localCopy);
        CopyPipeline copy = new CopyPipeline(shardId, new IndexLocation(localCopy), source, pipeline);
        localCopy.history().setDerivedData(copy);
        copiesByShard.put(shardId, copy);
        copy.observeMetadata();
    }

    @Override
    public void onCopyClosed(ShardId shardId, CloseReason reason) {
        closeCopy(shardId);
    }

    @Override
    public void onGlobalCheckpointAdvanced(ShardId shardId, long globalCheckpoint) {
        CopyPipeline copy = copiesByShard.get(shardId);
        if (copy != null) {
            copy.observeCheckpoint(globalCheckpoint);
        }
    }

    /** Abandons uncommitted work, which the next start repeats from history. */
    @Override
    public void close() {
        copiesByShard.keySet().forEach(this::closeCopy);
        fieldTypes.close();
        pipeline.close();
    }

    private void closeCopy(ShardId shardId) {
        CopyPipeline copy = copiesByShard.remove(shardId);
        if (copy != null) {
            copy.close();
        }
    }

    private void observeMetadata(ClusterMetadata metadata, MetadataDelta delta) {
        for (ShardMetadata shard : delta.changedShards()) {
            CopyPipeline copy = copiesByShard.get(shard.shardId());
            if (copy != null) {
                copy.observeMetadata();
            }
        }
        pipeline.observeMetadata();
    }

    private <T> CompletableFuture<T> callCopy(ShardId shardId, Function<CopyPipeline, CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(shardId)
                .thenApply(this::getCopy)
                .thenCompose(call);
    }

    private CopyPipeline getCopy(ShardId shardId) {
        CopyPipeline copy = copiesByShard.get(shardId);
        if (copy == null) {
            throw StoreException.ofUnavailableShard("this node has no open copy of shard " + shardId);
        }
        return copy;
    }

    /** See {@link io.seqstore.search.index.OperationSource#findSeqNos}. Blocks. */
    public long[] findSeqNos(LocalCopy copy, Collection<String> ids, long maxSeqNo) {
        return createSource(copy).findSeqNos(ids, maxSeqNo);
    }

    private HistorySource createSource(LocalCopy copy) {
        return new HistorySource(copy.history(), copy.shardId().indexId(), peers::getMetadata, fieldTypes);
    }
}
