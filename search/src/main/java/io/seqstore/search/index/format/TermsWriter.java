package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.TermCursor.BLOCK_SIZE;

import io.seqstore.common.wire.WireWriter;
import java.io.IOException;

/** Writes the terms of one field, in ascending order, with their postings. */
public final class TermsWriter {
    final PostingsWriter postings;

    private final SegmentOutput output;
    private final boolean text;
    private final FragmentDictionary dictionary = new FragmentDictionary();
    private final TermBlockEncoder block = new TermBlockEncoder(dictionary);
    private final WireWriter dictionaryOffsets = new WireWriter();
    private final WireWriter blockIndex = new WireWriter();

    private int termCount;
    private long postingCount;
    private long occurrenceCount;
    private int blockPostingsOffset;
    private int termPostingsOffset;

    TermsWriter(SegmentOutput output, PostingsWriter postings, boolean text) {
        this.output = output;
        this.postings = postings;
        this.text = text;
        blockPostingsOffset = output.getOffset();
        termPostingsOffset = blockPostingsOffset;
    }

    /**
     * Adds a term with its ascending {@link Occurrences} in {@code [start, end)}, and returns its ordinal. {@code bytes}
     * must have 16 readable bytes after the term.
     */
    public int addTerm(byte[] bytes, int offset, int length, long[] occurrences, int start, int end)
            throws IOException {
        if (termCount % BLOCK_SIZE == 0) {
            blockIndex.writeLong(TermBytes.getSortKey(bytes, offset, length));
        }
        block.writeTerm(bytes, offset, length);
        if (end - start == 1 && postings.documentCount == 0) {
            block.writeVarInt((Occurrences.getDocument(occurrences[start]) << 1) | 1);
            if (text) {
                block.writeVarInt(Occurrences.getPosition(occurrences[start]));
            }
            postingCount++;
            occurrenceCount++;
        } else {
            postings.writeOccurrences(occurrences, start, end);
            writeStatistics();
        }
        if (++termCount % BLOCK_SIZE == 0) {
            writeBlock();
        }
        return termCount - 1;
    }

    int getTermCount() {
        return termCount;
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
        return new FieldEntry.Terms(indexOffset, termCount, documentCount, postingCount, occurrenceCount);
    }

    private void writeStatistics() {
        block.writeVarInt(postings.documentCount << 1);
        block.writeVarInt(output.getOffset() - termPostingsOffset);
        if (text) {
            block.writeVarInt(postings.occurrenceCount - postings.documentCount);
            if (postings.documentCount > PostingsBlock.MAX_DOCUMENTS) {
                block.writeInt(postings.impact);
            }
        }
        postingCount += postings.documentCount;
        occurrenceCount += postings.occurrenceCount;
        termPostingsOffset = output.getOffset();
        postings.startTerm();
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
        if (dictionary.isFull()) {
            writeDictionary();
        }
        output.flushIfFull();
        blockPostingsOffset = output.getOffset();
        termPostingsOffset = blockPostingsOffset;
    }
}
