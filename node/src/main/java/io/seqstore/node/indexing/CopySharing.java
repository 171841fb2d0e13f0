package io.seqstore.node.indexing;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.shard.Peers;
import io.seqstore.search.index.SealedRange;
import io.seqstore.search.index.ShardIndex;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One copy's part in sharing segments. A primary offers what it indexed; an in-sync replica imports that instead of
 * repeating the work. The role only saves CPU: any copy of one history builds an equivalent index. Thread-safe.
 */
final class CopySharing {
    /** A replica indexes its due operations itself if no offer arrives for this long. */
    private static final long OFFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int MAX_QUEUED_OFFERS = 64;

    private final ShardId shardId;
    private final long historyId;
    private final Peers peers;
    private final SegmentExchange exchange;
    private final boolean enabled;
    private final ArrayDeque<RangeOffer> offers = new ArrayDeque<>();
    private List<String> replicaNodes = List.of();
    private boolean inSync;
    private boolean importing;

    /** A returning copy receives operations only, so it imports no range that begins at or below this number. */
    private long caughtUpSeqNo = -1;

    private long waitStartNanos = System.nanoTime();

    CopySharing(ShardId shardId, long historyId, Peers peers, SegmentExchange exchange, boolean enabled) {
        this.peers = peers;
        this.shardId = shardId;
        this.historyId = historyId;
        this.exchange = exchange;
        this.enabled = enabled;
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
        offers.removeIf(offer -> !inSync || !inSyncNodes.contains(offer.nodeName()));
    }

    synchronized boolean isInSync() {
        return inSync;
    }

    /** Ends the index's current range, and offers it if this copy is a primary with replicas. */
    void sealRange(OpenIndex opened) throws IOException {
        SealedRange sealed = opened.index().sealRange();
        List<String> receivers = getReplicaNodes();
        if (sealed != null && !receivers.isEmpty() && sealed.getRange().firstSeqNo() > opened.minimumVisibleSeqNo()) {
            exchange.offerRange(shardId, historyId, sealed, receivers);
        } else if (sealed != null) {
            sealed.close();
        }
    }

    private synchronized List<String> getReplicaNodes() {
        return replicaNodes;
    }

    synchronized void addOffer(RangeOffer offer) {
        if (importing
                && offer.historyId() == historyId
                && offer.range().firstSeqNo() > caughtUpSeqNo
                && offers.size() < MAX_QUEUED_OFFERS) {
            offers.add(offer);
        }
    }

    /** Returns the first offer that begins after {@code indexedSeqNo}, and forgets the earlier ones. */
    synchronized @Nullable RangeOffer findNextOffer(long indexedSeqNo) {
        offers.removeIf(offer -> offer.range().firstSeqNo() <= indexedSeqNo);
        return offers.peek();
    }

    synchronized long getOfferedSeqNo() {
        return offers.isEmpty() ? -1 : offers.getLast().range().lastSeqNo();
    }

    /** Makes one attempt to import {@code offer}. */
    void importRange(RangeOffer offer, ShardIndex index) throws IOException {
        try {
            if (index.importRange(offer.range(), (file, target) -> exchange.fetchFile(offer, file, target))) {
                restartWaiting();
            }
        } finally {
            synchronized (this) {
                offers.remove(offer);
            }
        }
    }

    /** Call it whenever no operations are due. */
    synchronized void restartWaiting() {
        waitStartNanos = System.nanoTime();
    }

    /** Returns whether the operations after {@code indexedSeqNo} should be left to the primary for now. */
    synchronized boolean isWaitingForOffer(long indexedSeqNo) {
        return importing && indexedSeqNo >= caughtUpSeqNo && System.nanoTime() - waitStartNanos < OFFER_TIMEOUT_NANOS;
    }
}
