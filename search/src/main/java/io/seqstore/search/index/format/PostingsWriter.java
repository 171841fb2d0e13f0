package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.Occurrences.getDocument;
import static io.seqstore.search.index.format.Occurrences.getPosition;
import static io.seqstore.search.index.format.PackedImpacts.MAX_BYTE;
import static io.seqstore.search.index.format.PostingsBlock.MAX_DOCUMENTS;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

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
    private byte @Nullable [] norms;
    private int lastDocument;

    PostingsWriter(SegmentOutput output) {
        this.output = output;
    }

    void startField(byte @Nullable [] norms) {
        this.norms = norms;
        startTerm();
    }

    void startTerm() {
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
        if (norms != null) {
            output.buffer.writeVarInt(getPosition(occurrence));
            impact = PackedImpacts.combineImpacts(impact, PackedImpacts.packImpact(norms[document] & MAX_BYTE));
        }
        recordBlock(document, 1, 1);
    }

    private void writeBlock(long[] occurrences, int start, int end) {
        int first = getDocument(occurrences[start]);
        int previous = first;
        int gapCount = 0;
        int gapUnion = 0;
        int positionUnion = getPosition(occurrences[start]);
        for (int index = start + 1; index < end; index++) {
            // A repeat in the same document has a gap of -1, and its entries are overwritten.
            int gap = getDocument(occurrences[index]) - previous - 1;
            int repeatMask = gap >> 31;
            gaps[gapCount] = gap;
            documentEnds[gapCount] = index;
            gapCount += 1 + repeatMask;
            gapUnion |= gap & ~repeatMask;
            positionUnion |= getPosition(occurrences[index]);
            previous = getDocument(occurrences[index]);
        }
        documentEnds[gapCount] = end;
        int gapBits = SegmentInput.getBitWidth(gapUnion);
        output.buffer
                .writeVarInt((first - lastDocument) << 1)
                .writeByte(gapCount + 1)
                .writeVarInt(previous - first)
                .writeByte(gapBits);
        int positionBits = SegmentInput.getBitWidth(positionUnion);
        int frequencyBits = 0;
        if (norms != null) {
            output.buffer.writeByte(positionBits);
            frequencyBits = gapCount + 1 == end - start
                    ? writeHeaderWithoutRepeats(norms, occurrences, start, end)
                    : writeHeaderWithRepeats(norms, occurrences, start, gapCount + 1);
        }
        output.writePacked(gaps, 0, gapCount, gapBits);
        output.writePacked(repeatCounts, 0, gapCount + 1, frequencyBits);
        output.writePacked(occurrences, start, end - start, positionBits);
        recordBlock(previous, gapCount + 1, end - start);
    }

    private int writeHeaderWithoutRepeats(byte[] documentNorms, long[] occurrences, int start, int end) {
        int minimumNorm = MAX_BYTE;
        for (int index = start; index < end; index++) {
            minimumNorm = Math.min(minimumNorm, documentNorms[getDocument(occurrences[index])] & MAX_BYTE);
        }
        output.buffer.writeByte(0).writeByte(minimumNorm);
        impact = PackedImpacts.combineImpacts(impact, PackedImpacts.packImpact(minimumNorm));
        return 0;
    }

    /** Also fills {@link #repeatCounts}, and returns their bit width. */
    private int writeHeaderWithRepeats(byte[] documentNorms, long[] occurrences, int start, int blockDocumentCount) {
        int firstNorm = MAX_BYTE;
        int secondNorm = MAX_BYTE;
        int thirdNorm = MAX_BYTE;
        int maxRepeatCount = 0;
        int documentStart = start;
        for (int index = 0; index < blockDocumentCount; index++) {
            int norm = documentNorms[getDocument(occurrences[documentStart])] & MAX_BYTE;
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
