package io.seqstore.search.index.tail;

import io.seqstore.search.index.format.OccurrenceList;
import java.util.function.LongConsumer;

/** The matches of one exact phrase, found by merging the postings of its terms, each once. Not thread-safe. */
final class PhraseScan {
    private final int[] positions;
    private final LongConsumer budget;
    private final OccurrenceList matches = new OccurrenceList();
    private int scannedDocumentLimit;

    /** @param budget receives the bytes of each allocation that is kept, before it is made. If it throws, discard this object. */
    PhraseScan(int[] positions, LongConsumer budget) {
        this.budget = budget;
        this.positions = positions;
    }

    /** @param terms the postings below {@code documentLimit} of the term at each position */
    OccurrenceList.Prefix findMatches(OccurrenceList.Prefix[] terms, int documentLimit) {
        if (documentLimit > scannedDocumentLimit) {
            int[] indices = new int[terms.length];
            int rarest = 0;
            for (int term = 0; term < terms.length; term++) {
                indices[term] = terms[term].findCeilingIndex(0, scannedDocumentLimit);
                rarest = terms[term].occurrenceCount() < terms[rarest].occurrenceCount() ? term : rarest;
            }
            for (int index = indices[rarest]; index < terms[rarest].occurrenceCount(); index++) {
                long occurrence = terms[rarest].occurrences()[index];
                if (hasAllTerms(terms, indices, occurrence - positions[rarest])) {
                    matches.addOccurrence(occurrence, budget);
                }
            }
            scannedDocumentLimit = documentLimit;
        }
        return matches.getPrefix(documentLimit);
    }

    /** A negative position borrows from the document, which gives a position that no token has. */
    private boolean hasAllTerms(OccurrenceList.Prefix[] terms, int[] indices, long start) {
        for (int term = 0; term < terms.length; term++) {
            long expected = start + positions[term];
            long[] occurrences = terms[term].occurrences();
            int count = terms[term].occurrenceCount();
            int index = indices[term];
            while (index < count && occurrences[index] < expected) {
                index++;
            }
            indices[term] = index;
            if (index == count || occurrences[index] != expected) {
                return false;
            }
        }
        return true;
    }
}
