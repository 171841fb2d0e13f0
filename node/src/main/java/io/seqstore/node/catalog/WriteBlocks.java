package io.seqstore.node.catalog;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.node.admin.AdminService;
import io.seqstore.node.admin.CopyStatistics;
import io.seqstore.node.catalog.lifecycle.ShardPosition;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.primary.WriteBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Confirms that indices with {@code index.blocks.write} can no longer change. Thread-safe. */
public final class WriteBlocks {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final MetadataAccess metadataAccess;
    private final AdminService admin;

    public WriteBlocks(MetadataAccess metadataAccess, AdminService admin) {
        this.metadataAccess = metadataAccess;
        this.admin = admin;
    }

    /**
     * Returns those of {@code indexIds} whose shards have all {@linkplain WriteBlock#isSettled settled} within {@code timeout}.
     * The local metadata must have their blocks. An index that loses its block, or is deleted, is not among them. Blocks.
     */
    public Set<Long> waitUntilSettled(Collection<Long> indexIds, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Set<Long> settledIds = new HashSet<>();
        while (true) {
            ClusterMetadata metadata = metadataAccess.getMetadata();
            List<IndexMetadata> pending = indexIds.stream()
                    .filter(indexId -> !settledIds.contains(indexId))
                    .map(metadata::findIndex)
                    .filter(index -> index != null && index.settings().isWriteBlocked())
                    .toList();
            List<Long> newIds = findSettledIds(metadata, pending);
            settledIds.addAll(newIds);
            if (newIds.size() == pending.size() || System.nanoTime() - deadlineNanos >= 0) {
                return settledIds;
            }
            metadataAccess.waitUntil(_ -> false, POLL_INTERVAL);
        }
    }

    /**
     * Returns where each shard of {@code index} ends, or null unless all have settled. If {@code metadata} blocks the writes of the
     * index, the positions are final while that block lasts. Blocks.
     */
    public @Nullable List<ShardPosition> readPositions(ClusterMetadata metadata, IndexMetadata index) {
        Map<ShardId, CopyStatus> primaries = fetchPrimaryStatuses(metadata, List.of(index));
        List<ShardPosition> positions = new ArrayList<>();
        for (ShardMetadata shard : metadata.getShards(index)) {
            CopyStatus status = primaries.get(shard.shardId());
            if (status == null || !WriteBlock.isSettled(shard, status)) {
                return null;
            }
            positions.add(new ShardPosition(status.historyId(), status.maxSeqNo()));
        }
        return positions;
    }

    private List<Long> findSettledIds(ClusterMetadata metadata, List<IndexMetadata> indices) {
        Map<ShardId, CopyStatus> primaries = fetchPrimaryStatuses(metadata, indices);
        return indices.stream()
                .filter(index -> index.settings().getArchive() != null
                        || metadata.getShards(index).stream()
                                .allMatch(shard -> WriteBlock.isSettled(shard, primaries.get(shard.shardId()))))
                .map(IndexMetadata::indexId)
                .toList();
    }

    /** Omits the primaries that do not confirm {@code metadata}. */
    private Map<ShardId, CopyStatus> fetchPrimaryStatuses(ClusterMetadata metadata, List<IndexMetadata> indices) {
        Set<String> informedNodes = metadataAccess.findNodesWithVersion(
                indices.stream()
                        .flatMap(index -> metadata.getShards(index).stream())
                        .map(ShardMetadata::primaryNode)
                        .filter(Objects::nonNull)
                        .collect(Collectors.toSet()),
                metadata.getVersion());
        // A node queues a version for its shard threads before it confirms it, so these statuses follow the block.
        Map<ShardId, CopyStatus> primaries = new HashMap<>();
        for (CopyStatistics copy : admin.getCopyStatistics(indices).join()) {
            ShardId shardId = copy.status().shardId();
            if (informedNodes.contains(copy.nodeName())
                    && copy.nodeName().equals(metadata.getShard(shardId).primaryNode())) {
                primaries.put(shardId, copy.status());
            }
        }
        return primaries;
    }
}
