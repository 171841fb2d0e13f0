package io.seqstore.search.aggregation;

import io.seqstore.search.query.QueryContext;

/** The shard that aggregators read, and the heap that they hold until the shard is finished. */
final class AggregationContext implements AutoCloseable {
    private static final long RESERVATION_STEP_BYTES = 64 * 1024;

    private final QueryContext shard;
    /** Set while a histogram builds the bucket that fills its gaps, in which a terms aggregation lists no terms. */
    boolean isBuildingGapBucket;

    private long usedBytes;
    private long reservedBytes;

    AggregationContext(QueryContext shard) {
        this.shard = shard;
    }

    QueryContext getShard() {
        return shard;
    }

    void reserveBytes(long byteCount) {
        usedBytes += byteCount;
        if (usedBytes > reservedBytes) {
            long stepBytes = usedBytes - reservedBytes + RESERVATION_STEP_BYTES;
            shard.getTask().checkActive();
            shard.getTask().reserveBytes(stepBytes);
            reservedBytes += stepBytes;
        }
    }

    /** Reserves the growth of arrays that hold {@code bytesPerElement} together, and returns their new length. */
    int reserveGrowth(int length, int minimumLength, int bytesPerElement) {
        int newLength = Math.max(minimumLength, length + (length >> 1));
        reserveBytes((long) (newLength - length) * bytesPerElement);
        return newLength;
    }

    @Override
    public void close() {
        shard.getTask().releaseBytes(reservedBytes);
    }
}
