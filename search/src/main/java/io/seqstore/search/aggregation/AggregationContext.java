package io.seqstore.search.aggregation;

import io.seqstore.search.query.QueryContext;

/** The shard that aggregators read. */
final class AggregationContext {

    private final QueryContext shard;
    /** Set while a histogram builds the bucket that fills its gaps, in which a terms aggregation lists no terms. */
    boolean isBuildingGapBucket;

    AggregationContext(QueryContext shard) {
        this.shard = shard;
    }

    QueryContext getShard() {
        return shard;
    }

    void reserveBytes(long byteCount) {
        shard.reserveBytes(byteCount);
    }

    /** Reserves the growth of arrays that hold {@code bytesPerElement} together, and returns their new length. */
    int reserveGrowth(int length, int minimumLength, int bytesPerElement) {
        int newLength = Math.max(minimumLength, length + (length >> 1));
        reserveBytes((long) (newLength - length) * bytesPerElement);
        return newLength;
    }
}
