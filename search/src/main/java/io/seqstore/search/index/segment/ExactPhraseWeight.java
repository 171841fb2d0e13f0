package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.PhraseCursor;
import io.seqstore.search.index.format.TermCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.TermStates;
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
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Scores a phrase from its cached {@link PhraseMatches}, with a {@link PhraseCursor}, or with Lucene's matcher where
 * another clause is far more selective. Not thread-safe.
 */
final class ExactPhraseWeight extends Weight {
    /** Lucene checks one candidate in about the time that the cursor needs for this many postings. */
    private static final int POSTINGS_PER_CANDIDATE = 16;

    /** Matching a phrase whose rarest term has fewer documents costs about as much as caching it. */
    private static final int MIN_CACHED_COST = 32;

    private final PhraseQuery phrase;
    private final PhraseMatches.Key cacheKey;
    private final IndexSearcher searcher;
    private final float boost;
    private final ScoreMode scoreMode;
    private final List<TermStates> termStates = new ArrayList<>();

    /** Null if a term is in no segment. */
    private final @Nullable SimScorer similarity;

    /** A sort creates several scorers of one segment, which are not repetitions of the search. */
    private final BitSet requestedLeaves = new BitSet();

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
        super(query);
        this.budget = budget;
        this.phrase = phrase;
        this.cacheKey = new PhraseMatches.Key(phrase);
        this.searcher = searcher;
        this.boost = boost;
        this.scoreMode = scoreMode;
        List<TermStatistics> statistics = new ArrayList<>();
        for (Term term : phrase.getTerms()) {
            TermStates states = TermStates.build(searcher, term, true);
            termStates.add(states);
            if (states.docFreq() > 0) {
                statistics.add(searcher.termStatistics(term, states.docFreq(), states.totalTermFreq()));
            }
        }
        similarity = statistics.size() < termStates.size()
                ? null
                : searcher.getSimilarity()
                        .scorer(
                                boost,
                                searcher.collectionStatistics(phrase.getField()),
                                statistics.toArray(TermStatistics[]::new));
    }

    @Override
    public int count(LeafReaderContext leaf) {
        PhraseMatches matches = leaf.reader().hasDeletions() ? null : findCachedMatches(leaf);
        return matches == null ? -1 : matches.getCount();
    }

    @Override
    public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
        PhraseMatches cachedMatches = findCachedMatches(leaf);
        if (cachedMatches != null) {
            return new DefaultScorerSupplier(cachedMatches.createScorer(Objects.requireNonNull(similarity)));
        }
        TermCursor[] terms = new TermCursor[termStates.size()];
        for (int index = 0; index < terms.length; index++) {
            IOSupplier<TermState> state = termStates.get(index).get(leaf);
            if (state == null) {
                return null;
            }
            terms[index] = (TermCursor) leaf.reader().terms(phrase.getField()).iterator();
            terms[index].seekExact(phrase.getTerms()[index].bytes(), state.get());
        }
        TermCursor rarest = Collections.min(Arrays.asList(terms), Comparator.comparingInt(TermCursor::docFreq));
        return new ScorerSupplier() {
            @Override
            public Scorer get(long leadCost) throws IOException {
                if (leadCost < cost() / POSTINGS_PER_CANDIDATE) {
                    return getLuceneWeight().scorerSupplier(leaf).get(leadCost);
                }
                PhraseCursor cursor = createCursor(terms);
                NumericDocValues norms = leaf.reader().getNormValues(phrase.getField());
                PhraseMatches matches = loadMatches(leaf, cursor, norms);
                return matches == null
                        ? new CursorScorer(cursor, rarest, norms)
                        : matches.createScorer(Objects.requireNonNull(similarity));
            }

            @Override
            public long cost() {
                return rarest.docFreq();
            }
        };
    }

    @Override
    public Explanation explain(LeafReaderContext leaf, int document) throws IOException {
        return getLuceneWeight().explain(leaf, document);
    }

    @Override
    public boolean isCacheable(LeafReaderContext leaf) {
        return false;
    }

    private PhraseCursor createCursor(TermCursor[] terms) {
        AtomicLong cursorBytes = new AtomicLong();
        return new PhraseCursor(terms, phrase.getPositions(), byteCount -> {
            long excessBytes = Math.max(0, cursorBytes.addAndGet(byteCount) - maxCursorBytes);
            maxCursorBytes += excessBytes;
            budget.accept(excessBytes);
        });
    }

    private @Nullable PhraseMatches findCachedMatches(LeafReaderContext leaf) {
        return SegmentCache.findValue((SegmentLeaf) leaf.reader(), cacheKey);
    }

    /** Returns null, and leaves {@code cursor} and {@code norms} unused, if the matches are not to be cached. */
    private @Nullable PhraseMatches loadMatches(LeafReaderContext leaf, PhraseCursor cursor, NumericDocValues norms)
            throws IOException {
        if (cursor.cost() < MIN_CACHED_COST
                || cursor.cost() * PhraseMatches.BYTES_PER_MATCH > SegmentCache.MAX_VALUE_BYTES
                || requestedLeaves.get(leaf.ord)) {
            return null;
        }
        requestedLeaves.set(leaf.ord);
        return SegmentCache.loadIfRepeated(
                (SegmentLeaf) leaf.reader(), cacheKey, () -> new PhraseMatches(cursor, norms));
    }

    private Weight getLuceneWeight() throws IOException {
        if (luceneWeight == null) {
            luceneWeight = phrase.createWeight(searcher, scoreMode, boost);
        }
        return luceneWeight;
    }

    private final class CursorScorer extends Scorer {
        private final SimScorer scorer = Objects.requireNonNull(similarity);
        private final PhraseCursor cursor;
        private final NumericDocValues norms;
        private final ImpactsDISI competitiveDocuments;

        CursorScorer(PhraseCursor cursor, TermCursor rarest, NumericDocValues norms) {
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
