package io.seqstore.search.index.format;

import io.seqstore.common.Cancellation;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.LongHeap;

/**
 * Finds the most frequent terms of several segments without merging their dictionaries. It decodes only the most frequent terms of
 * each segment, whose lowest count bounds those of the others. That is conclusive if the counts are skewed. Not thread-safe.
 */
public final class FrequentTerms {
    /** Each segment lists at most this multiple of the requested number of terms. */
    private static final int LISTED_TERM_FACTOR = 2;

    /** A merge handles about this many terms in the time of one seek. */
    private static final int MERGED_TERMS_PER_SEEK = 16;

    /** Higher counts are always listed. */
    private static final int MAX_UNLISTED_COUNT = 4095;

    private static final class Candidate {
        final long externalCount;

        /** The sum over the segments in {@link #segmentMask}. */
        long count;

        long segmentMask;

        Candidate(long externalCount) {
            this.externalCount = externalCount;
        }
    }

    private final List<TermCursor> cursors;
    private final ToLongFunction<BytesRef> externalCounts;
    private final Map<BytesRef, Candidate> candidates = new HashMap<>();

    /** For each segment, an upper bound on the count of a term that it has not listed. */
    private final int[] unlistedBounds;

    private long remainingSeekCount;
    private long totalCount;

    /** The requested number of terms have at least this count. */
    private long threshold;

    /**
     * @param cursors at most 64, each before its first term, where every method leaves them
     * @param externalCounts returns the count that a term has outside these segments
     */
    public FrequentTerms(List<TermCursor> cursors, ToLongFunction<BytesRef> externalCounts) {
        this.cursors = cursors;
        this.externalCounts = externalCounts;
        unlistedBounds = new int[cursors.size()];
        for (TermCursor cursor : cursors) {
            remainingSeekCount += cursor.field.terms().termCount() / MERGED_TERMS_PER_SEEK;
        }
    }

    /**
     * Returns the least external count with which an unlisted term can be among the {@code termCount} most frequent ones. Only a
     * positive result is conclusive. Each term with such a count must then be passed to {@link #addCandidate}.
     */
    public long listCandidates(int termCount) {
        long listedCount = (long) LISTED_TERM_FACTOR * termCount;
        if (listedCount > remainingSeekCount / cursors.size()) {
            return 0;
        }
        for (int segment = 0; segment < cursors.size(); segment++) {
            Cancellation.recordWork(cursors.get(segment).field.terms().termCount());
            listTerms(segment, (int) listedCount);
        }
        LongHeap highestCounts = new LongHeap(termCount);
        candidates.values().forEach(term -> highestCounts.insertWithOverflow(term.externalCount + term.count));
        threshold = highestCounts.size() < termCount ? 0 : highestCounts.top();
        return threshold - sumUnlistedBounds(0);
    }

    public void addCandidate(BytesRef term) {
        var _ = getCandidate(term);
    }

    /**
     * Passes each term that can be among the most frequent ones, with its exact count in the segments, and returns the sum of the
     * counts of all others. Returns -1 and passes none if a merge would be faster.
     */
    public long countCandidates(ObjLongConsumer<BytesRef> consumer) throws IOException {
        candidates
                .values()
                .removeIf(term -> term.externalCount + term.count + sumUnlistedBounds(term.segmentMask) < threshold);
        candidates.values().forEach(term -> remainingSeekCount -= cursors.size() - Long.bitCount(term.segmentMask));
        if (remainingSeekCount < 0) {
            return -1;
        }
        long otherCount = totalCount;
        for (Map.Entry<BytesRef, Candidate> entry : candidates.entrySet()) {
            long count = entry.getValue().count;
            for (int segment = 0; segment < cursors.size(); segment++) {
                TermCursor cursor = cursors.get(segment);
                if ((entry.getValue().segmentMask & (1L << segment)) == 0 && cursor.seekExact(entry.getKey())) {
                    count += cursor.docFreq();
                }
            }
            consumer.accept(entry.getKey(), count);
            otherCount -= count;
        }
        cursors.forEach(TermCursor::rewind);
        return otherCount;
    }

    private void listTerms(int segment, int listedCount) {
        TermCursor cursor = cursors.get(segment);
        int[] counts = new int[cursor.field.terms().termCount()];
        cursor.forEachDocumentCount((ordinal, count) -> counts[ordinal] = count);
        int bound = findUnlistedBound(counts, listedCount);
        for (int ordinal = 0; ordinal < counts.length; ordinal++) {
            if (counts[ordinal] > bound) {
                Candidate candidate = getCandidate(cursor.readTerm(ordinal));
                candidate.count += counts[ordinal];
                candidate.segmentMask |= 1L << segment;
            }
        }
        cursor.rewind();
        unlistedBounds[segment] = bound;
        totalCount += cursor.field.terms().postingCount();
    }

    /** Returns the least number that at most {@code listedCount} of {@code counts} exceed, or {@link #MAX_UNLISTED_COUNT}. */
    private static int findUnlistedBound(int[] counts, int listedCount) {
        int[] histogram = new int[MAX_UNLISTED_COUNT + 2];
        for (int count : counts) {
            histogram[Math.min(count, MAX_UNLISTED_COUNT + 1)]++;
        }
        int bound = MAX_UNLISTED_COUNT;
        for (int higherCount = histogram[bound + 1];
                bound > 0 && higherCount + histogram[bound] <= listedCount;
                bound--) {
            higherCount += histogram[bound];
        }
        return bound;
    }

    private Candidate getCandidate(BytesRef term) {
        return candidates.computeIfAbsent(
                BytesRef.deepCopyOf(term), copy -> new Candidate(externalCounts.applyAsLong(copy)));
    }

    private long sumUnlistedBounds(long excludedSegmentMask) {
        long sum = 0;
        for (int segment = 0; segment < unlistedBounds.length; segment++) {
            sum += (excludedSegmentMask & (1L << segment)) == 0 ? unlistedBounds[segment] : 0;
        }
        return sum;
    }
}
