package io.seqstore.search.aggregation;

import java.io.IOException;

/** A parsed aggregation. Immutable; every node parses its own from the request. */
public interface Aggregation {
    /** @param topLevel whether every collected document belongs to parent bucket 0 */
    Aggregator createAggregator(AggregationContext context, boolean topLevel) throws IOException;

    /** Returns the result over no documents. */
    AggregationResult createResult();

    /** Returns the approximate heap use of one result, without its buckets. */
    default long estimateResultBytes() {
        return 128;
    }
}
