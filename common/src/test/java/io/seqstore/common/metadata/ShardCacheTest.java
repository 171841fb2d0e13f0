package io.seqstore.common.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.ShardId;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardCacheTest {
    @Test
    void agreesWithMapForCollidingAndAbsentShards() {
        int shardCount = 30_000;
        Map<ShardId, ShardMetadata> shards = new HashMap<>();
        for (int shardNumber = 0; shardNumber < shardCount; shardNumber += 2) {
            ShardId shardId = new ShardId(1, shardNumber);
            shards.put(shardId, ShardMetadata.createUnassigned(shardId));
        }
        ShardCache cache = new ShardCache();

        for (int lookup = 0; lookup < 4 * shardCount; lookup++) {
            ShardId shardId = new ShardId(1, lookup / 2 % shardCount);
            assertThat(cache.findShard(shardId, shards)).isSameAs(shards.get(shardId));
        }
    }
}
