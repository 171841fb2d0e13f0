package io.seqstore.search.index.format;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Writes a segment field by field. Each terms or column writer must finish before the next one receives input. */
public final class SegmentWriter {
    /** The stored sources of the segment's documents. */
    public interface NumberSources {
        /** Returns null if the field must keep its values in the segment. */
        ColumnWriter.@Nullable SourceValues openField(String indexedName, IntToLongFunction documentSeqNos);
    }

    final SegmentOutput output;
    final PostingsWriter postingsWriter;

    private final ColumnWriter columnWriter;
    private final List<FieldEntry> fields = new ArrayList<>();

    private final SegmentKeyColumns keyColumns = new SegmentKeyColumns();

    /** The current field's ordinals, if they may determine those of later fields. */
    private SegmentKeyColumns.@Nullable Ordinals possibleKey;

    private final @Nullable NumberSources numberSources;
    private @Nullable IntToLongFunction documentSeqNos;

    public SegmentWriter(OutputStream stream) {
        this(stream, null);
    }

    /** With {@code numberSources}, and after {@link #setSeqNos}, the segment omits numbers that the sources hold. */
    public SegmentWriter(OutputStream stream, @Nullable NumberSources numberSources) {
        this.numberSources = numberSources;
        output = new SegmentOutput(stream);
        columnWriter = new ColumnWriter(output);
        postingsWriter = new PostingsWriter(output);
    }

    public ColumnWriter getColumnWriter() {
        return columnWriter;
    }

    public void setSeqNos(IntToLongFunction seqNos) {
        documentSeqNos = seqNos;
    }

    /** Returns the column writer, prepared for {@link ColumnWriter#addNumbers} of the field. */
    public ColumnWriter startNumbers(String indexedName) {
        if (numberSources != null && documentSeqNos != null) {
            columnWriter.setSourceValues(numberSources.openField(indexedName, documentSeqNos));
        }
        return columnWriter;
    }

    /**
     * Writes the group index of a column with {@code valueCount} values, and then passes them to the column writer. If an earlier
     * field determines them, the column refers to its values and its group index.
     * {@code valueCounts} has the number of values of each of {@code ordinalCount} ordinals, or 0 to omit it from the index.
     */
    public FieldEntry.GroupIndex writeOrdinals(
            OrdinalSource source, int[] valueCounts, int ordinalCount, int valueCount, int groupShift)
            throws IOException {
        SegmentKeyColumns.Ordinals ordinals = SegmentKeyColumns.copyOrdinals(source, ordinalCount, valueCount);
        SegmentKeyColumns.DerivedColumn derived =
                ordinals == null ? null : keyColumns.tryWriteMapping(ordinals, output);
        if (derived != null) {
            columnWriter.addDerivedColumn(derived.column());
            return derived.groupIndex();
        }
        possibleKey = ordinals;
        FieldEntry.GroupIndex index =
                GroupIndexWriter.writeIndex(output, source, valueCounts, ordinalCount, valueCount, groupShift);
        source.forEachBlock(columnWriter::addOrdinals);
        return index;
    }

    /** Adds a field whose terms and columns are written. */
    public void addField(FieldEntry field) {
        fields.add(field);
        if (possibleKey != null) {
            keyColumns.addKey(possibleKey, field);
            possibleKey = null;
        }
    }

    public void finishSegment() throws IOException {
        int directoryOffset = output.getOffset();
        output.buffer.writeCollection(fields, FieldEntry::writeTo).writeInt(directoryOffset);
        output.finishFile();
    }
}
