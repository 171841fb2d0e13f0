package io.seqstore.node.catalog.lifecycle;

/**
 * The end of a shard's history. Equal positions of one shard mean equal operations.
 *
 * @param checkpoint the highest sequence number, or -1 for an empty history
 */
public record ShardPosition(long historyId, long checkpoint) {}
