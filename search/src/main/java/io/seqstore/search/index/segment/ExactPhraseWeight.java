package io.seqstore.search.index.segment;

import com.carrotsearch.hppc.IntArrayList;
import io.seqstore.search.index.format.BatchedScorer;
import io.seqstore.search.index.format.PhraseIterator;
import io.seqstore.search.index.format.TermCursor;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.ConstantScoreScorerSupplier;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.ImpactsDISI;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MaxScoreCache;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TermScorer;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.jspecify.annotations.Nullable;

/**
 * Scores a phrase from its cached {@link TextMatches}, with a {@link PhraseIterator}, or with Lucene's matcher where
 * another clause is far more selective. Not thread-safe.
 */
final class ExactPhraseWeight extends TextMatchWeight {
    /** Lucene checks one candidate in about the time that the cursor needs for this many postings. */
    private static final int POSTINGS_PER_CANDIDATE = 16;

    private final PhraseQuery phrase;
    private final IndexSearcher searcher;
    private final float boost;

    private @Nullable Weight luceneWeight;
    private final LongConsumer budget;
    /** Segments are searched one at a time, so only the largest cursor is charged. */
    private long maxCursorBytes;

    ExactPhraseWeight(
            Query query,
            PhraseQuery phrase,
            IndexSearcher searcher,
            ScoreMode scoreMode,
            float boost,
            LongConsumer budget)
            throws IOException {
        super(
                query,
                new TextMatches.Key(List.of(phrase.getTerms()), IntArrayList.from(phrase.getPositions())),
                searcher,
                scoreMode,
                boost);
        this.budget = budget;
        this.phrase = phrase;
        this.searcher = searcher;
        this.boost = boost;
    }

    @Override
    ScorerSupplier createSupplier(LeafReaderContext leaf, TermsEnum[] terms, SimScorer similarity) throws IOException {
        if (leaf.reader() instanceof PhraseSource source) {
            return createSupplier(new TermScorer(
                    source.findPhrase(phrase), similarity, leaf.reader().getNormValues(field)));
        }
        if (!Arrays.stream(terms).allMatch(TermCursor.class::isInstance)) {
            return getLuceneWeight().scorerSupplier(leaf);
        }
        TermCursor[] cursors = Arrays.copyOf(terms, terms.length, TermCursor[].class);
        TermCursor rarest = Collections.min(Arrays.asList(cursors), Comparator.comparingInt(TermCursor::docFreq));
        return new ScorerSupplier() {
            @Override
            public Scorer get(long leadCost) throws IOException {
                if (leadCost < cost() / POSTINGS_PER_CANDIDATE) {
                    return getLuceneWeight().scorerSupplier(leaf).get(leadCost);
                }
                PhraseIterator cursor = createCursor(cursors);
                TextMatches matches = loadMatches(leaf, cursor, cursor::getFrequency);
                return matches == null
                        ? new CursorScorer(
                                cursor, rarest, similarity, leaf.reader().getNormValues(field))
                        : matches.createScorer(similarity);
            }

            // Without scores, frequent matches are copied a word of bits at a time.
            @Override
            public BulkScorer bulkScorer() throws IOException {
                return scoreMode.needsScores()
                        ? super.bulkScorer()
                        : ConstantScoreScorerSupplier.fromIterator(
                                        get(Long.MAX_VALUE).iterator(),
                                        0,
                                        scoreMode,
                                        leaf.reader().maxDoc())
                                .bulkScorer();
            }

            @Override
            public long cost() {
                return rarest.docFreq();
            }
        };
    }

    private ScorerSupplier createSupplier(Scorer scorer) {
        return new ScorerSupplier() {
            @Override
            public Scorer get(long leadCost) {
                return scorer;
            }

            @Override
            public BulkScorer bulkScorer() throws IOException {
                return new DefaultScorerSupplier(scoreMode == ScoreMode.TOP_SCORES ? new BatchedScorer(scorer) : scorer)
                        .bulkScorer();
            }

            @Override
            public long cost() {
                return scorer.iterator().cost();
            }
        };
    }

    @Override
    public Explanation explain(LeafReaderContext leaf, int document) throws IOException {
        return getLuceneWeight().explain(leaf, document);
    }

    private PhraseIterator createCursor(TermCursor[] terms) {
        AtomicLong cursorBytes = new AtomicLong();
        return PhraseIterator.create(terms, phrase.getPositions(), byteCount -> {
            long excessBytes = Math.max(0, cursorBytes.addAndGet(byteCount) - maxCursorBytes);
            maxCursorBytes += excessBytes;
            budget.accept(excessBytes);
        });
    }

    private Weight getLuceneWeight() throws IOException {
        if (luceneWeight == null) {
            luceneWeight = phrase.createWeight(searcher, scoreMode, boost);
        }
        return luceneWeight;
    }

    private final class CursorScorer extends Scorer {
        private final SimScorer scorer;
        private final PhraseIterator cursor;
        private final NumericDocValues norms;
        private final ImpactsDISI competitiveDocuments;

        CursorScorer(PhraseIterator cursor, TermCursor rarest, SimScorer scorer, NumericDocValues norms) {
            this.scorer = scorer;
            this.cursor = cursor;
            this.norms = norms;
            // A phrase is no more frequent in a document than any of its terms.
            competitiveDocuments =
                    new ImpactsDISI(cursor, new MaxScoreCache(rarest.impacts(PostingsEnum.FREQS), scorer));
        }

        @Override
        public int docID() {
            return cursor.docID();
        }

        @Override
        public DocIdSetIterator iterator() {
            return scoreMode == ScoreMode.TOP_SCORES ? competitiveDocuments : cursor;
        }

        @Override
        public float score() throws IOException {
            norms.advanceExact(cursor.docID());
            return scorer.score(cursor.getFrequency(), norms.longValue());
        }

        @Override
        public int advanceShallow(int target) throws IOException {
            return competitiveDocuments.getMaxScoreCache().advanceShallow(target);
        }

        @Override
        public float getMaxScore(int upTo) throws IOException {
            return competitiveDocuments.getMaxScoreCache().getMaxScore(upTo);
        }

        @Override
        public void setMinCompetitiveScore(float minimumScore) {
            competitiveDocuments.setMinCompetitiveScore(minimumScore);
        }
    }
}
