package io.seqstore.node.indexing;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.shard.MessageTypes;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.index.ExportedSegments;
import io.seqstore.search.index.IndexedRange;
import io.seqstore.search.index.MergedSegment;
import io.seqstore.search.index.segment.SegmentInfo;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * One copy's part in sharing segments. A primary offers what it indexed; an in-sync replica imports that instead of
 * repeating the work. The role only saves CPU: any copy of one history builds an equivalent index. Thread-safe.
 */
final class CopySharing {
    private static final long FLUSH_OFFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    final OfferQueue<IndexedRange> ranges;
    final OfferQueue<MergedSegment> merges;

    private final ShardId shardId;

    private final Peers peers;
    private final SegmentExchange exchange;
    private final boolean enabled;

    private List<String> replicaNodes = List.of();
    private volatile long historyId;
    private long flushNanos = System.nanoTime() - 2 * FLUSH_OFFER_TIMEOUT_NANOS;
    private boolean inSync;
    private boolean importing;

    /** A returning copy receives operations only, so it imports no range that begins at or below this number. */
    private long caughtUpSeqNo = -1;

    CopySharing(ShardId shardId, Peers peers, SegmentExchange exchange, boolean enabled) {
        this.peers = peers;
        this.shardId = shardId;

        this.exchange = exchange;
        this.enabled = enabled;
        ranges = new OfferQueue<>(exchange);
        merges = new OfferQueue<>(exchange);
    }

    synchronized void updateRole(long stableSeqNo) {
        ShardMetadata shard = peers.getMetadata().findShard(shardId);
        String localNodeName = peers.getLocalNodeName();
        List<String> inSyncNodes = shard == null
                ? List.of()
                : shard.inSyncCopies().stream().map(InSyncCopy::nodeName).toList();
        InSyncCopy primary = shard == null ? null : shard.findPrimary();
        boolean localPrimary = primary != null && primary.nodeName().equals(localNodeName);
        if (!inSync) {
            caughtUpSeqNo = stableSeqNo;
        }
        inSync = inSyncNodes.contains(localNodeName);
        importing = enabled && inSync && primary != null && !localPrimary;
        replicaNodes = enabled && localPrimary
                ? inSyncNodes.stream()
                        .filter(name -> !name.equals(localNodeName))
                        .toList()
                : List.of();
        // An in-sync copy has the history that the metadata names.
        historyId = shard == null ? historyId : shard.historyId();
        Predicate<SegmentOffer<?>> obsolete =
                offer -> !inSync || offer.historyId() != historyId || !inSyncNodes.contains(offer.nodeName());
        ranges.removeOffers(obsolete);
        merges.removeOffers(obsolete);
    }

    /** Returns the end of this copy's own backlog: later operations await the primary's offer, or the end of catch-up. */
    synchronized long getLastRequiredSeqNo(long indexedSeqNo, long stableSeqNo) {
        return inSync && !isWaitingForRange(indexedSeqNo)
                ? stableSeqNo
                : ranges.streamDescriptions()
                        .mapToLong(IndexedRange::lastSeqNo)
                        .max()
                        .orElse(indexedSeqNo);
    }

    /** Ends the index's current range, and offers it if this copy is a primary with replicas. */
    void sealRange(OpenIndex opened) throws IOException {
        ExportedSegments<IndexedRange> sealed = opened.index().sealRange();
        if (sealed != null) {
            List<String> receivers =
                    getReceivers(opened, sealed.getDescription().firstSeqNo());
            exchange.offerSegments(
                    MessageTypes.RANGE_OFFER, shardId, historyId, sealed, IndexedRange::writeTo, receivers);
        }
    }

    /** Runs one merge, and offers the result if this copy is a primary with replicas. */
    void mergeSegments(OpenIndex opened) throws IOException {
        opened.index().getMerger().mergeSegments(merged -> {
            SegmentInfo info = merged.getDescription().file().info();
            exchange.offerSegments(
                    MessageTypes.MERGE_OFFER,
                    shardId,
                    historyId,
                    merged,
                    MergedSegment::writeTo,
                    getReceivers(opened, info.firstSeqNo()));
            if (merged.getDescription().minimumSeqNo() > info.lastSeqNo()) {
                sealRange(opened);
            }
        });
    }

    synchronized void addRangeOffer(SegmentOffer<IndexedRange> offer) {
        if (offer.historyId() == historyId && isImporting(offer.description().firstSeqNo())) {
            ranges.addOffer(offer);
        }
    }

    synchronized void addMergeOffer(SegmentOffer<MergedSegment> offer) {
        if (offer.historyId() == historyId
                && isImporting(offer.description().file().info().firstSeqNo())) {
            merges.addOffer(offer);
        }
    }

    /** Returns whether the operations after {@code indexedSeqNo} should be left to the primary, or until catch-up ends. */
    synchronized boolean isWaitingForRange(long indexedSeqNo) {
        return (!inSync || isImporting(indexedSeqNo + 1)) && ranges.isWaiting();
    }

    /** Returns whether operations from before this copy was last admitted follow {@code indexedSeqNo}. */
    synchronized boolean isRecovering(long indexedSeqNo) {
        return indexedSeqNo < caughtUpSeqNo;
    }

    synchronized boolean isInSync() {
        return inSync;
    }

    /** A flush goes to every copy, so the primary is about to offer its last range. */
    synchronized void expectFlushOffer() {
        if (System.nanoTime() - flushNanos > 2 * FLUSH_OFFER_TIMEOUT_NANOS) {
            flushNanos = System.nanoTime();
        }
    }

    synchronized boolean isWaitingForFlushOffer(long indexedSeqNo) {
        return isImporting(indexedSeqNo + 1) && System.nanoTime() - flushNanos < FLUSH_OFFER_TIMEOUT_NANOS;
    }

    synchronized boolean isWaitingForMerge() {
        return importing && merges.isWaiting();
    }

    private boolean isImporting(long firstSeqNo) {
        return importing && firstSeqNo > caughtUpSeqNo;
    }

    /** Segments that were built from compacted history lack documents that another copy may still show. */
    private synchronized List<String> getReceivers(OpenIndex opened, long firstSeqNo) {
        return firstSeqNo > opened.minimumVisibleSeqNo() ? replicaNodes : List.of();
    }
}
