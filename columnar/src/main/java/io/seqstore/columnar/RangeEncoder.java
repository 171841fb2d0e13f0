package io.seqstore.columnar;

import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Encodes sources into ranges. Equal sources give equal bytes. Reuse it, since it keeps its buffers. Not thread-safe. */
public final class RangeEncoder {
    /** A block ends once its columns hold this many bytes of sources, which bounds the cost of a get. */
    private static final int BLOCK_VALUE_BYTES = 128 << 10;

    /** The buffers of a column take about 60 bytes per symbol. Larger ones are not kept for the next range. */
    private static final int MAX_RETAINED_SYMBOLS = 1 << 19;

    private final SourceSplitter splitter = new SourceSplitter();
    private final Directory.Writer directory = new Directory.Writer();
    private final WireWriter output = new WireWriter();
    private SymbolEncoder symbols = new SymbolEncoder();
    private ColumnEncoder columnEncoder = new ColumnEncoder(symbols);

    /** Appends a source, which may be any bytes or empty. The array is not retained. */
    public void addSource(byte[] source, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, source.length);
        splitter.addSource(source, offset, length);
    }

    /** Returns the range of the sources that were added since the last call. Discard the encoder if this throws. */
    public byte[] finishRange() {
        splitter.getColumns().forEach(ValueColumn::deduplicateEntries);
        symbols.startRange();
        SkeletonPlanner skeletons = new SkeletonPlanner(splitter);
        List<ValueColumn> columns = skeletons.writeSkeletons(directory);
        List<BlockWriter> blocks = createBlocks(skeletons);
        encodeSkeletonIds(skeletons, blocks);
        columnEncoder.encodeColumns(columns, blocks, directory);
        output.clear();
        directory.structure().writeVarInt(blocks.size());
        for (BlockWriter block : blocks) {
            block.finish(output, directory.structure());
        }
        directory.finish(output);
        splitter.clear();
        if (symbols.getCapacity() > MAX_RETAINED_SYMBOLS) {
            symbols = new SymbolEncoder();
            columnEncoder = new ColumnEncoder(symbols);
        }
        return output.toByteArray();
    }

    private List<BlockWriter> createBlocks(SkeletonPlanner skeletons) {
        List<BlockWriter> blocks = new ArrayList<>();
        for (int firstIndex = 0, endIndex = 0; firstIndex < splitter.getSourceCount(); firstIndex = endIndex) {
            int indexLimit = Math.min(splitter.getSourceCount(), firstIndex + EncodedRange.MAX_BLOCK_SOURCES);
            int maxSourceLength = 0;
            for (int valueBytes = 0; endIndex < indexLimit && valueBytes < BLOCK_VALUE_BYTES; endIndex++) {
                // A get of a small source must not decompress a huge one.
                if (endIndex > firstIndex && skeletons.getValueBytes(endIndex) > BLOCK_VALUE_BYTES) {
                    break;
                }
                valueBytes += skeletons.getValueBytes(endIndex);
                maxSourceLength = Math.max(maxSourceLength, splitter.getSourceLength(endIndex));
            }
            blocks.add(new BlockWriter(firstIndex, endIndex, maxSourceLength));
        }
        return blocks;
    }

    private void encodeSkeletonIds(SkeletonPlanner skeletons, List<BlockWriter> blocks) {
        symbols.reset(1);
        for (BlockWriter block : blocks) {
            for (int sourceIndex = block.getFirstIndex(); sourceIndex < block.getEndIndex(); sourceIndex++) {
                symbols.addSymbol(0, skeletons.getSkeletonId(sourceIndex));
            }
            symbols.endBlock();
        }
        symbols.groupByModel();
        symbols.writeModel(0, directory);
        symbols.writeStreams(blocks);
    }
}
