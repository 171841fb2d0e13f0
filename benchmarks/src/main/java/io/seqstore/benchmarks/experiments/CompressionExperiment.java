package io.seqstore.benchmarks.experiments;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.seqstore.client.generator.DocumentShape;
import io.seqstore.client.generator.LogGenerator;
import io.seqstore.client.generator.TextBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Compares zstd levels and block sizes on generated logs. Decompressing one block is the main cost of a get. */
public final class CompressionExperiment {
    private static final int DOCUMENT_COUNT = 100_000;

    private CompressionExperiment() {}

    public static void main(String[] arguments) {
        for (int repetition = 0; repetition < 3; repetition++) {
            for (int blockKibibytes : new int[] {8, 16, 32, 64, 256}) {
                List<byte[]> blocks = generateBlocks(blockKibibytes * 1024);
                for (int level : new int[] {-1, 1, 3, 6}) {
                    System.out.printf(
                            "block %3d KiB, level %2d: %s%n", blockKibibytes, level, measureLevel(blocks, level));
                }
            }
        }
    }

    private static List<byte[]> generateBlocks(int blockBytes) {
        LogGenerator generator = new LogGenerator(System.nanoTime(), DocumentShape.REFERENCE);
        List<byte[]> blocks = new ArrayList<>();
        TextBuffer text = new TextBuffer();
        for (int number = 1; number <= DOCUMENT_COUNT; number++) {
            generator.appendDocument(text, number);
            if (text.getLength() >= blockBytes || number == DOCUMENT_COUNT) {
                blocks.add(Arrays.copyOf(text.getBytes(), text.getLength()));
                text.clear();
            }
        }
        return blocks;
    }

    private static String measureLevel(List<byte[]> blocks, int level) {
        double storedBytes = 0;
        long compressionNanos = 0;
        long decompressionNanos = 0;
        byte[] frame = new byte[1 << 20];
        byte[] output = new byte[1 << 20];
        try (ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(level);
                ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
            for (byte[] block : blocks) {
                long startNanos = System.nanoTime();
                int frameLength = compressor.compressByteArray(frame, 0, frame.length, block, 0, block.length);
                long compressedNanos = System.nanoTime();
                int outputLength = decompressor.decompressByteArray(output, 0, output.length, frame, 0, frameLength);
                decompressionNanos += System.nanoTime() - compressedNanos;
                compressionNanos += compressedNanos - startNanos;
                storedBytes += frameLength;
                if (!Arrays.equals(block, 0, block.length, output, 0, outputLength)) {
                    throw new IllegalStateException("level=" + level + " changed a block");
                }
            }
        }
        return "%.0f bytes/document, compress %.2f us/document, decompress %.2f us/document, %.1f us/block"
                .formatted(
                        storedBytes / DOCUMENT_COUNT,
                        compressionNanos / 1e3 / DOCUMENT_COUNT,
                        decompressionNanos / 1e3 / DOCUMENT_COUNT,
                        decompressionNanos / 1e3 / blocks.size());
    }
}
