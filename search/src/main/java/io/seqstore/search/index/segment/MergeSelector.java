package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.FieldMerger;
import java.util.List;

/**
 * Chooses adjacent segments to merge, which keeps segments in sequence order and, for logs, narrow in time. A merge must
 * multiply the size of its largest input, and the segment of a full batch is final unless its shard has very many.
 */
public record MergeSelector(long maxSegmentBytes) {
    private static final int MIN_INPUT_COUNT = 12;
    private static final int MAX_INPUT_COUNT = FieldMerger.MAX_INPUT_COUNT / 2;
    private static final int MIN_GROWTH_FACTOR = 6;

    /** The size limit of a merge, except in a forced one and above {@link #MAX_SEGMENT_COUNT} (journal/646-segments-built-once.md). */
    private static final long SMALL_MERGE_BYTES = 16 << 20;

    /** Each segment is a memory mapping, of which Linux allows a process 65,530 by default. */
    private static final int MAX_SEGMENT_COUNT = 128;

    /** A segment above this fraction of the size limit is final: one more rewrite would gain too little. */
    private static final int FINAL_SIZE_DIVISOR = 5;

    /** Smaller segments count as this size, because the fixed costs of a merge dominate. */
    private static final long FLOOR_BYTES = 32 << 10;

    /** Documents count as at least this size, because a merge takes time for each. */
    private static final long MIN_BYTES_PER_DOCUMENT = 32;

    /** A merge needs about 32 bytes of heap per document. This limits it to a quarter of {@code maxSegmentBytes}. */
    private static final long LIMIT_BYTES_PER_DOCUMENT = 128;

    /** Returns the inputs of the cheapest worthwhile merge, or an empty list. */
    public List<SegmentLeaf> selectMerge(List<SegmentLeaf> leaves) {
        long[] sizes = leaves.stream().mapToLong(MergeSelector::getLiveBytes).toArray();
        long limitBytes =
                leaves.size() > MAX_SEGMENT_COUNT ? maxSegmentBytes : Math.min(maxSegmentBytes, SMALL_MERGE_BYTES);
        List<SegmentLeaf> best = List.of();
        long bestLargestBytes = Long.MAX_VALUE;
        for (int start = 0; start < sizes.length; start++) {
            long totalBytes = 0;
            long largestBytes = 0;
            int limit = findWindowEnd(leaves, sizes, start, limitBytes);
            for (int end = start + 1; end <= limit; end++) {
                totalBytes += sizes[end - 1];
                largestBytes = Math.max(largestBytes, sizes[end - 1]);
                boolean worthwhile = isEfficient(end - start, totalBytes, largestBytes, limitBytes)
                        || (end == limit && end < sizes.length && totalBytes >= FINAL_SIZE_DIVISOR * largestBytes)
                        || (end - start == 1 && isMostlyDeleted(leaves.get(start)));
                if (worthwhile
                        && (2 * largestBytes < bestLargestBytes
                                || (largestBytes / 2 < bestLargestBytes && end - start > best.size()))) {
                    best = leaves.subList(start, end);
                    bestLargestBytes = largestBytes;
                }
            }
        }
        return best;
    }

    /**
     * As {@link #selectMerge}, for a node that is short of mappings. It takes the longest window that grows its largest input
     * by half, so a shard keeps a logarithmic number of segments below the size limit.
     */
    public List<SegmentLeaf> selectEagerMerge(List<SegmentLeaf> leaves) {
        long[] sizes = leaves.stream().mapToLong(MergeSelector::getLiveBytes).toArray();
        List<SegmentLeaf> best = List.of();
        for (int start = 0; start < sizes.length; start++) {
            long totalBytes = 0;
            long largestBytes = 0;
            int limit = findWindowEnd(leaves, sizes, start, maxSegmentBytes);
            for (int end = start + 1; end <= limit; end++) {
                totalBytes += sizes[end - 1];
                largestBytes = Math.max(largestBytes, sizes[end - 1]);
                if (2 * totalBytes >= 3 * largestBytes && end - start > best.size()) {
                    best = leaves.subList(start, end);
                }
            }
        }
        return best.isEmpty() ? selectMerge(leaves) : best;
    }

    /** Returns the disk space to reserve for a merge. One that frees more than it writes needs none, so it also runs at the flood stage. */
    public static long estimateReservedBytes(List<SegmentLeaf> inputs) {
        long inputBytes = inputs.stream().mapToLong(SegmentLeaf::getSizeBytes).sum();
        long outputBytes = inputs.stream()
                .mapToLong(leaf -> leaf.getSizeBytes() * leaf.numDocs() / leaf.maxDoc())
                .sum();
        return 2 * outputBytes < inputBytes ? 0 : outputBytes;
    }

    /** Returns the next inputs that can be combined or have deletions, or an empty list. */
    public List<SegmentLeaf> selectForcedMerge(List<SegmentLeaf> leaves) {
        long[] sizes = leaves.stream().mapToLong(MergeSelector::getLiveBytes).toArray();
        for (int start = 0; start < sizes.length; start++) {
            int end = findWindowEnd(leaves, sizes, start, maxSegmentBytes);
            if (end - start > 1 || leaves.get(start).hasDeletions()) {
                return leaves.subList(start, end);
            }
        }
        return List.of();
    }

    /** Waits for further inputs if they would make the result final. */
    private static boolean isEfficient(int inputCount, long totalBytes, long largestBytes, long limitBytes) {
        long finalBytes = limitBytes / (FINAL_SIZE_DIVISOR - 1); // The output is smaller than its inputs.
        boolean canBecomeFinal = totalBytes < finalBytes && totalBytes * MAX_INPUT_COUNT >= finalBytes * inputCount;
        return inputCount >= MIN_INPUT_COUNT && totalBytes >= MIN_GROWTH_FACTOR * largestBytes && !canBecomeFinal;
    }

    private int findWindowEnd(List<SegmentLeaf> leaves, long[] sizes, int start, long limitBytes) {
        int end = start + 1;
        long totalBytes = sizes[start];
        long documentCount = leaves.get(start).numDocs();
        for (; end < sizes.length && end - start < MAX_INPUT_COUNT; end++) {
            totalBytes += sizes[end];
            documentCount += leaves.get(end).numDocs();
            if (totalBytes > limitBytes || documentCount * LIMIT_BYTES_PER_DOCUMENT > maxSegmentBytes) {
                break;
            }
        }
        return end;
    }

    private static boolean isMostlyDeleted(SegmentLeaf leaf) {
        return leaf.numDocs() == 0
                || (leaf.numDeletedDocs() > leaf.numDocs() && leaf.getSizeBytes() > MIN_INPUT_COUNT * FLOOR_BYTES);
    }

    private static long getLiveBytes(SegmentLeaf leaf) {
        long liveBytes = leaf.getSizeBytes() * leaf.numDocs() / leaf.maxDoc();
        return Math.max(FLOOR_BYTES, Math.max(liveBytes, MIN_BYTES_PER_DOCUMENT * leaf.numDocs()));
    }
}
