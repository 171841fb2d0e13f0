package io.seqstore.search.index.build;

import static io.seqstore.search.index.format.TermBytes.PADDING_BYTES;
import static io.seqstore.search.index.format.TermBytes.loadWord;

import io.seqstore.common.wire.LittleEndian;
import io.seqstore.search.index.format.TermBytes;
import java.util.Arrays;

/**
 * Assigns ids to the terms of one field. It remembers terms in a small direct-mapped cache instead of a complete hash
 * table, so a lookup touches one cache line, and no input causes long probe sequences. An evicted term gets a second
 * id; {@link TermSorter} finds such duplicates.
 */
final class TermTable {
    private static final int INLINE_BYTES = 12;
    private static final int ID_BITS = 28;
    private static final int ID_MASK = (1 << ID_BITS) - 1;
    private static final long LONG_TERM_TAG = 15;
    private static final int MAX_SLOT_COUNT = 1 << 15;
    private static final long FIRST_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long SECOND_MULTIPLIER = 0xC2B2AE3D27D4EB4FL;

    private final BuildBuffers buffers;

    /**
     * Two words per slot. A short term has its first 8 bytes, then 4 further bytes, its length plus one and its id. A
     * long term has its hash, then its length, {@link #LONG_TERM_TAG} and its id.
     */
    private long[] cache;

    private byte[] bytes;
    private int[] offsets;
    private int termCount;
    private int lookupCount;
    private int nextResizeCheck = 4;

    TermTable(BuildBuffers buffers) {
        this.buffers = buffers;
        cache = acquireCache(16);
        bytes = buffers.bytes.acquireArray(0);
        offsets = buffers.ints.acquireArray(0);
        offsets[0] = 0;
    }

    /**
     * Stores an id for each of {@code count} terms, whose start and end offsets in {@code text} alternate in {@code
     * boundaries}. {@code text} must have 16 readable bytes after them. All slots are loaded first, so their cache misses overlap.
     */
    void addTerms(byte[] text, int[] boundaries, int count, int[] ids, int idsOffset) {
        if (termCount >= nextResizeCheck) {
            resizeCache();
        }
        lookupCount += count;
        long[] keys = buffers.lookupKeys;
        computeKeys(text, boundaries, count, keys);
        long[] slots = cache;
        long sum = 0;
        for (int index = 0; index < count; index++) {
            int slot = getSlot(slots, keys[2 * index], keys[2 * index + 1]);
            ids[idsOffset + index] = slot;
            sum += slots[slot];
        }
        buffers.prefetchSink = sum;
        for (int index = 0; index < count; index++) {
            int start = boundaries[2 * index];
            ids[idsOffset + index] = resolveTerm(
                    text,
                    start,
                    boundaries[2 * index + 1] - start,
                    ids[idsOffset + index],
                    keys[2 * index],
                    keys[2 * index + 1]);
        }
    }

    CollectedField.TermIds captureTerms() {
        return new CollectedField.TermIds(termCount, bytes, offsets);
    }

    int getTermCount() {
        return termCount;
    }

    /** Returns the concatenated terms, followed by padding. */
    byte[] getBytes() {
        return bytes;
    }

    int getOffset(int id) {
        return offsets[id];
    }

    int getLength(int id) {
        return offsets[id + 1] - offsets[id];
    }

    private static void computeKeys(byte[] text, int[] boundaries, int count, long[] keys) {
        for (int index = 0; index < 2 * count; index += 2) {
            int start = boundaries[index];
            int length = boundaries[index + 1] - start;
            if (length <= INLINE_BYTES) {
                keys[index] = loadWord(text, start, length);
                keys[index + 1] =
                        (loadWord(text, start + Long.BYTES, Math.max(0, length - Long.BYTES)) << 4) | (length + 1);
            } else {
                keys[index] = hashLongTerm(text, start, length);
                keys[index + 1] = ((long) length << 4) | LONG_TERM_TAG;
            }
        }
    }

    private static long hashLongTerm(byte[] text, int offset, int length) {
        int lastWordOffset = offset + length - Long.BYTES;
        long hash = LittleEndian.getLong(text, lastWordOffset);
        int position = offset;
        do {
            hash = Long.rotateLeft(hash * SECOND_MULTIPLIER, 29) + LittleEndian.getLong(text, position);
            position += Long.BYTES;
        } while (position < lastWordOffset);
        return hash;
    }

    private int resolveTerm(byte[] text, int offset, int length, int slot, long head, long tag) {
        long entry = cache[slot + 1];
        int id = (int) entry & ID_MASK;
        boolean found = ((cache[slot] ^ head) | ((entry >>> ID_BITS) ^ tag)) == 0
                && (length <= INLINE_BYTES
                        || Arrays.equals(bytes, offsets[id], offsets[id] + length, text, offset, offset + length));
        return found ? id : appendTerm(text, offset, length, slot, head, tag);
    }

    private static int getSlot(long[] slots, long head, long tag) {
        return (int) ((head * FIRST_MULTIPLIER + tag * SECOND_MULTIPLIER)
                        >>> Long.numberOfLeadingZeros(slots.length - 1L))
                & ~1;
    }

    private int appendTerm(byte[] source, int offset, int length, int slot, long head, long tag) {
        int id = termCount++;
        int start = offsets[id];
        if (termCount == offsets.length) {
            offsets = buffers.ints.growArray(offsets, termCount + 1);
        }
        if (start + length + PADDING_BYTES > bytes.length) {
            bytes = buffers.bytes.growArray(bytes, start + length + PADDING_BYTES);
        }
        TermBytes.copyWords(source, offset, bytes, start, length);
        offsets[termCount] = start + length;
        cache[slot] = head;
        cache[slot + 1] = (tag << ID_BITS) | id;

        return id;
    }

    /** Grows the cache, unless it hardly ever hits, as with unique identifiers. */
    private void resizeCache() {
        nextResizeCheck = 2 * Integer.highestOneBit(termCount);
        int slotCount = cache.length / 2;
        if (slotCount == MAX_SLOT_COUNT || (termCount > 256 && lookupCount - termCount < termCount / 16)) {
            return;
        }
        long[] previous = cache;
        cache = acquireCache(Math.min(MAX_SLOT_COUNT, 4 * nextResizeCheck));
        for (int slot = 0; slot < previous.length; slot += 2) {
            int target = getSlot(cache, previous[slot], previous[slot + 1] >>> ID_BITS);
            cache[target] = previous[slot];
            cache[target + 1] = previous[slot + 1];
        }
        buffers.longs.releaseArray(previous);
    }

    private long[] acquireCache(int slotCount) {
        long[] slots = buffers.longs.acquireArray(2 * slotCount);
        Arrays.fill(slots, 0);
        return slots;
    }
}
