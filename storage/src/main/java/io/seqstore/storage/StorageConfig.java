package io.seqstore.storage;

import io.seqstore.common.settings.Settings;
import io.seqstore.storage.history.SealingPolicy;
import java.security.SecureRandom;
import java.time.Duration;

/**
 * Sizes and intervals of one node's storage. See also {@link StorageSettings}.
 *
 * @param walBytes a copy is flushed once its oldest unflushed record is this far from the end of the log
 * @param walSalt an unpredictable value for a new log
 * @param heapBytes the node's budget for stable batches and id entries that are not in files yet
 * @param cacheBytes the node's budget for documents that were read by id, and again for the metadata of sealed batches
 * @param segmentWriteBytes below feature level 3, and in a recovery, a copy's stable batches are written to its segment once they take this much heap
 * @param minCompactionOperationCount the fewest droppable operations that start the compaction of a small copy
 * @param requiresDerivedData whether a copy is compacted only while its {@link DerivedData} is attached
 */
public record StorageConfig(
        long walBytes,
        int walSalt,
        long heapBytes,
        long cacheBytes,
        int segmentWriteBytes,
        int segmentBytes,
        SealingPolicy sealingPolicy,
        long minCompactionOperationCount,
        boolean requiresDerivedData,
        Duration walSyncInterval,
        Duration scrubInterval,
        long scrubBytesPerSecond) {
    private static final int MEBIBYTE = 1 << 20;

    public static StorageConfig from(Settings settings) {
        long maxHeapBytes = Runtime.getRuntime().maxMemory();
        long walBytes = settings.get(StorageSettings.WAL_SIZE);
        if (walBytes != 0 && walBytes < MEBIBYTE) {
            throw new IllegalArgumentException(StorageSettings.WAL_SIZE.key() + "=" + walBytes + " is less than 1mb");
        }
        return new StorageConfig(
                walBytes != 0 ? walBytes : Math.clamp(maxHeapBytes / 2, 64 * MEBIBYTE, 256 * MEBIBYTE),
                new SecureRandom().nextInt(),
                Math.min(maxHeapBytes / 16, 256L * MEBIBYTE),
                maxHeapBytes / 32,
                MEBIBYTE / 4,
                256 * MEBIBYTE,
                SealingPolicy.ofHeap(maxHeapBytes),
                100_000,
                true,
                settings.get(StorageSettings.WAL_SYNC_INTERVAL),
                settings.get(StorageSettings.SCRUB_INTERVAL),
                settings.get(StorageSettings.SCRUB_BYTES_PER_SECOND));
    }

    /** Returns deterministic sizes at which a few operations cause file rolls, flushes, merges, compactions and sealing. */
    public static StorageConfig ofTiny() {
        return new StorageConfig(
                8192,
                0x5A17,
                16_384,
                8192,
                4096,
                2048,
                new SealingPolicy(new SealingPolicy.Size(24, 32_768, 8192, 4096), 2_000, 1_000, 0),
                4,
                false,
                Duration.ZERO,
                Duration.ofMillis(100),
                64L * MEBIBYTE);
    }

    public StorageConfig withWalSalt(int newWalSalt) {
        return new StorageConfig(
                walBytes,
                newWalSalt,
                heapBytes,
                cacheBytes,
                segmentWriteBytes,
                segmentBytes,
                sealingPolicy,
                minCompactionOperationCount,
                requiresDerivedData,
                walSyncInterval,
                scrubInterval,
                scrubBytesPerSecond);
    }

    long getWalFileBytes() {
        return walBytes / 8;
    }
}
