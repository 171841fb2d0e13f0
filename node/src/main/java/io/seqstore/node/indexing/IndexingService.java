package io.seqstore.node.indexing;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.settings.Settings;
import io.seqstore.controller.ControllerClient;
import io.seqstore.node.fields.FieldTypeService;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.node.shard.LocalCopyListener;
import io.seqstore.node.shard.Peers;
import io.seqstore.replication.port.CopyListener.CloseReason;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.mapping.FieldProposal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The search indices of this node's copies. Register it as a listener before the first copy opens. Thread-safe. */
public final class IndexingService implements LocalCopyListener, DerivedIndices, AutoCloseable {
    /** Added to a backlog for which searches wait, so that sustained writes hold it near 30% of its limit, not 55%. */
    private static final int SEARCHED_BACKLOG_PERCENT = 25;

    private final Peers peers;
    private final IndexingPipeline pipeline;
    private final FieldTypeService fieldTypes;
    private final Map<ShardId, CopyPipeline> copiesByShard = new ConcurrentHashMap<>();

    /** The closed copies whose history a file copy is replacing. */
    private final Set<ShardId> replacedShards = ConcurrentHashMap.newKeySet();

    public IndexingService(Settings nodeSettings, Peers peers, ControllerClient controller, LocalCopies copies) {
        this.peers = peers;
        pipeline = new IndexingPipeline(IndexingSettings.from(nodeSettings), peers, this::getCopy);
        fieldTypes = new FieldTypeService(peers, controller, new FieldTypeService.LocalScanner() {
            @Override
            public List<FieldProposal> scanFields(ShardId shardId) {
                return getCopy(shardId).getWorker().scanFields();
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
     * Completes once {@link #tryAcquireView} can cover {@code minimumSeqNo}: at once, or else on the pipeline's thread,
     * which must not be blocked. It fails with status 503 if the copy closes.
     *
     * @param searching false for an explicit refresh, for which CPU matters more than latency
     */
    public CompletableFuture<Void> prepareView(ShardId shardId, long minimumSeqNo, boolean searching) {
        return callCopy(shardId, copy -> {
            fieldTypes.requireUpgradableFields(shardId.indexId());
            if (searching) {
                copy.recordSearch();
            }
            return copy.prepareView(minimumSeqNo);
        });
    }

    /** Returns a view that covers {@code minimumSeqNo}, which the caller must close, or null if there is none now. */
    public @Nullable SearchView tryAcquireView(ShardId shardId, long minimumSeqNo) {
        return getCopy(shardId).tryAcquireView(minimumSeqNo);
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

    /** Returns, without blocking, the backlog that paces writes, as a percentage of {@code indexing.backlog_limit}. */
    public int getBacklogPercent() {
        IndexingPipeline.Backlog backlog = pipeline.getBacklog();
        long percent = 100
                * backlog.overdueNanos()
                / Math.max(1, pipeline.settings.backlogLimit().toNanos());
        return Math.clamp(
                percent + (backlog.searchesWaiting() ? Math.min(percent, SEARCHED_BACKLOG_PERCENT) : 0),
                0,
                Integer.MAX_VALUE);
    }

    @Override
    public long getOverdueIndexingNanos() {
        return pipeline.getBacklog().overdueNanos();
    }

    @Override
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
        Path directory =
                localCopy.store().getDirectory().resolve("search").resolve(Long.toHexString(localCopy.historyId()));
        HistorySource source =
                new HistorySource(localCopy.history(), shardId.indexId(), peers::getMetadata, fieldTypes);
        boolean newCopy = replacedShards.remove(shardId) || localCopy.history().getStableCheckpoint() < 0;
        CopyPipeline copy = new CopyPipeline(shardId, directory, source, newCopy, pipeline);
        localCopy.history().setDerivedData(copy);
        copiesByShard.put(shardId, copy);
        copy.observeMetadata();
    }

    @Override
    public void onCopyClosed(ShardId shardId, CloseReason reason) {
        closeCopy(shardId);
        if (reason == CloseReason.REPLACED) {
            replacedShards.add(shardId);
        }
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
}
