package io.seqstore.search.query.sort;

import io.seqstore.search.query.SegmentMatches;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;

/**
 * Collects hits that are sorted by a field. It visits segments, and blocks within them, starting where the best values
 * are, and skips those whose value range cannot compete. The newest hits of a log therefore cost a few blocks.
 */
public final class FieldHitCollector {
    /** Each window needs a new scorer, so windows grow quickly. */
    private static final int WINDOW_GROWTH_FACTOR = 4;

    private record Block(int start, int end, long minimumRank, long maximumRank, boolean hasMissingValues) {}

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

    /** Also counts the matches, unless their number is already known. */
    public void collectSegment(SegmentMatches matches) throws IOException {
        topHits.openSegment(matches.getSegment());
        boolean isCounted = matches.getKnownCount() >= 0;
        int maxDocument = matches.getSegment().reader().maxDoc();
        DocValuesSkipper skipper = column.getSkipper();
        Block whole = skipper == null
                ? new Block(0, maxDocument, Long.MIN_VALUE, Long.MAX_VALUE, true)
                : new Block(0, maxDocument, skipper.minValue(), skipper.maxValue(), skipper.docCount() < maxDocument);
        if (!mustVisit(whole, isCounted)) {
            return;
        }
        List<Block> ascendingBlocks = skipper == null ? List.of(whole) : readBlocks(skipper, maxDocument);
        List<Block> blocks = column.key.descending() ? ascendingBlocks.reversed() : ascendingBlocks;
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
                        Math.min(blocks.get(first).start, blocks.get(end - 1).start),
                        Math.max(blocks.get(first).end, blocks.get(end - 1).end));
                counter.addMatches(isCounted ? 0 : matchCount);
                windowSize = Math.min(blocks.size(), windowSize * WINDOW_GROWTH_FACTOR);
            }
            first = Math.max(end, first + 1);
        }
    }

    private int collectWindow(SegmentMatches matches, int start, int end) throws IOException {
        SegmentMatches.BatchConsumer consumer = batch -> topHits.collectBatch(batch, null);
        return column.key.descending()
                ? matches.forEachBatchInReverse(start, end, consumer)
                : matches.forEachBatch(start, end, consumer);
    }

    private boolean mustVisit(Block block, boolean isCounted) {
        return topHits.isCompetitive(block.minimumRank, block.maximumRank)
                || (block.hasMissingValues && topHits.isCompetitive(column.getMissingRank(), column.getMissingRank()))
                || (!isCounted && !counter.isLimitExceeded());
    }

    /** Returns blocks that cover all documents; the skipper's own omit those without a value. */
    private static List<Block> readBlocks(DocValuesSkipper skipper, int maxDocument) throws IOException {
        List<Block> blocks = new ArrayList<>();
        for (int start = 0; start < maxDocument; start = blocks.getLast().end) {
            skipper.advance(start);
            if (skipper.minDocID(0) == DocIdSetIterator.NO_MORE_DOCS) {
                blocks.add(new Block(start, maxDocument, Long.MAX_VALUE, Long.MIN_VALUE, true));
            } else {
                int end = Math.min(maxDocument, skipper.maxDocID(0) + 1);
                blocks.add(new Block(
                        start, end, skipper.minValue(0), skipper.maxValue(0), skipper.docCount(0) < end - start));
            }
        }
        return blocks;
    }
}
