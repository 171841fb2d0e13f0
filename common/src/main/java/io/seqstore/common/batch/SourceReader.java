package io.seqstore.common.batch;

import io.seqstore.common.column.PageBuffers;
import io.seqstore.common.column.SourceAssembler;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over sources that keeps the last decoded block, so reading in order decodes each block once.
 * The current source is valid until the next seek. Reusable across batches; not thread-safe.
 */
public final class SourceReader {
    private byte[] decompressionBuffer = new byte[0];
    private int[] sourceOffsets = new int[2];
    private @Nullable Block currentBlock;
    private byte[] buffer = decompressionBuffer;
    private @Nullable SourceAssembler assembler;
    private @Nullable PageBuffers pageBuffers;
    private int offset;
    private int length;

    /** Moves to the source of the index operation at {@code operationIndex}. */
    public SourceReader seek(Batch batch, int operationIndex) {
        return seek(batch.getSources(), batch.getSourceIndex(operationIndex));
    }

    @SuppressWarnings("ReferenceEquality") // The cache key is the block instance.
    public SourceReader seek(SourceBlocks sources, int sourceIndex) {
        int blockIndex = sources.findBlockIndex(sourceIndex);
        Block block = sources.getBlock(blockIndex);
        int indexInBlock = sourceIndex - sources.getFirstSourceIndex(blockIndex);
        if (block.columns() != null) {
            assembleSource(block, indexInBlock);
            return this;
        }
        if (block != currentBlock) {
            loadBlock(block);
        }
        offset = sourceOffsets[indexInBlock];
        length = sourceOffsets[indexInBlock + 1] - offset;
        return this;
    }

    /** Returns the array that holds the current source. Callers must not modify it. */
    public byte[] getBuffer() {
        return buffer;
    }

    public int getOffset() {
        return offset;
    }

    public int getLength() {
        return length;
    }

    public byte[] toByteArray() {
        return Arrays.copyOfRange(buffer, getOffset(), getOffset() + getLength());
    }

    @SuppressWarnings("ReferenceEquality") // The cache key is the block instance.
    private void assembleSource(Block block, int row) {
        if (block != currentBlock || assembler == null) {
            pageBuffers = Objects.requireNonNullElseGet(pageBuffers, PageBuffers::new);
            assembler = new SourceAssembler(block.openColumns(/* isCached= */ true), pageBuffers);
            buffer = assembler.getBuffer();
            currentBlock = block;
        }
        offset = 0;
        length = assembler.assembleSource(row);
    }

    private void loadBlock(Block block) {
        currentBlock = null;
        assembler = null;
        WireReader stored = block.openStoredBytes();
        int rawLength = block.rawLength();
        int start = stored.getPosition();
        buffer = stored.getBuffer();
        if (block.storedLength() < rawLength) {
            if (decompressionBuffer.length < rawLength) {
                decompressionBuffer = new byte[rawLength + rawLength / 16];
            }
            BlockCodec.decompressBlock(buffer, start, block.storedLength(), decompressionBuffer, 0, rawLength);
            buffer = decompressionBuffer;
            start = 0;
        }
        if (sourceOffsets.length <= block.sourceCount()) {
            sourceOffsets = new int[block.sourceCount() + 16];
        }
        int sourceByteCount = LittleEndian.getInt(buffer, start + rawLength - Integer.BYTES);
        WireReader lengths =
                new WireReader(buffer, start + sourceByteCount, rawLength - Integer.BYTES - sourceByteCount);
        sourceOffsets[0] = start;
        for (int index = 0; index < block.sourceCount(); index++) {
            sourceOffsets[index + 1] = sourceOffsets[index] + lengths.readVarInt();
        }
        currentBlock = block;
    }
}
