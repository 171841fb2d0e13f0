package io.seqstore.search.aggregation;

import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.value.DocumentBatch;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;

/**
 * Lists the first keys of a nested {@code terms} aggregation with {@code min_doc_count} 0, once for the whole search. A
 * shard lists keys without documents only in the parent buckets that it has, so the coordinator adds those of the others.
 *
 * @param keyListing selects the keys in the order of empty buckets
 */
record KeyListAggregation(TermsAggregation owner, TermsAggregation keyListing) implements Aggregation {
    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) throws IOException {
        Aggregator terms = keyListing.createAggregator(context, topLevel);
        return new Aggregator() {
            @Override
            public void startSegment(LeafReaderContext segment) {}

            @Override
            public void collectBatch(DocumentBatch batch) {}

            @Override
            public void collectSegment(SegmentMatches matches) {}

            @Override
            public AggregationResult buildResult(int parentBucket) throws IOException {
                return terms.buildResult(parentBucket);
            }
        };
    }

    @Override
    public AggregationResult createResult() {
        return keyListing.createResult();
    }
}
