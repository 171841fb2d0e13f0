package io.seqstore.controller.state;

import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.nio.ByteBuffer;

/**
 * A record of the planner's unpublished state. Only a {@link StateTable} interprets the value, so a controller preserves
 * the tables that its build does not know.
 */
public record StateRecord(EntryKey key, ByteBuffer value) {
    static StateRecord readFrom(WireReader reader) {
        return new StateRecord(EntryKey.readFrom(reader), ByteBuffer.wrap(reader.readByteArray()));
    }

    byte[] copyBytes() {
        byte[] bytes = new byte[value.remaining()];
        value.get(value.position(), bytes);
        return bytes;
    }

    void writeTo(WireWriter writer) {
        key.writeTo(writer);
        writer.writeByteArray(copyBytes());
    }
}
