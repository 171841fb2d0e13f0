package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.Release;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.node.catalog.IndexPlanner;
import io.seqstore.node.catalog.RestoreBlock;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides every deletion of an index by a policy or a retention, without I/O. An age only makes an index a candidate. One that must be
 * kept elsewhere is deleted once its writes are blocked and its archive or snapshot ends where each of its shards ends.
 */
final class ExpiryPlanner {
    enum Decision {
        KEEP,
        WAIT_FOR_ARCHIVE,
        WAIT_FOR_SNAPSHOT,
        /** The decision depends on the positions of the shards. */
        READ_POSITIONS,
        /** The snapshot has every write so far, but another can still follow. */
        FENCE_WRITES,
        DELETE
    }

    interface PositionReader {
        /**
         * Returns the position of each shard, read from a primary that has applied {@code metadata} and has no write in flight, or
         * null if a shard has no such primary. May block.
         */
        @Nullable
        List<ShardPosition> readPositions(ClusterMetadata metadata, IndexMetadata index);
    }

    private ExpiryPlanner() {}

    /**
     * @param evidence null if unknown
     * @param positions as {@link PositionReader} returns them for {@code metadata}, or null if unknown
     */
    static Decision decideDeletion(
            ClusterMetadata metadata,
            IndexMetadata index,
            long nowMillis,
            @Nullable SnapshotEvidence evidence,
            @Nullable List<ShardPosition> positions) {
        LifecyclePolicy policy = LifecyclePolicy.getPolicy(metadata, index);
        if (RestoreBlock.findSource(index) != null
                || !policy.isExpired(index, nowMillis)
                || LifecyclePlanner.isWriteIndex(metadata, index)
                || DeletionHold.findReason(metadata, nowMillis) != null) {
            return Decision.KEEP;
        }
        // An archive that is deleted with its index would keep nothing.
        IndexArchive archive = index.settings().getArchive();
        if (archive == null
                && !policy.deleteOptions().deletesArchive()
                && (policy.archive() != null || index.settings().getArchiveRequest() != null)) {
            return Decision.WAIT_FOR_ARCHIVE;
        }
        String snapshotPolicyName = policy.deleteOptions().snapshotPolicyName();
        if (snapshotPolicyName == null) {
            return Decision.DELETE;
        }
        List<ShardPosition> savedPositions = evidence != null
                        && evidence.policyName().equals(snapshotPolicyName)
                        && policy.isExpired(index, evidence.startMillis())
                ? evidence.positionsByIndexId().get(index.indexId())
                : null;
        List<ShardPosition> currentPositions = archive != null ? listPositions(archive) : positions;
        if (savedPositions != null && currentPositions == null) {
            return Decision.READ_POSITIONS;
        } else if (savedPositions == null || !savedPositions.equals(currentPositions)) {
            return Decision.WAIT_FOR_SNAPSHOT;
        }
        return index.settings().isWriteBlocked() ? Decision.DELETE : Decision.FENCE_WRITES;
    }

    private static List<ShardPosition> listPositions(IndexArchive archive) {
        return archive.shards().stream()
                .map(shard -> new ShardPosition(shard.historyId(), shard.checkpoint()))
                .toList();
    }

    static boolean isFenced(IndexMetadata index) {
        return index.settings().getValues().containsKey(IndexSettings.EXPIRY_FENCE_KEY);
    }

    /**
     * Plans the deletion of an index, or sets or lifts its fence. The positions are read inside the transaction, which conflicts with
     * any later change of the write block, the policy or a primary, so a deletion commits only while they are final.
     *
     * @param earliestMillis the earliest of several clocks
     */
    static Decision planStep(
            IndexPlanner planner,
            long indexId,
            long earliestMillis,
            @Nullable SnapshotEvidence evidence,
            PositionReader positionReader) {
        ClusterMetadata metadata = planner.getMetadata();
        IndexMetadata index = metadata.findIndex(indexId);
        if (index == null) {
            return Decision.KEEP;
        }
        Decision decision = decideDeletion(metadata, index, earliestMillis, evidence, null);
        if (decision == Decision.READ_POSITIONS) {
            decision = decideDeletion(
                    metadata, index, earliestMillis, evidence, positionReader.readPositions(metadata, index));
        }
        switch (decision) {
            case DELETE ->
                planner.deleteIndex(
                        index,
                        LifecyclePolicy.getPolicy(metadata, index)
                                .deleteOptions()
                                .deletesArchive());
            case FENCE_WRITES -> {
                // Release 0.4.0 knows only the block that clients set too, which therefore is never lifted.
                String key = FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_5_0)
                        ? IndexSettings.EXPIRY_FENCE_KEY
                        : IndexSettings.BLOCKS_WRITE.key();
                planner.addChange(new MetadataChange.UpdateSettings(indexId, Map.of(key, "true"), List.of()));
            }
            case KEEP, WAIT_FOR_ARCHIVE, WAIT_FOR_SNAPSHOT -> {
                if (isFenced(index)) {
                    planner.addChange(new MetadataChange.UpdateSettings(
                            indexId, Map.of(), List.of(IndexSettings.EXPIRY_FENCE_KEY)));
                }
            }
            case READ_POSITIONS -> {}
        }
        return decision;
    }
}
