package io.seqstore.search.query;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.FilterWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.NumericDocValuesRangeQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * A conjunction without scores that has a time range. Most segments lie wholly inside or outside of such a range, but Lucene would
 * still intersect the other clauses with it, one document at a time. Not thread-safe.
 */
final class RangeFilterWeight extends FilterWeight {
    private final IndexSearcher searcher;
    private final BooleanQuery conjunction;
    private final BooleanClause range;
    private final Weight rangeWeight;
    private @Nullable Weight otherClausesWeight;

    private RangeFilterWeight(Weight weight, IndexSearcher searcher, BooleanQuery conjunction, BooleanClause range)
            throws IOException {
        super(weight);
        this.searcher = searcher;
        this.conjunction = conjunction;
        this.range = range;
        rangeWeight = range.query().createWeight(searcher, ScoreMode.COMPLETE_NO_SCORES, 1);
    }

    /** Returns a weight without scores for the rewritten {@code query}. */
    static Weight createWeight(IndexSearcher searcher, Query query) throws IOException {
        Weight weight = searcher.createWeight(query, ScoreMode.COMPLETE_NO_SCORES, 1);
        // Without another required clause, the optional ones would become required.
        if (query instanceof ConstantScoreQuery constant
                && constant.getQuery() instanceof BooleanQuery conjunction
                && conjunction.getClauses(BooleanClause.Occur.FILTER).size() > 1) {
            for (BooleanClause clause : conjunction) {
                if (clause.isRequired() && clause.query() instanceof NumericDocValuesRangeQuery) {
                    return new RangeFilterWeight(weight, searcher, conjunction, clause);
                }
            }
        }
        return weight;
    }

    /** Returns the cheapest weight that has the same matches in {@code segment}. */
    Weight selectWeight(LeafReaderContext segment) throws IOException {
        int count = rangeWeight.count(segment);
        if (count != segment.reader().numDocs()) {
            return count == 0 ? rangeWeight : in;
        }
        if (otherClausesWeight == null) {
            BooleanQuery.Builder builder =
                    new BooleanQuery.Builder().setMinimumNumberShouldMatch(conjunction.getMinimumNumberShouldMatch());
            for (BooleanClause clause : conjunction) {
                if (!clause.equals(range)) {
                    builder.add(clause);
                }
            }
            otherClausesWeight = searcher.createWeight(
                    searcher.rewrite(new ConstantScoreQuery(builder.build())), ScoreMode.COMPLETE_NO_SCORES, 1);
        }
        return otherClausesWeight;
    }
}
