package io.seqstore.search.aggregation;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.TypedValue;
import java.util.Collection;
import java.util.Map;

/** A result whose buckets are identified by values. */
abstract class KeyedResult<M extends Map<TypedValue, Bucket>> implements AggregationResult {
    final M buckets;
    private final Aggregations children;

    KeyedResult(Aggregations children, M buckets) {
        this.buckets = buckets;
        this.children = children;
    }

    static void writeBuckets(Collection<Map.Entry<TypedValue, Bucket>> entries, WireWriter writer) {
        writer.writeVarInt(entries.size());
        for (Map.Entry<TypedValue, Bucket> entry : entries) {
            entry.getKey().writeTo(writer);
            entry.getValue().writeTo(writer);
        }
    }

    final void mergeBuckets(WireReader reader, SearchTask task) {
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            buckets.computeIfAbsent(TypedValue.readFrom(reader), key -> {
                        task.reserveBytes(children.estimateBucketBytes() + key.bytes().length);
                        return Bucket.createEmpty(children);
                    })
                    .mergeFrom(reader, task);
        }
    }
}
