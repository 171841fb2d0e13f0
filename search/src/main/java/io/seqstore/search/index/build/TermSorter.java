package io.seqstore.search.index.build;

import com.carrotsearch.hppc.IntStack;
import io.seqstore.search.index.format.RadixSort;
import io.seqstore.search.index.format.TermBytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the terms of a {@link TermTable} a few bytes at a time. Each term is one long: a window of its bytes, how many
 * bytes remain, and its id. Only terms that tie on one window are read again, for the next.
 */
final class TermSorter {
    private static final int LENGTH_BITS = 3;
    private static final int MIN_RADIX_SORT_LENGTH = 2048;

    /** Replaces the key of a term that equals its predecessor. No real key has this length. */
    private static final long DUPLICATE_KEY = (1 << LENGTH_BITS) - 1;

    private final TermTable table;
    private final BuildBuffers buffers;
    private final int termCount;
    private final int windowBytes;
    private final int idBits;
    private final long[] entries;
    private final IntStack pendingRanges = new IntStack();

    TermSorter(TermTable table, int termCount, BuildBuffers buffers) {
        this.termCount = termCount;
        this.table = table;
        this.buffers = buffers;
        windowBytes = table.getTermCount() <= 1 << 21 ? 5 : 4;
        idBits = Long.SIZE - windowBytes * Byte.SIZE - LENGTH_BITS;
        entries = buffers.longs.acquireArray(termCount);
    }

    /**
     * Fills the ordinal of each of {@code ids}, or of every id if that is null, and one id for every ordinal. Returns the number of distinct
     * terms.
     */
    int sortTerms(int @Nullable [] ids, int[] ordinalsById, int[] idsByOrdinal) {
        for (int index = 0; index < termCount; index++) {
            entries[index] = ids == null ? index : ids[index];
        }
        pendingRanges.push(0, termCount, 0);
        while (!pendingRanges.isEmpty()) {
            int depth = pendingRanges.pop();
            int end = pendingRanges.pop();
            int start = pendingRanges.pop();
            loadKeys(start, end, depth);
            sortEntries(start, end);
            resolveTies(start, end, depth);
        }
        int ordinal = -1;
        for (int index = 0; index < termCount; index++) {
            int id = getId(entries[index]);
            ordinal += Long.signum((entries[index] >>> idBits) ^ DUPLICATE_KEY);
            ordinalsById[id] = ordinal;
            idsByOrdinal[ordinal] = id;
        }
        buffers.longs.releaseArray(entries);
        return ordinal + 1;
    }

    private int getId(long entry) {
        return (int) entry & ((1 << idBits) - 1);
    }

    private void loadKeys(int start, int end, int depth) {
        byte[] bytes = table.getBytes();
        for (int index = start; index < end; index++) {
            int id = getId(entries[index]);
            int remaining = table.getLength(id) - depth;
            long window = Long.reverseBytes(
                    TermBytes.loadWord(bytes, table.getOffset(id) + depth, Math.min(remaining, windowBytes)));
            entries[index] = (window ^ Long.MIN_VALUE) | ((long) Math.min(remaining, windowBytes + 1) << idBits) | id;
        }
    }

    private void resolveTies(int start, int end, int depth) {
        for (int index = start + 1; index < end; index++) {
            long key = entries[index - 1] >>> idBits;
            if (entries[index] >>> idBits != key) {
                continue;
            }
            int tieStart = index - 1;
            boolean complete = (key & DUPLICATE_KEY) <= windowBytes;
            for (; index < end && entries[index] >>> idBits == key; index++) {
                if (complete) {
                    entries[index] = (DUPLICATE_KEY << idBits) | getId(entries[index]);
                }
            }
            if (!complete) {
                pendingRanges.push(tieStart, index, depth + windowBytes);
            }
        }
    }

    private void sortEntries(int start, int end) {
        if (end - start < MIN_RADIX_SORT_LENGTH) {
            Arrays.sort(entries, start, end);
            return;
        }
        long[] scratch = buffers.longs.acquireArray(end - start);
        RadixSort.sortEntries(entries, start, end, scratch);
        buffers.longs.releaseArray(scratch);
    }
}
