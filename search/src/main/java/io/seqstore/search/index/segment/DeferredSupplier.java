package io.seqstore.search.index.segment;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.ConstantScoreScorerSupplier;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Postpones a clause that reads sources until no other clause, such as a time range, has excluded the segment. */
final class DeferredSupplier extends ScorerSupplier {
    private final IOSupplier<@Nullable ScorerSupplier> factory;
    private final ScoreMode scoreMode;
    private @Nullable ScorerSupplier supplier;

    /** {@code factory} returns null if no document matches. */
    DeferredSupplier(IOSupplier<@Nullable ScorerSupplier> factory, ScoreMode scoreMode) {
        this.factory = factory;
        this.scoreMode = scoreMode;
    }

    @Override
    public Scorer get(long leadCost) throws IOException {
        return getSupplier().get(leadCost);
    }

    @Override
    public BulkScorer bulkScorer() throws IOException {
        return getSupplier().bulkScorer();
    }

    @Override
    public long cost() {
        try {
            return getSupplier().cost();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ScorerSupplier getSupplier() throws IOException {
        if (supplier == null) {
            ScorerSupplier created = factory.get();
            supplier = created != null
                    ? created
                    : ConstantScoreScorerSupplier.fromIterator(DocIdSetIterator.empty(), 0, scoreMode, 0);
        }
        return supplier;
    }
}
