package io.seqstore.search.index.build;

import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.index.format.SegmentWriter;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Collects the documents of one segment. It is confined to its thread, which must close it exactly once. */
public final class SegmentBuilder implements DocumentSink, AutoCloseable {
    /** An upper estimate of the memory for one byte of source. */
    private static final int MAX_EXPANSION_FACTOR = 32;

    /** The heap of one field apart from its pooled arrays: its builder, encoder and entry in the field directory. */
    private static final int FIELD_OVERHEAD_BYTES = 1536;

    /** What a search keeps of a captured value that it scores, sorts or aggregates: its norm or ordinal, and its term's rank. */
    private static final int DERIVED_BYTES_PER_VALUE = 12;

    /**
     * Only one builder in the process at a time exceeds its limit: by a document, which cannot be split, or by writing, whose memory
     * depends on the templates that it finds. The holder must not wait for a reservation. {@link BuildIsolation} has a separate limit for documents.
     */
    static final ReentrantLock LARGE_DOCUMENT_LOCK = new ReentrantLock(true);

    final BuildBuffers buffers;

    /** Whether other threads may be reading the collected arrays, so that writing must not change them. */
    final boolean readable;

    private final Map<String, FieldBuilder> fields = new LinkedHashMap<>();
    private final long memoryLimitBytes;
    private final BuildIsolation.SourceReservation isolatedSource = new BuildIsolation.SourceReservation();
    private int documentCount;
    private long totalSourceBytes;
    private long maxInversionBytes;
    private boolean isWritten;

    public SegmentBuilder(long memoryLimitBytes) {
        this(memoryLimitBytes, false);
    }

    private SegmentBuilder(long memoryLimitBytes, boolean readable) {
        this.memoryLimitBytes = memoryLimitBytes;
        this.readable = readable;
        buffers =
                readable ? BuildBuffers.createShared(memoryLimitBytes) : BuildBuffers.acquireBuffers(memoryLimitBytes);
    }

    /**
     * Creates a builder that supports {@link #captureFields}. One thread at a time uses it, from {@link #reopen} to
     * {@link #close}, and it keeps its documents in between.
     */
    public static SegmentBuilder createReadable(long memoryLimitBytes) {
        return new SegmentBuilder(memoryLimitBytes, true);
    }

    /** Confines a readable builder to the calling thread, which must close it. */
    public SegmentBuilder reopen() {
        buffers.bindToCurrentThread();
        return this;
    }

    /** Returns the fields of a readable builder that have values, by name. It takes no time per document. */
    public Map<String, CollectedField> captureFields() {
        Map<String, CollectedField> captured = LinkedHashMap.newLinkedHashMap(fields.size());
        fields.forEach((name, field) -> {
            if (field.valueCount > 0) {
                captured.put(name, field.captureValues());
            }
        });
        buffers.pinArrays();
        return captured;
    }

    /** Estimates the heap of a readable builder and of its latest capture. Writing reserves its own. */
    public long estimateCapturedBytes() {
        long byteCount = buffers.getUsedBytes();
        for (FieldBuilder field : fields.values()) {
            byteCount += FIELD_OVERHEAD_BYTES + (long) DERIVED_BYTES_PER_VALUE * field.valueCount;
        }
        return byteCount;
    }

    /** Lets other builders reuse the arrays of a readable one. Call it at most once, when no captured field is read any more. */
    public void releaseArrays() {
        buffers.releaseSharedArrays();
    }

    public long getUsedBytes() {
        return buffers.getUsedBytes();
    }

    @Override
    public LongConsumer getLongConsumer(FieldMapping field) {
        return (LongConsumer)
                fields.computeIfAbsent(field.getIndexedName(), name -> new NumericFieldBuilder(this, name));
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
    public void declareSourcePath(FieldMapping field, @Nullable String path) {
        FieldBuilder builder = fields.get(field.getIndexedName());
        if (builder != null) {
            builder.declareSourcePath(path != null && field.getIndexedName().startsWith(path) ? path.length() : 0);
        }
    }

    @Override
    public void startSource(int sourceBytes) {
        totalSourceBytes += sourceBytes;
        long maxSourceBytes = memoryLimitBytes / MAX_EXPANSION_FACTOR;
        if (BuildIsolation.isActive()) {
            // A tail keeps the limit of a shared thread.
            if (sourceBytes
                    > (readable
                            ? BuildIsolation.getBufferBytes(memoryLimitBytes) / MAX_EXPANSION_FACTOR
                            : maxSourceBytes)) {
                isolatedSource.reserveBytes(sourceBytes);
            }
        } else if (sourceBytes > maxSourceBytes) {
            acquireLock();
        }
    }

    private static void acquireLock() {
        if (!LARGE_DOCUMENT_LOCK.isHeldByCurrentThread()) {
            LARGE_DOCUMENT_LOCK.lock();
        }
    }

    private static void releaseLock() {
        if (LARGE_DOCUMENT_LOCK.isHeldByCurrentThread()) {
            LARGE_DOCUMENT_LOCK.unlock();
        }
    }

    /** Returns the length above which a further source may exceed the memory limit. It is not positive once that is reached. */
    public long getMaxNextSourceBytes() {
        return (memoryLimitBytes - estimateRequiredBytes(maxInversionBytes)) / MAX_EXPANSION_FACTOR;
    }

    /** Fields are written one at a time, so only the largest {@code byteCount} matters. */
    void recordInversionBytes(long byteCount) {
        maxInversionBytes = Math.max(maxInversionBytes, byteCount);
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

    /** Returns the used fraction of the memory limit. */
    public double getMemoryRatio() {
        return (double) estimateRequiredBytes(0) / memoryLimitBytes;
    }

    /** Writing needs about as much memory again as collecting, or {@code scratchBytes} if that is more. */
    private long estimateRequiredBytes(long scratchBytes) {
        long usedBytes = buffers.getUsedBytes();
        return usedBytes + Math.max(usedBytes, scratchBytes) + (long) FIELD_OVERHEAD_BYTES * fields.size();
    }

    /**
     * Lowers the memory limit to what collecting and writing the current documents can need, and returns the heap to reserve for
     * that. Add no document afterwards.
     */
    public long limitMemoryForWriting() {
        long scratchBytes = fields.values().stream()
                .mapToLong(FieldBuilder::estimateScratchBytes)
                .max()
                .orElse(0);
        long limitBytes = Math.min(memoryLimitBytes, estimateRequiredBytes(scratchBytes));
        buffers.setMemoryLimit(limitBytes);
        return limitBytes;
    }

    /** As {@link #writeFields}, but before it exceeds the memory limit, it waits until no other builder does. */
    public void writeFieldsWithinLimit(SegmentWriter writer) throws IOException {
        boolean hasLargeDocument = LARGE_DOCUMENT_LOCK.isHeldByCurrentThread();
        buffers.overflowHandler = SegmentBuilder::acquireLock;
        try {
            writeFields(writer);
        } finally {
            buffers.overflowHandler = null;
            buffers.trimToMemoryLimit();
            if (!hasLargeDocument) {
                releaseLock();
            }
        }
    }

    /** Writes the fields. Call it at most once. */
    public void writeFields(SegmentWriter writer) throws IOException {
        isWritten = true;
        fields.forEach((name, field) -> {
            if (field instanceof KeywordFieldBuilder keyword) {
                keyword.hasTextParent = hasTextParent(name, keyword);
            }
        });
        if (fields.get(MappedFields.SEQ_NO.getIndexedName()) instanceof NumericFieldBuilder seqNos) {
            writer.setSeqNos(seqNos::getValue);
        }
        List<Map.Entry<String, FieldBuilder>> ordered = new ArrayList<>(fields.entrySet());
        ordered.sort(Comparator.comparingInt(field -> field.getValue().getWritingOrder()));
        for (Map.Entry<String, FieldBuilder> field : ordered) {
            field.getValue().writeField(field.getKey(), writer);
        }
    }

    private boolean hasTextParent(String name, KeywordFieldBuilder keyword) {
        int length = keyword.getSourcePathLength();
        return length > 0
                && fields.get(FieldMapping.getIndexedTextName(name.substring(0, length)))
                        instanceof TextFieldBuilder text
                && text.getSourcePathLength() == length
                && text.containsDocumentsOf(keyword);
    }

    @Override
    public void close() {
        if (!readable) {
            buffers.releaseAll();
        } else if (isWritten) {
            // Views keep this builder reachable, and no budget counts what the writing allocated.
            fields.clear();
            buffers.releaseUnpinnedArrays();
        }
        releaseLock();
        isolatedSource.releaseBytes();
    }
}
