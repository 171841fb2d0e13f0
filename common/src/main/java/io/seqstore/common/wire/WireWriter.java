package io.seqstore.common.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.Endpoint;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes values into a growing array. Fixed-width integers are little-endian. Not thread-safe. */
public final class WireWriter {
    private static final int PADDED_LENGTH_BYTES = 5;

    private byte[] buffer;
    private int length;

    public WireWriter() {
        this(128);
    }

    public WireWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    public WireWriter writeByte(int value) {
        int offset = reserveBytes(1);
        buffer[offset] = (byte) value;
        return this;
    }

    public WireWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public WireWriter writeInt(int value) {
        int offset = reserveBytes(Integer.BYTES);
        LittleEndian.putInt(buffer, offset, value);
        return this;
    }

    public WireWriter writeLong(long value) {
        int offset = reserveBytes(Long.BYTES);
        LittleEndian.putLong(buffer, offset, value);
        return this;
    }

    public WireWriter writeDouble(double value) {
        return writeLong(Double.doubleToRawLongBits(value));
    }

    /** Writes LEB128. A negative value round-trips in 5 bytes. */
    public WireWriter writeVarInt(int value) {
        return writeVarLong(Integer.toUnsignedLong(value));
    }

    /** Writes LEB128. A negative value round-trips in 10 bytes. */
    public WireWriter writeVarLong(long value) {
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            writeByte((int) remaining | 0x80);
            remaining >>>= 7;
        }
        return writeByte((int) remaining);
    }

    /** Writes zigzag LEB128, which is short for small negative values. */
    public WireWriter writeSignedVarLong(long value) {
        return writeVarLong((value << 1) ^ (value >> 63));
    }

    /** Writes the bytes without a length. */
    public WireWriter writeRawBytes(byte[] bytes, int offset, int byteCount) {
        int targetOffset = reserveBytes(byteCount);
        System.arraycopy(bytes, offset, buffer, targetOffset, byteCount);
        return this;
    }

    /** Writes the length, then the bytes. */
    public WireWriter writeByteArray(byte[] bytes) {
        return writeVarInt(bytes.length).writeRawBytes(bytes, 0, bytes.length);
    }

    public WireWriter writeString(String value) {
        return writeByteArray(value.getBytes(UTF_8));
    }

    public WireWriter writeOptionalString(@Nullable String value) {
        return value == null ? writeBoolean(false) : writeBoolean(true).writeString(value);
    }

    /** Writes the ordinal, so new constants must be appended. */
    public WireWriter writeEnum(Enum<?> value) {
        return writeVarInt(value.ordinal());
    }

    public WireWriter writeShardId(ShardId shardId) {
        return writeVarLong(shardId.indexId()).writeVarInt(shardId.shardNumber());
    }

    public WireWriter writeEndpoint(Endpoint endpoint) {
        return writeString(endpoint.host()).writeVarInt(endpoint.port());
    }

    /** Writes the status, type and reason. The subclass and the cause are not transmitted. */
    public WireWriter writeException(StoreException exception) {
        return writeVarInt(exception.getStatus())
                .writeString(exception.getType())
                .writeString(exception.getReason());
    }

    /** Writes the size, then each element, as in {@code writeCollection(items, Item::writeTo)}. */
    public <T> WireWriter writeCollection(Collection<T> elements, BiConsumer<T, WireWriter> encoder) {
        writeVarInt(elements.size());
        for (T element : elements) {
            encoder.accept(element, this);
        }
        return this;
    }

    /**
     * Writes the fields that {@code encoder} produces behind their length, so that a later release can append a field. The
     * length takes one byte up to 127 bytes of fields; longer fields are moved once to make room for it.
     */
    public WireWriter writeRecord(Consumer<WireWriter> encoder) {
        int lengthOffset = reserveBytes(1);
        encoder.accept(this);
        int fieldBytes = length - lengthOffset - 1;
        int extraBytes = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(fieldBytes | 1)) / 7;
        if (extraBytes > 0) {
            reserveBytes(extraBytes);
            System.arraycopy(buffer, lengthOffset + 1, buffer, lengthOffset + 1 + extraBytes, fieldBytes);
        }
        int endOffset = length;
        length = lengthOffset;
        writeVarInt(fieldBytes);
        length = endOffset;
        return this;
    }

    /** As {@link #writeRecord}, but the length is padded to five bytes, so the fields are never moved. */
    public WireWriter writeLargeRecord(Consumer<WireWriter> encoder) {
        int lengthOffset = reserveBytes(PADDED_LENGTH_BYTES);
        encoder.accept(this);
        int fieldBytes = length - lengthOffset - PADDED_LENGTH_BYTES;
        for (int index = 0; index < PADDED_LENGTH_BYTES; index++) {
            int continuationBit = index < PADDED_LENGTH_BYTES - 1 ? 0x80 : 0;
            buffer[lengthOffset + index] = (byte) (((fieldBytes >>> (7 * index)) & 0x7F) | continuationBit);
        }
        return this;
    }

    /** Appends {@code byteCount} unspecified bytes and returns their offset. It may replace the buffer. */
    public int reserveBytes(int byteCount) {
        int offset = length;
        length = Math.addExact(offset, byteCount);
        if (length > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(length + 64, buffer.length * 2));
        }
        return offset;
    }

    /** Returns the backing array, valid up to {@link #getLength} and until the next write. */
    public byte[] getBuffer() {
        return buffer;
    }

    public int getLength() {
        return length;
    }

    /** Drops the bytes from {@code newLength} on. */
    public void truncate(int newLength) {
        length = Objects.checkIndex(newLength, length + 1);
    }

    public void clear() {
        length = 0;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, length);
    }

    /** Returns a reader that shares the backing array. */
    public WireReader toReader() {
        return new WireReader(buffer, 0, length);
    }
}
