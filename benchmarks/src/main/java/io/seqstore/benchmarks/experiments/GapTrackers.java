package io.seqstore.benchmarks.experiments;

import io.seqstore.common.RangeSet;
import io.seqstore.replication.port.ReplicationLimits;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** The gap trackers that {@link GapTrackerBenchmark} compares. See {@code journal/011-gap-tracker.md}. */
public enum GapTrackers {
    /** The production structure: ranges in a sorted array. */
    RANGE_ARRAY,
    RANGE_TREE,
    /** One bit per slot of a fixed window. It cannot hold the live stream of a copy that is more than a window behind. */
    RING_BITSET,
    /** Bitsets of 1,024 slots in a hash map, marked one operation at a time. */
    CHUNKED_BITSET,
    /** Limited here to sequence numbers below 2^31. */
    ROARING;

    /** Tracks which slots are filled. */
    interface Tracker {
        /** Fills an inclusive range and returns the checkpoint. */
        long fillRange(long from, long to);
    }

    Tracker createTracker() {
        return switch (this) {
            case RANGE_ARRAY -> {
                RangeSet ranges = new RangeSet();
                yield (from, to) -> {
                    ranges.addRange(from, to);
                    return ranges.getCheckpoint();
                };
            }
            case RANGE_TREE -> new RangeTree();
            case RING_BITSET -> new RingBitSet();
            case CHUNKED_BITSET -> new ChunkedBitSet();
            case ROARING -> new Roaring();
        };
    }

    private static final class RangeTree implements Tracker {
        private final TreeMap<Long, Long> endsByStart = new TreeMap<>();
        private long checkpoint = -1;

        @Override
        public long fillRange(long from, long to) {
            long end = Objects.requireNonNullElse(endsByStart.remove(to + 1), to);
            if (from == checkpoint + 1) {
                checkpoint = end;
            } else {
                Map.Entry<Long, Long> lower = endsByStart.lowerEntry(from);
                endsByStart.put(lower != null && lower.getValue() == from - 1 ? lower.getKey() : from, end);
            }
            return checkpoint;
        }
    }

    private static final class RingBitSet implements Tracker {
        private final long[] words = new long[ReplicationLimits.WINDOW / Long.SIZE];
        private long checkpoint = -1;

        @Override
        public long fillRange(long from, long to) {
            for (long slot = from; slot <= to; slot = (slot | 63) + 1) {
                words[getWordIndex(slot)] |= (-1L << slot) & (-1L >>> (63 - (Math.min(to, slot | 63) & 63)));
            }
            while (true) {
                long next = checkpoint + 1;
                checkpoint += Long.numberOfTrailingZeros(~(words[getWordIndex(next)] >>> next));
                if (checkpoint != (next | 63)) {
                    return checkpoint;
                }
                words[getWordIndex(next)] = 0;
            }
        }

        private int getWordIndex(long slot) {
            return (int) (slot >>> 6) & (words.length - 1);
        }
    }

    private static final class ChunkedBitSet implements Tracker {
        private static final int CHUNK_SLOTS = 1024;

        private final Map<Long, BitSet> chunks = new HashMap<>();
        private long nextSlot;

        @Override
        public long fillRange(long from, long to) {
            for (long slot = from; slot <= to; slot++) {
                getChunk(slot).set((int) (slot % CHUNK_SLOTS));
            }
            while (getChunk(nextSlot).get((int) (nextSlot % CHUNK_SLOTS))) {
                if (++nextSlot % CHUNK_SLOTS == 0) {
                    chunks.remove(nextSlot / CHUNK_SLOTS - 1);
                }
            }
            return nextSlot - 1;
        }

        private BitSet getChunk(long slot) {
            return chunks.computeIfAbsent(slot / CHUNK_SLOTS, _ -> new BitSet(CHUNK_SLOTS));
        }
    }

    private static final class Roaring implements Tracker {
        private final RoaringBitmap slots = new RoaringBitmap();
        private long checkpoint = -1;

        @Override
        public long fillRange(long from, long to) {
            slots.add(from, to + 1);
            if (from == checkpoint + 1) {
                checkpoint = slots.nextAbsentValue(Math.toIntExact(from)) - 1;
                slots.remove(0L, checkpoint + 1);
            }
            return checkpoint;
        }
    }
}
