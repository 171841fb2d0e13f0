package io.seqstore.search.index.format;

import java.util.Arrays;
import java.util.function.LongConsumer;

/** The growing postings of one term or phrase. Each occurrence is {@code document << 32 | position}. Not thread-safe. */
public final class OccurrenceList {
    /** A prefix of a list, which any thread may read. Later occurrences follow in the array. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Prefix(long[] occurrences, int occurrenceCount, int documentCount) {
        /** Returns the first index from {@code start} on whose document is at least {@code document}. */
        public int findCeilingIndex(int start, int document) {
            int index = Arrays.binarySearch(occurrences, start, occurrenceCount, encode(document, 0));
            return index >= 0 ? index : -index - 1;
        }
    }

    private static final long[] NO_OCCURRENCES = {};

    private long[] occurrences = NO_OCCURRENCES;
    private int occurrenceCount;
    private int documentCount;

    public static long encode(int document, int position) {
        return ((long) document << Integer.SIZE) | position;
    }

    public static int getDocument(long occurrence) {
        return (int) (occurrence >>> Integer.SIZE);
    }

    /** Occurrences must ascend, except that a repeated keyword is ignored. */
    public void addOccurrence(long occurrence) {
        long previous = occurrenceCount == 0 ? -1 : occurrences[occurrenceCount - 1];
        if (previous == occurrence) {
            return;
        }
        if (occurrenceCount == occurrences.length) {
            occurrences = Arrays.copyOf(occurrences, 2 * occurrenceCount + 1);
        }
        occurrences[occurrenceCount++] = occurrence;
        documentCount += getDocument(previous) == getDocument(occurrence) ? 0 : 1;
    }

    /** As {@link #addOccurrence(long)}, but first passes {@code budget} the bytes by which the list grows, if it does. */
    public void addOccurrence(long occurrence, LongConsumer budget) {
        if (occurrenceCount == occurrences.length) {
            budget.accept(Long.BYTES * (occurrenceCount + 1L));
        }
        addOccurrence(occurrence);
    }

    /** Returns the occurrences in the documents below {@code documentLimit}. */
    public Prefix getPrefix(int documentLimit) {
        int count = occurrenceCount;
        int prefixDocumentCount = documentCount;
        for (int lastDocument = -1; count > 0 && getDocument(occurrences[count - 1]) >= documentLimit; count--) {
            prefixDocumentCount -= getDocument(occurrences[count - 1]) == lastDocument ? 0 : 1;
            lastDocument = getDocument(occurrences[count - 1]);
        }
        return new Prefix(occurrences, count, prefixDocumentCount);
    }
}
