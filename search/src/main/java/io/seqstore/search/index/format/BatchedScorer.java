package io.seqstore.search.index.format;

import java.io.IOException;
import org.apache.lucene.search.AbstractDocIdSetIterator;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;

/**
 * Scores the matches of another scorer a batch at a time, and returns only the competitive ones. It reads ahead, so it suits only a
 * query's sole clause.
 */
public final class BatchedScorer extends Scorer {
    private final Scorer delegate;
    private final DocAndFloatFeatureBuffer batch = new DocAndFloatFeatureBuffer();
    private final CompetitiveIterator iterator = new CompetitiveIterator();
    private int index = -1;
    private float minimumScore;

    public BatchedScorer(Scorer delegate) {
        this.delegate = delegate;
    }

    @Override
    public int docID() {
        return iterator.docID();
    }

    @Override
    public DocIdSetIterator iterator() {
        return iterator;
    }

    @Override
    public float score() {
        return batch.features[index];
    }

    /** The delegate has passed the documents of the batch, so its bounds do not cover them. */
    @Override
    public float getMaxScore(int upTo) {
        return Float.POSITIVE_INFINITY;
    }

    @Override
    public void setMinCompetitiveScore(float score) throws IOException {
        minimumScore = score;
        delegate.setMinCompetitiveScore(score);
    }

    private final class CompetitiveIterator extends AbstractDocIdSetIterator {
        @Override
        public int nextDoc() throws IOException {
            if (delegate.docID() < 0) {
                delegate.iterator().nextDoc();
            }
            index = findCompetitiveIndex(index + 1);
            while (index >= batch.size && delegate.docID() != NO_MORE_DOCS) {
                delegate.nextDocsAndScores(NO_MORE_DOCS, null, batch);
                index = findCompetitiveIndex(0);
            }
            doc = index < batch.size ? batch.docs[index] : NO_MORE_DOCS;
            return doc;
        }

        private int findCompetitiveIndex(int start) {
            float[] scores = batch.features;
            int next = start;
            while (next < batch.size && scores[next] < minimumScore) {
                next++;
            }
            return next;
        }

        @Override
        public int advance(int target) throws IOException {
            return slowAdvance(target);
        }

        @Override
        public long cost() {
            return delegate.iterator().cost();
        }
    }
}
