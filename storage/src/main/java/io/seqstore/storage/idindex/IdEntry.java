package io.seqstore.storage.idindex;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.port.DocumentVersion;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A view of an encoded key with its value, which flushes and merges copy without decoding it.
 *
 * <p>The value of a document is its newest operation. That of a request has its first operation's sequence number and
 * term, the count of its leading items that generated ids as {@code version}, and {@code deleted} set if the request
 * generated no id, so that only retries need the entry.
 *
 * <p>A <em>reference</em> has an empty key. It keeps only the short hash, the sequence number and two flags, in about 10
 * bytes; the stored operation supplies the rest, and proves the match. A run can have several entries for one key, newest first.
 */
public record IdEntry(byte[] buffer, int offset, int keyOffset, int tagOffset, long hash) {
    private static final int REFERENCE_HASH_BYTES = 5;
    private static final int REQUEST_FLAG = 1;
    private static final int DELETED_FLAG = 2;

    /** The entry of a request with more generated ids is small per document, and spares each get a read. */
    private static final int MAX_REFERENCED_ITEM_COUNT = 16;

    /** Reads the operation that a reference names. */
    @FunctionalInterface
    public interface Resolver {
        /** Returns the value of the key that is being looked up if the operation at {@code seqNo} has that key, or else null. */
        @Nullable
        DocumentVersion resolveReference(long seqNo) throws IOException;
    }

    public static IdEntry of(IdKey key, DocumentVersion value) {
        WireWriter writer = new WireWriter(key.bytes().length + 32);
        writeEntry(writer, key, value);
        return readFrom(writer.toReader());
    }

    static IdEntry readFrom(WireReader reader) {
        int offset = reader.getPosition();
        int keyLength = reader.readVarInt();
        int keyOffset = reader.skipBytes(keyLength);
        if (keyLength == 0) {
            long shortHash = readReferenceBits(reader) >>> 2;
            reader.readVarLong();
            return new IdEntry(
                    reader.getBuffer(), offset, keyOffset, keyOffset, shortHash << (Long.SIZE - IdKey.SHORT_HASH_BITS));
        }
        reader.skipBytes(reader.readByte() >>> 1);
        byte[] buffer = reader.getBuffer();
        return new IdEntry(
                buffer, offset, keyOffset, keyOffset + keyLength, IdKey.computeHash(buffer, keyOffset, keyLength));
    }

    /** As {@link #readIfMatching(WireReader, IdKey)}, for an entry that may be a reference. */
    static @Nullable DocumentVersion readIfMatching(WireReader reader, IdKey key, Resolver resolver)
            throws IOException {
        if (reader.getBuffer()[reader.getPosition()] != 0) {
            return readIfMatching(reader, key);
        }
        reader.skipBytes(1);
        long bits = readReferenceBits(reader);
        long seqNo = reader.readVarLong();
        return (bits >>> 2) == IdKey.getShortHash(key.hash()) && ((bits & REQUEST_FLAG) != 0) == key.isRequest()
                ? resolver.resolveReference(seqNo)
                : null;
    }

    private static long readReferenceBits(WireReader reader) {
        return Integer.toUnsignedLong(reader.readInt()) | ((long) reader.readByte() << Integer.SIZE);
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

    static void writeEntry(WireWriter writer, IdKey key, DocumentVersion value) {
        int tagOffset = writer.writeByteArray(key.bytes()).reserveBytes(1);
        writer.writeVarLong(value.seqNo()).writeVarLong(value.term()).writeVarLong(value.version());
        int valueLength = writer.getLength() - tagOffset - 1;
        writer.getBuffer()[tagOffset] = (byte) ((valueLength << 1) | (value.deleted() ? 1 : 0));
    }

    void writeTo(WireWriter writer) {
        writer.writeRawBytes(buffer, offset, getEndOffset() - offset);
    }

    /** Returns a reference in place of this entry, whose operation is stored, unless the entry must or should stay. */
    public IdEntry toReference() {
        DocumentVersion value = decodeValue();
        // The entry of a tombstone outlives its operation.
        if (isReference() || (isRequest() ? value.version() > MAX_REFERENCED_ITEM_COUNT : value.deleted())) {
            return this;
        }
        long bits = (IdKey.getShortHash(hash) << 2)
                | (isRequest() ? REQUEST_FLAG : 0)
                | (value.deleted() ? DELETED_FLAG : 0);
        WireWriter writer =
                new WireWriter(16).writeByte(0).writeInt((int) bits).writeByte((int) (bits >>> Integer.SIZE));
        return readFrom(writer.writeVarLong(value.seqNo()).toReader());
    }

    public boolean isReference() {
        return tagOffset == keyOffset;
    }

    public boolean isRequest() {
        return isReference() ? (buffer[keyOffset] & REQUEST_FLAG) != 0 : getRequestMillis() >= 0;
    }

    /** The term and version of a reference are 0. */
    public DocumentVersion decodeValue() {
        return isReference()
                ? new DocumentVersion(openReferenceSeqNo().readVarLong(), 0, 0, (buffer[keyOffset] & DELETED_FLAG) != 0)
                : readValue(new WireReader(buffer, tagOffset, getEndOffset() - tagOffset));
    }

    /** Returns the timestamp of a request, or -1 for a document or a reference. */
    public long getRequestMillis() {
        return isReference() ? -1 : IdKey.decodeRequestMillis(buffer, keyOffset);
    }

    boolean hasSameKey(IdEntry other) {
        return !isReference()
                && Arrays.equals(buffer, keyOffset, tagOffset, other.buffer, other.keyOffset, other.tagOffset);
    }

    private WireReader openReferenceSeqNo() {
        int start = keyOffset + REFERENCE_HASH_BYTES;
        return new WireReader(buffer, start, buffer.length - start);
    }

    private int getEndOffset() {
        if (isReference()) {
            WireReader reader = openReferenceSeqNo();
            reader.readVarLong();
            return reader.getPosition();
        }
        return tagOffset + 1 + (buffer[tagOffset] >>> 1);
    }
}
