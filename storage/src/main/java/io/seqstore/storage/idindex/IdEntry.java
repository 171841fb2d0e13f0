package io.seqstore.storage.idindex;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.port.DocumentVersion;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A key with its value.
 *
 * @param value for a document, its newest operation. For a request, its first operation's sequence number and term,
 *     with the count of its leading items that generated ids as {@code version}, and
 *     {@code deleted} set if the request generated no id, so that only retries need the entry.
 */
public record IdEntry(IdKey key, DocumentVersion value) {
    static IdEntry readFrom(WireReader reader) {
        return new IdEntry(IdKey.ofBytes(reader.readByteArray()), readValue(reader));
    }

    /** Consumes one entry, and returns its value if it has {@code key}. */
    static @Nullable DocumentVersion readIfMatching(WireReader reader, IdKey key) {
        int keyLength = reader.readVarInt();
        int keyOffset = reader.skipBytes(keyLength);
        if (Arrays.equals(reader.getBuffer(), keyOffset, keyOffset + keyLength, key.bytes(), 0, key.bytes().length)) {
            return readValue(reader);
        }
        reader.skipBytes(reader.readByte() >>> 1);
        return null;
    }

    private static DocumentVersion readValue(WireReader reader) {
        boolean deleted = (reader.readByte() & 1) != 0;
        return new DocumentVersion(reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), deleted);
    }

    void writeTo(WireWriter writer) {
        int tagOffset = writer.writeByteArray(key.bytes()).reserveBytes(1);
        writer.writeVarLong(value.seqNo()).writeVarLong(value.term()).writeVarLong(value.version());
        int valueLength = writer.getLength() - tagOffset - 1;
        writer.getBuffer()[tagOffset] = (byte) ((valueLength << 1) | (value.deleted() ? 1 : 0));
    }
}
