package io.seqstore.search.query;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.value.DocumentBatch;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** {@code terminate_after}: restricts a query to its first matches in one shard. */
public final class MatchLimit {
    private int remainingCount;
    private int firstExcessDocument = -1;

    private MatchLimit(int maxMatchCount) {
        remainingCount = maxMatchCount;
    }

    /** Returns null if {@code query} has at most {@code maxMatchCount} matches. */
    public static @Nullable QueryDefinition limitQuery(QueryDefinition query, int maxMatchCount, QueryContext context)
            throws IOException {
        Weight weight = context.createWeight(query, ScoreMode.COMPLETE_NO_SCORES);
        MatchLimit limit = new MatchLimit(maxMatchCount);
        for (LeafReaderContext segment : context.getSearcher().getLeafContexts()) {
            new SegmentMatches(context, segment, weight).forEachBatch(limit::countBatch);
            if (limit.firstExcessDocument >= 0) {
                NumericDocValues seqNos = context.getView().getSeqNos(segment.reader());
                seqNos.advanceExact(limit.firstExcessDocument);
                // Documents are in sequence order.
                Query earlier = new SearchField(MappedFields.SEQ_NO).newLongRangeQuery(0, seqNos.longValue() - 1);
                return shard -> new BooleanQuery.Builder()
                        .add(query.toQuery(shard), BooleanClause.Occur.MUST)
                        .add(earlier, BooleanClause.Occur.FILTER)
                        .build();
            }
        }
        return null;
    }

    private void countBatch(DocumentBatch batch) {
        if (firstExcessDocument < 0 && batch.count > remainingCount) {
            firstExcessDocument = batch.documents[remainingCount];
        }
        remainingCount -= batch.count;
    }
}
