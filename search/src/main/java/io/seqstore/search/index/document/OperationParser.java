package io.seqstore.search.index.document;

import com.carrotsearch.hppc.LongArrayList;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.TableReader;
import io.seqstore.common.batch.TableReader.SourceTable;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.ObjectMode;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Passes a shard's operations, in sequence order, to a {@link DocumentSink}. Documents in column blocks are queued, and reach
 * the sink in groups. The output depends only on the operations and the constructor's arguments, and no valid JSON object
 * makes it fail. Not thread-safe.
 */
public final class OperationParser {
    private static final int MAX_QUEUED_COUNT = 1024;

    /** Bounds how far a group of documents can take a builder past its memory limit. */
    private static final int MAX_QUEUED_BYTES = 256 << 10;

    /** Decoding a whole column block costs about as much as assembling and parsing this fraction of its rows. */
    private static final int MIN_SELECTED_DIVISOR = 16;

    /** The column block that the queued documents are in. */
    private record OpenBlock(SourceBlocks sources, SourceTable table, TableIndexer indexer, int meanSourceBytes) {
        boolean containsSource(SourceBlocks otherSources, int sourceIndex) {
            return sources.equals(otherSources)
                    && sourceIndex >= table.firstSourceIndex()
                    && sourceIndex < table.getEndSourceIndex();
        }
    }

    private final LongFunction<Mapping> mappings;
    private final TypeSelector types;
    private final DocumentSink sink;
    private final LongConsumer seqNos;
    private final LongConsumer mappingVersions;
    private final LongConsumer deletions;
    private final ValueEncoder routings;
    private final SourceReader sourceReader = new SourceReader();
    private final TableReader tableReader = new TableReader();
    private final ScalarDecoder decoder = new ScalarDecoder();

    private long mappingVersion = -1;
    private boolean estimatesTimestamps;

    // The operation whose values are being indexed.
    private @Nullable Batch currentBatch;
    private int currentIndex;

    /** Null if the mapping indexes nothing, so that sources need not be read. */
    private @Nullable PathResolver resolver;

    private @Nullable DocumentParser documentParser;

    // The queued documents are the consecutive rows of the block from firstQueuedRow.
    private @Nullable OpenBlock block;
    private final long[] queuedSeqNos = new long[MAX_QUEUED_COUNT];
    private final int[] queuedIndices = new int[MAX_QUEUED_COUNT];
    private final long[] queuedMillis = new long[MAX_QUEUED_COUNT];
    private final @Nullable String[] queuedRoutings = new String[MAX_QUEUED_COUNT];
    private final LongArrayList queuedDeletions = new LongArrayList();
    private int queuedCount;
    private long queuedBytes;
    private int firstQueuedRow;

    /**
     * @param mappings returns the mapping of a mapping version
     * @param deletions receives the sequence number of each version that an operation supersedes, after the sink has that version
     */
    public OperationParser(
            LongFunction<Mapping> mappings, TypeSelector types, DocumentSink sink, LongConsumer deletions) {
        this.deletions = deletions;
        this.mappings = mappings;
        this.sink = sink;
        this.types = types;
        seqNos = sink.getLongConsumer(MappedFields.SEQ_NO);
        mappingVersions = sink.getLongConsumer(MappedFields.MAPPING_VERSION);
        routings = new ValueEncoder(MappedFields.ROUTING, sink);
    }

    /** Gives a line whose {@code @timestamp} has no single reading the most likely one. Precedes the first operation. */
    public OperationParser withTimestampEstimates(boolean isEnabled) {
        estimatesTimestamps = isEnabled;
        return this;
    }

    private long getWriteTimeMillis() {
        return Objects.requireNonNull(currentBatch).getOperation(currentIndex).getWriteMillis();
    }

    /**
     * Queues an operation. The sink has its document at the latest after {@link #flushDocuments}.
     *
     * @param selectedCount about how many operations of {@code batch} the caller will pass
     */
    public void parseOperation(Batch batch, int index, int selectedCount) {
        var _ = tryParseOperation(batch, index, selectedCount, Long.MAX_VALUE);
    }

    /** As {@link #parseOperation}, but returns false and passes nothing on if the source is a row of more than {@code maxRowBytes}. */
    public boolean tryParseOperation(Batch batch, int index, int selectedCount, long maxRowBytes) {
        if (batch.getType(index) != OperationType.DELETE && !parseDocument(batch, index, selectedCount, maxRowBytes)) {
            return false;
        }
        long previousSeqNo = batch.getPreviousSeqNo(index);
        if (previousSeqNo != Operation.NO_SEQ_NO) {
            queuedDeletions.add(previousSeqNo);
        }
        return true;
    }

    private boolean parseDocument(Batch batch, int index, int selectedCount, long maxRowBytes) {
        if (mappingVersion != batch.getMappingVersion()) {
            flushDocuments();
            applyMapping(batch.getMappingVersion());
        }
        if (!batch.equals(currentBatch)) {
            flushDocuments();
            currentBatch = batch;
        }
        boolean isQueued = resolver != null && queueRow(resolver, batch, index, selectedCount);
        if (!isQueued) {
            currentIndex = index;
            types.startOperation(batch.getRequestId(index).getTimestampMillis());
            if (documentParser != null) {
                if (sourceReader.seek(batch, index).getLength() > maxRowBytes) {
                    return false;
                }
                sink.startSource(sourceReader.getLength());
                documentParser.parseSource(
                        sourceReader.getBuffer(), sourceReader.getOffset(), sourceReader.getLength());
            }
            finishDocument(batch.getSeqNo(index), batch.getRouting(index));
            return true;
        }
        queuedSeqNos[queuedCount] = batch.getSeqNo(index);
        queuedIndices[queuedCount] = index;
        queuedMillis[queuedCount] = batch.getRequestId(index).getTimestampMillis();
        queuedRoutings[queuedCount] = batch.getRouting(index);
        if (++queuedCount == MAX_QUEUED_COUNT || queuedBytes >= MAX_QUEUED_BYTES) {
            flushDocuments();
        }
        return true;
    }

    /** Passes the queued documents to the sink. */
    public void flushDocuments() {
        int index = 0;
        while (block != null && index < queuedCount) {
            types.startOperation(queuedMillis[index]);
            // The further rows of a run have only values that need no estimate.
            currentIndex = queuedIndices[index];
            for (int end = index + block.indexer.indexRows(firstQueuedRow + index, queuedCount - index);
                    index < end;
                    index++) {
                types.startOperation(queuedMillis[index]);
                finishDocument(queuedSeqNos[index], queuedRoutings[index]);
            }
        }
        for (int deletion = 0; deletion < queuedDeletions.size(); deletion++) {
            deletions.accept(queuedDeletions.get(deletion));
        }
        queuedDeletions.clear();
        queuedCount = 0;
        queuedBytes = 0;
    }

    private void applyMapping(long version) {
        Mapping mapping = mappings.apply(version);
        mappingVersion = version;
        block = null;
        resolver = mapping.getObjectMode("") == ObjectMode.DISABLED ? null : new PathResolver(mapping, types, sink);
        if (resolver != null && estimatesTimestamps) {
            resolver.values.enableTimestampEstimates(this::getWriteTimeMillis);
        }
        documentParser = resolver == null ? null : new DocumentParser(resolver);
    }

    /** Returns false, and leaves the queue empty, if the source is better read as a row. */
    private boolean queueRow(PathResolver paths, Batch batch, int index, int selectedCount) {
        SourceBlocks sources = batch.getSources();
        int sourceIndex = batch.getSourceIndex(index);
        if (block == null || !block.containsSource(sources, sourceIndex)) {
            boolean readsColumns = batch.hasColumnFormat()
                    && selectedCount >= Math.min(sources.getSourceCount() / MIN_SELECTED_DIVISOR, MAX_QUEUED_COUNT)
                    && sources.isInColumnBlock(sourceIndex);
            if (block != null) {
                flushDocuments();
            }
            block = readsColumns ? openBlock(paths, sources, sourceIndex) : null;
        }
        if (block == null) {
            return false;
        }
        int row = sourceIndex - block.table.firstSourceIndex();
        if (row != firstQueuedRow + queuedCount) {
            flushDocuments();
        }
        firstQueuedRow = row - queuedCount;
        sink.startSource(block.meanSourceBytes);
        queuedBytes += block.table.table().getMaxSourceLength();
        return true;
    }

    private OpenBlock openBlock(PathResolver paths, SourceBlocks sources, int sourceIndex) {
        SourceTable table = tableReader.readTable(sources, sourceIndex);
        return new OpenBlock(
                sources,
                table,
                new TableIndexer(paths, decoder, table.table(), row -> {
                    sourceReader.seek(sources, table.firstSourceIndex() + row);
                    return sourceReader.getLength();
                }),
                (int) (sources.getRawBytes() / sources.getSourceCount()));
    }

    private void finishDocument(long seqNo, @Nullable String routing) {
        if (resolver != null) {
            resolver.indexConstants();
        }
        if (routing != null) {
            routings.encodeValue(JsonScalar.ofString(routing));
        }
        if (mappingVersion > 0) {
            mappingVersions.accept(mappingVersion);
        }
        seqNos.accept(seqNo);
        sink.finishDocument();
    }
}
