package io.seqstore.search.aggregation;

import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.QueryDefinition;
import io.seqstore.search.query.SegmentMatches;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.util.IOBooleanSupplier;

/** Computes the aggregations of a request on one shard. Not thread-safe. */
public final class ShardAggregator {
    private final AggregatorGroup group;
    private final QueryContext shard;
    private final AggregationContext context;

    /** The segments from the first one with a document of a deferred bucket. */
    private final List<SegmentMatches> deferredSegments = new ArrayList<>();

    public ShardAggregator(
            Aggregations aggregations,
            QueryDefinition query,
            QueryContext shard,
            int shardIndex,
            int shardNumber,
            Function<long[], List<StoredDocument>> documentLoader)
            throws IOException {
        this.shard = shard;
        context = new AggregationContext(shard, query, shardIndex, shardNumber, documentLoader);
        group = new AggregatorGroup(aggregations, context, true);
    }

    /** Returns whether several aggregators may share the segments of the shard without changing the merged results. */
    public boolean isExactInSlices() throws IOException {
        for (IOBooleanSupplier condition : context.sliceConditions) {
            if (!condition.get()) {
                return false;
            }
        }
        return true;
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
