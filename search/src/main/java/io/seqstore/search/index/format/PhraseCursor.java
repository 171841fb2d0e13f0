package io.seqstore.search.index.format;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.LongConsumer;
import org.apache.lucene.util.ArrayUtil;

/** Matches a phrase whose terms have only direct postings, by intersecting whole blocks of its terms' occurrences. */
final class PhraseCursor extends PhraseIterator {
    /** The rarest term is first. */
    private final OccurrenceCursor[] terms;

    /** The occurrences of the rarest term, in its current block, that are part of the phrase. */
    private long[] matches = new long[0];

    private int matchCount;
    private int index;

    PhraseCursor(TermCursor[] termCursors, int[] positions, LongConsumer allocationListener) {
        terms = new OccurrenceCursor[positions.length];
        Arrays.setAll(
                terms,
                number -> new OccurrenceCursor(
                        termCursors[number].segment,
                        termCursors[number].entry.direct,
                        positions[number],
                        allocationListener));
        Arrays.sort(terms, Comparator.comparingInt(term -> term.documentCount));
    }

    @Override
    public int getFrequency() {
        int end = index + 1;
        while (end < matchCount && Occurrences.getDocument(matches[end]) == doc) {
            end++;
        }
        return end - index;
    }

    @Override
    public int nextDoc() {
        return advance(doc + 1);
    }

    @Override
    public int advance(int target) {
        do {
            for (; index < matchCount; index++) {
                doc = Occurrences.getDocument(matches[index]);
                if (doc >= target) {
                    return doc;
                }
            }
        } while (matchNextBlock(target));
        doc = NO_MORE_DOCS;
        return doc;
    }

    @Override
    public long cost() {
        return terms[0].documentCount;
    }

    private boolean matchNextBlock(int target) {
        OccurrenceCursor lead = terms[0];
        if (!lead.loadBlock(target)) {
            return false;
        }
        matches = ArrayUtil.growNoCopy(matches, lead.count);
        System.arraycopy(lead.occurrences, 0, matches, 0, lead.count);
        matchCount = lead.count;
        index = 0;
        for (int number = 1; number < terms.length; number++) {
            matchCount = terms[number].filterCandidates(
                    matches, matchCount, terms[number].phrasePosition - lead.phrasePosition);
        }
        return true;
    }
}
