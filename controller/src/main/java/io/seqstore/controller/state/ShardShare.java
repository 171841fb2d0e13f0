package io.seqstore.controller.state;

import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MetadataChange;
import java.util.List;
import java.util.function.Predicate;

/**
 * A tenant's share of {@link CapacityLimit#SHARDS}: it holds at most {@link #HELD_PER_FREE_COPY} times the copies that stay free. So a
 * single tenant gets nearly all, and one with few copies is still served beside it.
 */
public final class ShardShare {
    private static final int HELD_PER_FREE_COPY = 16;

    private ShardShare() {}

    /**
     * Throws a status 400 error if {@code changes} exceed the share. Creations commit concurrently, so it returns the conditions to append,
     * which count every concurrent one for this tenant.
     *
     * @param isTenantIndex tests the name of an existing index
     */
    public static List<MetadataChange> planConditions(
            ClusterMetadata metadata, List<MetadataChange> changes, Predicate<String> isTenantIndex) {
        long addedShardCount = 0;
        long addedCopyCount = 0;
        for (MetadataChange change : changes) {
            if (change instanceof MetadataChange.CreateIndex create) {
                IndexSettings settings = IndexSettings.parse(create.settings());
                addedShardCount += settings.getShardCount();
                addedCopyCount += (long) settings.getShardCount() * settings.getCopyCount();
            } else if (change instanceof MetadataChange.UpdateSettings update) {
                addedCopyCount += countAddedReplicas(metadata, update);
            }
        }
        if (addedCopyCount <= 0) {
            return List.of();
        }
        long copyCount = CapacityLimit.countAssignableCopies(metadata, addedShardCount, addedCopyCount);
        if (copyCount <= CapacityLimit.SHARDS.getUsage(metadata)) {
            return List.of();
        }
        long limit = CapacityLimit.SHARDS.getMaximum(metadata);
        // The indices are scanned only near the limit.
        long foreignCopyCount =
                copyCount <= computeMaxCopyCount(limit, 0) ? 0 : countForeignCopies(metadata, isTenantIndex);
        long maxCopyCount = computeMaxCopyCount(limit, foreignCopyCount);
        if (copyCount > maxCopyCount) {
            throw CapacityLimit.createError("the indices that the caller may create would have "
                    + (copyCount - foreignCopyCount) + " shard copies, more than " + HELD_PER_FREE_COPY + " times the "
                    + Math.max(0, limit - copyCount) + " that would stay free for others; "
                    + CapacityLimit.SHARDS.getRemedy());
        }
        return FeatureLevels.hasLevel(metadata, Release.FEATURE_LEVEL_0_5_0)
                ? List.of(new MetadataChange.RequireMaxCopyCount(maxCopyCount))
                : List.of();
    }

    /** Throws a status 409 error, after which the caller plans again. */
    static void checkCondition(ClusterMetadata metadata, MetadataChange.RequireMaxCopyCount condition) {
        long copyCount = CapacityLimit.SHARDS.getUsage(metadata);
        if (copyCount > condition.maxCopyCount()) {
            throw new StoreException(
                    409,
                    MetadataChange.CONFLICT_TYPE,
                    "copyCount=" + copyCount + " exceeds maxCopyCount=" + condition.maxCopyCount());
        }
    }

    /** Solves {@code total - foreignCopyCount <= HELD_PER_FREE_COPY * (limit - total)} for the total. */
    private static long computeMaxCopyCount(long limit, long foreignCopyCount) {
        return (HELD_PER_FREE_COPY * limit + foreignCopyCount) / (HELD_PER_FREE_COPY + 1);
    }

    private static long countAddedReplicas(ClusterMetadata metadata, MetadataChange.UpdateSettings update) {
        var setting = IndexSettings.NUMBER_OF_REPLICAS;
        String value = update.values()
                .getOrDefault(
                        setting.key(), update.removedKeys().contains(setting.key()) ? setting.defaultValue() : null);
        IndexMetadata index = metadata.findIndex(update.indexId());
        return value == null || index == null
                ? 0
                : (long) index.getShardCount()
                        * (setting.parseValue(value) + 1 - index.settings().getCopyCount());
    }

    private static long countForeignCopies(ClusterMetadata metadata, Predicate<String> isTenantIndex) {
        long shardCount = 0;
        long copyCount = 0;
        for (IndexMetadata index : metadata.getIndices()) {
            if (isTenantIndex.test(index.name())) {
                shardCount += index.getShardCount();
                copyCount += (long) index.getShardCount() * index.settings().getCopyCount();
            }
        }
        return CapacityLimit.countAssignableCopies(metadata, -shardCount, -copyCount);
    }
}
