package io.seqstore.controller.state;

import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the metadata log: the records that a decision of the leader adds, replaces and deletes.
 *
 * @param baseSequence the sequence number of the state that the leader planned from
 * @param baseChecksum the checksum of that state
 * @param checksum the checksum of the resulting state
 * @param delta null if the published metadata does not change
 * @param versionChecksum the last value of the resulting {@link VersionHistory}
 */
public record StateChange(
        long baseSequence,
        long baseChecksum,
        long sequence,
        long checksum,
        long timeMillis,
        @Nullable MetadataDelta delta,
        int versionChecksum,
        List<StateRecord> changedRecords,
        List<EntryKey> deletedRecords) {
    private static final int FORMAT_VERSION = 2;

    public static StateChange readFrom(WireReader reader) {
        int formatVersion = reader.readByte();
        if (formatVersion != FORMAT_VERSION) {
            throw new DivergedStateException("a log entry has formatVersion=" + formatVersion
                    + ", but this release reads only " + FORMAT_VERSION);
        }
        return reader.readRecord(fields -> new StateChange(
                fields.readVarLong(),
                fields.readLong(),
                fields.readVarLong(),
                fields.readLong(),
                fields.readLong(),
                fields.readBoolean() ? MetadataDelta.readFrom(fields) : null,
                fields.readInt(),
                fields.readList(StateRecord::readFrom),
                fields.readList(EntryKey::readFrom)));
    }

    public WireWriter writeTo(WireWriter writer) {
        writer.writeByte(FORMAT_VERSION).writeRecord(fields -> {
            fields.writeVarLong(baseSequence).writeLong(baseChecksum);
            fields.writeVarLong(sequence)
                    .writeLong(checksum)
                    .writeLong(timeMillis)
                    .writeBoolean(delta != null);
            if (delta != null) {
                delta.writeTo(fields);
            }
            fields.writeInt(versionChecksum);
            fields.writeCollection(changedRecords, StateRecord::writeTo)
                    .writeCollection(deletedRecords, EntryKey::writeTo);
        });
        return writer;
    }
}
