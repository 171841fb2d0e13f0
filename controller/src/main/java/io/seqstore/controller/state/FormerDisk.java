package io.seqstore.controller.state;

import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What was known about a disk when its node started on another, such as an empty mount point.
 *
 * @param activeIncarnation the last one that is known to have recorded itself on the disk
 */
record FormerDisk(
        String diskId, long oldestTrustedIncarnation, long activeIncarnation, long lastIncarnation, long logPosition) {
    /** An image that has run since has a later incarnation, and may have used the lost log positions again. */
    boolean matchesRegistration(Command.RegisterNode command) {
        return diskId.equals(command.diskId())
                && command.diskIncarnation() >= Math.max(oldestTrustedIncarnation, activeIncarnation)
                && command.diskIncarnation() <= lastIncarnation
                && command.logPosition() >= logPosition;
    }

    boolean holdsCopy(@Nullable InSyncCopy candidate) {
        return candidate != null
                && candidate.incarnation() >= oldestTrustedIncarnation
                && candidate.incarnation() <= lastIncarnation;
    }

    static FormerDisk readFrom(WireReader reader) {
        return reader.readRecord(fields -> new FormerDisk(
                fields.readString(),
                fields.readVarLong(),
                fields.readVarLong(),
                fields.readVarLong(),
                fields.readLong()));
    }

    void writeTo(WireWriter writer) {
        writer.writeRecord(fields -> fields.writeString(diskId)
                .writeVarLong(oldestTrustedIncarnation)
                .writeVarLong(activeIncarnation)
                .writeVarLong(lastIncarnation)
                .writeLong(logPosition));
    }
}
