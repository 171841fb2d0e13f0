package io.seqstore.common.batch;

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
 */
public record WriteItem(
        WriteAction action,
        @Nullable String id,
        @Nullable String routing,
        long ifSeqNo,
        long ifPrimaryTerm,
        VersionType versionType,
        long version) {
    /** A new document with a generated id and no routing. */
    public static final WriteItem GENERATED = of(WriteAction.CREATE, null, null);

    private static final WriteAction[] ACTIONS = WriteAction.values();
    private static final VersionType[] VERSION_TYPES = VersionType.values();

    /** Returns an unconditional item. */
    public static WriteItem of(WriteAction action, @Nullable String id, @Nullable String routing) {
        return new WriteItem(action, id, routing, Operation.NO_SEQ_NO, 0, VersionType.INTERNAL, 0);
    }

    static WriteItem readFrom(WireReader reader) {
        return new WriteItem(
                reader.readEnum(ACTIONS),
                reader.readOptionalString(),
                reader.readOptionalString(),
                reader.readSignedVarLong(),
                reader.readVarLong(),
                reader.readEnum(VERSION_TYPES),
                reader.readSignedVarLong());
    }

    void writeTo(WireWriter writer) {
        writer.writeEnum(action).writeOptionalString(id).writeOptionalString(routing);
        writer.writeSignedVarLong(ifSeqNo)
                .writeVarLong(ifPrimaryTerm)
                .writeEnum(versionType)
                .writeSignedVarLong(version);
    }
}
