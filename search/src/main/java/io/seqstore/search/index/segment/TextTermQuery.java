package io.seqstore.search.index.segment;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.search.index.format.BatchedScorer;
import io.seqstore.search.index.format.TemplateTermScorer;
import io.seqstore.search.index.format.TermCursor;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.FilterWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TermScorer;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.similarities.Similarity.SimScorer;

/** A term of a text field. It finds the top scores from cached {@link TextMatches}, or with a {@link TemplateTermScorer}. */
public final class TextTermQuery extends TermQuery {
    /** Reading all documents of a more frequent term would cost as much as many searches that skip most of them. */
    private static final int MAX_CACHED_DOCUMENT_COUNT = 16_384;

    public TextTermQuery(Term term) {
        super(term);
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) throws IOException {
        if (scoreMode == ScoreMode.TOP_SCORES) {
            return new TopScoresWeight(searcher, boost);
        }
        return new FilterWeight(super.createWeight(searcher, scoreMode, boost)) {
            // A count precedes the other clauses, which may exclude the segment.
            @Override
            public int count(LeafReaderContext leaf) throws IOException {
                return HashedText.mayReadSources(leaf.reader(), getTerm()) ? -1 : in.count(leaf);
            }
        };
    }

    private final class TopScoresWeight extends TextMatchWeight {
        private final IndexSearcher searcher;
        private final float boost;

        TopScoresWeight(IndexSearcher searcher, float boost) throws IOException {
            super(
                    TextTermQuery.this,
                    new TextMatches.Key(List.of(getTerm()), IntArrayList.from(0)),
                    searcher,
                    ScoreMode.TOP_SCORES,
                    boost);
            this.searcher = searcher;
            this.boost = boost;
        }

        @Override
        ScorerSupplier createSupplier(LeafReaderContext leaf, TermsEnum[] terms, SimScorer similarity)
                throws IOException {
            TermsEnum term = terms[0];
            int documentCount = term.docFreq();
            return new ScorerSupplier() {
                private boolean topLevel;

                @Override
                public Scorer get(long leadCost) throws IOException {
                    return createScorer(UnaryOperator.identity());
                }

                @Override
                public BulkScorer bulkScorer() throws IOException {
                    return new DefaultScorerSupplier(createScorer(BatchedScorer::new)).bulkScorer();
                }

                // The wrapper receives the scorer of postings.
                private Scorer createScorer(UnaryOperator<Scorer> wrapper) throws IOException {
                    if (documentCount <= MAX_CACHED_DOCUMENT_COUNT && term instanceof TermCursor) {
                        PostingsEnum postings = term.postings(null, PostingsEnum.FREQS);
                        TextMatches matches = loadMatches(leaf, postings, postings::freq);
                        if (matches != null) {
                            return matches.createScorer(similarity);
                        }
                    }
                    NumericDocValues norms = leaf.reader().getNormValues(field);
                    if (!(term instanceof TermCursor cursor)) {
                        return wrapper.apply(
                                new TermScorer(term.postings(null, PostingsEnum.FREQS), similarity, norms));
                    }
                    Function<ImpactsEnum, Scorer> scorerFactory =
                            postings -> wrapper.apply(new TermScorer(postings, similarity, norms, topLevel));
                    return cursor.hasTemplates()
                            ? new TemplateTermScorer(cursor, similarity, scorerFactory)
                            : scorerFactory.apply(term.impacts(PostingsEnum.FREQS));
                }

                @Override
                public long cost() {
                    return documentCount;
                }

                @Override
                public void setTopLevelScoringClause() {
                    topLevel = true;
                }
            };
        }

        @Override
        public Explanation explain(LeafReaderContext leaf, int document) throws IOException {
            return new TermQuery(getTerm())
                    .createWeight(searcher, ScoreMode.COMPLETE, boost)
                    .explain(leaf, document);
        }
    }
}
