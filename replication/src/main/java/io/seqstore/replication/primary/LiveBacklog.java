package io.seqstore.replication.primary;

import java.util.ArrayDeque;

/**
 * The live batches that a copy outside the required set holds above its local checkpoint. Write admission bounds those
 * that are not stable yet, so only the stable ones count.
 */
final class LiveBacklog {
    private record SentBatch(long lastSeqNo, long byteCount) {}

    private final ArrayDeque<SentBatch> unstableBatches = new ArrayDeque<>();
    private final ArrayDeque<SentBatch> stableBatches = new ArrayDeque<>();
    private long stableBytes;

    void addBatch(long lastSeqNo, long byteCount) {
        unstableBatches.add(new SentBatch(lastSeqNo, byteCount));
    }

    /** {@code globalCheckpoint} is the primary's, and {@code localCheckpoint} the copy's. */
    void applyCheckpoints(long globalCheckpoint, long localCheckpoint) {
        while (!unstableBatches.isEmpty() && unstableBatches.getFirst().lastSeqNo() <= globalCheckpoint) {
            stableBytes += unstableBatches.getFirst().byteCount();
            stableBatches.add(unstableBatches.remove());
        }
        while (!stableBatches.isEmpty() && stableBatches.getFirst().lastSeqNo() <= localCheckpoint) {
            stableBytes -= stableBatches.remove().byteCount();
        }
    }

    boolean isEmpty() {
        return unstableBatches.isEmpty() && stableBatches.isEmpty();
    }

    long getStableBytes() {
        return stableBytes;
    }
}
