package io.seqstore.node.shard;

import io.seqstore.common.batch.Batch;
import io.seqstore.replication.message.ToReplica;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Bounds the batches that wait on this node for a shard loop or for the log. Each primary limits only its own, and a node can be the
 * replica of thousands. The excess is discarded like a lost message, so the copy falls behind, and is repaired or removed. Thread-safe.
 */
final class ReceiveBudget {
    private static final long MAX_LIVE_BYTES = 512 << 20;

    /** The heap of a decoded message besides its batches. */
    private static final int MESSAGE_OVERHEAD_BYTES = 768;

    private final long liveLimitBytes;
    private final LongSupplier appendedPosition;
    private final AtomicLong queuedBytes = new AtomicLong();
    private volatile long durablePosition;

    /** @param appendedPosition returns the end of the node's log */
    ReceiveBudget(long heapBytes, LongSupplier appendedPosition) {
        liveLimitBytes = Math.min(heapBytes / 8, MAX_LIVE_BYTES);
        this.appendedPosition = appendedPosition;
    }

    /** Sets the position that the shard hosts know to be durable. */
    void setDurablePosition(long position) {
        durablePosition = position;
    }

    static long estimateBytes(ToReplica.Replicate message) {
        long byteCount = MESSAGE_OVERHEAD_BYTES;
        for (Batch batch : message.batches()) {
            byteCount += batch.getEncodedLength();
        }
        return byteCount;
    }

    /**
     * One message may exceed the limit. Resent batches get twice the limit of live ones, because everything above a gap stays in
     * the heap until that gap is filled.
     */
    boolean tryReserveBytes(ToReplica.Delivery delivery, long byteCount) {
        long waitingBytes = queuedBytes.get() + appendedPosition.getAsLong() - durablePosition;
        if (waitingBytes >= (delivery == ToReplica.Delivery.LIVE ? liveLimitBytes : 2 * liveLimitBytes)) {
            return false;
        }
        queuedBytes.addAndGet(byteCount);
        return true;
    }

    /** Call it when the message leaves its loop's queue. */
    void releaseBytes(long byteCount) {
        queuedBytes.addAndGet(-byteCount);
    }
}
