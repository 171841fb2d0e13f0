package io.seqstore.search.aggregation;

import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.SegmentMatches;
import java.io.IOException;

/** Computes the aggregations of a request on one shard. Closing it releases its heap reservation. Not thread-safe. */
public final class ShardAggregator implements AutoCloseable {
    private final AggregationContext context;
    private final AggregatorGroup group;

    public ShardAggregator(Aggregations aggregations, QueryContext shard) throws IOException {
        context = new AggregationContext(shard);
        group = new AggregatorGroup(aggregations, context, true);
    }

    public void collectSegment(SegmentMatches matches) throws IOException {
        group.startSegment(matches.getSegment());
        for (Aggregator aggregator : group.aggregators) {
            aggregator.collectSegment(matches);
        }
    }

    public AggregationResults buildResults() throws IOException {
        return group.buildResults(0);
    }

    @Override
    public void close() {
        context.close();
    }
}
