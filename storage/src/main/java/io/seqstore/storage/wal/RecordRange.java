package io.seqstore.storage.wal;

import io.seqstore.common.ShardId;

/** Each record that a copy still needs ends after {@code startPosition}, and at or before {@code endPosition}. */
public record RecordRange(ShardId shardId, long startPosition, long endPosition) {
    public static RecordRange ofEmpty(ShardId shardId) {
        return new RecordRange(shardId, Long.MAX_VALUE, 0);
    }

    public boolean isEmpty() {
        return startPosition >= endPosition;
    }

    /** Returns the part of this range that ends at or before {@code position}. */
    public RecordRange limitTo(long position) {
        return startPosition < Math.min(endPosition, position)
                ? new RecordRange(shardId, startPosition, Math.min(endPosition, position))
                : ofEmpty(shardId);
    }
}
