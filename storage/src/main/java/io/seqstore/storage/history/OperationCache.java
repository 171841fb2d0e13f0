package io.seqstore.storage.history;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.replication.port.StoredOperation;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Keeps often-read operations of a node's copies, so that a get of a hot document decompresses no block. Thread-safe. */
public final class OperationCache {
    private static final int ENTRY_OVERHEAD_BYTES = 176;

    /**
     * Within one history a sequence number identifies one operation, which only a compaction removes. An entry outlives its copy,
     * so the key must not refer to the {@link StableHistory}.
     */
    private record Key(long instanceId, long historyId, long compactedSeqNo, long seqNo) {}

    /** Encoded batches of one operation. A decoded one would take 1 KiB more. */
    private final Cache<Key, byte[]> operations;

    private final Queue<SourceReader> idleReaders = new ConcurrentLinkedQueue<>();

    public OperationCache(long heapBytes) {
        operations = Caffeine.newBuilder()
                .maximumWeight(heapBytes)
                .executor(Runnable::run)
                .<Key, byte[]>weigher((key, encoded) -> ENTRY_OVERHEAD_BYTES + encoded.length)
                .build();
    }

    /** Returns null unless the operation is cached. */
    public @Nullable StoredOperation findCachedOperation(StableHistory history, long historyId, long seqNo) {
        byte[] encoded = operations.getIfPresent(
                new Key(history.instanceId, historyId, history.getFiles().compactedSeqNo(), seqNo));
        return encoded == null ? null : new StoredOperation(Batch.wrap(encoded), 0);
    }

    /** Returns an operation whose source needs no further file access, or null if the slot holds none. */
    public @Nullable StoredOperation findOperation(StableHistory history, long historyId, long seqNo)
            throws IOException {
        Key key = new Key(history.instanceId, historyId, history.getFiles().compactedSeqNo(), seqNo);
        StoredOperation cached = findCachedOperation(history, historyId, seqNo);
        if (cached != null) {
            return cached;
        }
        Batch batch = history.findCeilingBatch(seqNo);
        int index = batch == null ? -1 : batch.findOperationIndex(seqNo);
        if (batch == null || index < 0) {
            return null;
        }
        if (batch.getType(index) == OperationType.DELETE) {
            return new StoredOperation(batch, index);
        }
        SourceBlocks sources = batch.getSources();
        if (sources.getRawBytes() / sources.getSourceCount() >= SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES
                && !MetadataCache.isShared(batch.getFirstSeqNo(), batch.getLastSeqNo())
                && sources.prefetchSource(batch.getSourceIndex(index))) {
            // A slice would compress so large a document again.
            return new StoredOperation(batch, index);
        }
        SourceReader reader = Objects.requireNonNullElseGet(idleReaders.poll(), SourceReader::new);
        BatchBuilder builder = new BatchBuilder(batch.getTerm(), batch.getMappingVersion());
        builder.copyOperation(batch, index, reader);
        idleReaders.add(reader);
        Batch single = builder.build();
        operations.put(
                key,
                Arrays.copyOfRange(
                        single.getBuffer(), single.getOffset(), single.getOffset() + single.getEncodedLength()));
        return new StoredOperation(single, 0);
    }
}
