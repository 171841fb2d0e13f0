package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.DocumentMap;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.FieldMerger;
import io.seqstore.search.index.format.MergeInput;
import io.seqstore.search.index.format.SegmentKeyColumns;
import io.seqstore.search.index.format.SegmentWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;
import org.jspecify.annotations.Nullable;

/** One merge of adjacent segments. It keeps the order of documents, and drops those that are deleted at its start. */
public final class SegmentMerge {
    private static final long BYTES_PER_DOCUMENT = 32;
    private static final long BYTES_PER_INPUT_FIELD = 256;

    private final List<SegmentLeaf> inputs;
    private final List<DocumentMap> documentMaps = new ArrayList<>();
    private final int documentCount;

    /** The caller keeps {@code inputs} open. */
    public SegmentMerge(List<SegmentLeaf> inputs) {
        this.inputs = inputs;
        int base = 0;
        for (SegmentLeaf input : inputs) {
            documentMaps.add(DocumentMap.create(base, input.getLiveDocs()));
            base += input.numDocs();
        }
        documentCount = base;
    }

    public static long estimateHeapBytes(List<SegmentLeaf> inputs) {
        long byteCount = 0;
        boolean mayRestore = false;
        for (SegmentLeaf input : inputs) {
            Collection<FieldEntry> fields = input.segment.getFields().entries().values();
            byteCount += BYTES_PER_DOCUMENT * input.maxDoc() + BYTES_PER_INPUT_FIELD * fields.size();
            mayRestore |= fields.stream().anyMatch(field -> field.hashes() != null || field.hashedTokens() != null);
        }
        return byteCount + (mayRestore ? RestoredField.BUFFER_BYTES : 0);
    }

    /** Returns the merged segment, or null if no document is live. */
    public @Nullable SegmentLeaf writeSegment(IndexDirectory directory) throws IOException {
        long firstSeqNo = inputs.getFirst().getInfo().firstSeqNo();
        long lastSeqNo = inputs.getLast().getInfo().lastSeqNo();
        return documentCount == 0
                ? null
                : directory.writeSegment(documentCount, firstSeqNo, lastSeqNo, this::writeFields);
    }

    private void writeFields(SegmentWriter writer) throws IOException {
        Map<String, List<MergeInput>> inputsByField = new TreeMap<>();
        for (int index = 0; index < inputs.size(); index++) {
            Segment segment = inputs.get(index).segment;
            segment.data.expireVerification();
            for (FieldEntry field : segment.getFields().entries().values()) {
                inputsByField
                        .computeIfAbsent(field.name(), _ -> new ArrayList<>())
                        .add(new MergeInput(
                                segment.data,
                                field,
                                documentMaps.get(index),
                                new SourceNumbers(inputs.get(index), field)));
            }
        }
        PackedLongValues seqNos = collectSeqNos();
        writer.setSeqNos(seqNos::get);
        FieldMerger merger = new FieldMerger(writer, documentCount);
        List<List<MergeInput>> ordered = new ArrayList<>(inputsByField.values());
        ordered.sort(Comparator.comparingInt(SegmentMerge::getWritingOrder));
        for (List<MergeInput> fieldInputs : ordered) {
            List<RestoredField> restored = new ArrayList<>();
            try {
                merger.mergeField(fieldInputs, hashed -> restoreField(hashed, restored));
            } finally {
                restored.forEach(RestoredField::close);
                fieldInputs.clear(); // Their readers of sources hold pages.
            }
        }
    }

    private PackedLongValues collectSeqNos() {
        PackedLongValues.Builder seqNos = PackedLongValues.monotonicBuilder(PackedInts.FAST);
        for (SegmentLeaf input : inputs) {
            Arrays.stream(input.readLiveSeqNos()).forEach(seqNos::add);
        }
        return seqNos.build();
    }

    /** The number of merged terms is not known yet, so the largest input's stands for it. */
    private static int getWritingOrder(List<MergeInput> fieldInputs) {
        int termCount = 0;
        int valueCount = 0;
        for (MergeInput input : fieldInputs) {
            termCount = Math.max(termCount, input.field().terms().termCount());
            valueCount += input.field().values().valueCount();
        }
        return SegmentKeyColumns.getWritingOrder(fieldInputs.getFirst().field().layout(), termCount, valueCount);
    }

    /** It restores the field anew, since that of searches can lack documents that were live at the start of the merge. */
    private @Nullable MergeInput restoreField(MergeInput input, List<RestoredField> restored) throws IOException {
        SegmentLeaf leaf = inputs.stream()
                .filter(candidate -> candidate.segment.data.equals(input.segment()))
                .findFirst()
                .orElseThrow();
        RestoredField field = RestoredField.restoreField(
                new SourceColumn(leaf, input.field()), leaf.liveDocuments, IndexDirectory.FileUse.SEGMENT);
        restored.add(field);
        return field.field() == null ? null : new MergeInput(field.data(), field.field(), input.documentMap());
    }
}
