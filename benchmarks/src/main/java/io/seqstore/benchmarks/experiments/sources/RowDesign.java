package io.seqstore.benchmarks.experiments.sources;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Blocks of rows, compressed with zstd, optionally with a dictionary of sources that are sampled from the range. */
final class RowDesign implements SourceDesign {
    private record Block(int sourceCount, int rawLength, int storedLength, int offset) {}

    private final ZstdCompressCtx compressor = new ZstdCompressCtx();
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    private final WireWriter rows = new WireWriter();
    private final int blockBytes;
    private final int dictionaryBytes;
    private final int level;
    private @Nullable Block currentBlock;
    private int[] rowOffsets = new int[0];

    RowDesign(int blockBytes, int dictionaryBytes, int level) {
        this.blockBytes = blockBytes;
        this.dictionaryBytes = dictionaryBytes;
        this.level = level;
    }

    @Override
    public byte[] encodeRange(List<byte[]> sources) {
        WireWriter samples = new WireWriter();
        long totalBytes = sources.stream().mapToLong(source -> source.length).sum();
        int stride = (int) (totalBytes / Math.max(1, dictionaryBytes)) + 8;
        for (int index = 0; index < sources.size() && samples.getLength() < dictionaryBytes; index += stride) {
            samples.writeByteArray(sources.get(index));
        }
        byte[] dictionary = samples.toByteArray();
        WireWriter output = new WireWriter().writeVarInt(dictionary.length);
        output.writeByteArray(Zstd.compress(dictionary, level));
        compressor.setLevel(level);
        if (dictionary.length > 0) {
            compressor.loadDict(new ZstdDictCompress(dictionary, level));
        }
        for (int first = 0, end = 0; first < sources.size(); first = end) {
            rows.clear();
            while (end < sources.size() && rows.getLength() < blockBytes) {
                rows.writeByteArray(sources.get(end++));
            }
            output.writeVarInt(end - first).writeVarInt(rows.getLength());
            output.writeByteArray(compressor.compress(rows.toByteArray()));
        }
        return output.toByteArray();
    }

    @Override
    public IntFunction<WireReader> openRange(byte[] encoded) {
        WireReader reader = new WireReader(encoded);
        int dictionaryLength = reader.readVarInt();
        byte[] dictionary = Zstd.decompress(reader.readByteArray(), dictionaryLength);
        if (dictionaryLength > 0) {
            decompressor.loadDict(new ZstdDictDecompress(dictionary));
        }
        TreeMap<Integer, Block> blocks = new TreeMap<>();
        for (int first = 0; reader.hasRemaining(); ) {
            int sourceCount = reader.readVarInt();
            int rawLength = reader.readVarInt();
            int storedLength = reader.readVarInt();
            blocks.put(first, new Block(sourceCount, rawLength, storedLength, reader.skipBytes(storedLength)));
            first += sourceCount;
        }
        return index -> readSource(encoded, blocks.floorEntry(index), index);
    }

    @SuppressWarnings("ReferenceEquality") // The cache key is the block instance.
    private WireReader readSource(byte[] encoded, Map.Entry<Integer, Block> entry, int index) {
        Block block = entry.getValue();
        if (block != currentBlock) {
            rows.clear();
            rows.reserveBytes(block.rawLength);
            decompressor.decompressByteArray(
                    rows.getBuffer(), 0, block.rawLength, encoded, block.offset, block.storedLength);
            rowOffsets = new int[block.sourceCount];
            WireReader reader = rows.toReader();
            for (int row = 0; row < block.sourceCount; row++) {
                rowOffsets[row] = reader.getPosition();
                reader.skipBytes(reader.readVarInt());
            }
            currentBlock = block;
        }
        WireReader row = rows.toReader();
        row.skipBytes(rowOffsets[index - entry.getKey()]);
        int length = row.readVarInt();
        return new WireReader(rows.getBuffer(), row.getPosition(), length);
    }
}
