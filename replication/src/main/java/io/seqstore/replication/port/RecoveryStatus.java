package io.seqstore.replication.port;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * The latest reconciliation of a copy with a primary.
 *
 * @param startMillis wall-clock time
 * @param receivedOperationCount operations that the primary resent or streamed; live writes and voids do not count
 */
public record RecoveryStatus(
        Mode mode,
        Stage stage,
        String reason,
        String sourceNode,
        long startMillis,
        long durationMillis,
        long keptOperationCount,
        long rolledBackOperationCount,
        long receivedOperationCount,
        long receivedOperationBytes,
        int fileCount,
        long receivedFileBytes,
        long totalFileBytes) {
    /** How the copy receives what it missed. */
    public enum Mode {
        OPERATIONS,
        FILES
    }

    /** The current step. */
    public enum Stage {
        FILE_COPY,
        REPLAY,
        DONE
    }

    public static RecoveryStatus readFrom(WireReader reader) {
        return reader.readRecord(RecoveryStatus::readFields);
    }

    private static RecoveryStatus readFields(WireReader reader) {
        return new RecoveryStatus(
                reader.readEnum(Mode.values()),
                reader.readEnum(Stage.values()),
                reader.readString(),
                reader.readString(),
                reader.readSignedVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readVarLong());
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeEnum(mode).writeEnum(stage).writeString(reason).writeString(sourceNode);
        writer.writeSignedVarLong(startMillis).writeVarLong(durationMillis);
        writer.writeVarLong(keptOperationCount).writeVarLong(rolledBackOperationCount);
        writer.writeVarLong(receivedOperationCount).writeVarLong(receivedOperationBytes);
        writer.writeVarInt(fileCount).writeVarLong(receivedFileBytes).writeVarLong(totalFileBytes);
    }
}
