package io.seqstore.search.index.format;

/** The statistics and location of a term's postings in documents, or in templates. One occurrence needs no postings bytes. */
final class PostingsEntry {
    int documentCount;
    int occurrenceCount;
    int offset;
    int length;
    int singleDocument;
    int singlePosition;
    int impact;

    void readEntry(SegmentInput input, InlineFormat inlineFormat, int postingsOffset, boolean withImpact) {
        offset = postingsOffset;
        impact = PackedImpacts.UNBOUNDED;
        length = 0;
        if ((input.data.getByte(input.offset) & 1) != 0) {
            documentCount = 1;
            occurrenceCount = 1;
            inlineFormat.readOccurrence(input, this);
            return;
        }
        documentCount = input.readVarInt() >>> 1;
        occurrenceCount = documentCount;
        if (documentCount > 0) {
            length = input.readVarInt();
            occurrenceCount += input.readVarInt();
            if (withImpact || documentCount > PostingsBlock.MAX_DOCUMENTS) {
                impact = input.readInt();
            }
        }
    }

    void copyFrom(PostingsEntry other) {
        documentCount = other.documentCount;
        occurrenceCount = other.occurrenceCount;
        offset = other.offset;
        length = other.length;
        singleDocument = other.singleDocument;
        singlePosition = other.singlePosition;
        impact = other.impact;
    }
}
