package io.seqstore.columnar;

import io.seqstore.common.Checksums;
import io.seqstore.common.wire.WireWriter;

/** Collects the streams of one block, column after column. */
final class BlockWriter {
    private final WireWriter streams = new WireWriter(4096);
    private final WireWriter text = new WireWriter();
    private final int firstIndex;
    private final int endIndex;
    private final int maxSourceLength;
    private int columnTextStart;

    BlockWriter(int firstIndex, int endIndex, int maxSourceLength) {
        this.firstIndex = firstIndex;
        this.endIndex = endIndex;
        this.maxSourceLength = maxSourceLength;
    }

    int getFirstIndex() {
        return firstIndex;
    }

    int getEndIndex() {
        return endIndex;
    }

    void addText(byte[] bytes, int offset, int length) {
        text.writeRawBytes(bytes, offset, length);
    }

    /** Adds the stream of a column, which owns the text that was added since the previous stream. */
    void addStream(byte[] bytes, int binsStart, int offsetsStart, int end) {
        int textBytes = text.getLength() - columnTextStart;
        columnTextStart = text.getLength();
        streams.writeVarLong(
                (long) (offsetsStart - binsStart) << 2 | (end > offsetsStart ? 2 : 0) | (textBytes > 0 ? 1 : 0));
        if (end > offsetsStart) {
            streams.writeVarInt(end - offsetsStart);
        }
        if (textBytes > 0) {
            streams.writeVarInt(textBytes);
        }
        streams.writeRawBytes(bytes, binsStart, end - binsStart);
    }

    /** Appends the block to {@code output}, and its entry to {@code structure}. */
    void finish(WireWriter output, WireWriter structure) {
        int start = output.getLength();
        output.writeRawBytes(streams.getBuffer(), 0, streams.getLength());
        Frames.writeFrame(text, output);
        int length = output.getLength() - start;
        structure
                .writeVarInt(endIndex - firstIndex)
                .writeVarInt(maxSourceLength)
                .writeVarInt(length);
        structure.writeInt(Checksums.computeCrc32c(output.getBuffer(), start, length));
    }
}
