package io.seqstore.search.index.format;

import java.io.IOException;
import java.util.function.Function;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Scores a term that templates have. All documents of a template have one score, so it stops visiting the templates that
 * cannot compete. Lucene scores the direct postings.
 */
public final class TemplateTermScorer extends Scorer {
    private final TemplateOccurrences.Decoded inTemplates;
    private final OrdinalMatches templateMatches;
    private final @Nullable Scorer direct;
    private final DocIdSetIterator iterator;

    /** By the rank of the template. */
    private final float[] scores;

    private float maxScore;

    /** The lowest score of a template that is still visited. */
    private float minScore = Float.POSITIVE_INFINITY;

    /**
     * @param term is on a term with {@link TermCursor#hasTemplates}
     * @param scorerFactory creates the scorer of the direct postings
     */
    public TemplateTermScorer(TermCursor term, SimScorer similarity, Function<ImpactsEnum, Scorer> scorerFactory) {
        inTemplates = term.getTemplateOccurrences().decode();
        templateMatches = term.createTemplateMatches();
        direct = term.entry.direct.documentCount == 0 ? null : scorerFactory.apply(new PostingsCursor(term).reset());
        iterator = direct == null ? templateMatches : new UnionIterator(templateMatches, direct.iterator());
        scores = new float[inTemplates.ordinals.size()];
        TemplateNorms templateNorms = new TemplateNorms(term.segment, term.field);
        for (int rank = 0; rank < scores.length; rank++) {
            scores[rank] = similarity.score(
                    inTemplates.getFrequency(rank), templateNorms.getNorm(inTemplates.getTemplate(rank)));
            maxScore = Math.max(maxScore, scores[rank]);
            minScore = Math.min(minScore, scores[rank]);
        }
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
    public float score() throws IOException {
        return direct != null && direct.docID() < templateMatches.docID()
                ? direct.score()
                : scores[inTemplates.getRank(templateMatches.getOrdinal())];
    }

    @Override
    public int advanceShallow(int target) throws IOException {
        return direct == null || direct.docID() == DocIdSetIterator.NO_MORE_DOCS
                ? DocIdSetIterator.NO_MORE_DOCS
                : direct.advanceShallow(Math.max(target, direct.docID()));
    }

    @Override
    public float getMaxScore(int upTo) throws IOException {
        return direct == null || direct.docID() > upTo || direct.docID() == DocIdSetIterator.NO_MORE_DOCS
                ? maxScore
                : Math.max(maxScore, direct.getMaxScore(upTo));
    }

    @Override
    public void setMinCompetitiveScore(float minimumScore) throws IOException {
        if (direct != null) {
            direct.setMinCompetitiveScore(minimumScore);
        }
        if (minimumScore <= minScore) {
            return;
        }
        FixedBitSet competitive = new FixedBitSet(inTemplates.templates.length());
        minScore = Float.POSITIVE_INFINITY;
        for (int rank = 0; rank < scores.length; rank++) {
            if (scores[rank] >= minimumScore) {
                competitive.set(inTemplates.getTemplate(rank));
                minScore = Math.min(minScore, scores[rank]);
            }
        }
        templateMatches.narrowOrdinals(OrdinalSet.ofBits(competitive));
    }
}
