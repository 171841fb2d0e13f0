package io.seqstore.search.index.segment;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.AbstractDocIdSetIterator;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.ConstantScoreScorerSupplier;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Matches a few ranges of a numeric column, a window of documents at a time. Lucene's equivalent tests each document by itself
 * if it has several values or is part of a disjunction. Its weights are not thread-safe.
 */
public final class ColumnRangesQuery extends Query {
    /** Lucene tests one candidate in about the time that a window needs for this many documents. */
    private static final int DOCUMENTS_PER_CANDIDATE = 16;

    private static final int WINDOW_SIZE = 1024;

    private final String field;
    private final long[] lowerBounds;
    private final long[] upperBounds;
    private final Query equivalent;

    /**
     * The bounds are inclusive.
     *
     * @param equivalent is used where another clause is far more selective
     */
    public ColumnRangesQuery(String field, long[] lowerBounds, long[] upperBounds, Query equivalent) {
        this.field = field;
        this.lowerBounds = lowerBounds;
        this.upperBounds = upperBounds;
        this.equivalent = equivalent;
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) throws IOException {
        Weight equivalentWeight = searcher.rewrite(equivalent).createWeight(searcher, scoreMode, boost);
        return new ConstantScoreWeight(this, boost) {
            private final Map<LeafReaderContext, BitSet> emptyWindowsByLeaf = new HashMap<>();

            @Override
            public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
                ScorerSupplier perDocument = equivalentWeight.scorerSupplier(leaf);
                if (perDocument == null || !(leaf.reader() instanceof SegmentLeaf)) {
                    return perDocument;
                }
                int maxDocument = leaf.reader().maxDoc();
                DocIdSetIterator matches = new WindowIterator(
                        DocValues.getSortedNumeric(leaf.reader(), field),
                        maxDocument,
                        emptyWindowsByLeaf.computeIfAbsent(leaf, _ -> new BitSet()));
                return new SelectingSupplier(
                        perDocument,
                        ConstantScoreScorerSupplier.fromIterator(matches, score(), scoreMode, maxDocument));
            }

            @Override
            public int count(LeafReaderContext leaf) throws IOException {
                return equivalentWeight.count(leaf);
            }

            @Override
            public boolean isCacheable(LeafReaderContext leaf) {
                return false;
            }
        };
    }

    @Override
    public void visit(QueryVisitor visitor) {
        equivalent.visit(visitor);
    }

    @Override
    public String toString(String defaultField) {
        return equivalent.toString(defaultField);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ColumnRangesQuery query && equivalent.equals(query.equivalent);
    }

    @Override
    public int hashCode() {
        return classHash() ^ equivalent.hashCode();
    }

    private static final class SelectingSupplier extends ScorerSupplier {
        private final ScorerSupplier perDocument;
        private final ScorerSupplier perWindow;

        SelectingSupplier(ScorerSupplier perDocument, ScorerSupplier perWindow) {
            this.perDocument = perDocument;
            this.perWindow = perWindow;
        }

        @Override
        public Scorer get(long leadCost) throws IOException {
            return (leadCost < cost() / DOCUMENTS_PER_CANDIDATE ? perDocument : perWindow).get(leadCost);
        }

        @Override
        public BulkScorer bulkScorer() throws IOException {
            return perWindow.bulkScorer();
        }

        @Override
        public long cost() {
            return perWindow.cost();
        }
    }

    private final class WindowIterator extends AbstractDocIdSetIterator {
        private final SortedNumericDocValues values;
        private final int maxDocument;
        private final FixedBitSet windowMatches = new FixedBitSet(WINDOW_SIZE);

        /** Shared, because a sort creates an iterator for each range that it visits, and each looks ahead for its next match. */
        private final BitSet emptyWindows;

        private int windowStart;
        private int windowEnd;

        WindowIterator(SortedNumericDocValues values, int maxDocument, BitSet emptyWindows) {
            this.emptyWindows = emptyWindows;
            this.values = values;
            this.maxDocument = maxDocument;
        }

        @Override
        public int nextDoc() throws IOException {
            return advance(doc + 1);
        }

        @Override
        public int advance(int target) throws IOException {
            for (int next = target; next < maxDocument; next = windowEnd) {
                if (next >= windowEnd) {
                    loadWindow(emptyWindows.nextClearBit(next / WINDOW_SIZE));
                }
                int bit = windowMatches.nextSetBit(Math.max(0, next - windowStart));
                if (bit != NO_MORE_DOCS) {
                    doc = windowStart + bit;
                    return doc;
                }
            }
            doc = NO_MORE_DOCS;
            return doc;
        }

        @Override
        public void intoBitSet(int upTo, FixedBitSet bitSet, int offset) throws IOException {
            if (doc < upTo) {
                matchRanges(doc, Math.min(upTo, maxDocument), bitSet, offset);
                advance(upTo);
            }
        }

        private void loadWindow(int window) throws IOException {
            windowStart = Math.min(maxDocument, window * WINDOW_SIZE);
            windowEnd = Math.min(maxDocument, windowStart + WINDOW_SIZE);
            windowMatches.clear();
            matchRanges(windowStart, windowEnd, windowMatches, windowStart);
            emptyWindows.set(window, windowMatches.scanIsEmpty());
        }

        /** A {@link ColumnCursor} can match the same documents again. */
        private void matchRanges(int start, int end, FixedBitSet matches, int offset) throws IOException {
            for (int index = 0; index < lowerBounds.length; index++) {
                values.rangeIntoBitSet(start, end, lowerBounds[index], upperBounds[index], matches, offset);
            }
        }

        @Override
        public long cost() {
            return maxDocument;
        }
    }
}
