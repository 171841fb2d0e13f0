package io.seqstore.search.index.segment;

import io.seqstore.search.index.build.SegmentBuilder;
import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.index.format.DocumentMap;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.FieldLayout;
import io.seqstore.search.index.format.FieldMerger;
import io.seqstore.search.index.format.MergeInput;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.index.format.TemplateNorms;
import io.seqstore.search.index.segment.IndexDirectory.FileUse;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A hashed keyword, or a text with hashed tokens, with all its terms, built from the sources. It is in a mapped file, which
 * {@link #close} deletes. A deleted document whose source is gone has no value.
 *
 * @param field null if no document has a value
 */
record RestoredField(SegmentData data, @Nullable FieldEntry field, int documentCount, Runnable releaser)
        implements AutoCloseable {

    private static final int WINDOW_SIZE = 1024;

    /** A restoration is not preempted, so at most one runs per processor. */
    static final long BUFFER_BYTES = Math.clamp(
            Runtime.getRuntime().maxMemory() / 16 / Runtime.getRuntime().availableProcessors(), 4 << 20, 32 << 20);

    /**
     * Builds parts that fit the buffer, and merges them.
     *
     * @param documents those that get their values, or null for all
     */
    static RestoredField restoreField(SourceColumn column, @Nullable FixedBitSet documents, FileUse use)
            throws IOException {
        List<RestoredField> parts = new ArrayList<>();
        try {
            int start = 0;
            while (start < column.leaf.maxDoc()) {
                parts.add(buildPart(column, documents, start, use));
                start += parts.getLast().documentCount;
                if (parts.size() == FieldMerger.MAX_INPUT_COUNT
                        || (start == column.leaf.maxDoc() && parts.size() > 1)) {
                    RestoredField merged = mergeParts(column.leaf.segment, parts, start, use);
                    parts.forEach(RestoredField::close);
                    parts.clear();
                    parts.add(merged);
                }
            }
            return parts.removeFirst();
        } finally {
            parts.forEach(RestoredField::close);
        }
    }

    @Override
    public void close() {
        releaser.run();
    }

    private static RestoredField buildPart(SourceColumn column, @Nullable FixedBitSet documents, int start, FileUse use)
            throws IOException {
        try (SegmentBuilder builder = new SegmentBuilder(BUFFER_BYTES)) {
            DocumentSink.BytesConsumer values = builder.getBytesConsumer(createMapping(column));
            int end = start;
            while (end < column.leaf.maxDoc() && builder.getMemoryRatio() < 1) {
                int windowStart = end;
                end = Math.min(column.leaf.maxDoc(), end + WINDOW_SIZE);
                column.readRange(windowStart, end, documents, list -> {
                    for (int index = 0; index < list.count; index++) {
                        finishDocuments(builder, list.owners[index] - start);
                        BytesRef value = list.getValue(index);
                        values.accept(value.bytes, value.offset, value.length);
                    }
                });
            }
            finishDocuments(builder, end - start);
            return writeFile(column.leaf.segment, end - start, use, builder::writeFields);
        }
    }

    /** A text whose norms are all 0 or 1 has the same ones without norms. */
    private static FieldMapping createMapping(SourceColumn column) {
        if (column.field.layout() == FieldLayout.KEYWORD) {
            return MappedFields.createField("value", "keyword");
        }
        TemplateNorms norms = new TemplateNorms(column.leaf.segment.data, column.field);
        boolean hasNorms =
                IntStream.range(0, column.field.templates().count()).anyMatch(template -> norms.getNorm(template) > 1);
        return MappedFields.createTextField("value", hasNorms);
    }

    private static void finishDocuments(SegmentBuilder builder, int documentCount) {
        while (builder.getDocumentCount() < documentCount) {
            builder.finishDocument();
        }
    }

    private static RestoredField mergeParts(Segment segment, List<RestoredField> parts, int documentCount, FileUse use)
            throws IOException {
        List<MergeInput> inputs = new ArrayList<>();
        int base = 0;
        for (RestoredField part : parts) {
            if (part.field != null) {
                inputs.add(new MergeInput(part.data, part.field, DocumentMap.create(base, null)));
            }
            base += part.documentCount;
        }
        return writeFile(
                segment,
                documentCount,
                use,
                writer -> new FieldMerger(writer, documentCount).mergeField(inputs, input -> input));
    }

    private static RestoredField writeFile(
            Segment segment, int documentCount, FileUse use, IOConsumer<SegmentWriter> fields) throws IOException {
        IOConsumer<OutputStream> contents = stream -> {
            SegmentWriter writer = new SegmentWriter(stream);
            fields.accept(writer);
            writer.finishSegment();
        };
        IndexDirectory.MappedData mapped = segment.directory.writeTemporaryFile(
                Long.toHexString(ThreadLocalRandom.current().nextLong()) + ".restored", use, contents);
        try {
            return new RestoredField(
                    mapped.data(),
                    mapped.data().readFields().stream().findFirst().orElse(null),
                    documentCount,
                    mapped.unmapper());
        } catch (RuntimeException e) {
            mapped.unmapper().run();
            throw e;
        }
    }
}
