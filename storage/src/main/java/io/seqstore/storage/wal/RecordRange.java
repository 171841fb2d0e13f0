package io.seqstore.storage.wal;

import io.seqstore.common.ShardId;

/** Each record that a copy still needs ends after {@code startPosition}, and at or before {@code endPosition}. */
public record RecordRange(ShardId shardId, long startPosition, long endPosition) {}
