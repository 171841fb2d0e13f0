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
    static final int MAX_LOOKUP_COUNT = 256;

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
    private long lookupCount;
    private int nextResizeCheck = 4;

    TermTable(BuildBuffers buffers) {
        this.buffers = buffers;
        cache = acquireCache(16);
        bytes = buffers.bytes.acquireArray(0);
        offsets = buffers.ints.acquireArray(0);
        offsets[0] = 0;
    }

    /** {@code text} must have 16 readable bytes after the term. */
    int addTerm(byte[] text, int offset, int length) {
        countLookups(1);
        long head = computeHead(text, offset, length);
        long tag = computeTag(text, offset, length);
        return resolveTerm(text, offset, length, getSlot(cache, head, tag), head, tag);
    }

    /**
     * Stores an id for each of {@code count} terms, from the term {@code first} on. Their starts and ends in the padded
     * {@code text} alternate in {@code bounds}. New ids are consecutive.
     */
    void addTerms(byte[] text, int[] bounds, int first, int count, int[] ids, int idsOffset) {
        if (count == 1) {
            ids[idsOffset] = addTerm(text, bounds[2 * first], bounds[2 * first + 1] - bounds[2 * first]);
            return;
        }
        for (int done = 0; done < count; done += MAX_LOOKUP_COUNT) {
            int groupCount = Math.min(MAX_LOOKUP_COUNT, count - done);
            countLookups(groupCount);
            computeKeys(text, bounds, first + done, groupCount);
            resolveKeys(text, bounds, first + done, groupCount, ids, idsOffset + done);
        }
    }

    CollectedField.TermIds captureTerms() {
        return new CollectedField.TermIds(termCount, bytes, offsets);
    }

    /** Returns whether nearly all of many lookups have added a term. */
    private boolean isRarelyHit() {
        return termCount > 256 && lookupCount - termCount < termCount / 16;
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

    private void countLookups(int count) {
        if (termCount >= nextResizeCheck) {
            resizeCache();
        }
        lookupCount += count;
    }

    private static long computeHead(byte[] text, int offset, int length) {
        return length <= INLINE_BYTES ? loadWord(text, offset, length) : hashLongTerm(text, offset, length);
    }

    private static long computeTag(byte[] text, int offset, int length) {
        return length <= INLINE_BYTES ? computeShortTag(text, offset, length) : ((long) length << 4) | LONG_TERM_TAG;
    }

    private static long computeShortTag(byte[] text, int offset, int length) {
        return (loadWord(text, offset + Long.BYTES, Math.max(0, length - Long.BYTES)) << 4) | (length + 1);
    }

    /** Long terms are listed, and handled in a loop of their own, since a branch on the length would be unpredictable. */
    private void computeKeys(byte[] text, int[] bounds, int first, int count) {
        long[] keys = buffers.scratch.lookupKeys;
        for (int group = 0; group < count; group += Long.SIZE) {
            long longTerms = 0;
            for (int index = group; index < Math.min(count, group + Long.SIZE); index++) {
                int start = bounds[2 * (first + index)];
                int length = bounds[2 * (first + index) + 1] - start;
                keys[2 * index] = loadWord(text, start, length);
                keys[2 * index + 1] = computeShortTag(text, start, length);
                longTerms |= (long) ((INLINE_BYTES - length) >>> 31) << index;
            }
            for (; longTerms != 0; longTerms &= longTerms - 1) {
                int index = group + Long.numberOfTrailingZeros(longTerms);
                int start = bounds[2 * (first + index)];
                int length = bounds[2 * (first + index) + 1] - start;
                keys[2 * index] = hashLongTerm(text, start, length);
                keys[2 * index + 1] = computeTag(text, start, length);
            }
        }
    }

    /** Long terms and misses need branches, which would serialize cache misses. So earlier loops load what they will read. */
    private void resolveKeys(byte[] text, int[] bounds, int first, int count, int[] ids, int idsOffset) {
        long[] keys = buffers.scratch.lookupKeys;
        int[] unresolved = buffers.scratch.lookupIndices;
        long[] slots = cache;
        loadSlots(keys, count, ids, idsOffset);
        int unresolvedCount = 0;
        for (int index = 0; index < count; index++) {
            long tag = keys[2 * index + 1];
            int slot = ids[idsOffset + index];
            long entry = slots[slot + 1];
            long difference =
                    (slots[slot] ^ keys[2 * index]) | ((entry >>> ID_BITS) ^ tag) | (((tag & LONG_TERM_TAG) + 1) >>> 4);
            ids[idsOffset + index] = (int) entry & ID_MASK;
            unresolved[unresolvedCount] = index;
            unresolvedCount += (int) ((difference | -difference) >>> 63);
        }
        long sum = 0;
        for (int number = 0; number < unresolvedCount; number++) {
            int index = unresolved[number];
            // A short term is never compared, so it loads the first id.
            int longMask = (int) -(((keys[2 * index + 1] & LONG_TERM_TAG) + 1) >>> 4);
            sum += bytes[offsets[ids[idsOffset + index] & longMask]];
        }
        buffers.prefetchSink = sum;
        for (int number = 0; number < unresolvedCount; number++) {
            int index = unresolved[number];
            int start = bounds[2 * (first + index)];
            long head = keys[2 * index];
            long tag = keys[2 * index + 1];
            ids[idsOffset + index] = resolveTerm(
                    text, start, bounds[2 * (first + index) + 1] - start, getSlot(slots, head, tag), head, tag);
        }
    }

    private void loadSlots(long[] keys, int count, int[] target, int targetOffset) {
        long[] slots = cache;
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] = getSlot(slots, keys[2 * index], keys[2 * index + 1]);
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += slots[target[targetOffset + index]];
        }
        buffers.prefetchSink = sum;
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

    /** Grows the cache, unless the terms are unique, as identifiers are. */
    private void resizeCache() {
        nextResizeCheck = 2 * Integer.highestOneBit(termCount);
        int slotCount = cache.length / 2;
        if (slotCount == MAX_SLOT_COUNT || isRarelyHit()) {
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
