package io.seqstore.common;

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
    public String toString() {
        return indexId + "/" + shardNumber;
    }
}
