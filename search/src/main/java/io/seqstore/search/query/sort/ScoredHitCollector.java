package io.seqstore.search.query.sort;

import static java.util.Objects.requireNonNull;

import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.value.DocumentBatch;
import java.io.IOException;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.jspecify.annotations.Nullable;

/** Collects hits with their scores. Once counting may stop, it lets Lucene skip documents that cannot score high enough. */
public final class ScoredHitCollector implements LeafCollector {
    /** A small batch raises the minimum score sooner. */
    private static final int BATCH_SIZE = 64;

    private final TopHits topHits;
    private final HitCounter counter;
    private final DocumentBatch batch = new DocumentBatch();
    private final float[] scores = new float[BATCH_SIZE];
    private @Nullable Scorable scorer;
    private boolean isCounted;
    private int visitedCount;
    private float minimumScore;
    private float maxScore;

    public ScoredHitCollector(TopHits topHits, HitCounter counter) {
        this.topHits = topHits;
        this.counter = counter;
    }

    /** @param isCounted whether the counter already has this segment's matches */
    public void collectSegment(SegmentMatches matches, boolean isCounted) throws IOException {
        this.isCounted = isCounted;
        topHits.openSegment(matches.getSegment());
        matches.scoreRange(this, 0, matches.getSegment().reader().maxDoc());
        scorer = null;
        flushBatch();
    }

    public float getMaxScore() {
        return maxScore;
    }

    @Override
    public void setScorer(Scorable scorer) throws IOException {
        this.scorer = scorer;
        publishMinimumScore();
    }

    @Override
    public void collect(int document) throws IOException {
        float score = requireNonNull(scorer).score();
        maxScore = Math.max(maxScore, score);
        if (score >= minimumScore) {
            scores[batch.count] = score;
            batch.documents[batch.count++] = document;
        }
        if (++visitedCount == BATCH_SIZE) {
            flushBatch();
        }
    }

    private void flushBatch() throws IOException {
        if (batch.count > 0) {
            topHits.collectBatch(batch, scores);
        }
        counter.addMatches(isCounted ? 0 : visitedCount);
        batch.count = 0;
        visitedCount = 0;
        publishMinimumScore();
    }

    private void publishMinimumScore() throws IOException {
        minimumScore = topHits.getMinimumScore();
        if (scorer != null && minimumScore > 0 && (isCounted || counter.isLimitExceeded())) {
            scorer.setMinCompetitiveScore(minimumScore);
        }
    }
}
