package io.seqstore.columnar;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The decoded directory and dictionaries of a range. It refers to no file, and can be cached and shared by threads. */
public final class EncodedRange {
    static final int MAX_BLOCK_SOURCES = 512;

    record Block(
            int index, int firstIndex, int sourceCount, int maxSourceLength, int offset, int length, int checksum) {}

    private final byte[] text;
    private final Skeleton[] skeletons;
    private final SymbolModels skeletonModels;
    private final TemplateGraph[] graphs;
    private final Block[] blocks;

    /** The first source of each block, and then the number of sources. */
    private final int[] firstIndexes;

    private EncodedRange(Directory.Reader directory, int rangeLength) {
        text = directory.text().getBuffer();
        skeletons = new Skeleton[directory.readCount()];
        Arrays.setAll(skeletons, _ -> Skeleton.readFrom(directory));
        SymbolModels.Builder models = new SymbolModels.Builder();
        models.readModel(directory, 0, false, false);
        skeletonModels = models.build(new int[] {SymbolModels.END_OF_VALUE});
        TemplateGraph.Builder graphBuilder = new TemplateGraph.Builder(models);
        graphs = new TemplateGraph[directory.readCount()];
        Arrays.setAll(graphs, _ -> graphBuilder.readGraph(directory));
        blocks = new Block[directory.readCount()];
        firstIndexes = new int[blocks.length + 1];
        WireReader structure = directory.structure();
        for (int index = 0, offset = 0; index < blocks.length; index++) {
            Block block = new Block(
                    index,
                    firstIndexes[index],
                    structure.readVarInt(),
                    structure.readVarInt(),
                    offset,
                    structure.readVarInt(),
                    structure.readInt());
            if (block.sourceCount <= 0
                    || block.sourceCount > MAX_BLOCK_SOURCES
                    || block.maxSourceLength < 0
                    || block.length < 0
                    || block.length > rangeLength - offset) {
                throw new CorruptDataException(block + " is invalid in rangeLength=" + rangeLength);
            }
            blocks[index] = block;
            firstIndexes[index + 1] = block.firstIndex + block.sourceCount;
            offset += block.length;
        }
    }

    /** Reads the directory of a range of {@code length} bytes. Throws {@link CorruptDataException} if it is damaged. */
    public static EncodedRange open(RangeInput input, int length) {
        return new EncodedRange(Directory.openSections(Directory.loadFrames(input, length)), length);
    }

    public int getSourceCount() {
        return firstIndexes[blocks.length];
    }

    /** Returns the weight of this object in a cache. */
    public int getHeapBytes() {
        return text.length
                + skeletonModels.getHeapBytes()
                + Arrays.stream(skeletons)
                        .mapToInt(skeleton -> 64 + 2 * Integer.BYTES * skeleton.slotColumns().length)
                        .sum()
                + Arrays.stream(graphs).mapToInt(TemplateGraph::getHeapBytes).sum()
                + 48 * blocks.length;
    }

    /** Returns the block of a source. It is found fastest if it has the index of {@code hint}. */
    Block findBlock(int sourceIndex, @Nullable Block hint) {
        Objects.checkIndex(sourceIndex, getSourceCount());
        if (hint != null
                && hint.index < blocks.length
                && sourceIndex >= firstIndexes[hint.index]
                && sourceIndex < firstIndexes[hint.index + 1]) {
            return blocks[hint.index];
        }
        int position = Arrays.binarySearch(firstIndexes, sourceIndex);
        return blocks[position >= 0 ? position : -position - 2];
    }

    /** Returns the padded array of all skeletons and literals. */
    byte[] getText() {
        return text;
    }

    int getSkeletonCount() {
        return skeletons.length;
    }

    Skeleton getSkeleton(int skeletonId) {
        return skeletons[skeletonId];
    }

    SymbolModels getSkeletonModels() {
        return skeletonModels;
    }

    TemplateGraph[] getGraphs() {
        return graphs;
    }
}
