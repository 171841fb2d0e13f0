package io.seqstore.common.metadata;

import java.util.Collection;

/**
 * Copy counts of a set of shards, with Elasticsearch's meanings.
 *
 * @param activeShards started copies, at most the configured number per shard
 * @param initializingShards missing copies that a live node is creating or catching up
 * @param relocatingShards surplus copies that are being built or retired
 * @param delayedUnassignedShards the part of {@code unassignedShards} that waits for an absent node
 */
public record ClusterHealth(
        Status status,
        int activePrimaryShards,
        int activeShards,
        int initializingShards,
        int relocatingShards,
        int unassignedShards,
        int delayedUnassignedShards) {
    private static final ClusterHealth NO_SHARDS = new ClusterHealth(Status.GREEN, 0, 0, 0, 0, 0, 0);

    /** In order of severity. */
    public enum Status {
        /** Every copy is in sync, none is on a disk at the flood stage, and no restore is incomplete. */
        GREEN,
        /** Every shard accepts writes, from clients or from its restore. */
        YELLOW,
        /** A shard {@linkplain #refusesWrites refuses writes}, or {@linkplain #hasCutOffPrimary they do not reach it}. */
        RED
    }

    public static ClusterHealth ofCluster(ClusterMetadata metadata) {
        return ofIndices(metadata, metadata.getIndices());
    }

    public static ClusterHealth ofIndices(ClusterMetadata metadata, Collection<IndexMetadata> indices) {
        return indices.stream()
                .flatMap(index -> metadata.getShards(index).stream())
                .map(shard -> ofShard(metadata, shard))
                .reduce(NO_SHARDS, ClusterHealth::addCounts);
    }

    public static ClusterHealth ofShard(ClusterMetadata metadata, ShardMetadata shard) {
        IndexSettings settings = metadata.getIndex(shard.shardId().indexId()).settings();
        if (settings.getArchive() != null) {
            boolean isMounting = settings.getValues().containsKey(IndexSettings.RESTORE_SOURCE_KEY);
            return new ClusterHealth(isMounting ? Status.YELLOW : Status.GREEN, 1, 1, 0, 0, 0, 0);
        }
        int startedCount = 0;
        int recoveringCount = 0;
        int absentCount = 0;
        int floodStageCount = 0;
        for (AssignedCopy copy : shard.assignedCopies()) {
            NodeMetadata node = metadata.findNode(copy.nodeName());
            if (ClusterMetadata.isCopyStarted(shard, node)) {
                startedCount++;
                floodStageCount += node != null && node.isAtFloodStage() ? 1 : 0;
            } else if (node != null && node.isLive()) {
                recoveringCount++;
            } else {
                absentCount++;
            }
        }
        boolean hasPrimary = metadata.hasStartedPrimary(shard);
        int activeCount = Math.min(startedCount, settings.getCopyCount());
        int initializingCount = Math.min(recoveringCount, settings.getCopyCount() - activeCount);
        int unassignedCount = settings.getCopyCount() - activeCount - initializingCount;
        Status status = startedCount - floodStageCount >= settings.getCopyCount()
                        && !settings.getValues().containsKey(IndexSettings.RESTORE_SOURCE_KEY)
                ? Status.GREEN
                : Status.YELLOW;
        return new ClusterHealth(
                refusesWrites(metadata, shard) || hasCutOffPrimary(metadata, shard) ? Status.RED : status,
                hasPrimary ? 1 : 0,
                activeCount,
                initializingCount,
                startedCount + recoveringCount - activeCount - initializingCount,
                unassignedCount,
                Math.min(unassignedCount, absentCount));
    }

    /** Returns whether the shard has no started primary, fewer than {@code index.min_in_sync_copies} started copies with disk space, or an eligible copy. */
    public static boolean refusesWrites(ClusterMetadata metadata, ShardMetadata shard) {
        if (IndexArchive.findArchive(metadata, shard.shardId()) != null) {
            // No copy is missing, and no wait would end the refusal.
            return false;
        }
        int minInSyncCopies =
                metadata.getIndex(shard.shardId().indexId()).settings().getMinInSyncCopies();
        long startedCount = shard.inSyncCopies().stream()
                .filter(copy -> metadata.isCopyStarted(shard, copy.nodeName())
                        && !metadata.getNode(copy.nodeName()).isAtFloodStage())
                .count();
        return !metadata.hasStartedPrimary(shard)
                || !shard.permitsWrites(minInSyncCopies)
                || startedCount < minInSyncCopies;
    }

    /** Returns whether some ready node has no route to the shard's primary. */
    public static boolean hasCutOffPrimary(ClusterMetadata metadata, ShardMetadata shard) {
        String primaryNode = shard.primaryNode();
        NodeMetadata node = primaryNode == null ? null : metadata.findNode(primaryNode);
        return node != null && node.cutOffFromPeers();
    }

    /** Returns the status to report. Without a controller quorum no copy can fail over, and the counts may be stale. */
    public Status getStatus(boolean hasQuorum) {
        return hasQuorum ? status : Status.RED;
    }

    public double getActiveShardsPercent() {
        int totalCount = activeShards + initializingShards + unassignedShards;
        return totalCount == 0 ? 100 : 100.0 * activeShards / totalCount;
    }

    private ClusterHealth addCounts(ClusterHealth other) {
        return new ClusterHealth(
                status.compareTo(other.status) >= 0 ? status : other.status,
                activePrimaryShards + other.activePrimaryShards,
                activeShards + other.activeShards,
                initializingShards + other.initializingShards,
                relocatingShards + other.relocatingShards,
                unassignedShards + other.unassignedShards,
                delayedUnassignedShards + other.delayedUnassignedShards);
    }
}
