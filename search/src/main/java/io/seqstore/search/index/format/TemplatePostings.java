package io.seqstore.search.index.format;

import org.jspecify.annotations.Nullable;

/** The postings of a term that templates have: the documents with those templates, and its direct postings. */
final class TemplatePostings extends IteratorPostings {
    private final TemplateOccurrences.Decoded inTemplates;
    private final TemplateNorms templateNorms;
    private final int directImpact;
    private final OrdinalMatches templateMatches;
    private final @Nullable PostingsCursor direct;

    // The next position of positionsDocument is that of this index in the templates' occurrences.
    private int positionsDocument = -1;
    private int nextOccurrence;

    private TemplatePostings(TermCursor term, OrdinalMatches templateMatches, @Nullable PostingsCursor direct) {
        super(direct == null ? templateMatches : new UnionIterator(templateMatches, direct));
        inTemplates = term.getTemplateOccurrences().decode();
        templateNorms = new TemplateNorms(term.segment, term.field);
        directImpact = direct == null ? PackedImpacts.EMPTY : term.entry.direct.impact;
        this.templateMatches = templateMatches;
        this.direct = direct;
    }

    static TemplatePostings create(TermCursor term) {
        return new TemplatePostings(
                term,
                term.createTemplateMatches(),
                term.entry.direct.documentCount == 0 ? null : new PostingsCursor(term).reset());
    }

    @Override
    public int freq() {
        if (direct != null && direct.docID() == docID()) {
            return direct.freq();
        }
        return inTemplates.hasRepeats()
                ? inTemplates.getFrequency(inTemplates.getRank(templateMatches.getOrdinal()))
                : 1;
    }

    @Override
    public int nextPosition() {
        if (direct != null && direct.docID() == docID()) {
            return direct.nextPosition();
        }
        if (positionsDocument != docID()) {
            positionsDocument = docID();
            nextOccurrence = inTemplates.getStart(inTemplates.getRank(templateMatches.getOrdinal()));
        }
        return Occurrences.getPosition(inTemplates.occurrences[nextOccurrence++]);
    }

    @Override
    int computeImpact() {
        int impact = directImpact;
        for (int rank = 0; rank < inTemplates.ordinals.size(); rank++) {
            int norm = templateNorms.getNorm(inTemplates.getTemplate(rank));
            impact = PackedImpacts.combineImpacts(
                    impact, PackedImpacts.packPosting(inTemplates.getFrequency(rank), norm));
        }
        return impact;
    }
}
