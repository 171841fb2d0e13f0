package io.seqstore.search.index.format;

/**
 * How a term entry of one field holds the only occurrence of its term: a set bit, the position and the document, in
 * {@code byteCount} bytes. A position that does not fit continues in a varint.
 */
public record InlineFormat(int byteCount, int positionBits) {
    static final InlineFormat NONE = new InlineFormat(0, 0);

    /** Returns the shortest format for the positions of a text with {@code tokenCount} tokens. */
    static InlineFormat select(int segmentDocumentCount, int tokenCount) {
        int documentBits = SegmentInput.getBitWidth(segmentDocumentCount - 1L);
        int byteCount = Math.min(
                Integer.BYTES, Math.ceilDiv(1 + documentBits + SegmentInput.getBitWidth(tokenCount), Byte.SIZE));
        return new InlineFormat(byteCount, Byte.SIZE * byteCount - 1 - documentBits);
    }

    void writeOccurrence(long occurrence, TermBlockEncoder entry) {
        int escape = (int) SegmentInput.getMask(positionBits);
        int position = Occurrences.getPosition(occurrence);
        entry.writeLowBytes(
                (((Occurrences.getDocument(occurrence) << positionBits) | Math.min(position, escape)) << 1) | 1,
                byteCount);
        if (position >= escape) {
            entry.writeVarInt(position - escape);
        }
    }

    void readOccurrence(SegmentInput input, PostingsEntry target) {
        int escape = (int) SegmentInput.getMask(positionBits);
        int bits = (int) ((input.data.getLong(input.offset) & TermBytes.getByteMask(byteCount)) >>> 1);
        input.offset += byteCount;
        target.singleDocument = bits >>> positionBits;
        target.singlePosition = (bits & escape) == escape ? escape + input.readVarInt() : bits & escape;
    }
}
