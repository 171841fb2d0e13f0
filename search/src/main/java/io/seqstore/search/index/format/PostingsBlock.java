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

    // The flags byte has the bit width of the gaps in its low bits.
    static final int RUNS_FLAG = 0x40;
    static final int REPEATS_FLAG = 0x80;

    /** The width of the gap index that a block with {@link #RUNS_FLAG} stores with each non-zero gap. */
    static final int GAP_INDEX_BITS = 7;

    // A position code is a bit width, or one of these plus the only position or the byte count of the position set.
    static final int CONSTANT_POSITION_CODE = 64;
    static final int POSITION_SET_CODE = 128;

    private static final int MAX_HEADER_BYTES = 32;

    int firstDocument;
    int lastDocument;
    int documentCount;
    int occurrenceCount;
    int impact;
    int termImpact;

    private final SegmentData segment;
    private final VerifiedPages data;
    private final SegmentInput input;
    private int[] unpacked = IntsRef.EMPTY_INTS;
    private int endOffset;
    private int prefetchedOffset;
    private int bodyOffset;
    private int gapsOffset;
    private int frequenciesOffset;
    private int positionsOffset;
    private int gapBits;
    private int frequencyBits;
    private int positionBits;
    private int singlePosition;

    /** The number of non-zero gaps if only those are stored, otherwise -1. */
    private int storedGapCount;

    /** If not 0, it has a bit for each position in the block, and the packed positions are ranks in it. */
    private long positionSet;

    PostingsBlock(SegmentData segment) {
        this.segment = segment;
        data = segment.data;
        input = new SegmentInput(data);
    }

    /** Moves to the first block of a term. */
    void reset(PostingsEntry term) {
        input.offset = term.offset;
        endOffset = term.offset + term.length;
        prefetchedOffset = term.offset;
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
        prefetchUpTo(Math.min(endOffset, input.offset + MAX_HEADER_BYTES));
        int code = input.readVarInt();
        if ((code & 1) != 0) {
            setSingleOccurrence(lastDocument + (code >>> 1), input.readVarInt());
            return true;
        }
        bodyOffset = input.offset;
        firstDocument = lastDocument + (code >>> 1);
        documentCount = input.readByte();
        occurrenceCount = documentCount;
        lastDocument = firstDocument + input.readVarInt();
        int flags = input.readByte();
        gapBits = flags & (RUNS_FLAG - 1);
        storedGapCount = (flags & RUNS_FLAG) == 0 ? -1 : input.readByte();
        singlePosition = 0;
        readPositionCode();
        frequencyBits = (flags & REPEATS_FLAG) == 0 ? 0 : input.readByte();
        if (frequencyBits == 0) {
            impact = PackedImpacts.packImpact(input.readByte());
        } else {
            occurrenceCount += input.readVarInt();
            impact = input.readInt();
        }
        gapsOffset = input.offset;
        frequenciesOffset =
                gapsOffset + getPackedBytes(storedGapCount < 0 ? documentCount - 1 : storedGapCount, gapBits);
        positionsOffset = frequenciesOffset + getPackedBytes(documentCount, frequencyBits);
        input.offset = positionsOffset + getPackedBytes(occurrenceCount, positionBits);
        prefetchUpTo(input.offset);
        return true;
    }

    private void readPositionCode() {
        int code = input.readByte();
        positionSet = 0;
        if (code < CONSTANT_POSITION_CODE) {
            positionBits = code;
        } else if (code < POSITION_SET_CODE) {
            positionBits = 0;
            singlePosition = code - CONSTANT_POSITION_CODE;
        } else {
            positionSet = data.getLong(input.offset) & TermBytes.getByteMask(code - POSITION_SET_CODE);
            input.offset += code - POSITION_SET_CODE;
            positionBits = getRankBits(positionSet);
        }
    }

    static int getRankBits(long positionSet) {
        return SegmentInput.getBitWidth(Long.bitCount(positionSet) - 1L);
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
        if (storedGapCount < 0) {
            SegmentInput.unpackValues(data, gapsOffset, documentCount - 1, gapBits, documents);
        } else {
            scatterGaps(documents);
        }
        int document = firstDocument;
        for (int index = 0; index < documentCount; index++) {
            int gap = documents[index] + 1;
            documents[index] = document;
            document += gap;
        }
    }

    private void scatterGaps(int[] gaps) {
        Arrays.fill(gaps, 0, documentCount, 0);
        long mask = SegmentInput.getMask(gapBits);
        for (int index = 0; index < storedGapCount; index++) {
            long indexedGap = readPacked(data, gapsOffset, index, gapBits) & mask;
            gaps[(int) indexedGap & (MAX_DOCUMENTS - 1)] = (int) (indexedGap >>> GAP_INDEX_BITS);
        }
    }

    /** Decodes the block as {@link Occurrences}. {@code documents} is a buffer. */
    void decodeOccurrences(int[] documents, long[] occurrences) {
        if (occurrenceCount == 1) {
            occurrences[0] = Occurrences.packOccurrence(firstDocument, singlePosition);
            return;
        }
        decodeDocuments(documents);
        unpacked = ArrayUtil.growNoCopy(unpacked, occurrenceCount + Byte.SIZE);
        int[] values = unpacked;
        if (occurrenceCount == documentCount) {
            decodePositions(values);
            for (int index = 0; index < occurrenceCount; index++) {
                occurrences[index] = Occurrences.packOccurrence(documents[index], values[index]);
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
        decodePositions(values);
        int document = firstDocument;
        for (int index = 0; index < occurrenceCount; index++) {
            document += (int) occurrences[index];
            occurrences[index] = Occurrences.packOccurrence(document, values[index]);
        }
    }

    /** {@code positions} needs room for 7 more than the block's occurrences. */
    private void decodePositions(int[] positions) {
        if (positionBits == 0) {
            Arrays.fill(positions, 0, occurrenceCount, singlePosition);
            return;
        }
        SegmentInput.unpackValues(data, positionsOffset, occurrenceCount, positionBits, positions);
        if (positionSet != 0) {
            for (int index = 0; index < occurrenceCount; index++) {
                positions[index] = selectPosition(positions[index]);
            }
        }
    }

    private int selectPosition(int rank) {
        return Long.numberOfTrailingZeros(Long.expand(1L << rank, positionSet));
    }

    int getFrequency(int documentIndex) {
        return 1
                + ((int) readPacked(data, frequenciesOffset, documentIndex, frequencyBits)
                        & ((1 << frequencyBits) - 1));
    }

    int getPosition(int occurrenceIndex) {
        int value = (int) readPacked(data, positionsOffset, occurrenceIndex, positionBits) & ((1 << positionBits) - 1);
        return positionSet == 0 ? singlePosition + value : selectPosition(value);
    }

    /** Copies everything after the first varint of a packed block. */
    void copyBody(WireWriter target) {
        segment.copyBytes(bodyOffset, input.offset - bodyOffset, target);
    }

    private void prefetchUpTo(int offset) {
        if (offset > prefetchedOffset) {
            segment.prefetchRange(prefetchedOffset, offset - prefetchedOffset);
            prefetchedOffset = (offset + SegmentData.PAGE_BYTES - 1) & -SegmentData.PAGE_BYTES;
        }
    }

    private void setSingleOccurrence(int document, int position) {
        firstDocument = document;
        lastDocument = document;
        documentCount = 1;
        occurrenceCount = 1;
        frequencyBits = 0;
        positionBits = 0;
        positionSet = 0;
        storedGapCount = 0;
        singlePosition = position;
        impact = PackedImpacts.packImpact(PackedImpacts.getNorm(termImpact, 0));
    }
}
