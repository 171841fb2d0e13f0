package io.seqstore.search.aggregation;

import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.QueryDefinition;
import io.seqstore.search.query.SegmentMatches;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** Computes the aggregations of a request on one shard. Not thread-safe. */
public final class ShardAggregator {
    private final AggregatorGroup group;

    public ShardAggregator(
            Aggregations aggregations,
            QueryDefinition query,
            QueryContext shard,
            int shardIndex,
            Function<long[], List<StoredDocument>> documentLoader)
            throws IOException {
        group = new AggregatorGroup(
                aggregations, new AggregationContext(shard, query, shardIndex, documentLoader), true);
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
}
