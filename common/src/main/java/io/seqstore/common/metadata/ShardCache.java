package io.seqstore.common.metadata;

import io.seqstore.common.ShardId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of the shards of one metadata version. Each shard request looks its shard up three times, and a tree of
 * thousands takes a dozen cache misses for that. Threads may race on the fields, because the cached records are immutable.
 */
final class ShardCache {
    private static final int SLOT_COUNT = 8192;

    /** Most versions of a controller's plan serve a few lookups, and so allocate no slots. */
    private static final int MIN_LOOKUP_COUNT = 1024;

    private @Nullable ShardMetadata @Nullable [] slots;
    private int lookupCount;

    /** {@code shards} must be the same immutable map in every call. */
    @Nullable
    ShardMetadata findShard(ShardId shardId, Map<ShardId, ShardMetadata> shards) {
        @Nullable ShardMetadata[] currentSlots = slots;
        if (currentSlots == null) {
            if (++lookupCount >= MIN_LOOKUP_COUNT) {
                slots = new ShardMetadata[SLOT_COUNT];
            }
            return shards.get(shardId);
        }
        int index = shardId.hashCode() & (SLOT_COUNT - 1);
        ShardMetadata shard = currentSlots[index];
        if (shard == null || !shard.shardId().equals(shardId)) {
            shard = shards.get(shardId);
            currentSlots[index] = shard;
        }
        return shard;
    }
}
