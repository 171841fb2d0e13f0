package io.seqstore.search.index.build;

import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;

/** Collects the documents of one segment. It is confined to its thread, which must close it exactly once. */
public final class SegmentBuilder implements DocumentSink, AutoCloseable {
    /** An upper estimate of the memory for one byte of source. */
    private static final int MAX_EXPANSION_FACTOR = 32;

    /** The heap of one field apart from its pooled arrays: its builder, encoder and entry in the field directory. */
    private static final int FIELD_OVERHEAD_BYTES = 1536;

    /** A document cannot be split, so only one builder in the process at a time takes those that may exceed its limit. */
    private static final ReentrantLock LARGE_DOCUMENT_LOCK = new ReentrantLock(true);

    final BuildBuffers buffers = BuildBuffers.acquireBuffers();

    private final Map<String, FieldBuilder> fields = new LinkedHashMap<>();
    private final long memoryLimitBytes;
    private int documentCount;
    private long totalSourceBytes;

    public SegmentBuilder(long memoryLimitBytes) {
        this.memoryLimitBytes = memoryLimitBytes;
    }

    @Override
    public LongConsumer getLongConsumer(FieldMapping field) {
        return (LongConsumer) fields.computeIfAbsent(field.getIndexedName(), _ -> new NumericFieldBuilder(this));
    }

    @Override
    public BytesConsumer getBytesConsumer(FieldMapping field) {
        String name = field.getIndexedName();
        return field.kind() == FieldKind.TEXT
                ? ((TextFieldBuilder) fields.computeIfAbsent(name, _ -> new TextFieldBuilder(this)))
                        .createConsumer(field)
                : (BytesConsumer) fields.computeIfAbsent(name, _ -> new KeywordFieldBuilder(this));
    }

    @Override
    public void startSource(int sourceBytes) {
        totalSourceBytes += sourceBytes;
        if (sourceBytes > memoryLimitBytes / MAX_EXPANSION_FACTOR && !LARGE_DOCUMENT_LOCK.isHeldByCurrentThread()) {
            LARGE_DOCUMENT_LOCK.lock();
        }
    }

    @Override
    public void finishDocument() {
        documentCount++;
    }

    /** Returns the number of finished documents, which is also the number of the current one. */
    public int getDocumentCount() {
        return documentCount;
    }

    public long getSourceBytes() {
        return totalSourceBytes;
    }

    /** Returns the used fraction of the memory limit. Writing needs about as much memory again as collecting. */
    public double getMemoryRatio() {
        return (2.0 * buffers.getUsedBytes() + (double) FIELD_OVERHEAD_BYTES * fields.size()) / memoryLimitBytes;
    }

    /** Writes the fields. Call it at most once. */
    public void writeFields(SegmentWriter writer) throws IOException {
        for (Map.Entry<String, FieldBuilder> field : fields.entrySet()) {
            field.getValue().writeField(field.getKey(), writer);
        }
    }

    @Override
    public void close() {
        buffers.releaseAll(memoryLimitBytes);
        if (LARGE_DOCUMENT_LOCK.isHeldByCurrentThread()) {
            LARGE_DOCUMENT_LOCK.unlock();
        }
    }
}
