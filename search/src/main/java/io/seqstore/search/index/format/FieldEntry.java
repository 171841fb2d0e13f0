package io.seqstore.search.index.format;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The location and statistics of one field in a segment.
 *
 * @param documents the document of each value, or {@link Column#EMPTY} if value and document numbers are equal
 * @param documentCount the number of documents with a value
 * @param sourcePathLength for a keyword whose values are all verbatim from one JSON path, or a text that is the standard tokens of
 *     the only scalar at one, the length of that prefix of {@code name}; otherwise 0
 * @param hashes null unless the field is a keyword without terms and ordinals
 * @param hashedTokens null unless the field is a text whose rare tokens have no terms
 * @param hasTextParent whether the text field at {@link #getSourcePath} has the standard tokens of each value of this keyword
 */
public record FieldEntry(
        String name,
        FieldLayout layout,
        Terms terms,
        Column values,
        Column documents,
        int documentCount,
        GroupIndex groupIndex,
        Templates templates,
        int sourcePathLength,
        @Nullable Hashes hashes,
        @Nullable HashedTokens hashedTokens,
        boolean hasTextParent) {

    /** @param keyCount 0, unless the blocks are those of a key column, each of whose ordinals a {@link KeyMapping} replaces */
    public record Column(
            int headersOffset, int valueCount, long minimum, long maximum, int keyCount, int mappingOffset) {
        public static final Column EMPTY = new Column(0, 0, 0, 0, 0, 0);

        static Column readFrom(WireReader reader) {
            return new Column(
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readSignedVarLong(),
                    reader.readSignedVarLong(),
                    reader.readVarInt(),
                    reader.readVarInt());
        }

        void writeTo(WireWriter writer) {
            writer.writeVarInt(headersOffset)
                    .writeVarInt(valueCount)
                    .writeSignedVarLong(minimum)
                    .writeSignedVarLong(maximum)
                    .writeVarInt(keyCount)
                    .writeVarInt(mappingOffset);
        }
    }

    public record SortedList(int headersOffset, int valueCount) {
        static final SortedList EMPTY = new SortedList(0, 0);

        static SortedList readFrom(WireReader reader) {
            return new SortedList(reader.readVarInt(), reader.readVarInt());
        }

        void writeTo(WireWriter writer) {
            writer.writeVarInt(headersOffset).writeVarInt(valueCount);
        }
    }

    /** Has {@code ordinal * groupCount + group} for each group of {@code 1 << groupShift} values that has the ordinal. */
    public record GroupIndex(SortedList list, int groupShift) {
        public static final GroupIndex NONE = new GroupIndex(SortedList.EMPTY, 0);
    }

    /** @param hasConstants false if the templates differ only in their norms */
    public record Templates(int normsOffset, int count, boolean hasConstants, InlineFormat inlineFormat) {
        static final Templates NONE = new Templates(0, 0, false, InlineFormat.NONE);
    }

    /** See {@link KeywordHashes}. */
    public record Hashes(SortedList list, int byteSetsOffset, int segmentDocumentCount) {}

    /**
     * See {@link TokenHashes}.
     *
     * @param groupLength the documents that a group covers from its start. Groups overlap after a merge.
     */
    public record HashedTokens(
            SortedList list,
            int shapesOffset,
            int shapesLength,
            int segmentDocumentCount,
            int groupLength,
            long occurrenceCount) {
        static HashedTokens readFrom(WireReader reader) {
            return new HashedTokens(
                    SortedList.readFrom(reader),
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readVarInt(),
                    reader.readVarLong());
        }

        void writeTo(WireWriter writer) {
            list.writeTo(writer);
            writer.writeVarInt(shapesOffset).writeVarInt(shapesLength).writeVarInt(segmentDocumentCount);
            writer.writeVarInt(groupLength).writeVarLong(occurrenceCount);
        }
    }

    /** A posting is a pair of term and document. {@code documentCount} excludes text without tokens. */
    public record Terms(
            int indexOffset,
            int termCount,
            int documentCount,
            long postingCount,
            long occurrenceCount,
            long termBytes) {
        public static final Terms EMPTY = new Terms(0, 0, 0, 0, 0, 0);
    }

    /** Returns whether every document of the segment has exactly one value. */
    public boolean isDense() {
        return documents.valueCount == 0;
    }

    public boolean isSingleValued() {
        return documentCount == values.valueCount;
    }

    /** Returns whether the field has terms, in its dictionary or as hashes. */
    public boolean hasTerms() {
        return terms.termCount > 0 || hashedTokens != null;
    }

    public String getSourcePath() {
        return name.substring(0, sourcePathLength);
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
                        reader.readVarLong(),
                        reader.readVarLong()),
                Column.readFrom(reader),
                Column.readFrom(reader),
                reader.readVarInt(),
                new GroupIndex(SortedList.readFrom(reader), reader.readVarInt()),
                new Templates(
                        reader.readVarInt(),
                        reader.readVarInt(),
                        reader.readBoolean(),
                        new InlineFormat(reader.readVarInt(), reader.readVarInt())),
                reader.readVarInt(),
                reader.readBoolean()
                        ? new Hashes(SortedList.readFrom(reader), reader.readVarInt(), reader.readVarInt())
                        : null,
                reader.readBoolean() ? HashedTokens.readFrom(reader) : null,
                reader.readBoolean());
    }

    void writeTo(WireWriter writer) {
        writer.writeString(name).writeEnum(layout);

        writer.writeVarInt(terms.indexOffset).writeVarInt(terms.termCount).writeVarInt(terms.documentCount);
        writer.writeVarLong(terms.postingCount)
                .writeVarLong(terms.occurrenceCount)
                .writeVarLong(terms.termBytes);
        values.writeTo(writer);
        documents.writeTo(writer);
        writer.writeVarInt(documentCount);
        groupIndex.list.writeTo(writer);
        writer.writeVarInt(groupIndex.groupShift);
        writer.writeVarInt(templates.normsOffset).writeVarInt(templates.count).writeBoolean(templates.hasConstants);
        writer.writeVarInt(templates.inlineFormat.byteCount()).writeVarInt(templates.inlineFormat.positionBits());
        writer.writeVarInt(sourcePathLength).writeBoolean(hashes != null);
        if (hashes != null) {
            hashes.list.writeTo(writer);
            writer.writeVarInt(hashes.byteSetsOffset).writeVarInt(hashes.segmentDocumentCount);
        }
        writer.writeBoolean(hashedTokens != null);
        if (hashedTokens != null) {
            hashedTokens.writeTo(writer);
        }
        writer.writeBoolean(hasTextParent);
    }
}
