package io.seqstore.common.metadata;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/** A member of an in-sync set, with the node incarnation under which it was admitted or promoted. */
public record InSyncCopy(long copyId, String nodeName, long incarnation) {
    public static InSyncCopy readFrom(WireReader reader) {
        return reader.readRecord(InSyncCopy::readFields);
    }

    private static InSyncCopy readFields(WireReader reader) {
        return new InSyncCopy(reader.readVarLong(), reader.readString().intern(), reader.readVarLong());
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeVarLong(copyId).writeString(nodeName).writeVarLong(incarnation);
    }
}
