package io.seqstore.search.aggregation;

import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.value.DocumentBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;

/** The aggregators of a group of {@link Aggregations}, which all receive the same documents. */
final class AggregatorGroup {
    private final Aggregations aggregations;
    private final List<Aggregator> aggregators = new ArrayList<>();

    /** Those that need the current pass. */
    private List<Aggregator> activeAggregators = aggregators;

    AggregatorGroup(Aggregations aggregations, AggregationContext context, boolean topLevel) throws IOException {
        this.aggregations = aggregations;
        for (Aggregations.Entry entry : aggregations.entries) {
            context.reserveBytes(32L * DocumentBatch.CAPACITY);
            aggregators.add(entry.aggregation().createAggregator(context, topLevel));
        }
    }

    void startSegment(LeafReaderContext segment) throws IOException {
        for (Aggregator aggregator : activeAggregators) {
            aggregator.startSegment(segment);
        }
    }

    void collectBatch(DocumentBatch batch) throws IOException {
        for (Aggregator aggregator : activeAggregators) {
            aggregator.collectBatch(batch);
        }
    }

    /** For the top level. */
    void collectSegment(SegmentMatches matches) throws IOException {
        startSegment(matches.getSegment());
        for (Aggregator aggregator : activeAggregators) {
            aggregator.collectSegment(matches);
        }
    }

    boolean hasDeferredBuckets() {
        for (Aggregator aggregator : aggregators) {
            if (aggregator.hasDeferredBuckets()) {
                return true;
            }
        }
        return false;
    }

    boolean startNextPass() throws IOException {
        List<Aggregator> remaining = new ArrayList<>();
        for (Aggregator aggregator : activeAggregators) {
            if (aggregator.startNextPass()) {
                remaining.add(aggregator);
            }
        }
        activeAggregators = remaining;
        return !remaining.isEmpty();
    }

    AggregationResults buildResults(int parentBucket) throws IOException {
        AggregationResult[] results = new AggregationResult[aggregators.size()];
        for (int index = 0; index < results.length; index++) {
            results[index] = aggregators.get(index).buildResult(parentBucket);
        }
        return new AggregationResults(aggregations, results);
    }
}
