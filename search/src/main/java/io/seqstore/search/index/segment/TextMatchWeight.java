package io.seqstore.search.index.segment;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Scores a term or phrase. A segment whose {@link TextMatches} are cached is not read at all, not even for the shard's
 * statistics. Not thread-safe.
 */
abstract class TextMatchWeight extends Weight {
    // The indices in an array of statistics. The document and occurrence counts of each term follow.
    private static final int DOCUMENT_COUNT = 0;
    private static final int OCCURRENCE_COUNT = 1;
    private static final int POSTING_COUNT = 2;
    private static final int FIRST_TERM = 3;

    private static final SimScorer NO_SCORES = new SimScorer() {
        @Override
        public float score(float frequency, long norm) {
            return 0;
        }
    };

    /** What a leaf without cached matches has. {@code states} is null unless it has all terms. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Lookup(long[] statistics, TermState @Nullable [] states) {}

    final String field;
    final ScoreMode scoreMode;
    private final TextMatches.Key key;
    private final @Nullable TextMatches[] matchesByLeaf;
    private final @Nullable Lookup[] lookupsByLeaf;
    private final long[] shardStatistics;

    /** Whether any segment has cached matches. A new segment then needs no second request. */
    private final boolean isRepeated;

    /** Null if a term is in no leaf. */
    private final @Nullable SimScorer similarity;

    /** A sort creates several scorers of one segment, which are not repetitions of the search. */
    private final BitSet requestedLeaves = new BitSet();

    /** Without scores, a leaf is not read until it is searched. */
    TextMatchWeight(Query query, TextMatches.Key key, IndexSearcher searcher, ScoreMode scoreMode, float boost)
            throws IOException {
        super(query);
        this.scoreMode = scoreMode;
        this.key = key;
        this.field = key.terms().getFirst().field();
        List<LeafReaderContext> leaves = searcher.getLeafContexts();
        matchesByLeaf = new TextMatches[leaves.size()];
        lookupsByLeaf = new Lookup[leaves.size()];
        shardStatistics = new long[FIRST_TERM + 2 * key.terms().size()];
        for (LeafReaderContext leaf : leaves) {
            TextMatches cached =
                    leaf.reader() instanceof SegmentLeaf segment ? SegmentCache.findValue(segment, key) : null;
            matchesByLeaf[leaf.ord] = cached;
            if (!scoreMode.needsScores()) {
                continue;
            }
            long[] statistics = cached == null ? getLookup(leaf).statistics : cached.statistics;
            for (int index = 0; index < statistics.length; index++) {
                shardStatistics[index] += statistics[index];
            }
        }
        isRepeated = Arrays.stream(matchesByLeaf).anyMatch(Objects::nonNull);
        similarity = scoreMode.needsScores() ? createSimilarity(searcher, boost) : NO_SCORES;
    }

    private Lookup getLookup(LeafReaderContext leaf) throws IOException {
        Lookup lookup = lookupsByLeaf[leaf.ord];
        if (lookup == null) {
            lookup = lookUpTerms(leaf.reader());
            lookupsByLeaf[leaf.ord] = lookup;
        }
        return lookup;
    }

    /** Returns whether the leaf's lookup is still to be made, and may read sources. */
    private boolean isDeferred(LeafReaderContext leaf) {
        return lookupsByLeaf[leaf.ord] == null
                && matchesByLeaf[leaf.ord] == null
                && key.terms().stream().anyMatch(term -> HashedText.mayReadSources(leaf.reader(), term));
    }

    private Lookup lookUpTerms(LeafReader leaf) throws IOException {
        long[] statistics = new long[shardStatistics.length];
        Terms terms = leaf.terms(field);
        if (terms == null) {
            return new Lookup(statistics, null);
        }
        statistics[DOCUMENT_COUNT] = terms.getDocCount();
        statistics[OCCURRENCE_COUNT] = terms.getSumTotalTermFreq();
        statistics[POSTING_COUNT] = terms.getSumDocFreq();
        TermsEnum cursor = terms.iterator();
        TermState[] states = new TermState[key.terms().size()];
        boolean hasAllTerms = true;
        for (int index = 0; index < states.length; index++) {
            if (cursor.seekExact(key.terms().get(index).bytes())) {
                states[index] = cursor.termState();
                statistics[FIRST_TERM + 2 * index] = cursor.docFreq();
                statistics[FIRST_TERM + 2 * index + 1] = cursor.totalTermFreq();
            } else {
                hasAllTerms = false;
            }
        }
        return new Lookup(statistics, hasAllTerms ? states : null);
    }

    private TermsEnum[] openTerms(LeafReader leaf, TermState[] states) throws IOException {
        Terms terms = leaf.terms(field);
        TermsEnum[] cursors = new TermsEnum[states.length];
        for (int index = 0; index < states.length; index++) {
            cursors[index] = terms.iterator();
            cursors[index].seekExact(key.terms().get(index).bytes(), states[index]);
            if (cursors[index] instanceof HashedTextTermsEnum hashed) {
                cursors[index] = hashed.simplifyCursor();
            }
        }
        return cursors;
    }

    private @Nullable SimScorer createSimilarity(IndexSearcher searcher, float boost) throws IOException {
        TermStatistics[] terms = new TermStatistics[key.terms().size()];
        for (int index = 0; index < terms.length; index++) {
            long documentCount = shardStatistics[FIRST_TERM + 2 * index];
            if (documentCount == 0) {
                return null;
            }
            terms[index] = searcher.termStatistics(
                    key.terms().get(index),
                    Math.toIntExact(documentCount),
                    shardStatistics[FIRST_TERM + 2 * index + 1]);
        }
        CollectionStatistics collection = new CollectionStatistics(
                field,
                searcher.getIndexReader().maxDoc(),
                shardStatistics[DOCUMENT_COUNT],
                shardStatistics[OCCURRENCE_COUNT],
                shardStatistics[POSTING_COUNT]);
        return searcher.getSimilarity().scorer(boost, collection, terms);
    }

    /** Each of {@code terms} is on its term. */
    abstract ScorerSupplier createSupplier(LeafReaderContext leaf, TermsEnum[] terms, SimScorer similarity)
            throws IOException;

    @Override
    public final @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
        return isDeferred(leaf) ? new DeferredSupplier(() -> findSupplier(leaf), scoreMode) : findSupplier(leaf);
    }

    private @Nullable ScorerSupplier findSupplier(LeafReaderContext leaf) throws IOException {
        TextMatches cached = matchesByLeaf[leaf.ord];
        TermState[] states = cached == null ? getLookup(leaf).states : null;
        if (cached == null && states == null) {
            var _ = loadMatches(leaf, DocIdSetIterator.empty(), () -> 0);
        }
        if (similarity == null || (cached != null && cached.getCount() == 0)) {
            return null;
        }
        if (cached != null) {
            return new DefaultScorerSupplier(cached.createScorer(similarity));
        }
        return states == null ? null : createSupplier(leaf, openTerms(leaf.reader(), states), similarity);
    }

    /** Returns null, and leaves {@code cursor} unused, unless an earlier search has requested the same matches. */
    final @Nullable TextMatches loadMatches(
            LeafReaderContext leaf, DocIdSetIterator cursor, IOSupplier<Integer> frequency) throws IOException {
        if (!(leaf.reader() instanceof SegmentLeaf segment)
                || cursor.cost() * TextMatches.BYTES_PER_MATCH > SegmentCache.MAX_VALUE_BYTES
                || requestedLeaves.get(leaf.ord)) {
            return null;
        }
        requestedLeaves.set(leaf.ord);
        IOSupplier<TextMatches> loader =
                () -> new TextMatches(getLookup(leaf).statistics, cursor, frequency, segment.getNormValues(field));
        matchesByLeaf[leaf.ord] = isRepeated
                ? SegmentCache.loadValue(segment, key, loader)
                : SegmentCache.loadIfRepeated(segment, key, loader);
        return matchesByLeaf[leaf.ord];
    }

    @Override
    public final int count(LeafReaderContext leaf) throws IOException {
        TextMatches cached = matchesByLeaf[leaf.ord];
        if (cached != null) {
            return cached.getCount() > 0 && leaf.reader().hasDeletions() ? -1 : cached.getCount();
        }
        if (isDeferred(leaf)) {
            return -1;
        }
        Lookup lookup = getLookup(leaf);
        return lookup.states != null
                        && lookup.states.length == 1
                        && !leaf.reader().hasDeletions()
                ? (int) lookup.statistics[FIRST_TERM]
                : -1;
    }

    @Override
    public final boolean isCacheable(LeafReaderContext leaf) {
        return false;
    }
}
