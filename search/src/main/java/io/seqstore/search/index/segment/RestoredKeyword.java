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
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The terms and ordinals of a hashed keyword field, built from the sources. They are in a mapped file without a name, whose
 * space is freed by {@link #close}. A deleted document whose source is gone has no value.
 *
 * @param field null if no document has a value
 */
record RestoredKeyword(SegmentData data, @Nullable FieldEntry field, int documentCount, Arena arena)
        implements AutoCloseable {
    private static final FieldMapping FIELD = FieldCatalog.createField("value", "keyword");
    private static final int WINDOW_SIZE = 1024;

    /** Every search thread can restore a field at once. */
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
        arena.close();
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
        Arena arena = Arena.ofShared();
        try (FileChannel channel = segment.directory.createTemporaryFile()) {
            SegmentWriter writer = new SegmentWriter(Channels.newOutputStream(channel));
            fields.accept(writer);
            writer.finishSegment();
            SegmentData data = new SegmentData(
                    channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena),
                    segment.data::reportCorruption);
            return new RestoredKeyword(
                    data, data.readFields().stream().findFirst().orElse(null), documentCount, arena);
        } catch (IOException | RuntimeException | InternalError e) {
            arena.close();
            throw e;
        }
    }
}
