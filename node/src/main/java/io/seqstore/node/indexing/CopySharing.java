package io.seqstore.node.indexing;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.shard.MessageTypes;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.index.ExportedSegments;
import io.seqstore.search.index.IndexedRange;
import io.seqstore.search.index.MergedSegment;
import io.seqstore.search.index.RemoteBuilder;
import io.seqstore.search.index.segment.SegmentInfo;
import io.seqstore.transport.Lane;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One copy's part in sharing segments. A primary offers what it indexed; an in-sync replica imports that instead of
 * repeating the work. The role only saves CPU: any copy of one history builds an equivalent index. Thread-safe.
 */
final class CopySharing {
    final OfferQueue<IndexedRange> ranges;
    final OfferQueue<MergedSegment> merges;

    private final ShardId shardId;

    private final Peers peers;
    private final SegmentExchange exchange;
    private final RangeDelegation delegation;
    private final boolean enabled;

    private @Nullable ShardMetadata appliedShard;
    private List<String> replicaNodes = List.of();
    private volatile long historyId;
    private long requestedSeqNo = -1;
    private long requestDeadlineNanos;
    private boolean inSync;
    /** Null unless this copy imports. */
    private @Nullable String primaryNode;

    private boolean fullyReplicated;

    /** A returning copy receives operations only, so it imports no file that begins at or below this number. */
    private long caughtUpSeqNo = -1;

    CopySharing(ShardId shardId, Peers peers, SegmentExchange exchange, RangeDelegation delegation, boolean enabled) {
        this.delegation = delegation;
        this.peers = peers;
        this.shardId = shardId;

        this.exchange = exchange;
        this.enabled = enabled;
        ranges = new OfferQueue<>(exchange);
        merges = new OfferQueue<>(exchange);
    }

    synchronized void updateRole(long stableSeqNo) {
        ShardMetadata shard = peers.getMetadata().findShard(shardId);
        if (!inSync) {
            caughtUpSeqNo = stableSeqNo;
        }
        if (!Objects.equals(shard, appliedShard)) {
            appliedShard = shard;
            applyShardMetadata(shard);
        }
    }

    private void applyShardMetadata(@Nullable ShardMetadata shard) {
        String localNodeName = peers.getLocalNodeName();
        List<String> inSyncNodes = shard == null
                ? List.of()
                : shard.inSyncCopies().stream().map(InSyncCopy::nodeName).toList();
        InSyncCopy primary = shard == null ? null : shard.findPrimary();
        boolean localPrimary = primary != null && primary.nodeName().equals(localNodeName);
        inSync = inSyncNodes.contains(localNodeName);
        IndexMetadata index = peers.getMetadata().findIndex(shardId.indexId());
        fullyReplicated =
                index != null && inSyncNodes.size() >= index.settings().getCopyCount();
        primaryNode = enabled && inSync && primary != null && !localPrimary ? primary.nodeName() : null;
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

    /** Returns the end of this copy's own backlog: later operations await the primary's offer, or the end of recovery. */
    synchronized long getLastRequiredSeqNo(long indexedSeqNo, long stableSeqNo) {
        if (isRecovering(indexedSeqNo)) {
            return indexedSeqNo;
        }
        return inSync && !isWaitingForRange(indexedSeqNo)
                ? stableSeqNo
                : ranges.streamDescriptions()
                        .mapToLong(IndexedRange::lastSeqNo)
                        .max()
                        .orElse(indexedSeqNo);
    }

    /** Ends the index's current range, and offers it if this copy is a primary with replicas. */
    synchronized void sealRange(OpenIndex opened) {
        ExportedSegments<IndexedRange> sealed = opened.index().sealRange();
        if (sealed != null) {
            List<String> receivers =
                    getReceivers(opened, sealed.getDescription().firstSeqNo());
            exchange.offerSegments(
                    MessageTypes.RANGE_OFFER, shardId, historyId, sealed, IndexedRange::writeTo, receivers);
        }
    }

    /** Returns the replicas that may build parts of the backlog, if this copy is a primary and no copy is missing. */
    List<RemoteBuilder> getRemoteBuilders(OpenIndex opened) {
        long indexedSeqNo = opened.index().getIndexedSeqNo();
        return isDegraded(indexedSeqNo)
                ? List.of()
                : delegation.getBuilders(shardId, historyId, getReceivers(opened, indexedSeqNo + 1));
    }

    synchronized boolean isInSyncWith(long otherHistoryId) {
        return inSync && historyId == otherHistoryId;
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
        if (offer.historyId() == historyId && isImporting(offer.description().lastSeqNo())) {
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

    /** Returns how far this copy must index its own operations before it can import the rest of {@code range}. */
    synchronized long findResumeSeqNo(OpenIndex opened, IndexedRange range) {
        return range.findResumeSeqNo(
                Math.max(opened.index().getIndexedSeqNo(), Math.max(opened.minimumVisibleSeqNo(), caughtUpSeqNo)));
    }

    /** Returns whether the shard lacks a copy, or this copy is still indexing the operations that it missed. */
    synchronized boolean isDegraded(long indexedSeqNo) {
        return !fullyReplicated || isRecovering(indexedSeqNo);
    }

    synchronized boolean isInSync() {
        return inSync;
    }

    /** On a replica, asks the primary to offer the operations up to {@code seqNo} now, and expects that for {@code timeout}. */
    synchronized void requestOffer(long indexedSeqNo, long seqNo, Duration timeout) {
        if (primaryNode != null && isImporting(indexedSeqNo + 1) && seqNo > Math.max(indexedSeqNo, requestedSeqNo)) {
            if (indexedSeqNo >= requestedSeqNo) {
                requestDeadlineNanos = System.nanoTime() + timeout.toNanos();
            }
            requestedSeqNo = seqNo;
            peers.sendMessage(
                    primaryNode,
                    Lane.RECOVERY,
                    MessageTypes.OFFER_REQUEST,
                    new WireWriter().writeShardId(shardId).writeVarLong(seqNo));
        }
    }

    synchronized boolean isWaitingForRequestedOffer(long indexedSeqNo) {
        return isImporting(indexedSeqNo + 1)
                && indexedSeqNo < requestedSeqNo
                && System.nanoTime() - requestDeadlineNanos < 0;
    }

    synchronized boolean isWaitingForMerge() {
        return primaryNode != null && merges.isWaiting();
    }

    private boolean isImporting(long firstSeqNo) {
        return primaryNode != null && firstSeqNo > caughtUpSeqNo;
    }

    /** Segments that were built from compacted history lack documents that another copy may still show. */
    private synchronized List<String> getReceivers(OpenIndex opened, long firstSeqNo) {
        return firstSeqNo > opened.minimumVisibleSeqNo() ? replicaNodes : List.of();
    }
}
