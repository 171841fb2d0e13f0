package io.seqstore.search.aggregation;

import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.QueryDefinition;
import io.seqstore.search.query.SegmentMatches;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Computes the aggregations of a request on one shard. Not thread-safe. */
public final class ShardAggregator {
    private final AggregatorGroup group;
    private final QueryContext shard;

    /** The segments from the first one with a document of a deferred bucket. */
    private final List<SegmentMatches> deferredSegments = new ArrayList<>();

    public ShardAggregator(
            Aggregations aggregations,
            QueryDefinition query,
            QueryContext shard,
            int shardIndex,
            Function<long[], List<StoredDocument>> documentLoader)
            throws IOException {
        this.shard = shard;
        group = new AggregatorGroup(
                aggregations, new AggregationContext(shard, query, shardIndex, documentLoader), true);
    }

    public void collectSegment(SegmentMatches matches) throws IOException {
        group.collectSegment(matches);
        if (group.hasDeferredBuckets()) {
            shard.reserveBytes(matches.getSegment().reader().maxDoc() / Byte.SIZE);
            deferredSegments.add(matches);
        }
    }

    public AggregationResults buildResults() throws IOException {
        while (!deferredSegments.isEmpty() && group.startNextPass()) {
            for (SegmentMatches matches : deferredSegments) {
                group.collectSegment(matches);
            }
        }
        return group.buildResults(0);
    }
}
