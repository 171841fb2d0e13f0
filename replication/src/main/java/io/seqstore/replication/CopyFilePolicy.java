package io.seqstore.replication;

import io.seqstore.common.Release;
import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.DeletedIndices;
import io.seqstore.common.metadata.DiskState;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.port.DetachedCopy;
import io.seqstore.replication.port.HostConfig;
import java.util.Map;

/** The pure decisions of a node to destroy the files of a shard, or to create empty ones. */
public final class CopyFilePolicy {
    private static final long DEFAULT_RETENTION_MILLIS =
            IndexSettings.parse(Map.of()).getRetentionPeriodMillis();

    private CopyFilePolicy() {}

    /**
     * Returns whether files that have not belonged to an assigned copy for {@code detachedMillis} may be deleted.
     *
     * @param historyId of the files, or 0 if it is unknown
     */
    static boolean mayDeleteFiles(
            ClusterMetadata metadata, ShardId shardId, String nodeName, long historyId, long detachedMillis) {
        NodeMetadata node = metadata.findNode(nodeName);
        return mayDeleteFiles(
                metadata,
                shardId,
                nodeName,
                historyId,
                detachedMillis,
                node != null && node.diskState() != DiskState.NORMAL && node.diskState() != DiskState.FAILED,
                node != null && node.isAtFloodStage());
    }

    private static boolean mayDeleteFiles(
            ClusterMetadata metadata,
            ShardId shardId,
            String nodeName,
            long historyId,
            long detachedMillis,
            boolean needsSpace,
            boolean isAtFloodStage) {
        ShardMetadata shard = metadata.findShard(shardId);
        if (shard == null) {
            return DeletedIndices.containsIndex(metadata, shardId.indexId())
                    || detachedMillis >= DEFAULT_RETENTION_MILLIS;
        }
        IndexSettings settings = metadata.getIndex(shardId.indexId()).settings();
        // Files of a history that a forced promotion replaced can be the only copy of acknowledged writes.
        boolean redundant = Math.max(1, historyId) == shard.historyId();
        if (settings.getArchive() != null) {
            return (redundant && settings.getArchive().getShard(shardId).historyId() == shard.historyId())
                    || detachedMillis >= settings.getRetentionPeriodMillis();
        }
        long startedCount = shard.inSyncCopies().stream()
                .filter(copy -> metadata.isCopyStarted(shard, copy.nodeName()))
                .count();
        if (!metadata.hasStartedPrimary(shard) || startedCount < settings.getMinInSyncCopies()) {
            return false;
        }
        // The shard cannot become green before this node has the space for its new copy.
        boolean awaitsSpace =
                isAtFloodStage && shard.findAssignedCopy(nodeName) != null && !metadata.isCopyStarted(shard, nodeName);
        boolean green = startedCount + (awaitsSpace ? 1 : 0) >= settings.getCopyCount();
        return detachedMillis >= settings.getRetentionPeriodMillis() || (redundant && (needsSpace && green));
    }

    /** Returns whether {@code copy} would be deleted if its node reached the flood stage. */
    public static boolean isDeletableAtFloodStage(ClusterMetadata metadata, String nodeName, DetachedCopy copy) {
        return mayDeleteFiles(
                metadata,
                copy.shardId(),
                nodeName,
                copy.historyId(),
                0,
                /* needsSpace= */ true,
                /* isAtFloodStage= */ true);
    }

    /**
     * Returns whether a node gives up corrupt files although {@code latest} keeps their {@code copyId}. A coordinator or leader of a release
     * before 0.5.0 assigns no new one for an empty promotion. A copy that {@code previous} already marked failed was reported unusable before the
     * commit, which excludes a stale copy that is found corrupt after the check of its promotion.
     */
    static boolean mayDiscardCorruptFiles(
            ClusterMetadata metadata, ShardMetadata previous, ShardMetadata latest, HostConfig node) {
        AssignedCopy copy = previous.findAssignedCopy(node.nodeName());
        return latest.historyId() > previous.historyId()
                && latest.isPrimary(node.nodeName(), node.incarnation())
                && copy != null
                && copy.failed()
                && FeatureLevels.getFinalizableLevel(metadata) < Release.FEATURE_LEVEL_0_5_0;
    }

    /**
     * Returns whether a node without files may create an empty copy. One that counts as complete needs a shard that never
     * had a primary, or a new history, which only an operator starts. The unreadable files of an in-sync copy may be the
     * last ones, so they stay in place until it is removed, and those of an eligible copy until the shard has a primary.
     *
     * @param knownHistoryId the highest history in which the node knew the shard to have had a primary, or 0
     */
    static boolean mayCreateEmptyCopy(ShardMetadata shard, HostConfig node, long knownHistoryId) {
        if (shard.primaryTerm() == 0) {
            return knownHistoryId == 0;
        }
        InSyncCopy member = shard.primaryNode() == null
                ? shard.findCandidate(node.nodeName())
                : shard.findInSyncCopy(node.nodeName());
        return member == null
                || (shard.isPrimary(node.nodeName(), node.incarnation())
                        && shard.historyId() > Math.max(1, knownHistoryId));
    }
}
