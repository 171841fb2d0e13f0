package io.seqstore.search.index.build;

import io.seqstore.search.index.format.Occurrences;
import io.seqstore.search.index.format.TermsWriter;
import java.io.IOException;
import java.util.Arrays;

/**
 * A counting sort of one field's occurrences by term. Call {@link #countOccurrence} for each, then {@link
 * #allocatePostings}, then {@link #addOccurrence} for each in ascending order, then {@link #writeTerms}.
 */
final class Inverter {
    private static final int GATHER_COUNT = 128;

    private final int[] termOffsets = new int[GATHER_COUNT];
    private final int[] termLengths = new int[GATHER_COUNT];
    private final TermTable table;
    private final BuildBuffers buffers;
    private final int[] ordinalsById;
    private final int[] idsByOrdinal;
    private final int termCount;

    /** Per ordinal: first the number of occurrences, then the index of the next one. */
    private final int[] cursors;

    private final long[] occurrences;

    Inverter(TermTable table, int maxOccurrenceCount, BuildBuffers buffers) {
        this.table = table;
        this.buffers = buffers;
        ordinalsById = buffers.ints.acquireArray(table.getTermCount());
        idsByOrdinal = buffers.ints.acquireArray(table.getTermCount());
        termCount = new TermSorter(table, buffers).sortTerms(ordinalsById, idsByOrdinal);
        cursors = buffers.ints.acquireArray(termCount);
        Arrays.fill(cursors, 0, termCount, 0);
        occurrences = buffers.longs.acquireArray(maxOccurrenceCount);
    }

    /** Replaces the first {@code length} counts by their exclusive prefix sums, starting at {@code firstOffset}. */
    static void convertCountsToOffsets(int[] counts, int length, int firstOffset) {
        int offset = firstOffset;
        for (int index = 0; index < length; index++) {
            int count = counts[index];
            counts[index] = offset;
            offset += count;
        }
    }

    int getOrdinal(int id) {
        return ordinalsById[id];
    }

    void countOccurrence(int ordinal) {
        cursors[ordinal]++;
    }

    void allocatePostings() {
        convertCountsToOffsets(cursors, termCount, 0);
    }

    void addOccurrence(int ordinal, int document, int position) {
        occurrences[cursors[ordinal]++] = Occurrences.packOccurrence(document, position);
    }

    /** Writes the terms and releases the inverter's arrays. */
    void writeTerms(TermsWriter writer) throws IOException {
        for (int ordinal = 0; ordinal < termCount; ordinal += GATHER_COUNT) {
            int count = Math.min(GATHER_COUNT, termCount - ordinal);
            gatherTerms(ordinal, count);
            writeGatheredTerms(writer, ordinal, count);
        }
        buffers.ints.releaseArray(ordinalsById);
        buffers.ints.releaseArray(idsByOrdinal);
        buffers.ints.releaseArray(cursors);
        buffers.longs.releaseArray(occurrences);
    }

    /** Sorted terms are scattered in the table. Loops without branches overlap their cache misses. */
    private void gatherTerms(int firstOrdinal, int count) {
        for (int index = 0; index < count; index++) {
            int id = idsByOrdinal[firstOrdinal + index];
            termOffsets[index] = table.getOffset(id);
            termLengths[index] = table.getLength(id);
        }
        byte[] bytes = table.getBytes();
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += bytes[termOffsets[index]] + bytes[termOffsets[index] + termLengths[index]];
        }
        buffers.prefetchSink = sum;
    }

    private void writeGatheredTerms(TermsWriter writer, int firstOrdinal, int count) throws IOException {
        int start = firstOrdinal == 0 ? 0 : cursors[firstOrdinal - 1];
        for (int index = 0; index < count; index++) {
            int end = cursors[firstOrdinal + index];
            writer.addTerm(table.getBytes(), termOffsets[index], termLengths[index], occurrences, start, end);
            start = end;
        }
    }
}
