package io.seqstore.search.query;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.MappedFields;
import java.util.List;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.Query;

/**
 * The matches of {@code query} in a range of each shard. A search with this query also reports where each view ends.
 *
 * @param ranges by shard index
 */
public record TailQuery(QueryDefinition query, List<Range> ranges) implements QueryDefinition {
    /** Excludes {@code afterSeqNo}, and includes {@code limitSeqNo}. */
    public record Range(long afterSeqNo, long limitSeqNo) {}

    @Override
    public Query toQuery(QueryContext context) {
        return query.toQuery(context);
    }

    public QueryDefinition restrictToShard(int shardIndex) {
        Range range = ranges.get(shardIndex);
        return context -> {
            long lastSeqNo = Math.min(range.limitSeqNo, context.getView().getMaxSeqNo());
            // Even a shard without new operations builds the query, and so reports its errors and field types.
            Query matches = query.toQuery(context);
            return range.afterSeqNo >= lastSeqNo
                    ? Queries.NONE
                    : Queries.combineClauses(
                            List.of(
                                    new SearchField(MappedFields.SEQ_NO)
                                            .newLongRangeQuery(range.afterSeqNo + 1, lastSeqNo),
                                    matches),
                            BooleanClause.Occur.FILTER);
        };
    }
}
