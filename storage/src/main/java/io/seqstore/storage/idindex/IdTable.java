package io.seqstore.storage.idindex;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.storage.io.CopyDirectory;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries that are in no run yet: an open-addressing hash table in two flat arrays. Not thread-safe while it changes. */
public final class IdTable {
    private static final int PREFETCH_COUNT = 64;

    private final WireWriter entries = new WireWriter(0);

    /** Each slot is 0, or a sort key in the upper half with the entry's offset plus 1 in the lower half. */
    private long[] slots = new long[8];

    private int entryCount;

    /** Receives the values that prefetching loads, so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** Loads the slots of {@code keys}. The cache misses of this short loop overlap; those of insertions do not. */
    public void prefetchSlots(List<IdKey> keys) {
        long sum = 0;
        for (IdKey key : keys) {
            sum += slots[getHomeIndex(IdKey.getSortKey(key.hash()), slots.length)];
        }
        prefetchSink = sum;
    }

    /** Adds an entry, replacing one with the same key. */
    public void putEntry(IdKey key, DocumentVersion value) {
        if (2 * entryCount >= slots.length) {
            growSlots();
        }
        int index = findSlot(key);
        if (slots[index] == 0) {
            entryCount++;
        }
        slots[index] = ((long) IdKey.getSortKey(key.hash()) << 32) | (entries.getLength() + 1);
        IdEntry.writeEntry(entries, key, value);
    }

    public @Nullable DocumentVersion findValue(IdKey key) {
        long slot = slots[findSlot(key)];
        return slot == 0 ? null : IdEntry.readIfMatching(openEntry(slot), key);
    }

    public boolean isEmpty() {
        return entryCount == 0;
    }

    public long getHeapBytes() {
        return isEmpty() ? 0 : entries.getBuffer().length + (long) slots.length * Long.BYTES;
    }

    /** Writes and syncs the entries as a new run. */
    public IdRun writeRun(CopyDirectory directory) throws IOException {
        try (IdRunWriter writer = new IdRunWriter(directory, entryCount, 0)) {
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

    private void growSlots() {
        long[] grown = new long[2 * slots.length];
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
