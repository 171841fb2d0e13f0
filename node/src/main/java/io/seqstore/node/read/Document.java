package io.seqstore.node.read;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The current version of a document. */
public record Document(String id, @Nullable String routing, long seqNo, long term, long version, byte[] source) {
    static Document readFrom(WireReader reader) {
        return new Document(
                reader.readString(),
                reader.readOptionalString(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readByteArray());
    }

    void writeTo(WireWriter writer) {
        writer.writeString(id).writeOptionalString(routing);
        writer.writeVarLong(seqNo).writeVarLong(term).writeVarLong(version).writeByteArray(source);
    }
}
