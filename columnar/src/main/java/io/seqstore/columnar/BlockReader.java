package io.seqstore.columnar;

import io.seqstore.columnar.EncodedRange.Block;
import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The position of a cursor: one verified block, and a source in it. Columns and text are decoded on demand. */
final class BlockReader {
    private final SymbolDecoder skeletonDecoder = new SymbolDecoder();
    private final int[] skeletonIds = new int[EncodedRange.MAX_BLOCK_SOURCES];

    /** The index in {@link #valueIndexes} of the first slot of each source. */
    private final int[] firstSlots = new int[EncodedRange.MAX_BLOCK_SOURCES];

    /** The index in its column of the value of each slot. */
    private int[] valueIndexes = new int[0];

    private ColumnReader[] columns = new ColumnReader[0];
    private byte[] stored = new byte[0];
    private byte[] text = new byte[Words.PADDING_BYTES];
    private @Nullable WireReader pendingTextFrame;
    private @Nullable Block currentBlock;
    private int indexInBlock;

    /** Moves to a source, and returns the length of the longest source of its block. */
    @SuppressWarnings("ReferenceEquality") // The cache key is the block instance.
    int seek(EncodedRange range, RangeInput input, int sourceIndex) {
        Block block = range.findBlock(sourceIndex, currentBlock);
        if (block != currentBlock) {
            currentBlock = null;
            stored = Words.fitBuffer(stored, block.length());
            input.readFully(block.offset(), stored, block.length());
            Checksums.verifyCrc32c(stored, 0, block.length(), block.checksum(), "column block");
            try {
                openStreams(range, block);
            } catch (RuntimeException e) {
                throw reportCorruption(e);
            }
            currentBlock = block;
        }
        indexInBlock = sourceIndex - block.firstIndex();
        return block.maxSourceLength();
    }

    int getSkeletonId() {
        return skeletonIds[indexInBlock];
    }

    /** Writes the value of a slot of the current source to a padded array, and returns its end. */
    int writeValue(Skeleton skeleton, int slot, byte[] literals, byte[] target, int offset) {
        int valueIndex = valueIndexes[firstSlots[indexInBlock] + slot];
        return columns[skeleton.slotColumns()[slot]].writeValue(valueIndex, literals, target, offset);
    }

    byte[] getText() {
        if (pendingTextFrame != null) {
            text = Frames.readFrame(pendingTextFrame, text).getBuffer();
            pendingTextFrame = null;
        }
        return text;
    }

    /**
     * Discards the block, and returns the exception for a failure to decode it. The decoders rely on the bounds checks of
     * arrays, so bytes that have a valid checksum and violate the format raise various exceptions.
     */
    CorruptDataException reportCorruption(RuntimeException cause) {
        currentBlock = null;
        return new CorruptDataException("invalid column block: " + cause, cause);
    }

    private void openStreams(EncodedRange range, Block block) {
        TemplateGraph[] graphs = range.getGraphs();
        if (columns.length != graphs.length) {
            int previousCount = columns.length;
            columns = Arrays.copyOf(columns, graphs.length);
            for (int id = previousCount; id < columns.length; id++) {
                columns[id] = new ColumnReader(this, graphs[id]);
            }
        }
        WireReader streams = new WireReader(stored, 0, block.length());
        int textEnd = skeletonDecoder.openStream(streams, range.getSkeletonModels(), 0);
        for (int id = 0; id < columns.length; id++) {
            textEnd = columns[id].openStream(streams, graphs[id], textEnd);
        }
        skeletonDecoder.decodeValues(range.getSkeletonModels(), block.sourceCount());
        pendingTextFrame = streams;
        for (int index = 0, slotCount = 0; index < block.sourceCount(); index++) {
            skeletonIds[index] = (int) skeletonDecoder.getSymbols()[skeletonDecoder.getFirstSymbolIndex(index)];
            int[] slotColumns = range.getSkeleton(skeletonIds[index]).slotColumns();
            firstSlots[index] = slotCount;
            if (valueIndexes.length < slotCount + slotColumns.length) {
                valueIndexes = Arrays.copyOf(valueIndexes, 2 * (slotCount + slotColumns.length));
            }
            for (int columnId : slotColumns) {
                valueIndexes[slotCount++] = columns[columnId].addValue();
            }
        }
    }
}
