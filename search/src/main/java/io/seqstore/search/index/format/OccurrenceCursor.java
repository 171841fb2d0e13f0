package io.seqstore.search.index.format;

import java.util.function.LongConsumer;
import org.apache.lucene.util.ArrayUtil;

/** Reads the {@link Occurrences} of one term of a phrase, a block at a time. */
final class OccurrenceCursor {
    final int documentCount;
    final int phrasePosition;
    long[] occurrences = new long[PostingsBlock.MAX_DOCUMENTS + 1];
    int count;

    private final PostingsBlock block;
    private final int[] documents = new int[PostingsBlock.MAX_DOCUMENTS];
    private final LongConsumer allocationListener;
    private int index;

    OccurrenceCursor(SegmentData segment, PostingsEntry postings, int phrasePosition, LongConsumer allocationListener) {
        this.allocationListener = allocationListener;
        this.phrasePosition = phrasePosition;
        documentCount = postings.documentCount;
        block = new PostingsBlock(segment);
        block.reset(postings);
    }

    static long[] readAllOccurrences(SegmentData segment, PostingsEntry postings) {
        OccurrenceCursor cursor = new OccurrenceCursor(segment, postings, 0, _ -> {});
        long[] all = new long[postings.occurrenceCount];
        for (int length = 0; cursor.loadBlock(0); length += cursor.count) {
            System.arraycopy(cursor.occurrences, 0, all, length, cursor.count);
        }
        return all;
    }

    /** Decodes the next block that ends at or after {@code document}, and returns whether there is one. */
    boolean loadBlock(int document) {
        if (!block.skipToDocument(
                count == 0 ? document : Math.max(document, Occurrences.getDocument(occurrences[count - 1]) + 1))) {
            return false;
        }
        count = block.occurrenceCount;
        index = 0;
        if (count > occurrences.length) {
            allocationListener.accept((long) Long.BYTES * (ArrayUtil.oversize(count, Long.BYTES) - occurrences.length));
            occurrences = ArrayUtil.growNoCopy(occurrences, count);
        }
        block.decodeOccurrences(documents, occurrences);
        return true;
    }

    /**
     * Keeps the ascending {@code candidates} that this term follows by {@code distance} positions, and returns their
     * number. The candidates of consecutive calls must ascend too.
     */
    int filterCandidates(long[] candidates, int candidateCount, int distance) {
        int keptCount = 0;
        int candidateIndex = 0;
        while (candidateIndex < candidateCount) {
            boolean blockPassed = index == count || occurrences[count - 1] < candidates[candidateIndex] + distance;
            if (blockPassed && !loadBlock(Occurrences.getDocument(candidates[candidateIndex]))) {
                break;
            }
            int next = index;
            while (candidateIndex < candidateCount && next < count) {
                // A merge step without a branch: each side advances unless it is the greater.
                long candidate = candidates[candidateIndex];
                long difference = candidate + distance - occurrences[next];
                int candidateStep = (int) ((difference - 1) >>> 63);
                int occurrenceStep = (int) (~difference >>> 63);
                candidates[keptCount] = candidate;
                keptCount += candidateStep & occurrenceStep;
                candidateIndex += candidateStep;
                next += occurrenceStep;
            }
            index = next;
        }
        return keptCount;
    }
}
