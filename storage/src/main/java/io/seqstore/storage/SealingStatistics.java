package io.seqstore.storage;

/**
 * The sealing of one node since its storage was opened.
 *
 * @param pendingCopyCount the copies that will seal rows, or delete sealed ones, without any further write
 * @param adoptedRangeCount ranges that another copy encoded, and this node verified and stored
 * @param failedRangeCount ranges that this node encoded and could not verify, whose operations stay rows
 */
public record SealingStatistics(
        int pendingCopyCount, long encodedRangeCount, long adoptedRangeCount, long failedRangeCount) {}
