package io.seqstore.storage.idindex;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.io.CopyDirectory;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The entries that are in no run yet: an open-addressing hash table in two flat arrays. An entry gets its slot at the next lookup, or
 * together with many others, so an addition costs no cache miss. Not thread-safe, except for reads after {@link #indexEntries}.
 */
public final class IdTable {
    private static final int PREFETCH_COUNT = 64;

    /** Bounds the time of the next lookup. */
    private static final int MAX_UNINDEXED_COUNT = 2048;

    private final WireWriter entries = new WireWriter(0);

    /** Each slot is 0, or a sort key in the upper half with the entry's offset plus 1 in the lower half. */
    private long[] slots = new long[8];

    private int entryCount;

    /** The last entries, from {@link #indexedLength} on, have no slot yet. */
    private int unindexedCount;

    private int indexedLength;

    /** Receives the values that prefetching loads, so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** Adds an entry, replacing one with the same key. */
    public void putEntry(byte[] key, DocumentVersion value) {
        IdEntry.writeEntry(entries, key, value);
        if (++unindexedCount == MAX_UNINDEXED_COUNT) {
            indexEntries();
        }
    }

    /** Gives every entry its slot. */
    public void indexEntries() {
        if (unindexedCount == 0) {
            return;
        }
        if (2 * (entryCount + unindexedCount) > slots.length) {
            growSlots(Integer.highestOneBit(4 * (entryCount + unindexedCount) - 1));
        }
        WireReader reader = new WireReader(entries.getBuffer(), indexedLength, entries.getLength() - indexedLength);
        long[] newSlots = new long[Math.min(unindexedCount, PREFETCH_COUNT)];
        while (unindexedCount > 0) {
            int count = Math.min(unindexedCount, PREFETCH_COUNT);
            for (int index = 0; index < count; index++) {
                IdEntry entry = IdEntry.readFrom(reader);
                newSlots[index] = ((long) IdKey.getSortKey(entry.hash()) << 32) | (entry.offset() + 1);
            }
            prefetchSlots(newSlots, count);
            for (int index = 0; index < count; index++) {
                insertSlot(newSlots[index]);
            }
            unindexedCount -= count;
        }
        indexedLength = entries.getLength();
    }

    /** The cache misses of this short loop overlap; those of insertions do not. */
    private void prefetchSlots(long[] newSlots, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += slots[getHomeIndex((int) (newSlots[index] >>> 32), slots.length)];
        }
        prefetchSink = sum;
    }

    private void insertSlot(long slot) {
        int index = getHomeIndex((int) (slot >>> 32), slots.length);
        while (slots[index] != 0 && !hasSameKey(slots[index], slot)) {
            index = (index + 1) & (slots.length - 1);
        }
        entryCount += slots[index] == 0 ? 1 : 0;
        slots[index] = slot;
    }

    private boolean hasSameKey(long slot, long otherSlot) {
        return slot >>> 32 == otherSlot >>> 32 && IdEntry.hasSameKey(openEntry(slot), openEntry(otherSlot));
    }

    public @Nullable DocumentVersion findValue(IdKey key) {
        indexEntries();
        long slot = slots[findSlot(key)];
        return slot == 0 ? null : IdEntry.readIfMatching(openEntry(slot), key);
    }

    public boolean isEmpty() {
        return entryCount + unindexedCount == 0;
    }

    public long getHeapBytes() {
        return isEmpty()
                ? 0
                : entries.getBuffer().length
                        + (long) Long.BYTES * Math.max(slots.length, 2 * (entryCount + unindexedCount));
    }

    /** Writes and syncs the entries as a new run. */
    public IdRun writeRun(CopyDirectory directory) throws IOException {
        indexEntries();
        try (IdRunWriter writer = new IdRunWriter(directory, entryCount)) {
            long[] sortedSlots = sortSlots();
            for (int index = 0; index < entryCount; index++) {
                if (index % PREFETCH_COUNT == 0) {
                    prefetchEntries(sortedSlots, index);
                }
                writer.appendEntry(IdEntry.readFrom(openEntry(sortedSlots[index])));
            }
            return writer.finishRun();
        }
    }

    /** An insertion sort, which moves each slot about as far as its insertion probed. */
    private long[] sortSlots() {
        long[] sortedSlots = new long[entryCount];
        int sortedCount = 0;
        // The second pass takes the slots whose probe sequence wrapped around.
        for (int position = 0; sortedCount < entryCount; position++) {
            int slotIndex = position & (slots.length - 1);
            long slot = slots[slotIndex];
            boolean wrapped = getHomeIndex((int) (slot >>> 32), slots.length) > slotIndex;
            if (slot != 0 && wrapped == (position >= slots.length)) {
                int index = sortedCount++;
                for (; index > 0 && sortedSlots[index - 1] > slot; index--) {
                    sortedSlots[index] = sortedSlots[index - 1];
                }
                sortedSlots[index] = slot;
            }
        }
        return sortedSlots;
    }

    private void prefetchEntries(long[] sortedSlots, int startIndex) {
        long sum = 0;
        for (int index = startIndex; index < Math.min(entryCount, startIndex + PREFETCH_COUNT); index++) {
            sum += entries.getBuffer()[(int) sortedSlots[index]];
        }
        prefetchSink = sum;
    }

    /** Slots are thus in sort key order, except within a probe sequence. */
    private static int getHomeIndex(int sortKey, int slotCount) {
        return (int) (((long) sortKey * slotCount) >>> 31);
    }

    private int findSlot(IdKey key) {
        int mask = slots.length - 1;
        for (int index = getHomeIndex(IdKey.getSortKey(key.hash()), slots.length); ; index = (index + 1) & mask) {
            long slot = slots[index];
            if (slot == 0
                    || ((slot >>> 32) == IdKey.getSortKey(key.hash())
                            && IdEntry.readIfMatching(openEntry(slot), key) != null)) {
                return index;
            }
        }
    }

    private WireReader openEntry(long slot) {
        int offset = (int) slot - 1;
        return new WireReader(entries.getBuffer(), offset, entries.getLength() - offset);
    }

    private void growSlots(int slotCount) {
        long[] grown = new long[slotCount];
        int mask = grown.length - 1;
        for (long slot : slots) {
            if (slot != 0) {
                int index = getHomeIndex((int) (slot >>> 32), grown.length);
                while (grown[index] != 0) {
                    index = (index + 1) & mask;
                }
                grown[index] = slot;
            }
        }
        slots = grown;
    }
}
