package io.seqstore.common;

/**
 * Identifies a shard.
 *
 * @param indexId assigned by the controller and never reused, so a recreated index has new shards
 */
public record ShardId(long indexId, int shardNumber) implements Comparable<ShardId> {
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
