package io.seqstore.node.write;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.peer.Peers;
import io.seqstore.node.shard.DerivedIndices;
import io.seqstore.node.shard.ShardLoop;
import io.seqstore.node.shard.health.NodePressure;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Charges the indexing backlog of each node to the indices that hold most of it, so that only their writes are delayed. A node is
 * asked only while a write to one of its copies would be delayed. Thread-safe. See journal/688-backlog-charges.md.
 */
public final class BacklogCharges {
    /** The indices with the smallest backlogs are exempt, as long as they together hold at most this part of a node's. */
    private static final double EXEMPT_FRACTION = 0.25;

    /** Many small writers can overload a node together, so from this backlog on nobody is exempt. */
    private static final int MAX_EXEMPTING_PERCENT = 150;

    private static final long REFRESH_INTERVAL_MILLIS = 250;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    private final Peers peers;
    private final int messageType;
    private final DerivedIndices searchIndices;
    private final Map<String, NodeCharges> chargesByNode = new ConcurrentHashMap<>();

    public BacklogCharges(Peers peers, DerivedIndices searchIndices) {
        this(peers, searchIndices, MessageTypes.BACKLOG_CHARGES);
    }

    /** A transport has one handler per type, so a second instance on a node needs another {@code messageType}. */
    public BacklogCharges(Peers peers, DerivedIndices searchIndices, int messageType) {
        this.messageType = messageType;
        this.peers = peers;
        this.searchIndices = searchIndices;
        peers.registerHandler(
                messageType, _ -> CompletableFuture.supplyAsync(this::encodeLocalCharges, Thread::startVirtualThread));
    }

    /** Returns whether no node of the shard's in-sync copies charges its index. It does not block, and uses their last answers. */
    public boolean isExempt(ShardId shardId, int backlogPercent) {
        ClusterMetadata metadata = peers.getMetadata();
        ShardMetadata shard = metadata.findShard(shardId);
        if (shard == null
                || backlogPercent >= MAX_EXEMPTING_PERCENT
                || !FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_4_0)) {
            return false;
        }
        return shard.inSyncCopies().stream()
                .allMatch(copy -> chargesByNode
                        .computeIfAbsent(copy.nodeName(), NodeCharges::new)
                        .isExempt(shardId.indexId()));
    }

    /** Returns the ids of the charged indices. The one with the largest backlog is always among them. */
    static Set<Long> selectChargedIndices(Map<Long, Long> weightsByIndexId) {
        double exemptLimit = EXEMPT_FRACTION
                * weightsByIndexId.values().stream().mapToLong(Long::longValue).sum();
        Set<Long> chargedIds = new HashSet<>();
        long cumulativeWeight = 0;
        for (var entry : weightsByIndexId.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList()) {
            cumulativeWeight += entry.getValue();
            if (cumulativeWeight > exemptLimit) {
                chargedIds.add(entry.getKey());
            }
        }
        return chargedIds;
    }

    private WireWriter encodeLocalCharges() {
        // A node that delays no write charges nobody, or a small tenant that is alone on it would wait for another
        // node's backlog.
        Map<Long, Long> weights = 100 * searchIndices.getBacklogRatio() > NodePressure.DELAY_THRESHOLD_PERCENT / 2.0
                ? searchIndices.getBacklogWeights()
                : Map.of();
        return new WireWriter()
                .writeCollection(selectChargedIndices(weights), (indexId, writer) -> writer.writeVarLong(indexId));
    }

    private final class NodeCharges {
        private final String nodeName;

        /** Null before the first answer and after a failed request, when every index counts as charged. */
        private @Nullable Set<Long> chargedIds;

        private long nextRequestMillis = Long.MIN_VALUE;

        NodeCharges(String nodeName) {
            this.nodeName = nodeName;
        }

        synchronized boolean isExempt(long indexId) {
            if (ShardLoop.getMonotonicMillis() >= nextRequestMillis) {
                nextRequestMillis = Long.MAX_VALUE;
                var _ = peers.sendRequest(nodeName, Lane.CONTROL, messageType, new WireWriter(0), REQUEST_TIMEOUT)
                        .thenApply(response -> Set.copyOf(response.readList(WireReader::readVarLong)))
                        .whenComplete((indexIds, _) -> recordAnswer(indexIds));
            }
            return chargedIds != null && !chargedIds.contains(indexId);
        }

        private synchronized void recordAnswer(@Nullable Set<Long> indexIds) {
            chargedIds = indexIds;
            nextRequestMillis = ShardLoop.getMonotonicMillis() + REFRESH_INTERVAL_MILLIS;
        }
    }
}
