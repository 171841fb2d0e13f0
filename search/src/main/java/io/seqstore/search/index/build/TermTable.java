package io.seqstore.search.index.build;

import static io.seqstore.search.index.format.TermBytes.PADDING_BYTES;

import io.seqstore.common.column.bytes.Words;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.search.index.format.TermBytes;
import java.util.Arrays;

/**
 * Assigns ids to the terms of one field. It remembers terms in a small cache instead of a complete hash table, so a lookup touches one
 * cache line, and no input causes long probe sequences. An evicted term gets a second id; {@link TermSorter} finds such duplicates.
 *
 * <p>A set of the cache has two slots. A new term takes the second, and moves to the first when it recurs. So unique terms evict only
 * each other.
 */
final class TermTable {
    static final int MAX_LOOKUP_COUNT = 256;

    private static final int INLINE_BYTES = 12;
    private static final int ID_BITS = 28;
    private static final int ID_MASK = (1 << ID_BITS) - 1;
    private static final long LONG_TERM_TAG = 15;

    /** {@link ArrayPool} returns a length of exactly twice this. */
    private static final int MAX_SLOT_COUNT = 1 << 15;

    /**
     * Beyond this many slots, the cache grows only with the lookups. A tail is visited about once a second, so its slots are not in the
     * processor's cache, and loading one costs more than the duplicate ids that it saves (journal/937-cold-term-tables.md).
     */
    private static final int FREE_SLOT_COUNT = 1 << 13;

    private static final int LOOKUPS_PER_SLOT = 64;
    private static final int SET_WORDS = 4;
    private static final long FIRST_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long SECOND_MULTIPLIER = 0xC2B2AE3D27D4EB4FL;

    // By the length of a short term, the masks of its two words.
    private static final long[] HEAD_MASKS = new long[16];
    private static final long[] TAIL_MASKS = new long[16];

    static {
        for (int length = 1; length <= INLINE_BYTES; length++) {
            HEAD_MASKS[length] = -1L >>> Math.max(0, Long.SIZE - length * Byte.SIZE);
            TAIL_MASKS[length] = length <= Long.BYTES ? 0 : HEAD_MASKS[length - Long.BYTES];
        }
    }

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
        return resolveTerm(text, offset, length);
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
            int missCount = findFrequentTerms(text, bounds, first + done, groupCount, ids, idsOffset + done);
            resolveMisses(text, bounds, first + done, missCount, ids, idsOffset + done);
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

    private static long computeShortTag(byte[] text, int offset, int length) {
        return ((LittleEndian.getLong(text, offset + Long.BYTES) & TAIL_MASKS[length & 15]) << 4) | (length + 1);
    }

    /**
     * Stores the ids of the short terms that are in the first slot of their set, lists the indices of the others, and returns their number.
     * It has no unpredictable branch, so its cache misses overlap.
     */
    private int findFrequentTerms(byte[] text, int[] bounds, int first, int count, int[] ids, int idsOffset) {
        int[] misses = buffers.scratch.lookupIndices;
        long[] slots = cache;
        int missCount = 0;
        for (int index = 0; index < count; index++) {
            int start = bounds[2 * (first + index)];
            int length = bounds[2 * (first + index) + 1] - start;
            // No slot has the tag of a longer term.
            int shortLength = Math.min(length, INLINE_BYTES + 1) & 15;
            long head = LittleEndian.getLong(text, start) & HEAD_MASKS[shortLength];
            long tag = computeShortTag(text, start, shortLength);
            int slot = getSet(slots, head, tag) & (slots.length - 1);
            long entry = slots[(slot + 1) & (slots.length - 1)];
            long difference = (slots[slot] ^ head) | ((entry >>> ID_BITS) ^ tag);
            ids[idsOffset + index] = (int) entry & ID_MASK;
            misses[missCount & (MAX_LOOKUP_COUNT - 1)] = index;
            missCount += (int) ((difference | -difference) >>> 63);
        }
        return missCount;
    }

    private void resolveMisses(byte[] text, int[] bounds, int first, int missCount, int[] ids, int idsOffset) {
        int[] misses = buffers.scratch.lookupIndices;
        for (int number = 0; number < missCount; number++) {
            int index = misses[number];
            int start = bounds[2 * (first + index)];
            ids[idsOffset + index] = resolveTerm(text, start, bounds[2 * (first + index) + 1] - start);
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

    private int resolveTerm(byte[] text, int offset, int length) {
        boolean isShort = length <= INLINE_BYTES;
        long head =
                isShort ? LittleEndian.getLong(text, offset) & HEAD_MASKS[length] : hashLongTerm(text, offset, length);
        long tag = isShort ? computeShortTag(text, offset, length) : ((long) length << 4) | LONG_TERM_TAG;
        long[] slots = cache;
        int set = getSet(slots, head, tag);
        if (slots[set] == head && hasTerm(slots[set + 1], tag, text, offset, length)) {
            return (int) slots[set + 1] & ID_MASK;
        }
        long entry = slots[set + 3];
        if (slots[set + 2] == head && hasTerm(entry, tag, text, offset, length)) {
            slots[set + 2] = slots[set];
            slots[set + 3] = slots[set + 1];
            slots[set] = head;
            slots[set + 1] = entry;
            return (int) entry & ID_MASK;
        }
        slots[set + 2] = head;
        slots[set + 3] = (tag << ID_BITS) | termCount;
        return appendTerm(text, offset, length);
    }

    /** Completes the comparison with a slot whose first word is equal. */
    private boolean hasTerm(long entry, long tag, byte[] text, int offset, int length) {
        int id = (int) entry & ID_MASK;
        return entry >>> ID_BITS == tag
                && (length <= INLINE_BYTES || Words.matchBytes(bytes, offsets[id], text, offset, length));
    }

    private static int getSet(long[] slots, long head, long tag) {
        return (int) (((head + (tag << ID_BITS)) * FIRST_MULTIPLIER) >>> Long.numberOfLeadingZeros(slots.length - 1L))
                & -SET_WORDS;
    }

    private int appendTerm(byte[] source, int offset, int length) {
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
        return id;
    }

    /** Grows the cache, unless the terms are unique, as identifiers are. */
    private void resizeCache() {
        nextResizeCheck = 2 * Integer.highestOneBit(termCount);
        int slotCount = cache.length / 2;
        int maxSlotCount =
                Math.clamp(Long.highestOneBit(lookupCount / LOOKUPS_PER_SLOT), FREE_SLOT_COUNT, MAX_SLOT_COUNT);
        if (slotCount == maxSlotCount || isRarelyHit()) {
            return;
        }
        long[] previous = cache;
        cache = acquireCache(Math.min(maxSlotCount, 4 * nextResizeCheck));
        for (int slot = 0; slot < previous.length; slot += 2) {
            if (previous[slot + 1] == 0) {
                continue;
            }
            int target = getSet(cache, previous[slot], previous[slot + 1] >>> ID_BITS) + slot % SET_WORDS;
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
