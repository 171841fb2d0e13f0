package io.seqstore.search.index.format;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a segment field by field. Each terms or column writer must finish before the next one receives input. */
public final class SegmentWriter {
    private final SegmentOutput output;
    private final ColumnWriter columnWriter;
    private final PostingsWriter postingsWriter;
    private final List<FieldEntry> fields = new ArrayList<>();

    public SegmentWriter(OutputStream stream) {
        output = new SegmentOutput(stream);
        columnWriter = new ColumnWriter(output);
        postingsWriter = new PostingsWriter(output);
    }

    public ColumnWriter getColumnWriter() {
        return columnWriter;
    }

    /** Starts the terms of a text field, given its {@code norms} by document, or else of a keyword field. */
    public TermsWriter createTermsWriter(byte @Nullable [] norms) {
        postingsWriter.startField(norms);
        return new TermsWriter(output, postingsWriter, norms != null);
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
