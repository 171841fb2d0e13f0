package io.seqstore.search.index.segment;

import io.seqstore.common.Cancellation;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/**
 * Matches a pattern on a hashed keyword field by reading the sources of the candidates that other clauses leave. It reads
 * ahead in windows, which grow while the candidates are close together.
 */
final class SourceScanIterator extends TwoPhaseIterator {
    private static final int MIN_WINDOW_SIZE = 16;
    private static final int MAX_WINDOW_SIZE = 8192;

    private static final int BYTES_PER_VALUE = 128;

    /** Higher than that of any check in the index, so that this one is last. */
    private static final float MATCH_COST = 10_000;

    private final HashedKeyword keyword;
    private final ByteRunAutomaton automaton;
    private final ShiftAutomaton firstStates;
    private final FixedBitSet windowMatches = new FixedBitSet(MAX_WINDOW_SIZE);
    private int windowStart;
    private int windowEnd;

    SourceScanIterator(HashedKeyword keyword, ByteRunAutomaton automaton) {
        super(DocIdSetIterator.all(keyword.leaf.maxDoc()));
        this.keyword = keyword;
        this.automaton = automaton;
        firstStates = new ShiftAutomaton(automaton);
    }

    @Override
    public boolean matches() {
        int document = approximation.docID();
        if (document >= windowEnd) {
            int size = windowEnd - windowStart;
            size = Math.clamp(document - windowEnd < size ? 2L * size : 0, MIN_WINDOW_SIZE, MAX_WINDOW_SIZE);
            windowStart = document;
            windowEnd = Math.min(keyword.leaf.maxDoc(), document + size);
            windowMatches.clear();
            keyword.leaf.segment.restoredKeywords.recordScan(keyword.field, windowEnd - windowStart);
            Cancellation.recordWork((long) BYTES_PER_VALUE * (windowEnd - windowStart));
            keyword.readRange(windowStart, windowEnd, (match, value) -> {
                ShiftAutomaton.Result result = firstStates.matchValue(value);
                if (result == ShiftAutomaton.Result.ACCEPTED
                        || (result == ShiftAutomaton.Result.UNKNOWN
                                && automaton.run(value.bytes, value.offset, value.length))) {
                    windowMatches.set(match - windowStart);
                }
            });
        }
        return windowMatches.get(document - windowStart);
    }

    @Override
    public float matchCost() {
        return MATCH_COST;
    }
}
