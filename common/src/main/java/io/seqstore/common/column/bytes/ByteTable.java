package io.seqstore.common.column.bytes;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** Numbers distinct pairs of a context and a byte string in insertion order, and stores their bytes contiguously. */
public final class ByteTable {
    /** The seed defeats crafted collisions. It affects no id, and therefore no output. */
    private static final long SEED = ThreadLocalRandom.current().nextLong();

    private static final Hasher64 HASHER = Hashing.wyhashFinal4(SEED);

    /** A key is the context and length, and then two words: the bytes of a short string, or the hash of a longer one. */
    private static final int KEY_LONGS = 3;

    private static final int MAX_SHORT_BYTES = 2 * Long.BYTES;
    private static final int INITIAL_CAPACITY = 16;

    private byte[] bytes;
    private int[] offsets;
    private long[] keys;

    /** The hash in the high half and {@code id + 1} in the low half, or 0. */
    private long[] slots;

    private int slotMask;
    private int size;
    private int missedSlot;
    private int missedHash;

    public ByteTable() {
        this(INITIAL_CAPACITY);
    }

    public ByteTable(int expectedSize) {
        int capacity = Integer.highestOneBit(2 * Math.max(expectedSize, INITIAL_CAPACITY) - 1);
        bytes = new byte[Words.PADDING_BYTES + MAX_SHORT_BYTES * capacity];
        offsets = new int[capacity + 1];
        keys = new long[KEY_LONGS * capacity];
        slots = new long[2 * capacity];
        slotMask = slots.length - 1;
    }

    /** Returns the id of the entry, or -1. The source is padded, and the context is below 2^58. */
    public int findEntry(long context, byte[] source, int start, int end) {
        int length = end - start;
        long header = context << 5 | Math.min(length, MAX_SHORT_BYTES + 1);
        long first = Words.getPrefix(source, start, Math.min(length, Long.BYTES));
        long second = length <= MAX_SHORT_BYTES
                ? Words.getPrefix(source, start + Long.BYTES, Math.max(0, length - Long.BYTES))
                : HASHER.hashBytesToLong(source, start, length);
        int hash = hashKey(header, first, second);
        int mask = slotMask;
        for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
            long entry = slots[slot];
            if (entry == 0) {
                missedSlot = slot;
                missedHash = hash;
                storeNextKey(header, first, second);
                return -1;
            }
            int id = (int) entry - 1;
            int key = KEY_LONGS * id;
            if (((keys[key] ^ header) | (keys[key + 1] ^ first) | (keys[key + 2] ^ second)) == 0
                    && (length <= MAX_SHORT_BYTES
                            || Arrays.equals(bytes, offsets[id], offsets[id + 1], source, start, end))) {
                return id;
            }
        }
    }

    /** Adds the entry for which {@link #findEntry} has just returned -1, and returns its id. */
    public int insertEntry(byte[] source, int start, int end) {
        int id = appendEntry(source, start, end);
        slots[missedSlot] = (long) missedHash << Integer.SIZE | (id + 1);
        if (2 * size > slotMask + 1) {
            growSlots();
        }
        return id;
    }

    public int internEntry(long context, byte[] source, int start, int end) {
        int id = findEntry(context, source, start, end);
        return id >= 0 ? id : insertEntry(source, start, end);
    }

    private static int hashKey(long header, long first, long second) {
        long mixed = mixWords(mixWords(first ^ SEED, second + Long.reverseBytes(SEED)) ^ header, Words.HASH_MULTIPLIER);
        return (int) (mixed >>> Integer.SIZE);
    }

    private int appendEntry(byte[] source, int start, int end) {
        int offset = offsets[size];
        int endOffset = Math.addExact(offset, end - start);
        if (endOffset > bytes.length - Words.PADDING_BYTES) {
            bytes = Arrays.copyOf(bytes, Math.max(endOffset + Words.PADDING_BYTES, 2 * bytes.length));
        }
        Words.copyBytes(source, start, bytes, offset, end - start);
        if (size + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        offsets[size + 1] = endOffset;
        return size++;
    }

    /** Returns the padded array that holds all entries. It is valid until the next insertion. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getSize() {
        return size;
    }

    public int getStart(int id) {
        return offsets[id];
    }

    public int getEnd(int id) {
        return offsets[id + 1];
    }

    public void clear() {
        clear((slotMask + 1) / 2);
    }

    public long getHeapBytes() {
        return bytes.length + (long) Integer.BYTES * offsets.length + (long) Long.BYTES * (keys.length + slots.length);
    }

    /** Takes time in proportion to {@code expectedSize}, whatever the table held before. */
    public void clear(int expectedSize) {
        size = 0;
        int slotCount = 2 * Integer.highestOneBit(2 * Math.max(expectedSize, INITIAL_CAPACITY) - 1);
        slotMask = slotCount - 1;
        if (slots.length < slotCount) {
            slots = new long[slotCount];
        } else {
            Arrays.fill(slots, 0, slotCount, 0);
        }
    }

    private void storeNextKey(long header, long first, long second) {
        int key = KEY_LONGS * size;
        if (key >= keys.length) {
            keys = Arrays.copyOf(keys, 2 * key);
        }
        keys[key] = header;
        keys[key + 1] = first;
        keys[key + 2] = second;
    }

    private static long mixWords(long left, long right) {
        return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
    }

    private void growSlots() {
        long[] previousSlots = slots;
        int previousCount = slotMask + 1;
        slots = new long[(previousCount < 1 << 12 ? 4 : 2) * previousCount];
        int mask = slots.length - 1;
        slotMask = mask;
        for (int index = 0; index < previousCount; index++) {
            long entry = previousSlots[index];
            if (entry != 0) {
                int slot = (int) (entry >>> Integer.SIZE) & mask;
                while (slots[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                slots[slot] = entry;
            }
        }
    }
}
