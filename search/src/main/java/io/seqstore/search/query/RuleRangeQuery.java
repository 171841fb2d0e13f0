package io.seqstore.search.query;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.RuleRange;
import java.util.Map;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;

/**
 * A search's query as it was built under the dynamic rules of one {@link RuleRange}. It holds the finished weight, so the
 * clauses of different ranges do not add up.
 */
public final class RuleRangeQuery extends Query {
    private final Weight weight;

    private RuleRangeQuery(Weight weight) {
        this.weight = weight;
    }

    /** Matches and scores each document by the weight of the range in which it was written. */
    static Query combineWeights(Map<RuleRange, Weight> weights) {
        BooleanQuery.Builder union = new BooleanQuery.Builder();
        weights.forEach((range, weight) -> union.add(
                new BooleanQuery.Builder()
                        .add(new RuleRangeQuery(weight), BooleanClause.Occur.MUST)
                        .add(matchVersions(range.firstVersion(), range.lastVersion()), BooleanClause.Occur.FILTER)
                        .build(),
                BooleanClause.Occur.SHOULD));
        return union.build();
    }

    /** Matches the documents that were written under the mapping versions {@code first} to {@code last}. */
    public static Query matchVersions(int first, int last) {
        SearchField versions = new SearchField(MappedFields.MAPPING_VERSION);
        return first > last
                ? Queries.NONE
                : first == 0
                        ? new ConstantScoreQuery(Queries.negate(versions.newLongRangeQuery(last + 1L, Long.MAX_VALUE)))
                        : versions.newLongRangeQuery(first, last);
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
        return weight;
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return weight.getQuery().toString(defaultField);
    }

    @Override
    public boolean equals(Object other) {
        return this == other;
    }

    @Override
    public int hashCode() {
        return System.identityHashCode(this);
    }
}
