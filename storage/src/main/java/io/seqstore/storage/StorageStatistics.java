package io.seqstore.storage;

/**
 * Counters of one node's storage since it was opened.
 *
 * @param walBytes what recovery would read
 * @param walQueuedBytes appended but not yet durable
 * @param heapBytes stable batches and id entries that are not in files yet
 * @param encodedOperationCount the operations that this node has sealed, as {@code adoptedOperationCount} counts those that it fetched
 * @param detachedBytes the size of the files that are kept although they no longer belong to a copy
 */
public record StorageStatistics(
        long walBytes,
        long walQueuedBytes,
        long walSyncCount,
        long walSyncNanos,
        long heapBytes,
        long flushCount,
        long compactionCount,
        long encodedOperationCount,
        long adoptedOperationCount,
        long scrubbedBytes,
        int detachedCopyCount,
        long detachedBytes) {}
