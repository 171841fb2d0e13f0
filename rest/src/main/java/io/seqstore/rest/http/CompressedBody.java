package io.seqstore.rest.http;

import com.github.luben.zstd.Zstd;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Part of a response that could exceed the heap. It is held compressed, and expanded chunk by chunk as the client reads. Not thread-safe. */
public final class CompressedBody {
    private static final int CHUNK_BYTES = 256 * 1024;
    private static final int COMPRESSION_LEVEL = 1;

    private final RequestBody requestBody;
    private final Queue<byte[]> chunks = new ArrayDeque<>();
    private long lengthBytes;
    private long compressedBytes;

    /** @param requestBody is charged for the memory */
    public CompressedBody(RequestBody requestBody) {
        this.requestBody = requestBody;
    }

    public void appendBytes(byte[] bytes, int length) {
        for (int offset = 0; offset < length; offset += CHUNK_BYTES) {
            byte[] chunk = Zstd.compress(
                    Arrays.copyOfRange(bytes, offset, Math.min(length, offset + CHUNK_BYTES)), COMPRESSION_LEVEL);
            requestBody.chargeMemory(chunk.length);
            compressedBytes += chunk.length;
            chunks.add(chunk);
        }
        lengthBytes += length;
    }

    long getLengthBytes() {
        return lengthBytes;
    }

    /** Returns the most memory that the transfer needs. */
    long getMemoryBytes() {
        return compressedBytes + CHUNK_BYTES;
    }

    /** Removes and expands the next chunk, or returns null after the last. */
    byte @Nullable [] pollChunk() {
        byte[] chunk = chunks.poll();
        return chunk == null ? null : Zstd.decompress(chunk, CHUNK_BYTES);
    }
}
