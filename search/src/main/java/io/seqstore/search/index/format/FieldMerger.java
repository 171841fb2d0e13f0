package io.seqstore.search.index.format;

import io.seqstore.search.index.format.FieldEntry.Column;
import java.io.IOException;
import java.util.List;

/** Writes the fields of a merged segment, one at a time. */
public final class FieldMerger {
    public static final int MAX_INPUT_COUNT = Long.SIZE;

    /** A verified field of one input segment. */
    public record Input(SegmentData segment, FieldEntry field, DocumentMap documentMap) {}

    private interface ValueConsumer {
        void accept(int document, long value) throws IOException;
    }

    private final SegmentWriter writer;
    private final ColumnWriter columnWriter;
    private final int segmentDocumentCount;
    private final byte[] norms;
    private final long[] valueBuffer = new long[ColumnReader.BLOCK_SIZE];

    // Statistics of the current field.
    private int documentCount;
    private int emptyTextCount;
    private int lastDocument;

    public FieldMerger(SegmentWriter writer, int segmentDocumentCount) {
        this.writer = writer;
        this.segmentDocumentCount = segmentDocumentCount;
        columnWriter = writer.getColumnWriter();
        norms = new byte[segmentDocumentCount];
    }

    /** Merges the inputs that have the field, in document order. A field without a live value is omitted. */
    public void mergeField(List<Input> inputs) throws IOException {
        FieldEntry first = inputs.getFirst().field();
        FieldLayout layout = first.layout();
        collectStatistics(inputs, layout);
        if (documentCount == 0) {
            return;
        }
        FieldEntry.Terms terms = FieldEntry.Terms.EMPTY;
        int[][] ordinals = new int[inputs.size()][0];
        if (layout != FieldLayout.NUMERIC) {
            TermsWriter termsWriter = writer.createTermsWriter(layout == FieldLayout.TEXT ? norms : null);
            ordinals = new TermsMerger(inputs, termsWriter).mergeTerms(layout == FieldLayout.KEYWORD);
            terms = termsWriter.finishTerms(documentCount - emptyTextCount);
        }
        for (int index = 0; index < inputs.size(); index++) {
            copyValues(inputs.get(index), ordinals[index]);
        }
        Column values = columnWriter.finishColumn();
        if (documentCount != segmentDocumentCount || values.valueCount() != documentCount) {
            for (Input input : inputs) {
                forEachLiveValue(input, (document, _) -> columnWriter.addValue(document));
            }
        }
        writer.addField(
                new FieldEntry(first.name(), layout, terms, values, columnWriter.finishColumn(), documentCount));
    }

    private void collectStatistics(List<Input> inputs, FieldLayout layout) throws IOException {
        documentCount = 0;
        emptyTextCount = 0;
        lastDocument = -1;
        for (Input input : inputs) {
            if (layout != FieldLayout.TEXT && input.documentMap.targets() == null) {
                documentCount += input.field.documentCount();
                continue;
            }
            forEachLiveValue(input, (document, value) -> {
                documentCount += document == lastDocument ? 0 : 1;
                emptyTextCount += layout == FieldLayout.TEXT && value == 0 ? 1 : 0;
                lastDocument = document;
                norms[document] = (byte) value;
            });
        }
    }

    /** {@code ordinals} is empty unless the values are term ordinals. */
    private void copyValues(Input input, int[] ordinals) throws IOException {
        if (input.documentMap.targets() != null) {
            forEachLiveValue(input, (_, value) -> copyValue(value, ordinals));
            return;
        }
        ColumnReader values = new ColumnReader(input.segment, input.field.values());
        int valueCount = input.field.values().valueCount();
        for (int start = 0; start < valueCount; start += valueBuffer.length) {
            int count = Math.min(valueBuffer.length, valueCount - start);
            values.readValues(start, count, valueBuffer, 0);
            for (int index = 0; index < count; index++) {
                copyValue(valueBuffer[index], ordinals);
            }
        }
    }

    private void copyValue(long value, int[] ordinals) throws IOException {
        columnWriter.addValue(ordinals.length == 0 ? value : ordinals[(int) value]);
    }

    private static void forEachLiveValue(Input input, ValueConsumer consumer) throws IOException {
        ColumnReader values = new ColumnReader(input.segment, input.field.values());
        ColumnReader documents = new ColumnReader(input.segment, input.field.documents());
        boolean dense = input.field.isDense();
        for (int index = 0; index < input.field.values().valueCount(); index++) {
            int document = input.documentMap.mapDocument(dense ? index : (int) documents.getValue(index));
            if (document >= 0) {
                consumer.accept(document, values.getValue(index));
            }
        }
    }
}
