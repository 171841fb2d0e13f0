package io.seqstore.migration.v1;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;

/**
 * The durable state of an assigned copy. A node sends one for every {@code inSyncVersion} at which either the shard has
 * no primary, or the copy is unusable while it is in sync and not marked failed.
 *
 * @param incarnation the reporting node's present incarnation
 * @param inSyncVersion the report counts only while the shard has this version
 * @param usable false if the copy is missing, was recreated empty after term 0 and not admitted since, is corrupt, has
 *     failed, or belongs to another history
 * @param term the highest term that the copy has persisted
 */
public record CopyReport(
        ShardId shardId,
        String nodeName,
        long incarnation,
        long inSyncVersion,
        boolean usable,
        long term,
        long maxSeqNo,
        long globalCheckpoint) {
    public static CopyReport readFrom(WireReader reader) {
        return new CopyReport(
                reader.readShardId(),
                reader.readString().intern(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readVarLong(),
                reader.readSignedVarLong(),
                reader.readSignedVarLong());
    }
}
