package io.seqstore.common.batch;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One item of a {@link WriteRequest}, without its source.
 *
 * @param id null to generate one; never empty
 * @param routing null or not empty
 * @param ifSeqNo {@link Operation#NO_SEQ_NO} for an unconditional write
 * @param version read only if {@code versionType} is external
 * @param inheritedWriteMillis see {@link Operation}
 */
public record WriteItem(
        WriteAction action,
        @Nullable String id,
        @Nullable String routing,
        long ifSeqNo,
        long ifPrimaryTerm,
        VersionType versionType,
        long version,
        long inheritedWriteMillis) {
    /** A new document with a generated id and no routing. */
    public static final WriteItem GENERATED = of(WriteAction.CREATE, null, null);

    private static final WriteAction[] ACTIONS = WriteAction.values();
    private static final VersionType[] VERSION_TYPES = VersionType.values();

    /** Added to the ordinal of the action if the item ends with a time. It needs feature level 4. */
    private static final int INHERITED_TIME_FLAG = 0x40;

    public WriteItem(
            WriteAction action,
            @Nullable String id,
            @Nullable String routing,
            long ifSeqNo,
            long ifPrimaryTerm,
            VersionType versionType,
            long version) {
        this(action, id, routing, ifSeqNo, ifPrimaryTerm, versionType, version, Operation.NO_TIME);
    }

    /** Returns an unconditional item. */
    public static WriteItem of(WriteAction action, @Nullable String id, @Nullable String routing) {
        return new WriteItem(action, id, routing, Operation.NO_SEQ_NO, 0, VersionType.INTERNAL, 0);
    }

    public WriteItem withInheritedWriteMillis(long millis) {
        return new WriteItem(action, id, routing, ifSeqNo, ifPrimaryTerm, versionType, version, millis);
    }

    static WriteItem readFrom(WireReader reader) {
        int actionCode = reader.readVarInt();
        int ordinal = actionCode & ~INHERITED_TIME_FLAG;
        if (ordinal < 0 || ordinal >= ACTIONS.length) {
            throw new CorruptDataException("write item has actionCode=" + actionCode);
        }
        return new WriteItem(
                ACTIONS[ordinal],
                reader.readOptionalString(),
                reader.readOptionalString(),
                reader.readSignedVarLong(),
                reader.readVarLong(),
                reader.readEnum(VERSION_TYPES),
                reader.readSignedVarLong(),
                actionCode == ordinal ? Operation.NO_TIME : reader.readVarLong());
    }

    void writeTo(WireWriter writer) {
        boolean inheritsTime = inheritedWriteMillis != Operation.NO_TIME;
        writer.writeVarInt(action.ordinal() | (inheritsTime ? INHERITED_TIME_FLAG : 0));
        writer.writeOptionalString(id).writeOptionalString(routing);
        writer.writeSignedVarLong(ifSeqNo)
                .writeVarLong(ifPrimaryTerm)
                .writeEnum(versionType)
                .writeSignedVarLong(version);
        if (inheritsTime) {
            writer.writeVarLong(inheritedWriteMillis);
        }
    }
}
