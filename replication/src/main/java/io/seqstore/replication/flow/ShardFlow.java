package io.seqstore.replication.flow;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Connects the primary of one shard, and its copies, to the host's {@link FlowControl} and {@link HealthPolicy}. */
public final class ShardFlow {
    private final FlowControl flowControl;
    private final HealthPolicy healthPolicy;
    private final long indexId;
    private final Runnable resumeAction;
    private final List<CopyProgress> copies = new ArrayList<>();
    private final CopyProgress ownCopy;
    private long firstArrivalMillis;

    /** {@code resumeAction} schedules a flush of the primary, when it is the shard's turn after a refusal. */
    public ShardFlow(
            FlowControl flowControl,
            HealthPolicy healthPolicy,
            long indexId,
            String ownNodeName,
            Runnable resumeAction) {
        this.flowControl = flowControl;
        this.healthPolicy = healthPolicy;
        this.indexId = indexId;
        this.resumeAction = resumeAction;
        ownCopy = addCopy(ownNodeName, 0, () -> true);
    }

    public CopyProgress getOwnCopy() {
        return ownCopy;
    }

    public CopyProgress addCopy(String nodeName, long incarnation, BooleanSupplier required) {
        CopyProgress copy = new CopyProgress(
                this, flowControl.getCredit(nodeName), healthPolicy.getHealth(nodeName, incarnation), required);
        copies.add(copy);
        return copy;
    }

    /** Returns whether the primary may stamp its first write. If not, it is resumed once it may. */
    public boolean tryStartWrite(long arrivalMillis, long nowMillis) {
        firstArrivalMillis = arrivalMillis;
        return flowControl.tryTakeTurn(this, nowMillis);
    }

    /** Records how long a write waited. A slow copy causes waiting too, which must not raise the tolerance for that copy. */
    public void recordCreditWait(long waitMillis, long nowMillis) {
        boolean causedByLoad = waitMillis > 0 && copies.stream().noneMatch(copy -> copy.isRequired() && copy.isSlow());
        for (CopyProgress copy : copies) {
            copy.getHealth().recordCreditWait(causedByLoad ? waitMillis : 0, nowMillis);
        }
    }

    /** Takes credit for a batch that is sent to all copies now. */
    public void recordBatch(long lastSeqNo, long byteCount, long nowMillis) {
        for (CopyProgress copy : copies) {
            copy.recordBatch(lastSeqNo, byteCount, nowMillis);
        }
    }

    /** Returns whether the backlog of a node, and not its window, holds the shard's writes back. */
    public boolean isPaced(long nowMillis) {
        return copies.stream()
                .anyMatch(copy -> copy.isRequired() && copy.getCredit().isPacing(indexId, nowMillis));
    }

    public void close() {
        flowControl.removeShard(this);
        List.copyOf(copies).forEach(CopyProgress::close);
    }

    long getFirstArrivalMillis() {
        return firstArrivalMillis;
    }

    long getIndexId() {
        return indexId;
    }

    boolean hasCredit(long nowMillis) {
        for (CopyProgress copy : copies) {
            if (copy.isRequired() && !copy.getCredit().hasCredit(indexId, nowMillis)) {
                return false;
            }
        }
        return true;
    }

    boolean isWaiting() {
        return flowControl.isWaiting(this);
    }

    void resumeWrites() {
        resumeAction.run();
    }

    void removeCopy(CopyProgress copy) {
        copies.remove(copy);
    }

    /** A replica is compared with the primary's own copy, and that with the fastest required replica. */
    long computeToleranceMillis(CopyProgress copy, long nowMillis) {
        long referenceMillis = copy.equals(ownCopy)
                ? copies.stream()
                        .filter(other -> !other.equals(ownCopy) && other.isRequired())
                        .mapToLong(other -> other.estimateLagMillis(nowMillis))
                        .min()
                        .orElse(0)
                : ownCopy.estimateLagMillis(nowMillis);
        return HealthPolicy.computeToleranceMillis(
                referenceMillis, copy.getHealth().getLoadMillis(copy.isRequired()));
    }
}
