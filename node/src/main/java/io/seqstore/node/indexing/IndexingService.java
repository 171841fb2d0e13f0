package io.seqstore.node.indexing;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.settings.Settings;
import io.seqstore.common.wire.WireReader;
import io.seqstore.controller.ControllerClient;
import io.seqstore.node.fields.FieldTypeService;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.node.shard.LocalCopies;
import io.seqstore.node.shard.LocalCopy;
import io.seqstore.node.shard.LocalCopyListener;
import io.seqstore.node.shard.MessageTypes;
import io.seqstore.node.shard.Peers;
import io.seqstore.replication.port.CopyListener.CloseReason;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.mapping.FieldProposal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The search indices of this node's copies. Register it as a listener before the first copy opens. Thread-safe. */
public final class IndexingService implements LocalCopyListener, DerivedIndices, AutoCloseable {
    private static final long TICK_MILLIS = 200;

    private final IndexingSettings settings;
    private final Peers peers;
    private final SegmentExchange exchange;
    private final RangeDelegation delegation;
    private final IndexingPool pool;
    private final FieldTypeService fieldTypes;
    private final CatchUpDetector catchUpDetector;
    private final Map<ShardId, CopyIndexer> indexers = new ConcurrentHashMap<>();
    private final IndexingTimer timer = new IndexingTimer(Duration.ofMillis(TICK_MILLIS), this::handleTick);
    private final BacklogController backlogController = new BacklogController();

    public IndexingService(Settings nodeSettings, Peers peers, ControllerClient controller, LocalCopies copies) {
        this.peers = peers;
        settings = IndexingSettings.from(nodeSettings);
        catchUpDetector = new CatchUpDetector(peers.getLocalNodeName());
        pool = new IndexingPool(settings.threadCount(), settings.heapSegmentBytes());
        exchange = new SegmentExchange(
                peers,
                pool.getTransferExecutor(),
                offer -> handleOffer(offer, CopySharing::addRangeOffer),
                offer -> handleOffer(offer, CopySharing::addMergeOffer));
        delegation = new RangeDelegation(peers, pool, exchange, settings.threadCount(), this::getIndexer);
        // A scan has a parser of its own, so the heap holds only as many as it has indexing threads.
        Semaphore scanPermits = new Semaphore(settings.threadCount(), true);
        fieldTypes = new FieldTypeService(peers, controller, new FieldTypeService.LocalScanner() {
            @Override
            public List<FieldProposal> scanFields(ShardId shardId) {
                scanPermits.acquireUninterruptibly();
                try {
                    return getIndexer(shardId).scanFields();
                } finally {
                    scanPermits.release();
                }
            }

            @Override
            public List<FieldProposal> readRecordedFields(ShardId shardId) {
                return getIndexer(shardId)
                        .readRecordedFields(copies.passReadBarrier(shardId).join());
            }
        });
        peers.getTransport()
                .registerHandler(MessageTypes.OFFER_REQUEST, message -> handleOfferRequest(message.getPayload()));
        timer.recordActivity();
    }

    /**
     * Returns a view that covers {@code minimumSeqNo}; the caller must close it. The future is already complete if the
     * operations are indexed, and otherwise completes on an indexing thread. It fails with status 503 if the copy closes.
     */
    public CompletableFuture<SearchView> acquireView(ShardId shardId, long minimumSeqNo) {
        return callIndexer(shardId, indexer -> {
            fieldTypes.requireUpgradableFields(shardId.indexId());
            return indexer.acquireView(minimumSeqNo);
        });
    }

    /** Completes once a view that covers {@code minimumSeqNo} would have every field whose type can be decided now. */
    public CompletableFuture<Void> awaitReindexing(ShardId shardId, long minimumSeqNo) {
        return callIndexer(
                shardId, indexer -> indexer.awaitReindexing(minimumSeqNo).thenAccept(_ -> {}));
    }

    /** See {@link CopyIndexer#advanceCatchUp}. It does not block. A copy that is not open has the largest backlog. */
    public long advanceCatchUp(ShardId shardId) {
        timer.recordActivity();
        CopyIndexer indexer = indexers.get(shardId);
        return indexer == null ? Long.MAX_VALUE : indexer.advanceCatchUp();
    }

    public FieldTypeService getFieldTypes() {
        return fieldTypes;
    }

    @Override
    public CompletableFuture<Void> flushIndex(ShardId shardId) {
        return callIndexer(shardId, CopyIndexer::flushIndex);
    }

    @Override
    public CompletableFuture<Void> forceMergeIndex(ShardId shardId) {
        return callIndexer(shardId, CopyIndexer::forceMergeIndex);
    }

    @Override
    public double getBacklogRatio() {
        return backlogController.getPressure();
    }

    @Override
    public Statistics getStatistics(ShardId shardId) {
        CopyIndexer indexer = indexers.get(shardId);
        return indexer == null ? Statistics.EMPTY : indexer.getStatistics();
    }

    @Override
    public void onCopyOpened(LocalCopy copy) {
        timer.recordActivity();
        closeIndexer(copy.shardId());
        Path directory = copy.store().getDirectory().resolve("search").resolve(Long.toHexString(copy.historyId()));
        HistorySource source = createSource(copy);
        CopySharing sharing = new CopySharing(copy.shardId(), peers, exchange, delegation, settings.shareSegments());
        sharing.updateRole(copy.history().getStableCheckpoint());
        CopyIndexer indexer = new CopyIndexer(directory, source, settings, pool, sharing);
        copy.history().setDerivedData(indexer);
        indexers.put(copy.shardId(), indexer);
    }

    @Override
    public void onCopyClosed(ShardId shardId, CloseReason reason) {
        closeIndexer(shardId);
    }

    @Override
    public void onGlobalCheckpointAdvanced(ShardId shardId, long globalCheckpoint) {
        timer.recordActivity();
        CopyIndexer indexer = indexers.get(shardId);
        if (indexer != null) {
            indexer.scheduleWork();
        }
    }

    /** Abandons uncommitted work, which the next start repeats from history. */
    @Override
    public void close() {
        timer.close();
        indexers.keySet().forEach(this::closeIndexer);
        fieldTypes.close();
        exchange.close();
        pool.close();
    }

    private void closeIndexer(ShardId shardId) {
        CopyIndexer indexer = indexers.remove(shardId);
        if (indexer != null) {
            indexer.close();
        }
    }

    private <T> void handleOffer(SegmentOffer<T> offer, BiConsumer<CopySharing, SegmentOffer<T>> receiver) {
        timer.recordActivity();
        CopyIndexer indexer = indexers.get(offer.shardId());
        if (indexer != null) {
            receiver.accept(indexer.getSharing(), offer);
            indexer.scheduleWork();
        }
    }

    private void handleOfferRequest(WireReader request) {
        CopyIndexer indexer = indexers.get(request.readShardId());
        if (indexer != null) {
            indexer.offerOperations(request.readVarLong());
        }
    }

    /** Returns whether a backlog slows writes, or may soon. */
    private boolean handleTick() {
        DoubleSummaryStatistics overdueNanos =
                indexers.values().stream().mapToDouble(CopyIndexer::handleTick).summaryStatistics();
        double drainNanos = Math.max(overdueNanos.getMax(), overdueNanos.getSum() / settings.threadCount());
        double ratio = drainNanos / (double) Math.max(1, settings.backlogLimit().toNanos());
        boolean paced = indexers.values().stream().anyMatch(CopyIndexer::isSearched)
                && indexers.values().stream().noneMatch(CopyIndexer::isDegraded);
        backlogController.recordEstimate(ratio, paced);
        exchange.expireOffers();
        delegation.sampleUtilization();
        pool.setCatchingUp(catchUpDetector.updateState(
                peers.getMetadata(), indexers.values().stream().allMatch(CopyIndexer::isInSync)));
        return getBacklogRatio() > 0;
    }

    private <T> CompletableFuture<T> callIndexer(ShardId shardId, Function<CopyIndexer, CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(shardId)
                .thenApply(this::getIndexer)
                .thenCompose(call);
    }

    private CopyIndexer getIndexer(ShardId shardId) {
        timer.recordActivity();
        CopyIndexer indexer = indexers.get(shardId);
        if (indexer == null) {
            throw StoreException.ofUnavailableShard("this node has no open copy of shard " + shardId);
        }
        return indexer;
    }

    /** See {@link io.seqstore.search.index.OperationSource#findSeqNos}. Blocks. */
    public long[] findSeqNos(LocalCopy copy, Collection<String> ids, long maxSeqNo) {
        return createSource(copy).findSeqNos(ids, maxSeqNo);
    }

    private HistorySource createSource(LocalCopy copy) {
        return new HistorySource(copy.history(), copy.shardId().indexId(), peers::getMetadata, fieldTypes);
    }
}
