package io.seqstore.controller.state;

import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What was known about a disk when its node started on another, such as an empty mount point or an old copy. A disk in that state is complete for
 * the node's candidates from {@code firstIncarnation} through {@code lastIncarnation}.
 *
 * @param maxDiskIncarnation an image that has run since has a later one, and may have used the lost log positions again
 */
record FormerDisk(
        String diskId,
        long minDiskIncarnation,
        long maxDiskIncarnation,
        long logPosition,
        long firstIncarnation,
        long lastIncarnation) {
    boolean matchesRegistration(Command.RegisterNode command) {
        return diskId.equals(command.diskId())
                && command.diskIncarnation() >= minDiskIncarnation
                && command.diskIncarnation() <= maxDiskIncarnation
                && command.logPosition() >= logPosition;
    }

    boolean holdsCopy(@Nullable InSyncCopy candidate) {
        return candidate != null
                && candidate.incarnation() >= firstIncarnation
                && candidate.incarnation() <= lastIncarnation;
    }

    FormerDisk withCandidateIncarnation(long incarnation) {
        return new FormerDisk(diskId, minDiskIncarnation, maxDiskIncarnation, logPosition, incarnation, incarnation);
    }

    static FormerDisk readFrom(WireReader reader) {
        return reader.readRecord(fields -> new FormerDisk(
                fields.readString(),
                fields.readVarLong(),
                fields.readVarLong(),
                fields.readLong(),
                fields.readVarLong(),
                fields.readVarLong()));
    }

    void writeTo(WireWriter writer) {
        writer.writeRecord(fields -> fields.writeString(diskId)
                .writeVarLong(minDiskIncarnation)
                .writeVarLong(maxDiskIncarnation)
                .writeLong(logPosition)
                .writeVarLong(firstIncarnation)
                .writeVarLong(lastIncarnation));
    }
}
