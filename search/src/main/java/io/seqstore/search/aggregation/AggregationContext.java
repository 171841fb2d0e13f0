package io.seqstore.search.aggregation;

import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.QueryDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.util.IOBooleanSupplier;

/** The shard that aggregators read. */
public final class AggregationContext {

    final QueryDefinition query;
    final int shardIndex;
    final int shardNumber;
    final Function<long[], List<StoredDocument>> documentLoader;
    private final QueryContext shard;

    /** If all hold, slices of the shard together have the same results as the whole shard. */
    final List<IOBooleanSupplier> sliceConditions = new ArrayList<>();

    AggregationContext(
            QueryContext shard,
            QueryDefinition query,
            int shardIndex,
            int shardNumber,
            Function<long[], List<StoredDocument>> documentLoader) {
        this.shardIndex = shardIndex;
        this.shardNumber = shardNumber;
        this.documentLoader = documentLoader;
        this.shard = shard;
        this.query = query;
    }

    public Function<long[], List<StoredDocument>> getDocumentLoader() {
        return documentLoader;
    }

    public QueryContext getShard() {
        return shard;
    }

    void reserveBytes(long byteCount) {
        shard.reserveBytes(byteCount);
    }

    /** Reserves the growth of arrays that hold {@code bytesPerElement} together, and returns their new length. */
    int reserveGrowth(int length, int minimumLength, int bytesPerElement) {
        int newLength = Math.max(minimumLength, length + (length >> 1));
        reserveBytes((long) (newLength - length) * bytesPerElement);
        return newLength;
    }
}
