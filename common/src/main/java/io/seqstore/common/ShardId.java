package io.seqstore.common;

import org.jspecify.annotations.Nullable;

/**
 * Identifies a shard.
 *
 * @param indexId assigned by the controller and never reused, so a recreated index has new shards
 */
public record ShardId(long indexId, int shardNumber) implements Comparable<ShardId> {
    /** The inverse of {@link #toString}. */
    public static ShardId parse(String text) {
        int separator = text.indexOf('/');
        return new ShardId(
                Long.parseLong(text.substring(0, separator)), Integer.parseInt(text.substring(separator + 1)));
    }

    @Override
    public int compareTo(ShardId other) {
        int order = Long.compare(indexId, other.indexId);
        return order != 0 ? order : Integer.compare(shardNumber, other.shardNumber);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ShardId id && indexId == id.indexId && shardNumber == id.shardNumber;
    }

    /** The generated hash gives the shards of consecutive indices equal or adjacent values, which degrades hash tables. */
    @Override
    public int hashCode() {
        return (int) ((((indexId << 20) + shardNumber) * 0x9E3779B97F4A7C15L) >>> 32);
    }

    @Override
    public String toString() {
        return indexId + "/" + shardNumber;
    }
}
