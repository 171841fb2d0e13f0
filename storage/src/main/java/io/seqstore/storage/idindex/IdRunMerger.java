package io.seqstore.storage.idindex;

import io.seqstore.common.wire.WireReader;
import io.seqstore.storage.io.CopyDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Size-tiered merging, which keeps the number of runs logarithmic in the number of entries. Lists are oldest first. */
public final class IdRunMerger {
    private static final int RUNS_PER_TIER = 4;
    private static final long LOWEST_TIER_ENTRY_COUNT = 16_384;

    private IdRunMerger() {}

    /** Returns the newest runs if they are due for a merge, or an empty list. */
    public static List<IdRun> selectRuns(List<IdRun> runs) {
        int startIndex = runs.size();
        int tier = 0;
        int tierRunCount = 0;
        for (int index = runs.size() - 1; index >= 0; index--) {
            // A small run counts toward the tier of a larger, newer one, because only adjacent runs can merge.
            int runTier = getTier(runs.get(index));
            tierRunCount = runTier > tier ? 1 : tierRunCount + 1;
            tier = Math.max(tier, runTier);
            if (tierRunCount >= RUNS_PER_TIER) {
                startIndex = index;
            }
        }
        return runs.subList(startIndex, runs.size());
    }

    public static boolean isInLowestTier(IdRun run) {
        return getTier(run) == 0;
    }

    private static int getTier(IdRun run) {
        return (Long.SIZE + 1 - Long.numberOfLeadingZeros(run.getInfo().entryCount() / LOWEST_TIER_ENTRY_COUNT)) / 2;
    }

    /** Writes and syncs a run with the newest entry of each key, if {@code entryFilter} accepts that entry. */
    public static IdRun mergeRuns(CopyDirectory directory, List<IdRun> runs, Predicate<IdEntry> entryFilter)
            throws IOException {
        List<Cursor> cursors = new ArrayList<>();
        for (IdRun run : runs.reversed()) {
            cursors.add(new Cursor(run.openForScan(directory)));
        }
        long maxEntryCount =
                runs.stream().mapToLong(run -> run.getInfo().entryCount()).sum();
        List<IdEntry> collidingEntries = new ArrayList<>();
        try (IdRunWriter writer = new IdRunWriter(directory, maxEntryCount)) {
            for (long sortKey = -1; sortKey != Long.MAX_VALUE; ) {
                long nextSortKey = Long.MAX_VALUE;
                collidingEntries.clear();
                for (Cursor cursor : cursors) {
                    for (; cursor.sortKey == sortKey; cursor.advanceEntry()) {
                        IdEntry entry = cursor.entry;
                        if (entry != null && addIfAbsent(collidingEntries, entry) && entryFilter.test(entry)) {
                            writer.appendEntry(entry);
                        }
                    }
                    nextSortKey = Math.min(nextSortKey, cursor.sortKey);
                }
                sortKey = nextSortKey;
            }
            return writer.finishRun();
        }
    }

    private static boolean addIfAbsent(List<IdEntry> entries, IdEntry entry) {
        for (IdEntry other : entries) {
            if (other.hasSameKey(entry)) {
                return false;
            }
        }
        return entries.add(entry);
    }

    /** Its sort key is -1 before the first entry and {@code Long.MAX_VALUE} after the last. */
    private static final class Cursor {
        private final IdRun run;
        private WireReader bucket = new WireReader(new byte[0]);
        private int nextBucketIndex;
        private @Nullable IdEntry entry;
        private long sortKey = -1;

        Cursor(IdRun run) {
            this.run = run;
        }

        void advanceEntry() throws IOException {
            while (!bucket.hasRemaining() && nextBucketIndex < run.getInfo().bucketCount()) {
                bucket = run.readBucket(run.readSlot(nextBucketIndex++));
            }
            entry = bucket.hasRemaining() ? IdEntry.readFrom(bucket) : null;
            sortKey = entry == null ? Long.MAX_VALUE : IdKey.getSortKey(entry.hash());
        }
    }
}
