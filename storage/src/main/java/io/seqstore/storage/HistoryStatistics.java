package io.seqstore.storage;

import io.seqstore.common.batch.ReceivedCounts;

/**
 * The size of one copy's stable history, without its search index.
 *
 * @param retainedHistoryBytes the share of {@code sizeBytes} that superseded versions and tombstones take, estimated from their count, or measured if that gives more
 * @param indexCount the index operations that became stable since the copy was opened, as {@code deleteCount} counts deletes
 */
public record HistoryStatistics(
        long sizeBytes,
        long retainedHistoryBytes,
        long liveDocumentCount,
        long obsoleteOperationCount,
        int segmentCount,
        int idRunCount,
        long indexCount,
        long deleteCount,
        ReceivedCounts received) {}
