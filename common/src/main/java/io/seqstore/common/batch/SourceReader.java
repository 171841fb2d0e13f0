package io.seqstore.common.batch;

import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over sources that keeps the last decompressed block, so reading in order decompresses each block once.
 * The current source is valid until the next seek. Reusable across batches; not thread-safe.
 */
public final class SourceReader {
    private byte[] decompressionBuffer = new byte[0];
    private int[] sourceOffsets = new int[2];
    private SourceBlocks.@Nullable Block currentBlock;
    private byte[] buffer = decompressionBuffer;
    private int indexInBlock;

    /** Moves to the source of the index operation at {@code operationIndex}. */
    public SourceReader seek(Batch batch, int operationIndex) {
        return seek(batch.getSources(), batch.getSourceIndex(operationIndex));
    }

    @SuppressWarnings("ReferenceEquality") // The cache key is the block instance.
    public SourceReader seek(SourceBlocks sources, int sourceIndex) {
        int blockIndex = sources.findBlockIndex(sourceIndex);
        SourceBlocks.Block block = sources.getBlock(blockIndex);
        if (block != currentBlock) {
            loadBlock(block);
        }
        indexInBlock = sourceIndex - sources.getFirstSourceIndex(blockIndex);
        return this;
    }

    /** Returns the array that holds the current source. Callers must not modify it. */
    public byte[] getBuffer() {
        return buffer;
    }

    public int getOffset() {
        return sourceOffsets[indexInBlock];
    }

    public int getLength() {
        return sourceOffsets[indexInBlock + 1] - sourceOffsets[indexInBlock];
    }

    public byte[] toByteArray() {
        return Arrays.copyOfRange(buffer, getOffset(), getOffset() + getLength());
    }

    private void loadBlock(SourceBlocks.Block block) {
        currentBlock = null;
        WireReader stored = block.openStoredBytes();
        int rawLength = block.rawLength();
        int start = stored.getPosition();
        buffer = stored.getBuffer();
        if (block.isCompressed()) {
            if (decompressionBuffer.length < rawLength) {
                decompressionBuffer = new byte[rawLength + rawLength / 16];
            }
            BlockCodec.decompressBlock(buffer, start, block.storedLength(), decompressionBuffer, rawLength);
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
