package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.ColumnReader.BLOCK_SIZE;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A field of one input segment of a merge. Only a numeric field needs {@code omittedValues}. */
public record MergeInput(
        SegmentData segment,
        FieldEntry field,
        DocumentMap documentMap,
        ColumnReader.@Nullable OmittedValues omittedValues) {
    public MergeInput(SegmentData segment, FieldEntry field, DocumentMap documentMap) {
        this(segment, field, documentMap, null);
    }

    /** Receives the next {@code count} values, each with its document in the merged segment. */
    interface BlockConsumer {
        void accept(int[] documents, long[] values, int count) throws IOException;
    }

    /** Receives the document in the merged segment of each of the next {@code count} values. */
    interface DocumentConsumer {
        void accept(int[] documents, int count) throws IOException;
    }

    boolean hasDeletions() {
        return documentMap.targets() != null;
    }

    /** Reads the values of the live documents. */
    void forEachBlock(BlockConsumer consumer) throws IOException {
        readBlocks(new ColumnReader(segment, field.values(), omittedValues), consumer);
    }

    /** As {@link #forEachBlock}, without reading the values, which can be in the sources. */
    void forEachDocumentBlock(DocumentConsumer consumer) throws IOException {
        readBlocks(null, (documents, _, count) -> consumer.accept(documents, count));
    }

    private void readBlocks(@Nullable ColumnReader valueColumn, BlockConsumer consumer) throws IOException {
        ColumnReader documentColumn = new ColumnReader(segment, field.documents());
        int valueCount = field.values().valueCount();
        long[] values = new long[Math.min(BLOCK_SIZE, valueCount)];
        int[] documents = new int[values.length];
        for (int start = 0; start < valueCount; start += BLOCK_SIZE) {
            int count = Math.min(BLOCK_SIZE, valueCount - start);
            if (field.isDense()) {
                for (int index = 0; index < count; index++) {
                    documents[index] = documentMap.mapDocument(start + index);
                }
            } else {
                documentColumn.readValues(start, count, values, 0);
                for (int index = 0; index < count; index++) {
                    documents[index] = documentMap.mapDocument((int) values[index]);
                }
            }
            if (valueColumn != null) {
                valueColumn.readValues(start, count, values, 0);
            }
            consumer.accept(documents, values, hasDeletions() ? removeDeleted(documents, values, count) : count);
        }
    }

    /** Reads the live values of all {@code inputs}, each replaced by its entry in that input's row of {@code ordinals}. */
    static OrdinalSource mapOrdinals(List<MergeInput> inputs, int[][] ordinals) {
        return consumer -> {
            int[] mapped = new int[BLOCK_SIZE];
            for (int input = 0; input < inputs.size(); input++) {
                int[] inputOrdinals = ordinals[input];
                inputs.get(input).forEachBlock((_, values, count) -> {
                    for (int index = 0; index < count; index++) {
                        mapped[index] = inputOrdinals[(int) values[index]];
                    }
                    consumer.accept(mapped, count);
                });
            }
        };
    }

    static TermCursor[] openTerms(List<MergeInput> inputs) {
        return inputs.stream()
                .map(input -> new TermCursor(input.segment, input.field))
                .toArray(TermCursor[]::new);
    }

    private static int removeDeleted(int[] documents, long[] values, int count) {
        int liveCount = 0;
        for (int index = 0; index < count; index++) {
            int document = documents[index];
            documents[liveCount] = document;
            values[liveCount] = values[index];
            liveCount += ~document >>> 31;
        }
        return liveCount;
    }
}
