package io.seqstore.storage.idindex;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.batch.RequestId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.port.DocumentVersion;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A view of an encoded key with its value, which flushes and merges copy without decoding it.
 *
 * <p>The value of a document is its newest operation. That of a request has its first operation's sequence number and
 * term, the count of its leading items that generated ids as {@code version}, and {@code deleted} set if the request
 * generated no id, so that only retries need the entry.
 */
public record IdEntry(byte[] buffer, int offset, int keyOffset, int tagOffset, long hash) {
    static IdEntry readFrom(WireReader reader) {
        int offset = reader.getPosition();
        int keyLength = reader.readVarInt();
        int keyOffset = reader.skipBytes(keyLength);
        reader.skipBytes(reader.readByte() >>> 1);
        byte[] buffer = reader.getBuffer();
        return new IdEntry(
                buffer, offset, keyOffset, keyOffset + keyLength, IdKey.computeHash(buffer, keyOffset, keyLength));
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

    /** Consumes the key of an entry from each reader. */
    static boolean hasSameKey(WireReader first, WireReader second) {
        int length = first.readVarInt();
        return length == second.readVarInt()
                && Arrays.equals(
                        first.getBuffer(),
                        first.skipBytes(length),
                        first.getPosition(),
                        second.getBuffer(),
                        second.skipBytes(length),
                        second.getPosition());
    }

    static void writeEntry(WireWriter writer, byte[] key, DocumentVersion value) {
        int tagOffset = writer.writeByteArray(key).reserveBytes(1);
        writer.writeVarLong(value.seqNo()).writeVarLong(value.term()).writeVarLong(value.version());
        int valueLength = writer.getLength() - tagOffset - 1;
        writer.getBuffer()[tagOffset] = (byte) ((valueLength << 1) | (value.deleted() ? 1 : 0));
    }

    void writeTo(WireWriter writer) {
        writer.writeRawBytes(buffer, offset, getEndOffset() - offset);
    }

    public DocumentVersion decodeValue() {
        return readValue(new WireReader(buffer, tagOffset, getEndOffset() - tagOffset));
    }

    /** Returns the timestamp of a request, or -1 for a document. */
    public long getRequestMillis() {
        return IdKey.decodeRequestMillis(buffer, keyOffset);
    }

    /** Returns whether this is the entry of a document that was deleted at or below {@code maxSeqNo}. */
    public boolean isTombstoneThrough(long maxSeqNo) {
        DocumentVersion value = decodeValue();
        return value.deleted() && value.seqNo() <= maxSeqNo && getRequestMillis() < 0;
    }

    /** Requires the entry of a request. */
    public RequestId decodeRequestId() {
        return RequestId.readFrom(new WireReader(buffer, keyOffset + 1, 2 * Long.BYTES));
    }

    /** Requires the entry of a document. */
    public String decodeDocumentId() {
        return new String(buffer, keyOffset, tagOffset - keyOffset, UTF_8);
    }

    boolean hasSameKey(IdEntry other) {
        return Arrays.equals(buffer, keyOffset, tagOffset, other.buffer, other.keyOffset, other.tagOffset);
    }

    private int getEndOffset() {
        return tagOffset + 1 + (buffer[tagOffset] >>> 1);
    }
}
