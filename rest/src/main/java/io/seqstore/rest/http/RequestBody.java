package io.seqstore.rest.http;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A request body in one contiguous heap range, and the memory charged to its request. The range is pooled, and is
 * valid until the handler's response is complete. One thread uses it at a time, except that any may reserve memory.
 */
public final class RequestBody {
    /** Pooling keeps bulk bodies out of the garbage collector, which treats large arrays specially. */
    private static final PooledByteBufAllocator POOL = new PooledByteBufAllocator(false, 1, 0, 8192, 9, 0, 0, false);

    private static final int MIN_POOLED_BYTES = 128 * 1024;
    /** Content-Length alone allocates nothing: capacity is at most this multiple of the bytes received. */
    private static final int MAX_CAPACITY_FACTOR = 32;

    private static final int INFLATE_STEP_BYTES = 16 * 1024;

    /** The limit of RFC 9659. The window is native memory, outside the budget. */
    private static final int MAX_ZSTD_WINDOW_BITS = 23;

    enum Encoding {
        GZIP,
        DEFLATE,
        ZSTD
    }

    private final int maxLengthBytes;
    private MemoryBudget budget;
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
    private long declaredLengthBytes;
    private long reservedBytes;
    private Runnable releaseListener = () -> {};
    private boolean isReleased;
    private Supplier<@Nullable String> tenantSource = () -> null;
    private @Nullable String tenant;

    /** The part of {@link #reservedBytes} that the budget attributes to {@link #tenant}. */
    private long tenantBytes;

    /** @param declaredLengthBytes the Content-Length, or 0 if there is none */
    public RequestBody(MemoryBudget budget, int maxLengthBytes, long declaredLengthBytes) {
        this.budget = budget;
        this.maxLengthBytes = maxLengthBytes;
        this.declaredLengthBytes = declaredLengthBytes;
    }

    public byte[] getArray() {
        return buffer.array();
    }

    public int getOffset() {
        return buffer.arrayOffset();
    }

    public int getLength() {
        return buffer.writerIndex();
    }

    /** Returns the array position of the first line feed at or after {@code start}, or of the end of the body. */
    public int findLineEnd(int start) {
        int index = buffer.indexOf(start - getOffset(), getLength(), (byte) '\n');
        return getOffset() + (index < 0 ? getLength() : index);
    }

    /** Charges memory that the handler derives from the body. Throws a 413 or 429 if it does not fit. */
    public synchronized void reserveMemory(long byteCount) {
        // Work that outlives its failed request is discarded, and nothing would release its reservation.
        if (!isReleased) {
            budget.reserveBytes(byteCount, reservedBytes);
            reservedBytes += byteCount;
            attributeMemory();
        }
    }

    private synchronized void attributeMemory() {
        if (tenantBytes < reservedBytes && budget.isContended() && !getTenant().isEmpty()) {
            long heldBytes = tenantBytes;
            tenantBytes = reservedBytes;
            budget.attributeBytes(getTenant(), tenantBytes - heldBytes, heldBytes);
        }
    }

    /** As {@link #reserveMemory}, for a request that has had an effect and must not fail. An excess refuses other requests. */
    synchronized void chargeMemory(long byteCount) {
        if (!isReleased) {
            budget.chargeBytes(byteCount);
            reservedBytes += byteCount;
        }
    }

    public long getMemoryLimitBytes() {
        return budget.getLimitBytes();
    }

    /** Requires that no memory is reserved yet. */
    void setBudget(MemoryBudget routeBudget) {
        budget = routeBudget;
    }

    /** {@code source} names the index with whose requests this one shares memory and threads, once that is known. */
    void setTenantSource(Supplier<@Nullable String> source) {
        tenantSource = source;
    }

    /** Returns an empty string while the tenant is unknown. */
    synchronized String getTenant() {
        if (tenant == null && !isReleased) {
            tenant = tenantSource.get();
        }
        return tenant == null ? "" : tenant;
    }

    void checkLength(long lengthBytes) {
        if (lengthBytes > maxLengthBytes) {
            throw new StoreException(
                    413,
                    "content_too_long_exception",
                    "request body exceeds http.max_content_length=" + maxLengthBytes + " bytes");
        }
    }

    public void appendChunk(ByteBuf chunk) {
        if (chunk.isReadable()) {
            boolean isFirstChunk = getLength() == 0;
            long requiredBytes = (long) getLength() + chunk.readableBytes();
            checkLength(requiredBytes);
            ensureCapacity(requiredBytes);
            buffer.writeBytes(chunk);
            if (isFirstChunk) {
                attributeMemory();
            }
        }
    }

    private void ensureCapacity(long requiredBytes) {
        if (requiredBytes <= buffer.capacity()) {
            return;
        }
        long preferredBytes = declaredLengthBytes > 0
                ? Math.min(declaredLengthBytes, MAX_CAPACITY_FACTOR * requiredBytes)
                : Math.min(maxLengthBytes, 2L * buffer.capacity());
        int capacityBytes = (int) Math.max(requiredBytes, preferredBytes);
        reserveMemory(capacityBytes - buffer.capacity());
        ByteBuf larger = capacityBytes < MIN_POOLED_BYTES
                ? Unpooled.wrappedBuffer(new byte[capacityBytes]).clear()
                : POOL.heapBuffer(capacityBytes, capacityBytes);
        larger.writeBytes(buffer);
        buffer.release();
        buffer = larger;
    }

    /** Replaces the body with its decompressed form, which is subject to the same length limit. */
    void decompress(Encoding encoding) {
        ByteBuf compressed = buffer;
        int compressedCapacityBytes = compressed.capacity();
        buffer = Unpooled.EMPTY_BUFFER;
        // The gzip trailer holds the decompressed length. It is only a hint for the first allocation.
        long expectedBytes = encoding == Encoding.GZIP && compressed.writerIndex() > 4
                ? compressed.getUnsignedIntLE(compressed.writerIndex() - 4)
                : INFLATE_STEP_BYTES;
        declaredLengthBytes = 0;
        try (InputStream source = new ByteBufInputStream(compressed, true);
                InputStream input = openDecoder(encoding, source, compressed)) {
            ensureCapacity(Math.min(
                            expectedBytes,
                            Math.min(maxLengthBytes, (long) MAX_CAPACITY_FACTOR * compressed.writerIndex()))
                    + 1);
            while (buffer.writeBytes(input, buffer.writableBytes()) >= 0) {
                checkLength(getLength());
                ensureCapacity(getLength() + 1L);
            }
        } catch (IOException failure) {
            throw StoreException.ofIllegalArgument("cannot decompress the request body: " + failure);
        }
        chargeMemory(-compressedCapacityBytes);
    }

    /** Returns the start of what has arrived, without consuming it, or an empty string if that cannot be decompressed. */
    String peekText(@Nullable Encoding encoding, int maxBytes) {
        try (InputStream source = new ByteBufInputStream(buffer.duplicate());
                InputStream input = encoding == null ? source : openDecoder(encoding, source, buffer)) {
            return new String(input.readNBytes(maxBytes), StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }

    private static InputStream openDecoder(Encoding encoding, InputStream source, ByteBuf compressed)
            throws IOException {
        return switch (encoding) {
            case GZIP -> new GZIPInputStream(source, INFLATE_STEP_BYTES);
            case DEFLATE ->
                new InflaterInputStream(source, new Inflater(/* nowrap= */ !hasZlibHeader(compressed))) {
                    @Override
                    public void close() {
                        inf.end();
                    }
                };
            case ZSTD -> new ZstdInputStreamNoFinalizer(source).setLongMax(MAX_ZSTD_WINDOW_BITS);
        };
    }

    /** HTTP's {@code deflate} is the zlib format (RFC 1950), but some clients send only the raw stream within it. */
    private static boolean hasZlibHeader(ByteBuf body) {
        return body.writerIndex() >= 2 && (body.getByte(0) & 0x0F) == 8 && body.getUnsignedShort(0) % 31 == 0;
    }

    /** Sets an idempotent action that runs once the response has been written, or has failed. */
    public synchronized void setReleaseListener(Runnable listener) {
        releaseListener = listener;
        if (isReleased) {
            listener.run();
        }
    }

    public synchronized void release() {
        releaseListener.run();
        isReleased = true;
        buffer.release();
        buffer = Unpooled.EMPTY_BUFFER;
        if (reservedBytes > 0) {
            budget.releaseBytes(reservedBytes);
            reservedBytes = 0;
        }
        if (tenantBytes > 0) {
            budget.releaseTenantBytes(getTenant(), tenantBytes);
            tenantBytes = 0;
        }
    }
}
