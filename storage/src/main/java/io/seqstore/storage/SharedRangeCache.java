package io.seqstore.storage;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchDelta;
import io.seqstore.common.batch.BatchDelta.SharedRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * What the batches that this node has sealed last share with their inputs, which are gone when a replica asks. The oldest are
 * evicted first, whatever their use, and without a clock, so that a simulation is deterministic. Thread-safe.
 */
final class SharedRangeCache {
    /** A range takes about 40 bytes, and a batch has one for each request and text column. */
    private static final int MAX_RANGE_COUNT = 25_000;

    private final SequencedMap<Key, List<SharedRange>> rangesByBatch = new LinkedHashMap<>();
    private int rangeCount;

    private record Key(long firstSeqNo, int encodedLength, int checksum) {
        Key(Batch batch) {
            this(batch.getFirstSeqNo(), batch.getEncodedLength(), batch.getChecksum());
        }
    }

    void recordBatch(Batch sealed, List<Batch> inputs) {
        List<SharedRange> ranges = BatchDelta.findSharedRanges(sealed, inputs);
        synchronized (this) {
            if (!ranges.isEmpty() && rangesByBatch.putIfAbsent(new Key(sealed), ranges) == null) {
                rangeCount += ranges.size();
            }
            while (rangeCount > MAX_RANGE_COUNT) {
                rangeCount -= rangesByBatch.pollFirstEntry().getValue().size();
            }
        }
    }

    /** The delta of an unknown batch has all its bytes. */
    synchronized BatchDelta createDelta(Batch sealed) {
        return BatchDelta.of(sealed, rangesByBatch.getOrDefault(new Key(sealed), List.of()));
    }
}
