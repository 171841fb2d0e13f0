package io.seqstore.common.metadata;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * The durable state of an assigned copy. A node sends one for every {@code inSyncVersion}, and again after each change, while
 * either the shard has no primary, or the copy is an unusable candidate that is not marked failed.
 *
 * @param incarnation the reporting node's present incarnation
 * @param inSyncVersion the report counts only while the shard has this version
 * @param reportNumber increases within an incarnation, so that a delayed report replaces no later one
 * @param term the highest term that the copy has adopted
 */
public record CopyReport(
        ShardId shardId,
        String nodeName,
        long incarnation,
        long inSyncVersion,
        long reportNumber,
        Condition condition,
        long term,
        CopyContent content) {
    /** Whether the files can be promoted. */
    public enum Condition {
        USABLE,
        /** The files may be intact, but cannot be used until the node restarts. The content is empty if it is unknown. */
        FAILED,
        /**
         * The files are missing or corrupt, were recreated since the copy's admission, or belong to another history. The content is empty,
         * unless they are readable and have been reconciled in this history or a later one.
         */
        LOST
    }

    public boolean usable() {
        return condition == Condition.USABLE;
    }

    /** Returns whether the copy has failed, but knows which operations its files can hold. */
    public boolean isFailedWithKnownContent() {
        return condition == Condition.FAILED && content.reconciledTerm() > 0;
    }

    public static CopyReport readFrom(WireReader reader) {
        return reader.readRecord(CopyReport::readFields);
    }

    private static CopyReport readFields(WireReader reader) {
        return new CopyReport(
                reader.readShardId(),
                reader.readString().intern(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readEnum(Condition.values()),
                reader.readVarLong(),
                CopyContent.readFrom(reader));
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeShardId(shardId).writeString(nodeName).writeVarLong(incarnation);
        writer.writeVarLong(inSyncVersion).writeVarLong(reportNumber).writeEnum(condition);
        content.writeTo(writer.writeVarLong(term));
    }
}
