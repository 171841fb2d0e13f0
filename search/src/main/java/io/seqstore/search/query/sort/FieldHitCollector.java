package io.seqstore.search.query.sort;

import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.value.ValueBlock;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.LeafReaderContext;

/**
 * Collects hits that are sorted by a field. It visits segments, and blocks within them, starting where the best values
 * are, and skips those whose value range cannot compete. The newest hits of a log therefore cost a few blocks.
 */
public final class FieldHitCollector {
    /** Each window needs a new scorer, so windows grow quickly. */
    private static final int WINDOW_GROWTH_FACTOR = 4;

    private final TopHits topHits;
    private final SortColumn column;
    private final HitCounter counter;

    public FieldHitCollector(TopHits topHits, HitCounter counter) {
        this.topHits = topHits;
        this.column = topHits.columns[0];
        this.counter = counter;
    }

    public List<LeafReaderContext> orderSegments(List<LeafReaderContext> segments) throws IOException {
        long[] priorities = new long[segments.size()];
        for (LeafReaderContext segment : segments) {
            column.openSegment(segment);
            DocValuesSkipper skipper = column.getSkipper();
            priorities[segment.ord] = skipper == null
                    ? Long.MAX_VALUE
                    : column.key.descending() ? ~skipper.maxValue() : skipper.minValue();
        }
        return segments.stream()
                .sorted(Comparator.comparingLong(segment -> priorities[segment.ord]))
                .toList();
    }

    /** Returns false if neither the hits nor the count need {@code segment}, which saves looking up the query's terms in it. */
    public boolean needsSegment(LeafReaderContext segment) throws IOException {
        // The rank of a keyword needs a lookup itself.
        if (column.isBinary() || !counter.isLimitExceeded()) {
            return true;
        }
        column.openSegment(segment);
        topHits.updateRankLimits();
        ValueBlock values =
                ValueBlock.ofSegment(column.getSkipper(), segment.reader().maxDoc());
        return values.hasMissingValues() || topHits.isCompetitive(values.minimum(), values.maximum());
    }

    /** Also counts the matches, unless their number is already known. */
    public void collectSegment(SegmentMatches matches) throws IOException {
        topHits.openSegment(matches.getSegment());
        boolean isCounted = matches.getKnownCount() >= 0;
        int maxDocument = matches.getSegment().reader().maxDoc();
        DocValuesSkipper skipper = column.getSkipper();
        if (!mustVisit(ValueBlock.ofSegment(skipper, maxDocument), isCounted)) {
            return;
        }
        matches.prepareRanges();
        boolean isReversed = topHits.batchHits.isVisitedInReverse();
        List<ValueBlock> ascendingBlocks = ValueBlock.readBlocks(skipper, maxDocument);
        List<ValueBlock> blocks = isReversed ? ascendingBlocks.reversed() : ascendingBlocks;
        long windowSize = 1;
        int first = 0;
        while (first < blocks.size()) {
            int end = first;
            while (end < blocks.size() && end - first < windowSize && mustVisit(blocks.get(end), isCounted)) {
                end++;
            }
            if (end > first) {
                int matchCount = collectWindow(
                        matches,
                        Math.min(blocks.get(first).start(), blocks.get(end - 1).start()),
                        Math.max(blocks.get(first).end(), blocks.get(end - 1).end()));
                counter.addMatches(isCounted ? 0 : matchCount);
                windowSize = Math.min(blocks.size(), windowSize * WINDOW_GROWTH_FACTOR);
            }
            first = Math.max(end, first + 1);
        }
    }

    private int collectWindow(SegmentMatches matches, int start, int end) throws IOException {
        SegmentMatches.BatchConsumer consumer = batch -> topHits.collectBatch(batch, null);
        return topHits.batchHits.isVisitedInReverse()
                ? matches.forEachBatchInReverse(start, end, consumer)
                : matches.forEachBatch(start, end, consumer);
    }

    private boolean mustVisit(ValueBlock block, boolean isCounted) {
        return (column.hasSegmentValues() && topHits.isCompetitive(block.minimum(), block.maximum()))
                || (block.hasMissingValues() && topHits.isMissingValueCompetitive(block.start()))
                || (!isCounted && !counter.isLimitExceeded());
    }
}
