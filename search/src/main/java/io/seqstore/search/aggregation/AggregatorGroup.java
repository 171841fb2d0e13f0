package io.seqstore.search.aggregation;

import io.seqstore.search.query.DocumentBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;

/** The aggregators of a group of {@link Aggregations}, which all receive the same documents. */
final class AggregatorGroup {
    private final Aggregations aggregations;
    final List<Aggregator> aggregators = new ArrayList<>();

    AggregatorGroup(Aggregations aggregations, AggregationContext context, boolean topLevel) throws IOException {
        this.aggregations = aggregations;
        for (Aggregations.Entry entry : aggregations.entries) {
            context.reserveBytes(32L * DocumentBatch.CAPACITY);
            aggregators.add(entry.aggregation().createAggregator(context, topLevel));
        }
    }

    void startSegment(LeafReaderContext segment) throws IOException {
        for (Aggregator aggregator : aggregators) {
            aggregator.startSegment(segment);
        }
    }

    void collectBatch(DocumentBatch batch) throws IOException {
        for (Aggregator aggregator : aggregators) {
            aggregator.collectBatch(batch);
        }
    }

    AggregationResults buildResults(int parentBucket) throws IOException {
        AggregationResult[] results = new AggregationResult[aggregators.size()];
        for (int index = 0; index < results.length; index++) {
            results[index] = aggregators.get(index).buildResult(parentBucket);
        }
        return new AggregationResults(aggregations, results);
    }
}
