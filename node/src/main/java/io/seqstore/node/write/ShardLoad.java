package io.seqstore.node.write;

import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.batch.WriteResults;
import io.seqstore.node.shard.SequenceNumbers;
import io.seqstore.replication.retry.OperationId;

/** What this coordinator has seen of one shard. Thread-safe. */
final class ShardLoad {
    /** How long a shard gets no generated ids after it has failed or refused a whole request. */
    private static final long FAILURE_BACKOFF_MILLIS = 1_000;

    private static final long MAX_SLOW_BACKOFF_MILLIS = 10_000;

    private final LatencyBaseline baseline;
    private int pendingRequestCount;
    private int consecutiveSlowCount;
    private long responseCount;
    private long lastProgressMillis;
    private long backoffEndMillis = Long.MIN_VALUE;
    private long operationCount;
    private OperationId lastOperation = OperationId.NONE;

    ShardLoad(LatencyBaseline baseline) {
        this.baseline = baseline;
    }

    synchronized void recordRequest(long nowMillis) {
        if (pendingRequestCount++ == 0) {
            lastProgressMillis = nowMillis;
        }
    }

    /** Ends a pending request. The backoff grows with each slow response in a row, and a single one causes none. */
    synchronized void recordResponse(WriteResults results, long latencyMillis, long nowMillis) {
        lastProgressMillis = nowMillis;
        pendingRequestCount--;
        responseCount++;
        consecutiveSlowCount = latencyMillis > baseline.getSlowThresholdMillis() ? consecutiveSlowCount + 1 : 0;
        baseline.recordLatency(latencyMillis);
        if (consecutiveSlowCount > 1) {
            extendBackoff(nowMillis + Math.min(MAX_SLOW_BACKOFF_MILLIS, consecutiveSlowCount * latencyMillis));
        }
        lastOperation = OperationId.findLastIn(results, lastOperation);
        int lastIndex = results.getItemCount() - 1;
        if (results.getOutcome(lastIndex) == WriteOutcome.CREATED) {
            operationCount =
                    SequenceNumbers.estimateOperationCount(results.getSeqNo(lastIndex), results.getTerm(lastIndex));
        }
    }

    /** Ends a pending request that got no results. */
    synchronized void recordAbandonment() {
        pendingRequestCount--;
    }

    synchronized void startBackoff(long nowMillis) {
        extendBackoff(nowMillis + FAILURE_BACKOFF_MILLIS);
    }

    /** Records a lower bound of the shard's size that does not come from a response. */
    synchronized void raiseOperationCount(long minOperationCount) {
        operationCount = Math.max(operationCount, minOperationCount);
    }

    /** Returns whether the shard is in a backoff, or has answered none of its pending requests for unusually long. */
    synchronized boolean isStalled(long nowMillis) {
        return nowMillis < backoffEndMillis
                || (pendingRequestCount > 0 && nowMillis - lastProgressMillis > baseline.getSlowThresholdMillis());
    }

    synchronized OperationId getLastOperation() {
        return lastOperation;
    }

    synchronized int getPendingRequestCount() {
        return pendingRequestCount;
    }

    synchronized long getResponseCount() {
        return responseCount;
    }

    /** Returns an estimate, which is out of date if other coordinators have written since the last response. */
    synchronized long getOperationCount() {
        return operationCount;
    }

    private void extendBackoff(long endMillis) {
        backoffEndMillis = Math.max(backoffEndMillis, endMillis);
    }
}
