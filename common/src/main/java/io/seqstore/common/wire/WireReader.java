package io.seqstore.common.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.Endpoint;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes the output of {@link WireWriter}. Malformed input throws {@link CorruptDataException}. Not thread-safe. */
public final class WireReader {
    private final byte[] buffer;
    private int limit;
    private int position;

    public WireReader(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public WireReader(byte[] buffer, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, buffer.length);
        this.buffer = buffer;
        this.position = offset;
        this.limit = offset + length;
    }

    /** Returns the next byte as an unsigned value. */
    public int readByte() {
        return buffer[skipBytes(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return LittleEndian.getInt(buffer, skipBytes(Integer.BYTES));
    }

    public long readLong() {
        return LittleEndian.getLong(buffer, skipBytes(Long.BYTES));
    }

    public double readDouble() {
        return Double.longBitsToDouble(readLong());
    }

    public int readVarInt() {
        long value = readVarLong();
        if (value >>> Integer.SIZE != 0) {
            throw new CorruptDataException("variable-length integer " + value + " exceeds 32 bits");
        }
        return (int) value;
    }

    public long readVarLong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int nextByte = readByte();
            value |= (long) (nextByte & 0x7F) << shift;
            if (nextByte < 0x80) {
                return value;
            }
        }
        throw new CorruptDataException("variable-length integer exceeds 64 bits at position=" + position);
    }

    public long readSignedVarLong() {
        long value = readVarLong();
        return (value >>> 1) ^ -(value & 1);
    }

    public byte[] readByteArray() {
        int offset = skipBytes(readVarInt());
        return Arrays.copyOfRange(buffer, offset, position);
    }

    public String readString() {
        int length = readVarInt();
        return new String(buffer, skipBytes(length), length, UTF_8);
    }

    public @Nullable String readOptionalString() {
        return readBoolean() ? readString() : null;
    }

    public <E extends Enum<E>> E readEnum(E[] constants) {
        int ordinal = readVarInt();
        if (ordinal < 0 || ordinal >= constants.length) {
            throw new CorruptDataException("ordinal=" + ordinal + " is not one of " + Arrays.toString(constants));
        }
        return constants[ordinal];
    }

    public ShardId readShardId() {
        return new ShardId(readVarLong(), readVarInt());
    }

    public Endpoint readEndpoint() {
        return new Endpoint(readString(), readVarInt());
    }

    public StoreException readException() {
        return new StoreException(readVarInt(), readString(), readString());
    }

    /** Reads a collection whose elements take at least one byte each. */
    public <T> List<T> readList(Function<WireReader, T> decoder) {
        int elementCount = readVarInt();
        requireRemaining(elementCount);
        List<T> elements = new ArrayList<>(elementCount);
        for (int index = 0; index < elementCount; index++) {
            elements.add(decoder.apply(this));
        }
        return elements;
    }

    /**
     * Reads the output of {@link WireWriter#writeRecord}, and skips the trailing fields that {@code decoder} leaves unread.
     * During the call, {@link #hasRemaining} refers to the record, so it tells whether an optional last field is present.
     */
    public <T> T readRecord(Function<WireReader, T> decoder) {
        int fieldBytes = readVarInt();
        requireRemaining(fieldBytes);
        int enclosingLimit = limit;
        limit = position + fieldBytes;
        try {
            return decoder.apply(this);
        } finally {
            position = limit;
            limit = enclosingLimit;
        }
    }

    /** Consumes {@code byteCount} bytes and returns their offset in {@link #getBuffer}. */
    public int skipBytes(int byteCount) {
        requireRemaining(byteCount);
        int offset = position;
        position += byteCount;
        return offset;
    }

    public byte[] getBuffer() {
        return buffer;
    }

    public int getPosition() {
        return position;
    }

    public int getRemainingBytes() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    private void requireRemaining(int byteCount) {
        if (byteCount < 0 || byteCount > limit - position) {
            throw new CorruptDataException("byteCount=" + byteCount + " exceeds remainingBytes=" + (limit - position));
        }
    }
}
