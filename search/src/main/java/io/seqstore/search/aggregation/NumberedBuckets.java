package io.seqstore.search.aggregation;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** The buckets of an aggregation whose request lists its buckets, by their index in that list. */
final class NumberedBuckets {
    private final Aggregations children;
    private final Map<Integer, Bucket> buckets = new HashMap<>();

    NumberedBuckets(Aggregations children) {
        this.children = children;
    }

    /** Includes the empty buckets, in which a {@code terms} aggregation can list keys without documents. */
    static NumberedBuckets build(Aggregations children, BucketAggregator aggregator, int parentBucket, int bucketCount)
            throws IOException {
        NumberedBuckets result = new NumberedBuckets(children);
        for (int key = 0; key < bucketCount; key++) {
            result.buckets.put(key, aggregator.buildBucket(parentBucket, key));
        }
        return result;
    }

    Bucket getBucket(int index) {
        Bucket bucket = buckets.get(index);
        return bucket == null ? Bucket.createEmpty(children) : bucket;
    }

    void writeTo(WireWriter writer) {
        writer.writeVarInt(buckets.size());
        buckets.forEach((index, bucket) -> bucket.writeTo(writer.writeVarInt(index)));
    }

    void mergeFrom(WireReader reader, SearchTask task) {
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            buckets.computeIfAbsent(reader.readVarInt(), _ -> {
                        task.reserveBytes(children.estimateBucketBytes());
                        return Bucket.createEmpty(children);
                    })
                    .mergeFrom(reader, task);
        }
    }
}
