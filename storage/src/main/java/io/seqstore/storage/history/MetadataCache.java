package io.seqstore.storage.history;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.batch.Batch;
import io.seqstore.storage.segment.BatchLocation;
import io.seqstore.storage.segment.HistorySegment;
import java.io.IOException;

/** Keeps the decoded metadata of a node's large batches, so that a get reads only the ranges of its source. Thread-safe. */
public final class MetadataCache {
    private static final int MIN_SLOT_COUNT = 2048;
    private static final int ENTRY_OVERHEAD_BYTES = 2048;
    private static final int DECODED_REQUEST_BYTES = 40;

    /** A cached batch reads through the view that loaded it, so it serves only readers that have pinned that view. */
    private record Key(HistorySegment view, int offset) {}

    private final Cache<Key, Batch> batches;

    public MetadataCache(long heapBytes) {
        batches = Caffeine.newBuilder()
                .maximumWeight(heapBytes)
                .executor(Runnable::run)
                .<Key, Batch>weigher((_, batch) -> ENTRY_OVERHEAD_BYTES
                        + batch.getMetadataLength()
                        + DECODED_REQUEST_BYTES * batch.getRequestIds().size())
                .build();
    }

    /** Returns whether {@link #readMetadata} shares a batch with this range between threads. */
    static boolean isShared(long firstSeqNo, long lastSeqNo) {
        return lastSeqNo - firstSeqNo >= MIN_SLOT_COUNT;
    }

    Batch readMetadata(HistorySegment segment, BatchLocation location) throws IOException {
        if (!isShared(location.firstSeqNo(), location.lastSeqNo()) || segment.isGrowing()) {
            return segment.readMetadata(location);
        }
        Key key = new Key(segment, location.offset());
        Batch batch = batches.getIfPresent(key);
        if (batch == null) {
            batch = segment.readSharedMetadata(location);
            batches.put(key, batch);
        }
        return batch;
    }
}
