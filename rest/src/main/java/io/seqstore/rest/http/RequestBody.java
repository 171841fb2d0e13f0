package io.seqstore.rest.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.seqstore.common.StoreException;
import io.seqstore.common.column.ByteStrings;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request body in one contiguous heap range, and the memory charged to its request. The range is pooled, and is
 * valid until the handler's response is complete. One thread uses it at a time, except that any may reserve memory.
 */
public final class RequestBody {
    /** Chunks of 16 MiB, which hold the usual bulks of container logs, or of 4 MiB in a heap under 1 GiB. */
    private static final int CHUNK_ORDER = Runtime.getRuntime().maxMemory() >= 1 << 30 ? 11 : 9;

    private static final int PAGE_BYTES = 8192;

    /** Pooling keeps bulk bodies out of the garbage collector, which treats large arrays specially. */
    private static final PooledByteBufAllocator POOL =
            new PooledByteBufAllocator(false, 1, 0, PAGE_BYTES, CHUNK_ORDER, 0, 0, false);

    private static final int MIN_POOLED_BYTES = 32 * 1024;

    /** A quarter of a chunk of {@link #POOL}. Larger bodies would leave up to half of each chunk unused. */
    private static final int MAX_POOLED_BYTES = (PAGE_BYTES << CHUNK_ORDER) / 4;

    /** G1's default region size. An array of half that size or more occupies whole regions. */
    private static final long HEAP_REGION_BYTES =
            Math.clamp(2 * Long.highestOneBit(Runtime.getRuntime().maxMemory() / 2048 - 1), 1L << 20, 32L << 20);
    /** Content-Length alone allocates nothing: capacity is at most this multiple of the bytes received. */
    private static final int MAX_CAPACITY_FACTOR = 32;

    private static final int INFLATE_STEP_BYTES = 16 * 1024;

    private final int maxLengthBytes;
    private MemoryBudget.Reservation reservation;
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
    private long declaredLengthBytes;
    private Runnable releaseListener = () -> {};
    private boolean isReleased;

    /** Null unless the tenant is the first index in the body. */
    private @Nullable Function<String, Tenant> tenantResolver;

    private @Nullable String start;

    /** Whether {@link #start} has the whole first line, and is decompressed. */
    private boolean hasDecodedStart;

    /** @param declaredLengthBytes the Content-Length, or 0 if there is none */
    public RequestBody(MemoryBudget budget, int maxLengthBytes, long declaredLengthBytes) {
        reservation = budget.createReservation();
        this.maxLengthBytes = maxLengthBytes;
        this.declaredLengthBytes = declaredLengthBytes;
    }

    /** Returns a body with its own reservation in the same budget. */
    RequestBody createCopy() {
        RequestBody copy = new RequestBody(reservation.getBudget(), maxLengthBytes, getLength());
        try {
            copy.appendChunk(buffer.duplicate());
        } catch (StoreException failure) {
            copy.release();
            throw failure;
        }
        return copy;
    }

    public byte[] getArray() {
        return buffer.array();
    }

    /** Returns the first bytes of a write, as far as they have arrived, decoded as ISO-8859-1. */
    public String getStart() {
        return getLength() > 0 && !hasDecodedStart
                ? new String(getArray(), getOffset(), Math.min(getLength(), FairWorkers.MAX_SCANNED_BYTES), ISO_8859_1)
                : requireNonNullElse(start, "");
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
            reservation.reserveBytes(byteCount);
        }
    }

    /** As {@link #reserveMemory}, for copies and padding, which cause no 413. A negative {@code byteCount} releases. */
    public synchronized void reserveOverhead(long byteCount) {
        if (!isReleased) {
            reservation.reserveOverhead(byteCount);
        }
    }

    /** As {@link #reserveMemory}, for a request that has had an effect and must not fail. An excess refuses other requests. */
    synchronized void chargeMemory(long byteCount) {
        if (!isReleased) {
            reservation.chargeBytes(byteCount);
        }
    }

    /** Returns a part of what {@link #reserveMemory} has charged. */
    public void releaseMemory(long byteCount) {
        chargeMemory(-byteCount);
    }

    /** Returns whether the request may keep its memory while it waits for the end of an outage. */
    public synchronized boolean tryHoldMemory() {
        return !isReleased && reservation.tryMarkAsWaiting();
    }

    public long getMemoryLimitBytes() {
        return reservation.getLimitBytes();
    }

    /** Requires that no memory is reserved yet. */
    void setBudget(MemoryBudget routeBudget) {
        reservation = routeBudget.createReservation();
    }

    /** Requires that no memory is reserved yet. Without {@code indexName}, the tenant is the first index in the body. */
    void setTenant(@Nullable String indexName, Function<String, Tenant> resolver) {
        if (indexName == null) {
            tenantResolver = resolver;
        } else {
            reservation.setTenant(resolver.apply(indexName));
        }
    }

    void checkLength(long lengthBytes) {
        if (lengthBytes > maxLengthBytes) {
            throw new StoreException(
                    413,
                    "content_too_long_exception",
                    "request body exceeds http.max_content_length=" + maxLengthBytes + " bytes");
        }
    }

    /** Notes what the first bytes say about the request. Requires that no memory is reserved yet. */
    void setDecodedStart(String text) {
        setStart(text);
        hasDecodedStart = true;
    }

    private void setStart(String text) {
        start = text;
        if (tenantResolver != null) {
            reservation.setTenant(tenantResolver.apply(FairWorkers.findFirstIndex(text)));
        }
    }

    /** Subjects all further reservations to the {@link WaitingShare}. Requires that the tenant is known. */
    synchronized void markAsAbleToWait(BooleanSupplier isWritable) {
        if (!isReleased) {
            reservation.markAsAbleToWait(isWritable);
        }
    }

    synchronized void markAsReceived() {
        reservation.markAsReceived();
    }

    /** Runs {@code step}, and releases what it has reserved if it throws a {@link MemoryBudget.ShortageException}. */
    <T> T callAtomically(Supplier<T> step) {
        Runnable rollback;
        synchronized (this) {
            rollback = reservation.createRollback();
            reservation.setInRepeatableStep(true);
        }
        try {
            return step.get();
        } catch (MemoryBudget.ShortageException shortage) {
            synchronized (this) {
                if (!isReleased) {
                    rollback.run();
                }
            }
            throw shortage;
        } finally {
            synchronized (this) {
                reservation.setInRepeatableStep(false);
            }
        }
    }

    public void appendChunk(ByteBuf chunk) {
        if (chunk.isReadable()) {
            long requiredBytes = (long) getLength() + chunk.readableBytes();
            checkLength(requiredBytes);
            if (start == null) {
                int length = Math.min(chunk.readableBytes(), FairWorkers.MAX_SCANNED_BYTES);
                setStart(chunk.toString(chunk.readerIndex(), length, ISO_8859_1));
            }
            ensureCapacity(requiredBytes);
            buffer.writeBytes(chunk);
        }
    }

    private void ensureCapacity(long requiredBytes) {
        if (requiredBytes <= buffer.capacity()) {
            return;
        }
        // Unused capacity counts toward the memory limit of the request, which can be close to maxLengthBytes.
        long maxGrownBytes = Math.max(getMemoryLimitBytes() / 2, requiredBytes + requiredBytes / 16);
        long preferredBytes = declaredLengthBytes > 0
                ? Math.min(declaredLengthBytes, MAX_CAPACITY_FACTOR * requiredBytes)
                : Math.min(Math.min(maxLengthBytes, maxGrownBytes), 2L * buffer.capacity());
        int capacityBytes = (int) Math.max(requiredBytes, preferredBytes);
        reserveMemory(capacityBytes - buffer.capacity());
        reserveOverhead(computePaddingBytes(capacityBytes) - computePaddingBytes(buffer.capacity()));
        // Documents are split eight bytes at a time, which reads past their end.
        ByteBuf larger = capacityBytes < MIN_POOLED_BYTES || capacityBytes > MAX_POOLED_BYTES
                ? Unpooled.wrappedBuffer(new byte[capacityBytes + ByteStrings.PADDING_BYTES], 0, capacityBytes)
                        .clear()
                : POOL.heapBuffer(capacityBytes, capacityBytes);
        larger.writeBytes(buffer);
        buffer.release();
        buffer = larger;
    }

    private static long computePaddingBytes(int capacityBytes) {
        return capacityBytes <= MAX_POOLED_BYTES || capacityBytes < HEAP_REGION_BYTES / 2
                ? 0
                : HEAP_REGION_BYTES - capacityBytes % HEAP_REGION_BYTES;
    }

    /** Replaces the body with its decompressed form, which is subject to the same length limit. A shortage of memory leaves it compressed. */
    void decompress(ContentEncoding encoding) {
        ByteBuf compressed = buffer;
        int compressedCapacityBytes = compressed.capacity();
        buffer = Unpooled.EMPTY_BUFFER;
        // The gzip trailer holds the decompressed length. It is only a hint for the first allocation.
        long expectedBytes = encoding == ContentEncoding.GZIP && compressed.writerIndex() > 4
                ? compressed.getUnsignedIntLE(compressed.writerIndex() - 4)
                : INFLATE_STEP_BYTES;
        declaredLengthBytes = 0;
        try (InputStream input = encoding.openStream(compressed)) {
            long initialBytes = Math.min(
                    maxLengthBytes, Math.min(expectedBytes, (long) MAX_CAPACITY_FACTOR * compressed.writerIndex()));
            ensureCapacity(initialBytes);
            // The buffer grows only for a byte that exists.
            for (int nextByte = input.read(); nextByte >= 0; nextByte = input.read()) {
                checkLength(getLength() + 1L);
                ensureCapacity(getLength() + 1L);
                buffer.writeByte(nextByte).writeBytes(input, buffer.writableBytes());
            }
        } catch (IOException failure) {
            throw StoreException.ofIllegalArgument("cannot decompress the request body: " + failure);
        } catch (MemoryBudget.ShortageException shortage) {
            buffer.release();
            buffer = compressed.retain();
            throw shortage;
        } finally {
            compressed.release();
        }
        chargeMemory(-compressedCapacityBytes);
        reserveOverhead(-computePaddingBytes(compressedCapacityBytes));
    }

    /** Sets an idempotent action that runs once the response has been written, has failed, or is among the {@link UnsentResponses}. */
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
        reservation.releaseAll();
    }
}
