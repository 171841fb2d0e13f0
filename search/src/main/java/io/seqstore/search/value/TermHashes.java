package io.seqstore.search.value;

import java.io.IOException;

/**
 * The hashes of one segment's terms by ordinal, computed on first use. A random lookup decodes half a term block, and may verify a
 * page. So once there have been as many lookups as blocks, each hashes its whole block. Not thread-safe.
 */
public final class TermHashes {
    /** The size of a keyword's term block. */
    private static final int BLOCK_TERM_COUNT = 32;

    /** 0 stands for a hash that is not computed yet. */
    private final long[] hashesByOrdinal;

    private final TermHasher hasher;
    private int lookupCount;

    /** Reads and hashes one term. */
    public interface TermHasher {
        long hashOrdinal(int ordinal) throws IOException;
    }

    /** The caller reserves 8 bytes for each ordinal. {@code ordinalCount} is that of {@link ValueColumn#getOrdinalCount}. */
    public TermHashes(int ordinalCount, TermHasher hasher) {
        hashesByOrdinal = new long[ordinalCount];
        this.hasher = hasher;
    }

    public int getOrdinalCount() {
        return hashesByOrdinal.length;
    }

    public long getHash(int ordinal) throws IOException {
        if (hashesByOrdinal[ordinal] == 0) {
            computeHashes(ordinal);
        }
        return hashesByOrdinal[ordinal];
    }

    private void computeHashes(int ordinal) throws IOException {
        // The last ordinal has a term only if the source has a missing value.
        int termCount = hashesByOrdinal.length - 1;
        if (ordinal == termCount || lookupCount <= termCount / BLOCK_TERM_COUNT) {
            lookupCount++;
            hashesByOrdinal[ordinal] = hasher.hashOrdinal(ordinal);
            return;
        }
        int start = ordinal - ordinal % BLOCK_TERM_COUNT;
        for (int next = start; next < Math.min(termCount, start + BLOCK_TERM_COUNT); next++) {
            hashesByOrdinal[next] = hasher.hashOrdinal(next);
        }
    }
}
