package io.seqstore.storage;

/**
 * The size of one copy's stable history, without its search index.
 *
 * @param retainedHistoryBytes the share of {@code sizeBytes} that superseded versions and tombstones take, estimated from their count, or measured if that gives more
 */
public record HistoryStatistics(
        long sizeBytes,
        long retainedHistoryBytes,
        long liveDocumentCount,
        long obsoleteOperationCount,
        int segmentCount,
        int idRunCount) {}
