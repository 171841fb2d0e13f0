package io.seqstore.common.batch;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.ScratchPool;
import java.io.IOException;
import java.util.Arrays;

/** zstd with pooled native contexts. */
public final class BlockCodec {
    static final int COMPRESSION_LEVEL = 1;

    /** Faster than the default of 5 or 6, for 0.5% more bytes (journal/122-storage-cpu.md). */
    static final int MIN_MATCH_BYTES = 7;

    private static final ScratchPool<Compressor> COMPRESSORS = new ScratchPool<>(
            () -> new Compressor(new ZstdCompressCtx(), new byte[2 * SourceBlocks.TARGET_BLOCK_BYTES]), _ -> 0);
    private static final ScratchPool<ZstdDecompressCtx> DECOMPRESSORS =
            new ScratchPool<>(ZstdDecompressCtx::new, _ -> 0);

    private record Compressor(ZstdCompressCtx context, byte[] outputBuffer) {}

    private BlockCodec() {}

    /** Loads zstd's native library, which would otherwise fail only at the first large write or read. */
    public static void loadLibrary() throws IOException {
        try {
            Native.load();
        } catch (LinkageError e) {
            throw new IOException(
                    "cannot load the zstd library from java.io.tmpdir=" + System.getProperty("java.io.tmpdir")
                            + ", which must be writable and not mounted noexec; choose another directory with"
                            + " SEQSTORE_JAVA_OPTS=-Djava.io.tmpdir=DIRECTORY: " + e.getMessage(),
                    e);
        }
    }

    /** Returns a zstd frame that is shorter than {@code length}, or else a copy of the input. */
    public static byte[] compressBlock(byte[] payload, int length) {
        return compressBlock(payload, length, COMPRESSION_LEVEL, MIN_MATCH_BYTES);
    }

    /** As {@link #compressBlock(byte[], int)}, with other parameters of zstd. */
    public static byte[] compressBlock(byte[] payload, int length, int level, int minMatchBytes) {
        Compressor compressor = COMPRESSORS.acquireObject();
        compressor.context.setLevel(level).setMinMatch(minMatchBytes);
        int bound = Math.toIntExact(Zstd.compressBound(length));
        byte[] output = bound <= compressor.outputBuffer.length ? compressor.outputBuffer : new byte[bound];
        int compressedLength = compressor.context.compressByteArray(output, 0, output.length, payload, 0, length);
        byte[] stored =
                compressedLength < length ? Arrays.copyOf(output, compressedLength) : Arrays.copyOf(payload, length);
        COMPRESSORS.releaseObject(compressor);
        return stored;
    }

    public static void decompressBlock(
            byte[] stored, int offset, int storedLength, byte[] target, int targetOffset, int rawLength) {
        ZstdDecompressCtx context = DECOMPRESSORS.acquireObject();
        try {
            int actualLength = context.decompressByteArray(
                    target, targetOffset, target.length - targetOffset, stored, offset, storedLength);
            if (actualLength != rawLength) {
                throw new CorruptDataException(
                        "block decompressed to " + actualLength + " bytes, rawLength=" + rawLength);
            }
        } catch (ZstdException e) {
            throw new CorruptDataException("invalid zstd frame of storedLength=" + storedLength, e);
        } finally {
            DECOMPRESSORS.releaseObject(context);
        }
    }
}
