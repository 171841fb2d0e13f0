package io.seqstore.search.index.format;

import java.util.List;
import org.apache.lucene.util.BytesRef;

/** Iterates the distinct terms of several segments in ascending order, and sums their document counts. Not thread-safe. */
public final class MergedTermCounts {
    public static final int MAX_CURSOR_COUNT = TermTournament.MAX_INPUT_COUNT;

    private final TermCursor[] cursors;
    private final TermTournament tournament;
    private final BytesRef term = new BytesRef();

    /** {@code cursors} has from one to {@link #MAX_CURSOR_COUNT} elements, each before its first term. */
    public MergedTermCounts(List<TermCursor> cursors) {
        this.cursors = cursors.toArray(TermCursor[]::new);
        tournament = new TermTournament(this.cursors);
    }

    /** Moves to the next term and returns its document count, or 0 after the last term. */
    public long readNextCount() {
        if (!tournament.hasTerm()) {
            return 0;
        }
        tournament.copySmallestTerm(term);
        long documentCount = 0;
        do {
            documentCount += cursors[tournament.getSmallestInput()].docFreq();
        } while (tournament.advanceToEqualTerm(term));
        return documentCount;
    }

    /** The result is valid until the next move. */
    public BytesRef getTerm() {
        return term;
    }
}
