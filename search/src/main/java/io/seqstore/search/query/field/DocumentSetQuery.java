package io.seqstore.search.query.field;

import io.seqstore.search.query.QueryContext;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Matches documents of one view, which are all added before the query runs. Not thread-safe. */
final class DocumentSetQuery extends Query {
    private final QueryContext context;
    private final Map<Integer, FixedBitSet> documentsBySegment = new HashMap<>();

    DocumentSetQuery(QueryContext context) {
        this.context = context;
    }

    boolean isEmpty() {
        return documentsBySegment.isEmpty();
    }

    /** Returns the modifiable set of the matches in {@code segment}. */
    FixedBitSet getDocuments(LeafReaderContext segment) {
        return documentsBySegment.computeIfAbsent(segment.ord, _ -> {
            context.reserveBytes(segment.reader().maxDoc() / Byte.SIZE);
            return new FixedBitSet(segment.reader().maxDoc());
        });
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
        return new ConstantScoreWeight(this, boost) {
            @Override
            public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) {
                FixedBitSet documents = documentsBySegment.get(segment.ord);
                return documents == null
                        ? null
                        : new DefaultScorerSupplier(new ConstantScoreScorer(
                                score(), scoreMode, new BitSetIterator(documents, documents.cardinality())));
            }

            @Override
            public boolean isCacheable(LeafReaderContext segment) {
                return false;
            }
        };
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String defaultField) {
        return "document set";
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
