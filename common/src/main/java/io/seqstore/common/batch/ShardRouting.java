package io.seqstore.common.batch;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/** Maps documents to shards. Stored data depends on this function, so it never changes. */
public final class ShardRouting {
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private ShardRouting() {}

    /** Routes by {@code routing}, which defaults to {@code id}. */
    public static int getShardNumber(String id, @Nullable String routing, int shardCount) {
        return getShardNumber(routing != null ? routing : id, shardCount);
    }

    /** Routes a key of the generated form by its prefix, and any other by its hash. */
    public static int getShardNumber(String routingKey, int shardCount) {
        GeneratedIds.ParsedId generated = GeneratedIds.parseId(routingKey);
        return generated != null
                ? generated.requestId().getShardNumber(shardCount)
                : Math.floorMod(HASHER.hashCharsToLong(routingKey), shardCount);
    }
}
