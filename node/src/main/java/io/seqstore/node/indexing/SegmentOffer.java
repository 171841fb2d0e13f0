package io.seqstore.node.indexing;

import io.seqstore.common.ShardId;

/** Announces that {@code nodeName} serves the segments of {@code description} for a short time. */
record SegmentOffer<T>(String nodeName, ShardId shardId, long historyId, T description) {}
