package io.seqstore.search.index.build;

import io.seqstore.search.index.format.OrdinalRuns;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The distinct terms of a {@link TermTable} in ascending order. Closing it releases its arrays. */
final class SortedTerms implements AutoCloseable {
    /** The two arrays of this object, and the entries and scratch array of its {@link TermSorter}. */
    static final int PEAK_BYTES_PER_ID = 2 * Integer.BYTES + 2 * Long.BYTES;

    private static final int GATHER_COUNT = 128;

    /** The array is padded. */
    interface TermConsumer {
        void accept(int ordinal, byte[] bytes, int offset, int length) throws IOException;
    }

    final int termCount;

    private final TermTable table;
    private final BuildBuffers buffers;
    private final int[] ordinalsById;
    private final int[] idsByOrdinal;

    SortedTerms(TermTable table, BuildBuffers buffers) {
        this(table, null, table.getTermCount(), buffers);
    }

    /** Only the first {@code idCount} of {@code ids} get an ordinal; null stands for all ids. */
    SortedTerms(TermTable table, int @Nullable [] ids, int idCount, BuildBuffers buffers) {
        this.table = table;
        this.buffers = buffers;
        ordinalsById = buffers.ints.acquireArray(table.getTermCount());
        idsByOrdinal = buffers.ints.acquireArray(idCount);
        termCount = new TermSorter(table, idCount, buffers).sortTerms(ids, ordinalsById, idsByOrdinal);
    }

    int getOrdinal(int id) {
        return ordinalsById[id];
    }

    /** Replaces each of the first {@code count} ids by its ordinal. */
    void convertIds(int[] ids, int count) {
        OrdinalRuns.mapValues(ids, count, ordinalsById, ids);
    }

    /** Sorted terms are scattered in the table. Loops without branches overlap their cache misses. */
    void forEachTerm(TermConsumer consumer) throws IOException {
        byte[] bytes = table.getBytes();
        int[] offsets = new int[Math.min(GATHER_COUNT, termCount)];
        int[] lengths = new int[offsets.length];
        for (int first = 0; first < termCount; first += GATHER_COUNT) {
            int count = Math.min(GATHER_COUNT, termCount - first);
            for (int index = 0; index < count; index++) {
                int id = idsByOrdinal[first + index];
                offsets[index] = table.getOffset(id);
                lengths[index] = table.getLength(id);
            }
            long sum = 0;
            for (int index = 0; index < count; index++) {
                sum += bytes[offsets[index]] + bytes[offsets[index] + lengths[index]];
            }
            buffers.prefetchSink = sum;
            for (int index = 0; index < count; index++) {
                consumer.accept(first + index, bytes, offsets[index], lengths[index]);
            }
        }
    }

    @Override
    public void close() {
        buffers.ints.releaseArray(ordinalsById);
        buffers.ints.releaseArray(idsByOrdinal);
    }
}
