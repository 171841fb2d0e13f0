package io.seqstore.storage.history;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.OperationType;
import io.seqstore.common.batch.SourceBlocks;
import io.seqstore.replication.port.StoredOperation;
import io.seqstore.storage.sealed.RangeView;
import io.seqstore.storage.view.BatchAssembler;
import io.seqstore.storage.view.BatchView;
import io.seqstore.storage.view.Decoder;
import io.seqstore.storage.view.OperationView;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps often-read operations of a node's copies, so that a get of a hot document decompresses no block. It also keeps
 * often-read <em>groups</em> of sealed operations as rows, which are a tenth as costly to read. Thread-safe.
 */
public final class OperationCache {
    private static final int ENTRY_OVERHEAD_BYTES = 176;

    /** About one row block, which adds a third to the cost of the get that builds it. */
    private static final int GROUP_SLOT_COUNT = 64;

    private static final int MAX_GROUP_BYTES = 4 * SourceBlocks.TARGET_BLOCK_BYTES;

    /** Stands for a group that was read once. A get that is the only one in its group builds nothing. */
    private static final byte[] READ_ONCE = new byte[0];

    /** Within one history a sequence number identifies one operation, which only a compaction removes. */
    private record Key(StableHistory history, long historyId, long compactedSeqNo, long seqNo) {
        Key toGroupKey() {
            return new Key(history, historyId, compactedSeqNo, ~(seqNo / GROUP_SLOT_COUNT));
        }
    }

    /** Encoded batches of one operation or group. A decoded one would take 1 KiB more. */
    private final Cache<Key, byte[]> operations;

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
                new Key(history, historyId, history.getFiles().compactedSeqNo(), seqNo));
        return encoded == null ? null : new StoredOperation(Batch.wrap(encoded), 0);
    }

    /** Returns an operation whose source needs no further file access, or null if the slot holds none. */
    public @Nullable StoredOperation findOperation(StableHistory history, long historyId, long seqNo)
            throws IOException {
        Key key = new Key(history, historyId, history.getFiles().compactedSeqNo(), seqNo);
        StoredOperation cached = findCachedOperation(history, historyId, seqNo);
        if (cached != null) {
            return cached;
        }
        try (Decoder decoder = history.acquireDecoder()) {
            byte[] group = operations.getIfPresent(key.toGroupKey());
            OperationView view = group == null || group.length == 0 ? null : decoder.openBatch(Batch.wrap(group));
            if (view == null || view.findOperationIndex(seqNo) < 0) {
                view = history.findCeilingView(seqNo, decoder);
            }
            int index = view == null ? -1 : view.findOperationIndex(seqNo);
            if (view == null || index < 0) {
                return null;
            }
            if (view instanceof RangeView && (group == null || group.length == 0)) {
                operations.put(key.toGroupKey(), group == null ? READ_ONCE : encodeGroup(view, index, seqNo));
            }
            return extractOperation(key, view, index);
        }
    }

    /** Returns the operations of a group that can share a batch with the one at {@code index}, unless they are large. */
    private static byte[] encodeGroup(OperationView view, int index, long seqNo) {
        if (view.readSource(index).length() > MAX_GROUP_BYTES / GROUP_SLOT_COUNT) {
            return READ_ONCE;
        }
        long firstSeqNo = seqNo / GROUP_SLOT_COUNT * GROUP_SLOT_COUNT;
        int endIndex = view.findCeilingIndex(firstSeqNo + GROUP_SLOT_COUNT);
        BatchBuilder builder = new BatchBuilder(view.getTerm(index), view.getMappingVersion(index));
        long byteCount = 0;
        for (int other = view.findCeilingIndex(firstSeqNo); other < endIndex && byteCount < MAX_GROUP_BYTES; other++) {
            if (view.getTerm(other) == view.getTerm(index)
                    && view.getMappingVersion(other) == view.getMappingVersion(index)) {
                byteCount += BatchAssembler.copyOperation(view, other, builder);
            }
        }
        return builder.build().toByteArray();
    }

    private StoredOperation extractOperation(Key key, OperationView view, int index) {
        if (view instanceof BatchView(Batch batch, var _) && batch.getType(index) == OperationType.INDEX) {
            SourceBlocks sources = batch.getSources();
            if (sources.getRawBytes() / sources.getSourceCount() >= SourceBlocks.MIN_COMPRESSED_BLOCK_BYTES) {
                // So large a document is not worth copying.
                sources.prefetchSource(batch.getSourceIndex(index));
                return new StoredOperation(batch, index);
            }
        }
        BatchBuilder builder = BatchBuilder.createUncompressed(view.getTerm(index), view.getMappingVersion(index));
        BatchAssembler.copyOperation(view, index, builder);
        Batch single = builder.build();
        operations.put(key, single.toByteArray());
        return new StoredOperation(single, 0);
    }
}
