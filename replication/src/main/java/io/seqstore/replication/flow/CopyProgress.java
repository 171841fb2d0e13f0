package io.seqstore.replication.flow;

import io.seqstore.common.RangeSet;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/** What a primary observes of one copy, its own included: the batches in flight to it, and how long it takes for them. */
public final class CopyProgress {
    private final ShardFlow shard;
    private final NodeCredit credit;
    private final NodeHealth health;
    private final BooleanSupplier required;
    private final ArrayDeque<SentBatch> sentBatches = new ArrayDeque<>(0);
    private final StallTimer checkpointStall = new StallTimer();
    private final StallTimer confirmationStall = new StallTimer();
    private boolean live;
    private boolean linkImpaired;
    private long probationEndMillis;

    /** {@code creditBytes} is 0 if the copy was not required. */
    private record SentBatch(long lastSeqNo, long creditBytes, long sendMillis) {}

    CopyProgress(ShardFlow shard, NodeCredit credit, NodeHealth health, BooleanSupplier required) {
        this.shard = shard;
        this.credit = credit;
        this.health = health;
        this.required = required;
    }

    /** Starts to measure a copy that is not required yet, but now receives every new batch. */
    public void joinLiveStream() {
        live = true;
    }

    /** While the link is impaired, every acknowledgment spends the budget, also one that happens to be timely. */
    public void setLinkImpaired(boolean impaired) {
        linkImpaired = impaired;
    }

    /** Returns the credit of the batches in {@code durableSlots}, and takes the lag of the oldest as a sample. */
    public void recordDurableSlots(RangeSet durableSlots, NodeLoad load, long nowMillis) {
        credit.setBacklogPercent(load.backlogPercent(), nowMillis);
        health.setSchedulingDelayMillis(load.schedulingDelayMillis());
        long lagMillis = getOldestBatchMillis(nowMillis);
        int previousCount = sentBatches.size();
        long byteCount = 0;
        while (!sentBatches.isEmpty()
                && durableSlots.containsRange(
                        sentBatches.getFirst().lastSeqNo(),
                        sentBatches.getFirst().lastSeqNo())) {
            byteCount += sentBatches.removeFirst().creditBytes();
        }
        if (sentBatches.size() < previousCount) {
            recordDelay(lagMillis, nowMillis);
            // Half of the smallest tolerance is timely under any load.
            long toleranceMillis = 2 * lagMillis > HealthPolicy.MIN_TOLERANCE_MILLIS
                    ? getToleranceMillis(nowMillis)
                    : HealthPolicy.MIN_TOLERANCE_MILLIS;
            health.addSample(lagMillis, linkImpaired ? 0 : toleranceMillis, nowMillis);
        }
        if (byteCount > 0) {
            credit.returnCredit(shard.getIndexId(), byteCount);
            credit.recordAcknowledgment(byteCount, lagMillis, nowMillis);
        }
    }

    /** {@code expectedCheckpoint} is what another copy has reached, so that a stall of all copies counts against none. */
    public void recordCheckpoint(long checkpoint, long expectedCheckpoint, long nowMillis) {
        recordDelay(checkpointStall.getStallMillis(nowMillis), nowMillis);
        checkpointStall.update(checkpoint, expectedCheckpoint, nowMillis);
    }

    public void recordConfirmation(long round, long expectedRound, long nowMillis) {
        recordDelay(confirmationStall.getStallMillis(nowMillis), nowMillis);
        confirmationStall.update(round, expectedRound, nowMillis);
    }

    /** Returns whether writes should stop waiting for the copy. */
    public boolean isOverdue(long nowMillis) {
        long lagMillis = getLagMillis(nowMillis);
        return isStalled(nowMillis)
                || (exceedsTolerance(lagMillis, nowMillis) && health.isExceededBy(lagMillis, nowMillis));
    }

    public boolean isStalled(long nowMillis) {
        long stallMillis = getStallMillis(nowMillis);
        return stallMillis >= HealthPolicy.STALL_MILLIS && exceedsTolerance(stallMillis, nowMillis);
    }

    /** Returns whether the copy delays no write: it may be admitted, and counts toward the minimum when another is removed. */
    public boolean keepsUp(long nowMillis) {
        return nowMillis >= probationEndMillis && !isLagging(nowMillis) && !health.isLow(nowMillis);
    }

    public boolean isLagging(long nowMillis) {
        return exceedsTolerance(Math.max(getLagMillis(nowMillis), getStallMillis(nowMillis)), nowMillis);
    }

    /** Returns whether the copy lags now, and its node has done so for longer than it takes to remove one slow copy. */
    public boolean isPersistentlyLagging(long nowMillis) {
        return health.isOverdrawn() && isLagging(nowMillis);
    }

    /** Returns whether the passing of time alone can make the copy overdue. */
    public boolean isBehind() {
        return checkpointStall.isBehind() || confirmationStall.isBehind();
    }

    /** A shard that waits for the node's window may have no batch of its own in flight, so it takes the node's lag. */
    public long getLagMillis(long nowMillis) {
        return Math.max(
                getOldestBatchMillis(nowMillis),
                isBlockingShard() ? Math.max(health.getLastLagMillis(), credit.getStallMillis(nowMillis)) : 0);
    }

    public long getStallMillis(long nowMillis) {
        return Math.max(
                Math.max(checkpointStall.getStallMillis(nowMillis), confirmationStall.getStallMillis(nowMillis)),
                isBlockingShard() ? credit.getStallMillis(nowMillis) : 0);
    }

    public long getToleranceMillis(long nowMillis) {
        return shard.computeToleranceMillis(this, nowMillis);
    }

    /** Returns the credit of the unacknowledged batches. */
    public void close() {
        shard.removeCopy(this);
        while (!sentBatches.isEmpty()) {
            long byteCount = sentBatches.removeFirst().creditBytes();
            if (byteCount > 0) {
                credit.returnCredit(shard.getIndexId(), byteCount);
            }
        }
    }

    boolean isRequired() {
        return required.getAsBoolean();
    }

    NodeHealth getHealth() {
        return health;
    }

    NodeCredit getCredit() {
        return credit;
    }

    /** No write waits for a copy that is not required, so it takes no credit, and one batch at a time measures it. */
    void recordBatch(long lastSeqNo, long byteCount, long nowMillis) {
        if (isRequired()) {
            credit.takeCredit(shard.getIndexId(), byteCount, nowMillis);
            sentBatches.add(new SentBatch(lastSeqNo, byteCount, nowMillis));
        } else if (live && sentBatches.isEmpty()) {
            sentBatches.add(new SentBatch(lastSeqNo, 0, nowMillis));
        }
    }

    /** Returns how long the copy takes for a batch. */
    long estimateLagMillis(long nowMillis) {
        return Math.max(health.getAverageLagMillis(), getLagMillis(nowMillis));
    }

    /** Returns whether the copy would lag on a host without load. */
    boolean isSlow() {
        return health.getLastLagMillis() > HealthPolicy.MIN_TOLERANCE_MILLIS;
    }

    private long getOldestBatchMillis(long nowMillis) {
        return sentBatches.isEmpty() ? 0 : nowMillis - sentBatches.getFirst().sendMillis();
    }

    private boolean isBlockingShard() {
        return shard.isWaiting() && isRequired() && credit.isWindowFull(shard.getIndexId());
    }

    /** A copy that has lagged keeps up only after it has been timely for as long again. */
    private void recordDelay(long delayMillis, long nowMillis) {
        if (exceedsTolerance(delayMillis, nowMillis)) {
            probationEndMillis =
                    Math.max(probationEndMillis, nowMillis + Math.min(delayMillis, NodeHealth.BUDGET_MILLIS));
        }
    }

    private boolean exceedsTolerance(long delayMillis, long nowMillis) {
        return delayMillis > HealthPolicy.MIN_TOLERANCE_MILLIS && delayMillis > getToleranceMillis(nowMillis);
    }
}
