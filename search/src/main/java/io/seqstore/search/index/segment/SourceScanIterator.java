package io.seqstore.search.index.segment;

import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Matches a pattern on a field with hashes by reading the sources of the candidates that other clauses leave. It reads
 * ahead in windows, which grow while the candidates are close together.
 */
final class SourceScanIterator extends TwoPhaseIterator {
    private static final int MIN_WINDOW_SIZE = 16;
    private static final int MAX_WINDOW_SIZE = 8192;

    /** Higher than that of any check in the index, so that this one is last. */
    private static final float MATCH_COST = 10_000;

    private final SourceColumn column;
    private final ValuePattern pattern;
    private final @Nullable FixedBitSet candidates;

    /** The matches that the dictionary has, which need no source. */
    private final FixedBitSet knownMatches;

    private final FixedBitSet windowMatches = new FixedBitSet(MAX_WINDOW_SIZE);
    private int windowStart;
    private int windowEnd;

    /** @param candidates the other documents that may match, or null if any may */
    SourceScanIterator(
            SourceColumn column, ValuePattern pattern, FixedBitSet knownMatches, @Nullable FixedBitSet candidates) {
        super(createApproximation(knownMatches, candidates));
        this.candidates = candidates;
        this.column = column;
        this.pattern = pattern;
        this.knownMatches = knownMatches;
    }

    private static DocIdSetIterator createApproximation(FixedBitSet knownMatches, @Nullable FixedBitSet candidates) {
        if (candidates == null) {
            return DocIdSetIterator.all(knownMatches.length());
        }
        FixedBitSet union = candidates.clone();
        union.or(knownMatches);
        return new BitSetIterator(union, union.cardinality());
    }

    @Override
    public boolean matches() {
        int document = approximation.docID();
        if (knownMatches.get(document)) {
            return true;
        }
        if (document >= windowEnd) {
            int size = windowEnd - windowStart;
            // What the pattern's own candidates skip does not show that other clauses are selective.
            int skippedCount = candidates == null ? document - windowEnd : candidates.cardinality(windowEnd, document);
            size = Math.clamp(skippedCount < size ? 2L * size : 0, MIN_WINDOW_SIZE, MAX_WINDOW_SIZE);
            windowStart = document;
            windowEnd = Math.min(column.leaf.maxDoc(), document + size);
            windowMatches.clear();
            int readCount = column.readRange(
                    windowStart,
                    windowEnd,
                    candidates,
                    values -> pattern.findMatches(
                            values, column.field.layout(), (_, match) -> windowMatches.set(match - windowStart)));
            column.leaf.segment.restoredFields.recordScan(column.field, readCount);
        }
        return windowMatches.get(document - windowStart);
    }

    @Override
    public float matchCost() {
        return MATCH_COST;
    }
}
