package io.seqstore.search.query.field;

import io.seqstore.search.query.QueryContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The union of the matches of any number of queries, in one bit set and score array per segment. Not thread-safe. */
final class AccumulatedMatches {
    /** @param scores empty if the search needs none */
    private record SegmentScores(FixedBitSet documents, float[] scores) {}

    private final QueryContext context;
    private final boolean needsScores;
    private final float tieBreaker;
    private final Map<Integer, SegmentScores> matchesBySegment = new HashMap<>();
    private float maxScore;
    private long allocatedBytes;

    AccumulatedMatches(QueryContext context, boolean needsScores, float tieBreaker) {
        this.context = context;
        this.needsScores = needsScores;
        this.tieBreaker = tieBreaker;
    }

    /** Combines the scores as a {@code dis_max} of the earlier matches and {@code query} does. */
    void addMatches(Query query) {
        IndexSearcher searcher = context.getSearcher();
        try {
            Weight weight = searcher.createWeight(
                    searcher.rewrite(query), needsScores ? ScoreMode.COMPLETE : ScoreMode.COMPLETE_NO_SCORES, 1);
            for (LeafReaderContext segment : searcher.getLeafContexts()) {
                Scorer scorer = weight.scorer(segment);
                if (scorer != null) {
                    addMatches(segment, scorer);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void addMatches(LeafReaderContext segment, Scorer scorer) throws IOException {
        context.getTask().checkActive();
        DocIdSetIterator iterator = scorer.iterator();
        if (iterator.nextDoc() == DocIdSetIterator.NO_MORE_DOCS) {
            return;
        }
        SegmentScores matches = matchesBySegment.computeIfAbsent(
                segment.ord, _ -> allocateScores(segment.reader().maxDoc()));
        for (int document = iterator.docID();
                document != DocIdSetIterator.NO_MORE_DOCS;
                document = iterator.nextDoc()) {
            matches.documents.set(document);
            if (needsScores) {
                float previous = matches.scores[document];
                float score = scorer.score();
                matches.scores[document] = Math.max(previous, score) + tieBreaker * Math.min(previous, score);
                maxScore = Math.max(maxScore, matches.scores[document]);
            }
        }
    }

    private SegmentScores allocateScores(int documentCount) {
        int scoreCount = needsScores ? documentCount : 0;
        long byteCount = documentCount / Byte.SIZE + (long) Float.BYTES * scoreCount;
        context.reserveBytes(byteCount);
        allocatedBytes += byteCount;
        return new SegmentScores(new FixedBitSet(documentCount), new float[scoreCount]);
    }

    /** Call after {@link QueryContext#runTemporaryQueries}, which ends the reservations of {@link #addMatches(Query)}. */
    void reserveAllocatedBytes() {
        context.reserveBytes(allocatedBytes);
        allocatedBytes = 0;
    }

    Weight createWeight(Query parent, float boost) {
        return new ConstantScoreWeight(parent, boost) {
            @Override
            public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) {
                SegmentScores matches = matchesBySegment.get(segment.ord);
                return matches == null ? null : new DefaultScorerSupplier(createScorer(matches, boost));
            }

            @Override
            public boolean isCacheable(LeafReaderContext segment) {
                return false;
            }
        };
    }

    private Scorer createScorer(SegmentScores matches, float boost) {
        DocIdSetIterator iterator = new BitSetIterator(matches.documents, matches.documents.cardinality());
        return new Scorer() {
            @Override
            public int docID() {
                return iterator.docID();
            }

            @Override
            public DocIdSetIterator iterator() {
                return iterator;
            }

            @Override
            public float getMaxScore(int lastDocument) {
                return boost * maxScore;
            }

            @Override
            public float score() {
                return needsScores ? boost * matches.scores[iterator.docID()] : 0;
            }
        };
    }
}
