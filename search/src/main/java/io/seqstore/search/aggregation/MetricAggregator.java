package io.seqstore.search.aggregation;

import io.seqstore.search.query.Column;
import io.seqstore.search.query.DocumentBatch;
import java.io.IOException;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReaderContext;

/** Collects a metric by passing each run of values with the same parent bucket to that bucket's result. */
abstract class MetricAggregator<R extends AggregationResult> implements Aggregator {
    final Column column;
    final BucketStates<R> results;
    private final boolean topLevel;

    MetricAggregator(AggregationContext context, boolean topLevel, Column column, Supplier<R> resultFactory) {
        this.column = column;
        this.results = new BucketStates<>(context, 128, resultFactory);
        this.topLevel = topLevel;
    }

    /** Adds the elements of {@code column.values} from {@code start} to {@code end}, exclusive. */
    abstract void addValues(R result, int start, int end) throws IOException;

    @Override
    public void startSegment(LeafReaderContext segment) throws IOException {
        column.openSegment(segment);
    }

    @Override
    public final void collectBatch(DocumentBatch batch) throws IOException {
        int valueCount = column.readValues(batch);
        int start = 0;
        while (start < valueCount) {
            int bucket = batch.buckets[column.positions[start]];
            int end = topLevel ? valueCount : start + 1;
            while (end < valueCount && batch.buckets[column.positions[end]] == bucket) {
                end++;
            }
            addValues(results.getOrCreate(bucket), start, end);
            start = end;
        }
    }

    @Override
    public final AggregationResult buildResult(int parentBucket) {
        return results.getOrEmpty(parentBucket);
    }
}
