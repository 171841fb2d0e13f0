package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.SegmentInput.getPackedBytes;
import static io.seqstore.search.index.format.SegmentInput.readPacked;

import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;

/** A cursor over the postings blocks of one term. Moving reads only a header; the contents are decoded on request. */
final class PostingsBlock {
    static final int MAX_DOCUMENTS = 128;

    private static final int MAX_HEADER_BYTES = 23;

    int firstDocument;
    int lastDocument;
    int documentCount;
    int occurrenceCount;
    int impact;
    int termImpact;

    private final SegmentData segment;
    private final MappedBytes data;
    private final SegmentInput input;
    private final boolean text;
    private int[] unpacked = IntsRef.EMPTY_INTS;
    private int endOffset;
    private int verifiedOffset;
    private int bodyOffset;
    private int gapsOffset;
    private int frequenciesOffset;
    private int positionsOffset;
    private int gapBits;
    private int frequencyBits;
    private int positionBits;
    private int singlePosition;

    PostingsBlock(SegmentData segment, boolean text) {
        this.segment = segment;
        data = segment.data;
        this.text = text;
        input = new SegmentInput(data);
    }

    /** Moves to the first block of a term. */
    void reset(TermEntry term) {
        input.offset = term.postingsOffset;
        endOffset = term.postingsOffset + term.postingsLength;
        verifiedOffset = term.postingsOffset;
        termImpact = term.impact;
        lastDocument = 0;
        if (!readNextBlock()) {
            setSingleOccurrence(term.singleDocument, term.singlePosition);
        }
    }

    /** Returns false, and stays on the last block, if there is no further one. */
    boolean readNextBlock() {
        if (input.offset == endOffset) {
            return false;
        }
        verifyUpTo(Math.min(endOffset, input.offset + MAX_HEADER_BYTES));
        int code = input.readVarInt();
        if ((code & 1) != 0) {
            setSingleOccurrence(lastDocument + (code >>> 1), text ? input.readVarInt() : 0);
            return true;
        }
        bodyOffset = input.offset;
        firstDocument = lastDocument + (code >>> 1);
        documentCount = input.readByte();
        occurrenceCount = documentCount;
        lastDocument = firstDocument + input.readVarInt();
        gapBits = input.readByte();
        singlePosition = 0;
        impact = termImpact;
        if (text) {
            positionBits = input.readByte();
            frequencyBits = input.readByte();
            if (frequencyBits == 0) {
                impact = PackedImpacts.packImpact(input.readByte());
            } else {
                occurrenceCount += input.readVarInt();
                impact = input.readInt();
            }
        }
        gapsOffset = input.offset;
        frequenciesOffset = gapsOffset + getPackedBytes(documentCount - 1, gapBits);
        positionsOffset = frequenciesOffset + getPackedBytes(documentCount, frequencyBits);
        input.offset = positionsOffset + getPackedBytes(occurrenceCount, positionBits);
        verifyUpTo(input.offset);
        return true;
    }

    /** Moves to the first block that ends at or after {@code document}, and returns whether there is one. */
    boolean skipToDocument(int document) {
        while (lastDocument < document) {
            if (!readNextBlock()) {
                return false;
            }
        }
        return true;
    }

    void decodeDocuments(int[] documents) {
        SegmentInput.unpackValues(data, gapsOffset, documentCount - 1, gapBits, documents);
        int document = firstDocument;
        for (int index = 0; index < documentCount; index++) {
            int gap = documents[index] + 1;
            documents[index] = document;
            document += gap;
        }
    }

    /** Decodes the block as {@link Occurrences}, and as {@code documents}. */
    void decodeOccurrences(int[] documents, long[] occurrences) {
        decodeDocuments(documents);
        unpacked = ArrayUtil.growNoCopy(unpacked, occurrenceCount + Byte.SIZE);
        int[] values = unpacked;
        if (occurrenceCount == documentCount) {
            SegmentInput.unpackValues(data, positionsOffset, occurrenceCount, positionBits, values);
            for (int index = 0; index < occurrenceCount; index++) {
                occurrences[index] = Occurrences.packOccurrence(documents[index], singlePosition + values[index]);
            }
            return;
        }
        // Each document's first occurrence receives the gap, and a prefix sum spreads the numbers without a branch.
        SegmentInput.unpackValues(data, frequenciesOffset, documentCount, frequencyBits, values);
        Arrays.fill(occurrences, 0, occurrenceCount, 0);
        int firstOccurrence = 0;
        for (int index = 1; index < documentCount; index++) {
            firstOccurrence += values[index - 1] + 1;
            occurrences[firstOccurrence] = (long) documents[index] - documents[index - 1];
        }
        SegmentInput.unpackValues(data, positionsOffset, occurrenceCount, positionBits, values);
        int document = firstDocument;
        for (int index = 0; index < occurrenceCount; index++) {
            document += (int) occurrences[index];
            occurrences[index] = Occurrences.packOccurrence(document, values[index]);
        }
    }

    int getFrequency(int documentIndex) {
        return 1
                + ((int) readPacked(data, frequenciesOffset, documentIndex, frequencyBits)
                        & ((1 << frequencyBits) - 1));
    }

    int getPosition(int occurrenceIndex) {
        return singlePosition
                + ((int) readPacked(data, positionsOffset, occurrenceIndex, positionBits) & ((1 << positionBits) - 1));
    }

    /** Copies everything after the first varint of a packed block. */
    void copyBody(WireWriter target) {
        segment.copyBytes(bodyOffset, input.offset - bodyOffset, target);
    }

    private void verifyUpTo(int offset) {
        if (offset > verifiedOffset) {
            segment.verifyRange(verifiedOffset, offset - verifiedOffset);
            verifiedOffset = (offset + SegmentData.PAGE_BYTES - 1) & -SegmentData.PAGE_BYTES;
        }
    }

    private void setSingleOccurrence(int document, int position) {
        firstDocument = document;
        lastDocument = document;
        documentCount = 1;
        occurrenceCount = 1;
        frequencyBits = 0;
        positionBits = 0;
        singlePosition = position;
        impact = PackedImpacts.packImpact(PackedImpacts.getNorm(termImpact, 0));
    }
}
