package io.seqstore.common.batch;

import io.seqstore.common.Checksums;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** An immutable list of document sources, in checksummed blocks of rows or of columns. {@link SourceReader} reads them. */
public final class SourceBlocks {
    /** A row block is closed once it holds this many source bytes. */
    public static final int TARGET_BLOCK_BYTES = 32 * 1024;

    /** A smaller block stays uncompressed: zstd's cost per frame would exceed the saving. */
    public static final int MIN_COMPRESSED_BLOCK_BYTES = 8 * 1024;

    private final List<Block> blocks;
    private final int[] firstSourceIndices;

    private SourceBlocks(List<Block> blocks) {
        this.blocks = blocks;
        firstSourceIndices = new int[blocks.size() + 1];
        for (int index = 0; index < blocks.size(); index++) {
            firstSourceIndices[index + 1] =
                    firstSourceIndices[index] + blocks.get(index).sourceCount();
        }
    }

    public int getSourceCount() {
        return firstSourceIndices[blocks.size()];
    }

    /** Returns whether a block has columns, which needs feature level 3. */
    public boolean hasColumnBlock() {
        for (Block block : blocks) {
            if (block.columns() != null) {
                return true;
            }
        }
        return false;
    }

    public boolean isInColumnBlock(int sourceIndex) {
        return getBlock(findBlockIndex(sourceIndex)).columns() != null;
    }

    /** Returns the bytes of the sources, and for row blocks also those of their lengths. */
    public long getRawBytes() {
        long total = 0;
        for (Block block : blocks) {
            total += block.rawLength();
        }
        return total;
    }

    /** Returns the length of all sources if they are one uncompressed row block, and otherwise -1. */
    int findPlainSourceBytes() {
        Block block = blocks.size() == 1 ? blocks.getFirst() : null;
        return block != null && block.isUncompressedRows() ? block.readRowSourceBytes() : -1;
    }

    /** Returns the largest payload of a row block, which is decoded whole. */
    public int getMaxRowBlockBytes() {
        int maxBytes = 0;
        for (Block block : blocks) {
            maxBytes = Math.max(maxBytes, block.columns() == null ? block.rawLength() : 0);
        }
        return maxBytes;
    }

    public int getStoredBytes() {
        int total = 0;
        for (Block block : blocks) {
            total = Math.addExact(total, block.storedLength());
        }
        return total;
    }

    /** Returns the stored bytes of the blocks that hold {@code sourceIndices}, less large sources that are not among them. */
    public long estimateStoredBytes(BitSet sourceIndices) {
        long total = 0;
        for (int index = 0; index < blocks.size(); index++) {
            int lastSourceIndex = firstSourceIndices[index + 1] - 1;
            int storedLength = blocks.get(index).storedLength();
            if (sourceIndices.previousSetBit(lastSourceIndex) >= firstSourceIndices[index]) {
                // Only the last source takes a row block beyond its target size.
                total += sourceIndices.get(lastSourceIndex) || blocks.get(index).columns() != null
                        ? storedLength
                        : Math.min(storedLength, TARGET_BLOCK_BYTES);
            }
        }
        return total;
    }

    public void writeTo(WireWriter writer) {
        writeTable(writer);
        writeBlocks(writer);
    }

    /** Verifies the checksums. The result shares the reader's array. */
    public static SourceBlocks readFrom(WireReader reader) {
        return readFrom(reader, null, 0, /* isVerified= */ false);
    }

    /** With a {@code loader}, reads only the table; the first block is at {@code firstBlockOffset} for the loader. */
    static SourceBlocks readFrom(
            WireReader reader, @Nullable BlockLoader loader, int firstBlockOffset, boolean isVerified) {
        List<Block> blocks = reader.readList(Block::readEntry);
        int offset = loader == null ? reader.getPosition() : firstBlockOffset;
        byte[] buffer = loader == null ? reader.getBuffer() : null;
        for (int index = 0; index < blocks.size(); index++) {
            Block entry = blocks.get(index);
            if (buffer != null && !isVerified) {
                Checksums.verifyCrc32c(
                        buffer,
                        reader.skipBytes(entry.storedLength()),
                        entry.storedLength(),
                        entry.checksum(),
                        "source block");
            }
            blocks.set(index, entry.withLocation(buffer, offset, loader));
            offset += entry.storedLength();
        }
        return new SourceBlocks(blocks);
    }

    void writeTable(WireWriter writer) {
        writer.writeCollection(blocks, Block::writeEntry);
    }

    void writeBlocks(WireWriter writer) {
        int offset = writer.reserveBytes(getStoredBytes());
        for (Block block : blocks) {
            WireReader stored = block.openStoredBytes();
            System.arraycopy(
                    stored.getBuffer(), stored.getPosition(), writer.getBuffer(), offset, block.storedLength());
            offset += block.storedLength();
        }
    }

    /**
     * If {@code sourceIndex} is in a row block, makes the {@link BlockLoader}, if any, load that block, verifies it, and returns
     * true. A column block is never loaded whole.
     */
    public boolean prefetchSource(int sourceIndex) {
        Block block = getBlock(findBlockIndex(sourceIndex));
        if (block.columns() == null) {
            block.openStoredBytes();
        }
        return block.columns() == null;
    }

    @Nullable
    Block findBlockStartingAt(int sourceIndex) {
        int position = Arrays.binarySearch(firstSourceIndices, 0, blocks.size(), sourceIndex);
        return position >= 0 ? blocks.get(position) : null;
    }

    /** Passes the offset and length that the {@link BlockLoader} has for the block of {@code sourceIndex}, and returns the index of the first source after it. */
    public int locateBlock(int sourceIndex, BiConsumer<Integer, Integer> rangeConsumer) {
        int blockIndex = findBlockIndex(sourceIndex);
        rangeConsumer.accept(
                blocks.get(blockIndex).offset(), blocks.get(blockIndex).storedLength());
        return firstSourceIndices[blockIndex + 1];
    }

    /** Returns the index of the first source in the block of {@code sourceIndex}. */
    public int findBlockStart(int sourceIndex) {
        return firstSourceIndices[findBlockIndex(sourceIndex)];
    }

    int findBlockIndex(int sourceIndex) {
        Objects.checkIndex(sourceIndex, getSourceCount());
        int position = Arrays.binarySearch(firstSourceIndices, sourceIndex);
        return position >= 0 ? position : -position - 2;
    }

    List<Block> getBlocks() {
        return blocks;
    }

    Block getBlock(int blockIndex) {
        return blocks.get(blockIndex);
    }

    int getFirstSourceIndex(int blockIndex) {
        return firstSourceIndices[blockIndex];
    }

    /** Compresses rows on the calling thread as blocks fill. It is empty, and reusable, after {@link #build}. */
    public static final class Builder implements SourceAppender {
        private final List<Block> blocks = new ArrayList<>();
        private final WireWriter payload;
        private final WireWriter sourceLengths = new WireWriter(0);
        private RowCompression compression = RowCompression.DEFAULT;
        private int pendingSourceCount;
        private int sourceCount;

        public Builder() {
            this(0);
        }

        /** @param expectedSourceBytes an estimate of the total, which avoids growing the block buffer */
        public Builder(long expectedSourceBytes) {
            payload = new WireWriter((int) Math.min(expectedSourceBytes, TARGET_BLOCK_BYTES) * 9 / 8);
        }

        @Override
        public int addSource(byte[] bytes, int offset, int length) {
            payload.writeRawBytes(bytes, offset, length);
            sourceLengths.writeVarInt(length);
            pendingSourceCount++;
            if (payload.getLength() >= TARGET_BLOCK_BYTES) {
                closeBlock();
            }
            return sourceCount++;
        }

        /** Appends the blocks of {@code sources} without recompression and returns the index of their first source. */
        public int addBlocks(SourceBlocks sources) {
            closeBlock();
            blocks.addAll(sources.blocks);
            int firstSourceIndex = sourceCount;
            sourceCount += sources.getSourceCount();
            return firstSourceIndex;
        }

        /** See {@link BatchBuilder#markTemporary}. */
        void markTemporary() {
            compression = RowCompression.FAST;
        }

        void addBlock(Block block) {
            closeBlock();
            blocks.add(block);
            sourceCount += block.sourceCount();
        }

        @Override
        public SourceBlocks build() {
            closeBlock();
            SourceBlocks result = new SourceBlocks(List.copyOf(blocks));
            blocks.clear();
            sourceCount = 0;
            return result;
        }

        private void closeBlock() {
            if (pendingSourceCount == 0) {
                return;
            }
            int sourceByteCount = payload.getLength();
            payload.writeRawBytes(sourceLengths.getBuffer(), 0, sourceLengths.getLength())
                    .writeInt(sourceByteCount);
            int rawLength = payload.getLength();
            byte[] stored = rawLength < MIN_COMPRESSED_BLOCK_BYTES
                    ? payload.toByteArray()
                    : compression.compressRows(payload.getBuffer(), rawLength);
            blocks.add(Block.ofRows(pendingSourceCount, rawLength, stored));
            payload.clear();
            sourceLengths.clear();
            pendingSourceCount = 0;
        }
    }
}
