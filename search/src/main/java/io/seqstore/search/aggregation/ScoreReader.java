package io.seqstore.search.aggregation;

import static java.util.Objects.requireNonNull;

import io.seqstore.search.value.DocumentBatch;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Scores batches of documents that match the query of a search. Batches may come in any order. Not thread-safe. */
final class ScoreReader {
    private final Weight weight;
    private final float[] scores = new float[DocumentBatch.CAPACITY];
    private @Nullable LeafReaderContext segment;
    private @Nullable Scorer scorer;

    ScoreReader(Weight weight) {
        this.weight = weight;
    }

    void openSegment(LeafReaderContext newSegment) {
        segment = newSegment;
        scorer = null;
    }

    /** The result is valid until the next call. */
    float[] readScores(DocumentBatch batch) throws IOException {
        if (scorer == null || scorer.docID() > batch.documents[0]) {
            scorer = requireNonNull(weight.scorer(requireNonNull(segment)));
        }
        DocIdSetIterator iterator = scorer.iterator();
        for (int position = 0; position < batch.count; position++) {
            if (iterator.docID() < batch.documents[position]) {
                iterator.advance(batch.documents[position]);
            }
            scores[position] = scorer.score();
        }
        return scores;
    }
}
