package io.seqstore.storage.idindex;

/**
 * The layout of one slot of a run's directory. A slot is one cache line that holds a bucket's Bloom filter and location,
 * so a lookup of an absent key usually costs one cache miss per run.
 */
final class BucketSlot {
    static final int SLOT_BYTES = 64;
    static final int FILTER_BYTES = 48;
    static final int BUCKET_OFFSET_FIELD = 48;
    static final int BUCKET_LENGTH_FIELD = 56;
    static final int CHECKSUM_FIELD = 60;
    static final int ENTRIES_PER_BUCKET = 28;

    private static final int PROBE_COUNT = 6;

    private BucketSlot() {}

    /** The file header is padded to one slot, which aligns the others. */
    static long getSlotOffset(int bucketIndex) {
        return (bucketIndex + 1L) * SLOT_BYTES;
    }

    static int getBucketIndex(long hash, int bucketCount) {
        return (int) (((long) IdKey.getSortKey(hash) * bucketCount) >>> 31);
    }

    static void addKey(byte[] slot, long hash) {
        for (int probe = 0; probe < PROBE_COUNT; probe++) {
            int bitIndex = getBitIndex(hash, probe);
            slot[bitIndex >>> 3] |= (byte) (1 << (bitIndex & 7));
        }
    }

    static boolean mayContainKey(byte[] slot, long hash) {
        for (int probe = 0; probe < PROBE_COUNT; probe++) {
            int bitIndex = getBitIndex(hash, probe);
            if ((slot[bitIndex >>> 3] & (1 << (bitIndex & 7))) == 0) {
                return false;
            }
        }
        return true;
    }

    private static int getBitIndex(long hash, int probe) {
        // Keys of one bucket share the upper bits of their hashes; the multiplication replaces those.
        long bits = Long.rotateLeft(hash * 0x9E3779B97F4A7C15L, 10 * probe) >>> 48;
        return (int) ((bits * FILTER_BYTES * Byte.SIZE) >>> 16);
    }
}
