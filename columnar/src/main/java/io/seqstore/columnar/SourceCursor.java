package io.seqstore.columnar;

import java.util.Arrays;

/**
 * Restores sources. It keeps the last block, whose other sources are cheap in any order. The current source is valid until the
 * next seek. Reuse it across ranges, since it keeps its buffers. Not thread-safe.
 */
public final class SourceCursor {
    private final BlockReader block = new BlockReader();
    private byte[] buffer = new byte[0];
    private int length;

    /** Moves to a source of {@code range}, whose bytes {@code input} reads. The input is not retained. */
    public SourceCursor seek(EncodedRange range, RangeInput input, int sourceIndex) {
        int maxLength = block.seek(range, input, sourceIndex);
        try {
            buffer = Words.fitBuffer(buffer, maxLength);
            length = writeSource(range.getSkeleton(block.getSkeletonId()), range.getText());
        } catch (RuntimeException e) {
            throw block.reportCorruption(e);
        }
        return this;
    }

    /** Returns the array that holds the current source, followed by at least 32 bytes. Callers must not modify it. */
    public byte[] getBuffer() {
        return buffer;
    }

    public int getOffset() {
        return 0;
    }

    public int getLength() {
        return length;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, length);
    }

    private int writeSource(Skeleton skeleton, byte[] text) {
        int[] slotOffsets = skeleton.slotOffsets();
        int literalStart = skeleton.start();
        int offset = 0;
        for (int slot = 0; slot < slotOffsets.length; slot++) {
            offset = Words.copyBytes(text, literalStart, buffer, offset, slotOffsets[slot] - literalStart);
            offset = block.writeValue(skeleton, slot, text, buffer, offset);
            literalStart = slotOffsets[slot] + Skeleton.PLACEHOLDER.length;
        }
        return Words.copyBytes(text, literalStart, buffer, offset, skeleton.end() - literalStart);
    }
}
