package io.seqstore.search.index.segment;

import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.BitSet;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.AutomatonQuery;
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
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.RamUsageEstimator;
import org.apache.lucene.util.RoaringDocIdSet;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Transition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the matches of a repeated prefix, wildcard, regexp or fuzzy query in the {@link SegmentCache}, which saves the
 * scan of the term dictionary. Its weights are not thread-safe.
 */
public final class CachedPatternQuery extends Query {
    /** Has a digest, because the automaton can be larger than the matches of a segment. */
    private record Key(String field, BytesRef automatonDigest) implements SegmentCache.Key<RoaringDocIdSet> {
        @Override
        public Class<RoaringDocIdSet> getValueClass() {
            return RoaringDocIdSet.class;
        }

        @Override
        public long ramBytesUsed() {
            return 128 + RamUsageEstimator.sizeOf(field);
        }
    }

    private final Key key;
    private final Query equivalent;

    /** {@code equivalent} computes the matches of {@code pattern}, with a constant score. */
    public CachedPatternQuery(AutomatonQuery pattern, Query equivalent) {
        this.key = new Key(pattern.getField(), computeDigest(pattern.getAutomaton()));
        this.equivalent = equivalent;
    }

    public static BytesRef computeDigest(Automaton automaton) {
        WireWriter encoded = new WireWriter();
        Transition transition = new Transition();
        for (int state = 0; state < automaton.getNumStates(); state++) {
            int transitionCount = automaton.initTransition(state, transition);
            encoded.writeBoolean(automaton.isAccept(state)).writeVarInt(transitionCount);
            for (int index = 0; index < transitionCount; index++) {
                automaton.getNextTransition(transition);
                encoded.writeVarInt(transition.dest).writeVarInt(transition.min).writeVarInt(transition.max);
            }
        }
        try {
            return new BytesRef(MessageDigest.getInstance("SHA-256").digest(encoded.toByteArray()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) throws IOException {
        return new PatternWeight(
                searcher.rewrite(equivalent).createWeight(searcher, scoreMode, boost), scoreMode, boost);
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
        return other instanceof CachedPatternQuery query && key.equals(query.key);
    }

    @Override
    public int hashCode() {
        return classHash() ^ key.hashCode();
    }

    private final class PatternWeight extends ConstantScoreWeight {
        private final Weight equivalentWeight;
        private final ScoreMode scoreMode;

        /** Further scorers of one segment are not repetitions of the search. */
        private final BitSet requestedLeaves = new BitSet();

        PatternWeight(Weight equivalentWeight, ScoreMode scoreMode, float boost) {
            super(CachedPatternQuery.this, boost);
            this.equivalentWeight = equivalentWeight;
            this.scoreMode = scoreMode;
        }

        @Override
        public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
            if (!(leaf.reader() instanceof SegmentLeaf segment)
                    || segment.terms(key.field) == null
                    || segment.maxDoc() / Byte.SIZE > SegmentCache.MAX_VALUE_BYTES) {
                return equivalentWeight.scorerSupplier(leaf);
            }
            RoaringDocIdSet cached = SegmentCache.findValue(segment, key);
            if (cached != null) {
                return cached.cardinality() == 0 ? null : createSupplier(leaf, cached);
            }
            ScorerSupplier uncached = equivalentWeight.scorerSupplier(leaf);
            if (uncached == null) {
                var _ = loadMatches(leaf, DocIdSetIterator::empty);
                return null;
            }
            // Loading waits for a scorer, since another clause, such as the time range, may exclude the segment.
            return new ScorerSupplier() {
                @Override
                public Scorer get(long leadCost) throws IOException {
                    return selectSupplier().get(leadCost);
                }

                @Override
                public BulkScorer bulkScorer() throws IOException {
                    return selectSupplier().bulkScorer();
                }

                @Override
                public long cost() {
                    return uncached.cost();
                }

                private ScorerSupplier selectSupplier() throws IOException {
                    RoaringDocIdSet matches =
                            loadMatches(leaf, () -> uncached.get(Long.MAX_VALUE).iterator());
                    return matches == null ? uncached : createSupplier(leaf, matches);
                }
            };
        }

        @Override
        public boolean isCacheable(LeafReaderContext leaf) {
            return false;
        }

        /** Returns null, without calling {@code matches}, unless an earlier search had the same pattern. */
        private @Nullable RoaringDocIdSet loadMatches(LeafReaderContext leaf, IOSupplier<DocIdSetIterator> matches)
                throws IOException {
            if (requestedLeaves.get(leaf.ord)) {
                return null;
            }
            requestedLeaves.set(leaf.ord);
            return SegmentCache.loadIfRepeated(
                    (SegmentLeaf) leaf.reader(),
                    key,
                    () -> new RoaringDocIdSet.Builder(leaf.reader().maxDoc())
                            .add(matches.get())
                            .build());
        }

        private ScorerSupplier createSupplier(LeafReaderContext leaf, RoaringDocIdSet matches) throws IOException {
            return ConstantScoreScorerSupplier.fromIterator(
                    matches.cardinality() == 0 ? DocIdSetIterator.empty() : matches.iterator(),
                    score(),
                    scoreMode,
                    leaf.reader().maxDoc());
        }
    }
}
