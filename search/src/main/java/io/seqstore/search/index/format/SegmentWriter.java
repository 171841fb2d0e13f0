package io.seqstore.search.index.format;

import org.jspecify.annotations.Nullable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** Writes a segment field by field. Each terms or column writer must finish before the next one receives input. */
public final class SegmentWriter {
    final SegmentOutput output;
    final PostingsWriter postingsWriter;

    private final ColumnWriter columnWriter;
    private final List<FieldEntry> fields = new ArrayList<>();

    private final KeyColumns keyColumns = new KeyColumns();

    /** The current field's ordinals, if they may determine those of later fields. */
    private KeyColumns.@Nullable Ordinals possibleKey;

    public SegmentWriter(OutputStream stream) {
        output = new SegmentOutput(stream);
        columnWriter = new ColumnWriter(output);
        postingsWriter = new PostingsWriter(output);
    }

    public ColumnWriter getColumnWriter() {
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
        KeyColumns.Ordinals ordinals = KeyColumns.copyOrdinals(source, ordinalCount, valueCount);
        KeyColumns.DerivedColumn derived = ordinals == null ? null : keyColumns.tryWriteMapping(ordinals, output);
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
