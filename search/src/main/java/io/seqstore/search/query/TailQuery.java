package io.seqstore.search.query;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.FieldCatalog;
import java.util.List;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.Query;

/**
 * The matches of {@code query} that follow a position in each shard. A search with this query also reports where each view ends.
 *
 * @param afterSeqNos by shard index
 */
public record TailQuery(QueryDefinition query, List<Long> afterSeqNos) implements QueryDefinition {
    @Override
    public Query toQuery(QueryContext context) {
        return query.toQuery(context);
    }

    public QueryDefinition restrictToShard(int shardIndex) {
        long afterSeqNo = afterSeqNos.get(shardIndex);
        return context -> {
            long lastSeqNo = context.getView().getMaxSeqNo();
            // Even a shard without new operations builds the query, and so reports its errors and field types.
            Query matches = query.toQuery(context);
            return afterSeqNo >= lastSeqNo
                    ? Queries.NONE
                    : Queries.combineClauses(
                            List.of(
                                    new SearchField(FieldCatalog.SEQ_NO).newLongRangeQuery(afterSeqNo + 1, lastSeqNo),
                                    matches),
                            BooleanClause.Occur.FILTER);
        };
    }
}
