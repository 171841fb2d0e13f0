package io.seqstore.replication.port;

import io.seqstore.common.RangeSet;
import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one local copy, for statistics.
 *
 * @param inSync whether the copy is in the in-sync set in its present incarnation
 * @param gapCount the number of missing ranges between the local checkpoint and the highest durable slot
 * @param voidedSlots the slots above the retention floor that the copy has voided since it was opened
 * @param heldSlots the operations above the global checkpoint; empty from release 0.3.0
 * @param recoverable the copy has failed without being corrupt, so a restart may find it intact; false from the releases before 0.5.0
 */
public record CopyStatus(
        ShardId shardId,
        long copyId,
        long historyId,
        boolean primary,
        boolean inSync,
        long term,
        long maxSeqNo,
        long localCheckpoint,
        long globalCheckpoint,
        long retentionFloor,
        int gapCount,
        @Nullable RecoveryStatus recovery,
        @Nullable String failure,
        RangeSet voidedSlots,
        RangeSet heldSlots,
        boolean recoverable) {
    /** Returns the number of slots above {@code seqNo}, without the voids of promotions. */
    public long countOperationsAbove(long seqNo) {
        return seqNo >= maxSeqNo
                ? 0
                : maxSeqNo
                        - seqNo
                        - voidedSlots.findOverlap(seqNo + 1, maxSeqNo).countMembers();
    }

    public static CopyStatus readFrom(WireReader reader) {
        return reader.readRecord(CopyStatus::readFields);
    }

    private static CopyStatus readFields(WireReader reader) {
        return new CopyStatus(
                reader.readShardId(),
                reader.readLong(),
                reader.readLong(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readVarLong(),
                reader.readSignedVarLong(),
                reader.readSignedVarLong(),
                reader.readSignedVarLong(),
                reader.readSignedVarLong(),
                reader.readVarInt(),
                reader.readBoolean() ? RecoveryStatus.readFrom(reader) : null,
                reader.readOptionalString(),
                reader.hasRemaining() ? RangeSet.readFrom(reader) : new RangeSet(),
                reader.hasRemaining() ? RangeSet.readFrom(reader) : new RangeSet(),
                reader.hasRemaining() && reader.readBoolean());
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeShardId(shardId).writeLong(copyId).writeLong(historyId);
        writer.writeBoolean(primary).writeBoolean(inSync).writeVarLong(term);
        writer.writeSignedVarLong(maxSeqNo).writeSignedVarLong(localCheckpoint);
        writer.writeSignedVarLong(globalCheckpoint).writeSignedVarLong(retentionFloor);
        writer.writeVarInt(gapCount).writeBoolean(recovery != null);
        if (recovery != null) {
            recovery.writeTo(writer);
        }
        writer.writeOptionalString(failure);
        voidedSlots.writeTo(writer);
        heldSlots.writeTo(writer);
        writer.writeBoolean(recoverable);
    }
}
