package io.seqstore.search.aggregation;

import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.value.DocumentBatch;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;

/** Computes one aggregation on one shard, for all buckets of its parent at once. Not thread-safe. */
public interface Aggregator {
    void startSegment(LeafReaderContext segment) throws IOException;

    void collectBatch(DocumentBatch batch) throws IOException;

    /** Collects all matches of the started segment, at the top level. */
    default void collectSegment(SegmentMatches matches) throws IOException {
        matches.forEachBatch(this::collectBatch);
    }

    /** Returns whether it has so far withheld documents from a sub-aggregator, at any depth. */
    default boolean hasDeferredBuckets() {
        return false;
    }

    /** Call after each pass, until it returns false. Returns whether it needs the same documents again. */
    default boolean startNextPass() throws IOException {
        return false;
    }

    /** Call at most once per {@code parentBucket}, after the last batch. The bucket may have received no document. */
    AggregationResult buildResult(int parentBucket) throws IOException;
}
