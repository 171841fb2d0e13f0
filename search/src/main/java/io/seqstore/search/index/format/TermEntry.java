package io.seqstore.search.index.format;

import org.apache.lucene.index.TermState;

/** The statistics of a term and the location of its postings. A term with one occurrence has no postings bytes. */
final class TermEntry extends TermState {
    int ordinal = -1;
    int documentCount;
    int occurrenceCount;
    int postingsOffset;
    int postingsLength;
    int singleDocument;
    int singlePosition;
    int impact;

    /** Replaces this entry with the next one of its term block. */
    void readNextEntry(SegmentInput input, boolean text) {
        ordinal++;
        postingsOffset += postingsLength;
        impact = PackedImpacts.UNBOUNDED;
        int code = input.readVarInt();
        if ((code & 1) != 0) {
            documentCount = 1;
            occurrenceCount = 1;
            postingsLength = 0;
            singleDocument = code >>> 1;
            singlePosition = text ? input.readVarInt() : 0;
            return;
        }
        documentCount = code >>> 1;
        postingsLength = input.readVarInt();
        occurrenceCount = documentCount + (text ? input.readVarInt() : 0);
        if (text && documentCount > PostingsBlock.MAX_DOCUMENTS) {
            impact = input.readInt();
        }
    }

    @Override
    public void copyFrom(TermState state) {
        TermEntry other = (TermEntry) state;
        ordinal = other.ordinal;
        documentCount = other.documentCount;
        occurrenceCount = other.occurrenceCount;
        postingsOffset = other.postingsOffset;
        postingsLength = other.postingsLength;
        singleDocument = other.singleDocument;
        singlePosition = other.singlePosition;
        impact = other.impact;
    }
}
