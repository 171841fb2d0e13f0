package io.seqstore.search.index.format;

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

    public SegmentWriter(OutputStream stream) {
        output = new SegmentOutput(stream);
        columnWriter = new ColumnWriter(output);
        postingsWriter = new PostingsWriter(output);
    }

    public ColumnWriter getColumnWriter() {
        return columnWriter;
    }

    /**
     * Writes the group index of a column with {@code valueCount} values, and then passes them to the column writer.
     * {@code valueCounts} has the number of values of each of {@code ordinalCount} ordinals, or 0 to omit it from the index.
     */
    public FieldEntry.GroupIndex writeOrdinals(
            OrdinalSource source, int[] valueCounts, int ordinalCount, int valueCount, int groupShift)
            throws IOException {
        FieldEntry.GroupIndex index =
                GroupIndexWriter.writeIndex(output, source, valueCounts, ordinalCount, valueCount, groupShift);
        source.forEachBlock(columnWriter::addOrdinals);
        return index;
    }

    /** Adds a field whose terms and columns are written. */
    public void addField(FieldEntry field) {
        fields.add(field);
    }

    public void finishSegment() throws IOException {
        int directoryOffset = output.getOffset();
        output.buffer.writeCollection(fields, FieldEntry::writeTo).writeInt(directoryOffset);
        output.finishFile();
    }
}
