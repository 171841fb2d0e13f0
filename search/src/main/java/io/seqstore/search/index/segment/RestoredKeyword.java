package io.seqstore.search.index.segment;

import io.seqstore.search.index.build.SegmentBuilder;
import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.index.format.DocumentMap;
import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.FieldMerger;
import io.seqstore.search.index.format.MergeInput;
import io.seqstore.search.index.format.SegmentData;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.FieldMapping;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The terms and ordinals of a hashed keyword field, built from the sources. They are in a mapped file, which
 * {@link #close} deletes. A deleted document whose source is gone has no value.
 *
 * @param field null if no document has a value
 */
record RestoredKeyword(SegmentData data, @Nullable FieldEntry field, int documentCount, Runnable releaser)
        implements AutoCloseable {
    private static final FieldMapping FIELD = FieldCatalog.createField("value", "keyword");
    private static final int WINDOW_SIZE = 1024;

    /** A restoration is not preempted, so at most one runs per processor. */
    private static final long BUFFER_BYTES = Math.clamp(
            Runtime.getRuntime().maxMemory() / 16 / Runtime.getRuntime().availableProcessors(), 4 << 20, 32 << 20);

    /** Builds parts that fit the buffer, and merges them. */
    static RestoredKeyword restoreField(HashedKeyword keyword) throws IOException {
        List<RestoredKeyword> parts = new ArrayList<>();
        try {
            int start = 0;
            while (start < keyword.leaf.maxDoc()) {
                parts.add(buildPart(keyword, start));
                start += parts.getLast().documentCount;
                if (parts.size() == FieldMerger.MAX_INPUT_COUNT
                        || (start == keyword.leaf.maxDoc() && parts.size() > 1)) {
                    RestoredKeyword merged = mergeParts(keyword.leaf.segment, parts, start);
                    parts.forEach(RestoredKeyword::close);
                    parts.clear();
                    parts.add(merged);
                }
            }
            return parts.removeFirst();
        } finally {
            parts.forEach(RestoredKeyword::close);
        }
    }

    @Override
    public void close() {
        releaser.run();
    }

    private static RestoredKeyword buildPart(HashedKeyword keyword, int start) throws IOException {
        try (SegmentBuilder builder = new SegmentBuilder(BUFFER_BYTES)) {
            DocumentSink.BytesConsumer values = builder.getBytesConsumer(FIELD);
            int end = start;
            while (end < keyword.leaf.maxDoc() && builder.getMemoryRatio() < 1) {
                int windowStart = end;
                end = Math.min(keyword.leaf.maxDoc(), end + WINDOW_SIZE);
                keyword.readRange(windowStart, end, (document, value) -> {
                    finishDocuments(builder, document - start);
                    values.accept(value.bytes, value.offset, value.length);
                });
            }
            finishDocuments(builder, end - start);
            return writeFile(keyword.leaf.segment, end - start, builder::writeFields);
        }
    }

    private static void finishDocuments(SegmentBuilder builder, int documentCount) {
        while (builder.getDocumentCount() < documentCount) {
            builder.finishDocument();
        }
    }

    private static RestoredKeyword mergeParts(Segment segment, List<RestoredKeyword> parts, int documentCount)
            throws IOException {
        List<MergeInput> inputs = new ArrayList<>();
        int base = 0;
        for (RestoredKeyword part : parts) {
            if (part.field != null) {
                inputs.add(new MergeInput(part.data, part.field, DocumentMap.create(base, null)));
            }
            base += part.documentCount;
        }
        return writeFile(
                segment,
                documentCount,
                writer -> new FieldMerger(writer, documentCount).mergeField(inputs, List::copyOf));
    }

    private static RestoredKeyword writeFile(Segment segment, int documentCount, IOConsumer<SegmentWriter> fields)
            throws IOException {
        IOConsumer<OutputStream> contents = stream -> {
            SegmentWriter writer = new SegmentWriter(stream);
            fields.accept(writer);
            writer.finishSegment();
        };
        IndexDirectory directory = segment.directory;
        // A view that outlives its copy, as a scroll after a move, has no directory.
        if (directory.isClosed()) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            contents.accept(bytes);
            return readField(
                    new SegmentData(MemorySegment.ofArray(bytes.toByteArray()), segment.data::reportCorruption),
                    documentCount,
                    () -> {});
        }
        String fileName = Long.toHexString(ThreadLocalRandom.current().nextLong()) + ".restored";
        directory.writeFile(fileName, contents);
        Arena arena = Arena.ofShared();
        return readField(directory.mapFile(fileName, arena), documentCount, () -> {
            arena.close();
            directory.discardFile(fileName);
        });
    }

    private static RestoredKeyword readField(SegmentData data, int documentCount, Runnable releaser) {
        return new RestoredKeyword(data, data.readFields().stream().findFirst().orElse(null), documentCount, releaser);
    }
}
