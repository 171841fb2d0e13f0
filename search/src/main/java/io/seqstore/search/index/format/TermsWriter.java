package io.seqstore.search.index.format;

import io.seqstore.common.wire.WireWriter;
import java.io.IOException;

/** Writes the term dictionary of one field, in ascending order. */
public final class TermsWriter {
    private final FragmentDictionary dictionary = new FragmentDictionary();

    /** Receives the rest of an entry between {@link #startTerm} and {@link #finishTerm}. */
    final TermBlockEncoder block = new TermBlockEncoder(dictionary);

    private final SegmentOutput output;
    private final int blockMask;
    private final WireWriter dictionaryOffsets = new WireWriter();
    private final WireWriter blockIndex = new WireWriter();

    private int termCount;
    private long postingCount;
    private long occurrenceCount;
    private long termBytes;
    private int blockPostingsOffset;
    private final boolean isText;
    private int blockLetters;

    public TermsWriter(SegmentWriter writer, FieldLayout layout) {
        blockMask = (1 << TermCursor.getBlockShift(layout)) - 1;
        isText = layout == FieldLayout.TEXT;
        output = writer.output;
        blockPostingsOffset = output.getOffset();
    }

    /** Adds a term of a keyword field. {@code bytes} must have 16 readable bytes after the term. */
    public void addKeyword(byte[] bytes, int offset, int length, int documentCount) throws IOException {
        startTerm(bytes, offset, length);
        block.writeVarInt(documentCount);
        finishTerm(documentCount, documentCount);
    }

    void startTerm(byte[] bytes, int offset, int length) {
        if ((termCount & blockMask) == 0) {
            blockIndex.writeLong(TermBytes.getSortKey(bytes, offset, length));
        }
        termBytes += length;
        if (isText) {
            blockLetters |=
                    length > TermCursor.MAX_UNSPLIT_TERM_BYTES ? -1 : TermCursor.collectLetters(bytes, offset, length);
        }
        block.writeTerm(bytes, offset, length);
    }

    void finishTerm(int termDocumentCount, int termOccurrenceCount) throws IOException {
        postingCount += termDocumentCount;
        occurrenceCount += termOccurrenceCount;
        if ((++termCount & blockMask) == 0) {
            writeBlock();
        }
    }

    /** Ends the field's terms, which occur in {@code documentCount} documents. */
    public FieldEntry.Terms finishTerms(int documentCount) throws IOException {
        if (block.getLength() > 0) {
            writeBlock();
        }
        if (!dictionary.isEmpty()) {
            writeDictionary();
        }
        int indexOffset = output.getOffset();
        output.buffer.writeRawBytes(blockIndex.getBuffer(), 0, blockIndex.getLength());
        output.buffer.writeRawBytes(dictionaryOffsets.getBuffer(), 0, dictionaryOffsets.getLength());
        return new FieldEntry.Terms(indexOffset, termCount, documentCount, postingCount, occurrenceCount, termBytes);
    }

    private void writeDictionary() {
        dictionaryOffsets.writeInt(output.getOffset());
        dictionary.moveTo(output.buffer);
    }

    private void writeBlock() throws IOException {
        int blockOffset = output.getOffset();
        output.buffer.writeVarInt(blockOffset - blockPostingsOffset);
        output.buffer.writeVarInt(dictionaryOffsets.getLength() / Integer.BYTES);
        block.moveTo(output.buffer);
        blockIndex.writeInt(blockOffset).writeInt(output.getOffset() - blockOffset);
        if (isText) {
            blockIndex.writeInt(blockLetters);
            blockLetters = 0;
        }
        if (dictionary.isFull()) {
            writeDictionary();
        }
        output.flushIfFull();
        blockPostingsOffset = output.getOffset();
    }
}
