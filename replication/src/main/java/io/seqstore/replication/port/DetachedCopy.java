package io.seqstore.replication.port;

import io.seqstore.common.ShardId;

/**
 * The kept files of a copy that lost its assignment, was corrupt, or was replaced by another history.
 *
 * @param number unique among the node's detached copies
 * @param historyId 0 if it is unknown, or if the copy never had a primary
 */
public record DetachedCopy(long number, ShardId shardId, long historyId, long sizeBytes) {}
