package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.Occurrences.getDocument;
import static io.seqstore.search.index.format.Occurrences.getPosition;
import static io.seqstore.search.index.format.PackedImpacts.MAX_BYTE;
import static io.seqstore.search.index.format.PostingsBlock.CONSTANT_POSITION_CODE;
import static io.seqstore.search.index.format.PostingsBlock.GAP_INDEX_BITS;
import static io.seqstore.search.index.format.PostingsBlock.MAX_DOCUMENTS;
import static io.seqstore.search.index.format.PostingsBlock.POSITION_SET_CODE;
import static io.seqstore.search.index.format.PostingsBlock.REPEATS_FLAG;
import static io.seqstore.search.index.format.PostingsBlock.RUNS_FLAG;

import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;

/** Encodes the postings blocks of one term at a time, and accumulates the term's statistics. */
final class PostingsWriter {
    /** Up to this many occurrences take less space on their own than under a block header. */
    private static final int MAX_UNPACKED_OCCURRENCES = 4;

    int documentCount;
    int occurrenceCount;
    int impact;

    private final SegmentOutput output;
    private final long[] gaps = new long[MAX_DOCUMENTS];
    private final long[] repeatCounts = new long[MAX_DOCUMENTS];
    private final int[] documentEnds = new int[MAX_DOCUMENTS];
    private long[] ranks = new long[MAX_DOCUMENTS];
    private byte[] norms = new byte[0];
    private int lastDocument;

    PostingsWriter(SegmentOutput output) {
        this.output = output;
    }

    /** Starts the postings of a term in documents or templates, which have {@code postingsNorms}. */
    void startPostings(byte[] postingsNorms) {
        norms = postingsNorms;
        documentCount = 0;
        occurrenceCount = 0;
        lastDocument = 0;
        impact = PackedImpacts.EMPTY;
    }

    /** Encodes ascending occurrences. All occurrences in one document must be in one call. */
    void writeOccurrences(long[] occurrences, int start, int end) throws IOException {
        int blockStart = start;
        while (blockStart < end) {
            int blockEnd = Math.min(end, blockStart + MAX_DOCUMENTS);
            if (end - blockStart <= MAX_UNPACKED_OCCURRENCES) {
                blockEnd = blockStart + 1;
            }
            while (blockEnd < end && getDocument(occurrences[blockEnd]) == getDocument(occurrences[blockEnd - 1])) {
                blockEnd++;
            }
            if (blockEnd - blockStart == 1) {
                writeSingleOccurrence(occurrences[blockStart]);
            } else {
                writeBlock(occurrences, blockStart, blockEnd);
                output.flushIfFull();
            }
            blockStart = blockEnd;
        }
    }

    /** Copies a packed block, adding {@code documentBase} to its document numbers. */
    void copyBlock(PostingsBlock block, int documentBase) throws IOException {
        output.buffer.writeVarInt((block.firstDocument + documentBase - lastDocument) << 1);
        block.copyBody(output.buffer);
        output.flushIfFull();
        impact = PackedImpacts.combineImpacts(impact, block.impact);
        recordBlock(block.lastDocument + documentBase, block.documentCount, block.occurrenceCount);
    }

    private void writeSingleOccurrence(long occurrence) {
        int document = getDocument(occurrence);
        output.buffer.writeVarInt(((document - lastDocument) << 1) | 1);
        output.buffer.writeVarInt(getPosition(occurrence));
        impact = PackedImpacts.combineImpacts(impact, PackedImpacts.packImpact(norms[document] & MAX_BYTE));
        recordBlock(document, 1, 1);
    }

    private void writeBlock(long[] occurrences, int start, int end) {
        int first = getDocument(occurrences[start]);
        int previous = first;
        int gapCount = 0;
        int gapUnion = 0;
        int nonZeroGapCount = 0;
        int positionUnion = getPosition(occurrences[start]);
        long positionSet = 1L << positionUnion; // Valid only if positionUnion stays below 64.
        for (int index = start + 1; index < end; index++) {
            // A repeat in the same document has a gap of -1, and its entries are overwritten.
            int gap = getDocument(occurrences[index]) - previous - 1;
            int repeatMask = gap >> 31;
            gaps[gapCount] = gap;
            documentEnds[gapCount] = index;
            gapCount += 1 + repeatMask;
            gapUnion |= gap & ~repeatMask;
            nonZeroGapCount += -gap >>> 31;
            positionUnion |= getPosition(occurrences[index]);
            positionSet |= 1L << getPosition(occurrences[index]);
            previous = getDocument(occurrences[index]);
        }
        documentEnds[gapCount] = end;
        boolean hasRepeats = gapCount + 1 != end - start;
        output.buffer
                .writeVarInt((first - lastDocument) << 1)
                .writeByte(gapCount + 1)
                .writeVarInt(previous - first);
        int gapBits = SegmentInput.getBitWidth(gapUnion);
        int flags = hasRepeats ? REPEATS_FLAG : 0;
        int storedGapCount = gapCount;
        if (nonZeroGapCount * (gapBits + GAP_INDEX_BITS) + Byte.SIZE < gapCount * gapBits) {
            removeZeroGaps(gapCount);
            storedGapCount = nonZeroGapCount;
            gapBits += GAP_INDEX_BITS;
            output.buffer.writeByte(flags | RUNS_FLAG | gapBits).writeByte(storedGapCount);
        } else {
            output.buffer.writeByte(flags | gapBits);
        }
        int positionBits = writePositionCode(positionUnion, positionSet, end - start);
        int frequencyBits = 0;
        if (hasRepeats) {
            frequencyBits = writeHeaderWithRepeats(occurrences, start, gapCount + 1);
        } else {
            writeHeaderWithoutRepeats(occurrences, start, end);
        }
        output.writePacked(gaps, 0, storedGapCount, gapBits);
        output.writePacked(repeatCounts, 0, gapCount + 1, frequencyBits);
        if (positionBits > 0 && positionBits < SegmentInput.getBitWidth(positionUnion)) {
            writePositionRanks(occurrences, start, end, positionSet, positionBits);
        } else {
            output.writePacked(occurrences, start, end - start, positionBits);
        }
        recordBlock(previous, gapCount + 1, end - start);
    }

    /** Moves the non-zero gaps to the start of {@link #gaps}, each with its former index in the low bits. */
    private void removeZeroGaps(int gapCount) {
        int keptCount = 0;
        for (int index = 0; index < gapCount; index++) {
            long gap = gaps[index];
            gaps[keptCount] = (gap << GAP_INDEX_BITS) | index;
            keptCount += (int) (-gap >>> 63);
        }
    }

    /** Returns the packed width. It is below the width of {@code positionUnion} if the positions are stored as ranks. */
    private int writePositionCode(int positionUnion, long positionSet, int positionCount) {
        int plainBits = SegmentInput.getBitWidth(positionUnion);
        if (positionUnion < Long.SIZE) {
            int rankBits = PostingsBlock.getRankBits(positionSet);
            if (rankBits == 0) {
                output.buffer.writeByte(CONSTANT_POSITION_CODE + positionUnion);
                return 0;
            }
            int setBytes = Long.BYTES - Long.numberOfLeadingZeros(positionSet) / Byte.SIZE;
            if ((long) positionCount * (plainBits - rankBits) > (long) setBytes * Byte.SIZE) {
                output.buffer.writeByte(POSITION_SET_CODE + setBytes);
                for (int index = 0; index < setBytes; index++) {
                    output.buffer.writeByte((byte) (positionSet >>> (index * Byte.SIZE)));
                }
                return rankBits;
            }
        }
        output.buffer.writeByte(plainBits);
        return plainBits;
    }

    private void writePositionRanks(long[] occurrences, int start, int end, long positionSet, int rankBits) {
        ranks = ArrayUtil.growNoCopy(ranks, end - start);
        for (int index = start; index < end; index++) {
            ranks[index - start] = Long.bitCount(positionSet & ((1L << getPosition(occurrences[index])) - 1));
        }
        output.writePacked(ranks, 0, end - start, rankBits);
    }

    private void writeHeaderWithoutRepeats(long[] occurrences, int start, int end) {
        int minimumNorm = MAX_BYTE;
        for (int index = start; index < end; index++) {
            minimumNorm = Math.min(minimumNorm, norms[getDocument(occurrences[index])] & MAX_BYTE);
        }
        output.buffer.writeByte(minimumNorm);
        impact = PackedImpacts.combineImpacts(impact, PackedImpacts.packImpact(minimumNorm));
    }

    /** Also fills {@link #repeatCounts}, and returns their bit width. */
    private int writeHeaderWithRepeats(long[] occurrences, int start, int blockDocumentCount) {
        int firstNorm = MAX_BYTE;
        int secondNorm = MAX_BYTE;
        int thirdNorm = MAX_BYTE;
        int maxRepeatCount = 0;
        int documentStart = start;
        for (int index = 0; index < blockDocumentCount; index++) {
            int norm = norms[getDocument(occurrences[documentStart])] & MAX_BYTE;
            int repeatCount = documentEnds[index] - documentStart - 1;
            documentStart = documentEnds[index];
            repeatCounts[index] = repeatCount;
            maxRepeatCount = Math.max(maxRepeatCount, repeatCount);
            firstNorm = Math.min(firstNorm, norm);
            secondNorm = Math.min(secondNorm, norm | (((repeatCount - 1) >> 31) & MAX_BYTE));
            thirdNorm = Math.min(thirdNorm, norm | (((repeatCount - 2) >> 31) & MAX_BYTE));
        }
        int blockImpact = PackedImpacts.packImpact(firstNorm, secondNorm, thirdNorm, maxRepeatCount + 1);
        int frequencyBits = SegmentInput.getBitWidth(maxRepeatCount);
        output.buffer
                .writeByte(frequencyBits)
                .writeVarInt(documentStart - start - blockDocumentCount)
                .writeInt(blockImpact);
        impact = PackedImpacts.combineImpacts(impact, blockImpact);
        return frequencyBits;
    }

    private void recordBlock(int blockLastDocument, int blockDocumentCount, int blockOccurrenceCount) {
        lastDocument = blockLastDocument;
        documentCount += blockDocumentCount;
        occurrenceCount += blockOccurrenceCount;
    }
}
