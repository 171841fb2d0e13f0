package io.seqstore.search.value;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/** The documents of a segment from {@code start} to {@code end}, exclusive, and the bounds of their values in one column. */
public record ValueBlock(int start, int end, long minimum, long maximum, boolean hasMissingValues) {
    private static final int UNBOUNDED_BLOCK_SIZE = 8192;

    /** @param skipper null if the bounds are unknown */
    public static ValueBlock ofSegment(@Nullable DocValuesSkipper skipper, int maxDocument) {
        return skipper == null
                ? new ValueBlock(0, maxDocument, Long.MIN_VALUE, Long.MAX_VALUE, true)
                : new ValueBlock(
                        0, maxDocument, skipper.minValue(), skipper.maxValue(), skipper.docCount() < maxDocument);
    }

    /** Returns blocks that cover all documents; the skipper's own omit those without a value. */
    public static List<ValueBlock> readBlocks(@Nullable DocValuesSkipper skipper, int maxDocument) throws IOException {
        if (skipper == null) {
            return IntStream.iterate(0, start -> start < maxDocument, start -> start + UNBOUNDED_BLOCK_SIZE)
                    .mapToObj(start -> new ValueBlock(
                            start,
                            Math.min(maxDocument, start + UNBOUNDED_BLOCK_SIZE),
                            Long.MIN_VALUE,
                            Long.MAX_VALUE,
                            true))
                    .toList();
        }
        List<ValueBlock> blocks = new ArrayList<>();
        for (int start = 0; start < maxDocument; start = blocks.getLast().end) {
            skipper.advance(start);
            if (skipper.minDocID(0) == DocIdSetIterator.NO_MORE_DOCS) {
                blocks.add(new ValueBlock(start, maxDocument, Long.MAX_VALUE, Long.MIN_VALUE, true));
            } else {
                int end = Math.min(maxDocument, skipper.maxDocID(0) + 1);
                blocks.add(new ValueBlock(
                        start, end, skipper.minValue(0), skipper.maxValue(0), skipper.docCount(0) < end - start));
            }
        }
        return blocks;
    }
}
