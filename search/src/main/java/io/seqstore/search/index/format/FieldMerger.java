package io.seqstore.search.index.format;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Writes the fields of a merged segment, one at a time. */
public final class FieldMerger {
    public static final int MAX_INPUT_COUNT = Long.SIZE;

    private final SegmentWriter writer;
    private final ColumnWriter columnWriter;
    private final int segmentDocumentCount;

    // Buffers for text fields, with an element for each document.
    private final byte[] norms;
    private int[] valuesByDocument = IntsRef.EMPTY_INTS;

    // The live values of the current field.
    private int documentCount;
    private int valueCount;
    private int lastDocument;

    public FieldMerger(SegmentWriter writer, int segmentDocumentCount) {
        this.writer = writer;
        this.segmentDocumentCount = segmentDocumentCount;
        columnWriter = writer.getColumnWriter();
        norms = new byte[segmentDocumentCount];
    }

    /**
     * Merges the inputs that have the field, in document order. A field without a live value is omitted.
     *
     * @param restorer returns its argument with terms in place of hashes, or null if none of its documents is live
     */
    public void mergeField(List<MergeInput> inputs, IOFunction<MergeInput, @Nullable MergeInput> restorer)
            throws IOException {
        countLiveValues(inputs);
        if (documentCount == 0) {
            return;
        }
        FieldEntry first = inputs.getFirst().field();
        int sourcePathLength =
                inputs.stream().allMatch(input -> input.field().sourcePathLength() == first.sourcePathLength())
                        ? first.sourcePathLength()
                        : 0;
        FieldValues values = switch (first.layout()) {
            case NUMERIC -> copyNumbers(inputs);
            case KEYWORD -> mergeKeyword(inputs, sourcePathLength > 0, restorer);
            case TEXT ->
                mergeText(
                        inputs,
                        sourcePathLength > 0 && TokenHashWriter.supportsSegment(segmentDocumentCount),
                        restorer);
        };
        FieldEntry.Column valueColumn = columnWriter.finishColumn();
        if (documentCount != segmentDocumentCount || valueCount != documentCount) {
            for (MergeInput input : inputs) {
                input.forEachDocumentBlock((documents, count) -> {
                    for (int index = 0; index < count; index++) {
                        columnWriter.addValue(documents[index]);
                    }
                });
            }
        }
        writer.addField(values.createEntry(
                first.name(),
                first.layout(),
                valueColumn,
                columnWriter.finishColumn(),
                documentCount,
                sourcePathLength));
    }

    private FieldValues mergeKeyword(
            List<MergeInput> inputs, boolean isVerbatim, IOFunction<MergeInput, @Nullable MergeInput> restorer)
            throws IOException {
        boolean hasTextParent =
                isVerbatim && inputs.stream().allMatch(input -> input.field().hasTextParent());
        FieldValues hashed = !isVerbatim || valueCount > documentCount
                ? null
                : KeywordMerger.tryMergeHashes(inputs, writer, segmentDocumentCount, valueCount, hasTextParent);
        return hashed != null
                ? hashed
                : KeywordMerger.mergeValues(
                                restoreInputs(inputs, input -> input.field().hashes() != null, restorer),
                                writer,
                                documentCount,
                                valueCount)
                        .withTextParent(hasTextParent);
    }

    /** An input with deletions is restored, since the statistics of the scores must lose the tokens of those documents. */
    private FieldValues mergeText(
            List<MergeInput> inputs, boolean isHashing, IOFunction<MergeInput, @Nullable MergeInput> restorer)
            throws IOException {
        return new TextMerger(
                        restoreInputs(
                                inputs,
                                input -> input.field().hashedTokens() != null && (!isHashing || input.hasDeletions()),
                                restorer),
                        valueCount,
                        norms,
                        valueCount == segmentDocumentCount ? null : getValuesByDocument(),
                        isHashing ? new MergedTokenHashes(segmentDocumentCount) : null)
                .mergeValues(writer);
    }

    private static List<MergeInput> restoreInputs(
            List<MergeInput> inputs,
            Predicate<MergeInput> needsTerms,
            IOFunction<MergeInput, @Nullable MergeInput> restorer)
            throws IOException {
        List<MergeInput> result = new ArrayList<>();
        for (MergeInput input : inputs) {
            MergeInput restored = needsTerms.test(input) ? restorer.apply(input) : input;
            if (restored != null) {
                result.add(restored);
            }
        }
        return result;
    }

    private int[] getValuesByDocument() {
        valuesByDocument = ArrayUtil.growNoCopy(valuesByDocument, segmentDocumentCount);
        return valuesByDocument;
    }

    private void countLiveValues(List<MergeInput> inputs) throws IOException {
        documentCount = 0;
        valueCount = 0;
        lastDocument = -1;
        for (MergeInput input : inputs) {
            if (!input.hasDeletions()) {
                documentCount += input.field().documentCount();
                valueCount += input.field().values().valueCount();
                continue;
            }
            input.forEachDocumentBlock((documents, count) -> {
                valueCount += count;
                for (int index = 0; index < count; index++) {
                    documentCount += documents[index] == lastDocument ? 0 : 1;
                    lastDocument = documents[index];
                }
            });
        }
    }

    private FieldValues copyNumbers(List<MergeInput> inputs) throws IOException {
        ColumnWriter numbers = writer.startNumbers(inputs.getFirst().field().name());
        for (MergeInput input : inputs) {
            input.forEachBlock((documents, values, count) -> numbers.addNumbers(values, documents, count));
        }
        return FieldValues.NUMBERS;
    }
}
