package io.seqstore.search.index.format;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;

/**
 * The location and statistics of one field in a segment.
 *
 * @param documents the document of each value, or {@link Column#EMPTY} if value and document numbers are equal
 * @param documentCount the number of documents with a value
 */
public record FieldEntry(
        String name, FieldLayout layout, Terms terms, Column values, Column documents, int documentCount) {

    public record Column(int headersOffset, int valueCount, long minimum, long maximum) {
        public static final Column EMPTY = new Column(0, 0, 0, 0);

        static Column readFrom(WireReader reader) {
            return new Column(
                    reader.readVarInt(), reader.readVarInt(), reader.readSignedVarLong(), reader.readSignedVarLong());
        }

        void writeTo(WireWriter writer) {
            writer.writeVarInt(headersOffset)
                    .writeVarInt(valueCount)
                    .writeSignedVarLong(minimum)
                    .writeSignedVarLong(maximum);
        }
    }

    /** A posting is a pair of term and document. {@code documentCount} excludes text without tokens. */
    public record Terms(int indexOffset, int termCount, int documentCount, long postingCount, long occurrenceCount) {
        public static final Terms EMPTY = new Terms(0, 0, 0, 0, 0);
    }

    /** Returns whether every document of the segment has exactly one value. */
    public boolean isDense() {
        return documents.valueCount == 0;
    }

    public boolean isSingleValued() {
        return documentCount == values.valueCount;
    }

    static FieldEntry readFrom(WireReader reader) {
        return new FieldEntry(
                reader.readString(),
                reader.readEnum(FieldLayout.values()),
                new Terms(
                        reader.readVarInt(),
                        reader.readVarInt(),
                        reader.readVarInt(),
                        reader.readVarLong(),
                        reader.readVarLong()),
                Column.readFrom(reader),
                Column.readFrom(reader),
                reader.readVarInt());
    }

    void writeTo(WireWriter writer) {
        writer.writeString(name).writeEnum(layout);

        writer.writeVarInt(terms.indexOffset).writeVarInt(terms.termCount).writeVarInt(terms.documentCount);
        writer.writeVarLong(terms.postingCount).writeVarLong(terms.occurrenceCount);
        values.writeTo(writer);
        documents.writeTo(writer);
        writer.writeVarInt(documentCount);
    }
}
