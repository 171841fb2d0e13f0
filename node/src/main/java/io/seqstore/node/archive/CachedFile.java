package io.seqstore.node.archive;

import io.seqstore.common.StoreException;
import io.seqstore.storage.io.OpenFileCache;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Consecutive chunks of a blob in a sparse local file. A chunk is verified when it is fetched, and readers verify the checksums of
 * the formats in it. Chunks are evicted all at once, and only while the file is not pinned. Thread-safe.
 */
final class CachedFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(CachedFile.class);

    /** A longer range is fetched by parallel requests. */
    private static final int MAX_REQUEST_CHUNK_COUNT = 16;

    private static final int MAX_READ_AHEAD_CHUNK_COUNT = 32;

    /** A scan of 3 MB then waits for four requests in sequence. */
    private static final int READ_AHEAD_FACTOR = 4;

    /**
     * What the files of one open shard share.
     *
     * @param failureListener runs when a local file cannot be used
     */
    record Context(RangeCache cache, RangeFetcher fetcher, String repositoryName, Runnable failureListener) {}

    private final Context context;
    private final ChunkedBlob blob;
    private final Path path;
    private final int startChunk;
    private final int endChunk;
    private final OpenFileCache.Handle handle;

    /** One bit per chunk. Read without the monitor by those who hold a pin. */
    private final AtomicLongArray loadedChunks;

    private final Map<Integer, CompletableFuture<?>> pendingChunks = new HashMap<>();
    private volatile long lastUseNanos;
    private long loadedBytes;
    private int pinCount;
    private boolean isMapped;
    private boolean isClosed;

    CachedFile(Context context, ChunkedBlob blob, int startChunk, int endChunk, Path path) {
        this.context = context;
        this.blob = blob;
        this.path = path;
        this.startChunk = startChunk;
        this.endChunk = endChunk;
        handle = context.cache.openFiles.createHandle(path);
        loadedChunks = new AtomicLongArray(Math.ceilDiv(endChunk - startChunk, Long.SIZE));
    }

    synchronized MemorySegment mapFile(Arena arena) throws IOException {
        isMapped = true;
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(getLength());
            return file.getChannel().map(FileChannel.MapMode.READ_ONLY, 0, getLength(), arena);
        }
    }

    long getLastUseNanos() {
        return lastUseNanos;
    }

    synchronized void acquirePin() {
        pinCount++;
        lastUseNanos = System.nanoTime();
    }

    void releasePin() {
        synchronized (this) {
            pinCount--;
            if (isClosed) {
                evictUnlessPinned();
            }
        }
        context.cache.evictIfFull();
    }

    /** Offsets count from the start of the blob. */
    boolean hasRange(long offset, int length) {
        for (int chunk = getChunk(offset); chunk <= getChunk(offset + length - 1); chunk++) {
            if (!isLoaded(chunk)) {
                return false;
            }
        }
        return true;
    }

    void prefetchRange(long offset, int length) {
        if (!hasRange(offset, length)) {
            requestChunks(getChunk(offset), getChunk(offset + length - 1) + 1);
        }
    }

    /** Blocks. The caller holds a pin. */
    void loadRange(long offset, int length) {
        if (hasRange(offset, length)) {
            return;
        }
        int firstChunk = getChunk(offset);
        int lastChunk = getChunk(offset + length - 1);
        CompletableFuture<?>[] fetches;
        synchronized (this) {
            if (IntStream.rangeClosed(firstChunk, lastChunk).anyMatch(this::isAbsent)) {
                int earlierCount = countLoadedChunks(isLoaded(firstChunk) ? firstChunk : firstChunk - 1, -1);
                // A sort reads backward. One loaded chunk says little, since a column's headers follow its values.
                int laterCount = earlierCount > 0 ? 0 : countLoadedChunks(lastChunk + 1, 1) / 2 * 2;
                requestChunks(
                        Math.max(startChunk, firstChunk - laterCount),
                        Math.min(endChunk, lastChunk + 1 + READ_AHEAD_FACTOR * earlierCount));
            }
            fetches = IntStream.rangeClosed(firstChunk, lastChunk)
                    .mapToObj(pendingChunks::get)
                    .filter(Objects::nonNull)
                    .distinct()
                    .toArray(CompletableFuture<?>[]::new);
        }
        StoreReads.waitForResult(CompletableFuture.allOf(fetches));
    }

    /** Blocks. */
    byte[] readRange(long offset, int length) {
        acquirePin();
        try {
            loadRange(offset, length);
            return handle.readBytes(offset - blob.getOffset(startChunk), length);
        } catch (IOException e) {
            context.failureListener.run();
            return StoreReads.waitForResult(CompletableFuture.failedFuture(
                    StoreException.ofUnavailableShard("cannot read the archive cache: " + e)));
        } finally {
            releasePin();
        }
    }

    /** Frees the space, at once or when the last fetch ends. */
    synchronized void close() {
        isClosed = true;
        evictUnlessPinned();
    }

    synchronized void evictUnlessPinned() {
        if (pinCount > 0 || loadedBytes == 0) {
            return;
        }
        IntStream.range(0, loadedChunks.length()).forEach(index -> loadedChunks.set(index, 0));
        context.cache.recordSizeChange(this, -loadedBytes, /* isEmpty= */ true);
        loadedBytes = 0;
        handle.close();
        try {
            if (isMapped && !isClosed) {
                try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                    channel.truncate(0).write(ByteBuffer.allocate(1), getLength() - 1);
                }
            } else {
                Files.deleteIfExists(path);
            }
        } catch (IOException e) {
            LOGGER.warn("cannot empty {} in the archive cache: {}", path, e.toString());
            context.failureListener.run();
        }
    }

    private long getLength() {
        return blob.getOffset(endChunk) - blob.getOffset(startChunk);
    }

    private static int getChunk(long offset) {
        return (int) (offset / ChunkedBlob.CHUNK_BYTES);
    }

    private boolean isLoaded(int chunk) {
        int index = chunk - startChunk;
        return (loadedChunks.get(index >>> 6) & (1L << index)) != 0;
    }

    /** A failed fetch stays pending, so that its waiters see the failure, until the next one replaces it. */
    private boolean isAbsent(int chunk) {
        CompletableFuture<?> fetch = pendingChunks.get(chunk);
        return !isLoaded(chunk) && (fetch == null || fetch.isDone());
    }

    private int countLoadedChunks(int firstChunk, int step) {
        int count = 0;
        for (int chunk = firstChunk;
                chunk >= startChunk
                        && chunk < endChunk
                        && count < MAX_READ_AHEAD_CHUNK_COUNT / READ_AHEAD_FACTOR
                        && isLoaded(chunk);
                chunk += step) {
            count++;
        }
        return count;
    }

    /** Joins adjacent absent chunks into one request. */
    private synchronized void requestChunks(int firstChunk, int limitChunk) {
        int chunk = firstChunk;
        while (chunk < limitChunk) {
            int end = chunk;
            while (end < limitChunk && end - chunk < MAX_REQUEST_CHUNK_COUNT && isAbsent(end)) {
                end++;
            }
            if (end > chunk) {
                startFetch(chunk, end);
            }
            chunk = Math.max(end, chunk + 1);
        }
    }

    private void startFetch(int firstChunk, int limitChunk) {
        acquirePin();
        CompletableFuture<?> fetch = context.fetcher.startRead(
                context.repositoryName,
                (int) (blob.getOffset(limitChunk) - blob.getOffset(firstChunk)),
                store -> storeChunks(firstChunk, limitChunk, blob.readChunks(store, firstChunk, limitChunk)),
                this::endFetch);
        for (int chunk = firstChunk; chunk < limitChunk; chunk++) {
            pendingChunks.put(chunk, fetch);
        }
    }

    /** A refused fetch ends under the monitor, which no thread may hold while it evicts other files. */
    private void endFetch() {
        if (Thread.holdsLock(this)) {
            pinCount--;
        } else {
            releasePin();
        }
    }

    private boolean storeChunks(int firstChunk, int limitChunk, byte[] bytes) throws IOException {
        context.cache.requireFreeSpace();
        try (FileChannel channel = openForWrite()) {
            long position = blob.getOffset(firstChunk) - blob.getOffset(startChunk);
            // A larger write would leave each thread with a larger direct buffer.
            for (int written = 0; written < bytes.length; ) {
                written += channel.write(
                        ByteBuffer.wrap(bytes, written, Math.min(ChunkedBlob.CHUNK_BYTES, bytes.length - written)),
                        position + written);
            }
        } catch (IOException e) {
            context.failureListener.run();
            throw e;
        }
        synchronized (this) {
            for (int chunk = firstChunk; chunk < limitChunk; chunk++) {
                if (!isLoaded(chunk)) {
                    int index = chunk - startChunk;
                    loadedChunks.set(index >>> 6, loadedChunks.get(index >>> 6) | (1L << index));
                    loadedBytes += ChunkedBlob.CHUNK_BYTES;
                    context.cache.recordSizeChange(this, ChunkedBlob.CHUNK_BYTES, /* isEmpty= */ false);
                }
                pendingChunks.remove(chunk);
            }
        }
        return true;
    }

    /** A file that someone has deleted is not created again, because it would lack the loaded chunks. */
    private synchronized FileChannel openForWrite() throws IOException {
        return isMapped || loadedBytes > 0 || isClosed
                ? FileChannel.open(path, StandardOpenOption.WRITE)
                : FileChannel.open(path, StandardOpenOption.WRITE, StandardOpenOption.CREATE);
    }
}
