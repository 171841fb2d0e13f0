package io.seqstore.node.write;

import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.node.shard.SequenceNumbers;
import io.seqstore.replication.retry.OperationId;
import java.util.concurrent.atomic.AtomicInteger;

/** What this coordinator has seen of one shard. The shard's loop writes it, and any thread reads it. */
final class ShardLoad {
    /** A shard that has answered none of its pending requests for this long gets no generated ids. */
    private static final long STALL_THRESHOLD_MILLIS = 200;

    /** Nor does a shard for this long after it has failed a whole request. */
    private static final long FAILURE_BACKOFF_MILLIS = 1000;

    private final AtomicInteger pendingRequestCount = new AtomicInteger();
    private volatile long lastProgressMillis;
    private volatile long backoffEndMillis = Long.MIN_VALUE;
    private volatile long operationCount;
    private volatile OperationId lastOperation = OperationId.NONE;

    void recordRequest(long nowMillis) {
        if (pendingRequestCount.get() == 0) {
            lastProgressMillis = nowMillis;
        }
        pendingRequestCount.incrementAndGet();
    }

    void recordResponse(WriteResults results, long nowMillis) {
        lastProgressMillis = nowMillis;
        pendingRequestCount.decrementAndGet();
        lastOperation = OperationId.findLastIn(results, lastOperation);
        int lastIndex = results.getItemCount() - 1;
        if (results.getOutcome(lastIndex) == WriteOutcome.CREATED) {
            operationCount =
                    SequenceNumbers.estimateOperationCount(results.getSeqNo(lastIndex), results.getTerm(lastIndex));
        }
    }

    void recordFailure(long nowMillis) {
        backoffEndMillis = nowMillis + FAILURE_BACKOFF_MILLIS;
    }

    boolean isStalled(long nowMillis) {
        return nowMillis < backoffEndMillis
                || (pendingRequestCount.get() > 0 && nowMillis - lastProgressMillis > STALL_THRESHOLD_MILLIS);
    }

    OperationId getLastOperation() {
        return lastOperation;
    }

    int getPendingRequestCount() {
        return pendingRequestCount.get();
    }

    /** Returns an estimate, from the last sequence number that the shard returned. */
    long getOperationCount() {
        return operationCount;
    }
}
