package io.seqstore.migration.v1;

import io.seqstore.common.wire.WireReader;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Replicated state of a shard that waits for reports, a timeout or a node. It is not published to nodes. */
final class PendingShard {
    static final long NEVER = Long.MAX_VALUE;

    private final Map<String, CopyReport> reportsByNode = new TreeMap<>();
    private long waitStartMillis = NEVER;
    private long deadlineMillis = NEVER;
    private boolean waitingForNode;
    boolean metadataLost;

    /** Notes that the shard may have had later terms and in-sync sets than the metadata shows. */
    void markMetadataLost() {
        metadataLost = true;
        endWait();
    }

    /** Returns whether {@link #markMetadataLost} was called since the last promotion. */
    boolean clearMetadataLost() {
        boolean wasLost = metadataLost;
        metadataLost = false;
        return wasLost;
    }

    void addReport(CopyReport report) {
        reportsByNode.put(report.nodeName(), report);
    }

    /** Returns the report from the present incarnation of {@code node}. */
    @Nullable
    CopyReport findReport(NodeMetadata node) {
        CopyReport report = reportsByNode.get(node.name());
        return report != null && report.incarnation() == node.incarnation() ? report : null;
    }

    /** Clears what each evaluation of the shard computes again. */
    void beginEvaluation() {
        deadlineMillis = NEVER;
        waitingForNode = false;
    }

    /** Starts the wait for reports or for a handoff unless it is running, and returns whether it has timed out. */
    boolean hasWaited(long timeoutMillis, long nowMillis) {
        waitStartMillis = Math.min(waitStartMillis, nowMillis);
        return hasReached(waitStartMillis + timeoutMillis, nowMillis);
    }

    /** Returns whether {@code timeMillis} has been reached. If not, the shard is evaluated again at that time. */
    boolean hasReached(long timeMillis, long nowMillis) {
        if (nowMillis < timeMillis) {
            deadlineMillis = Math.min(deadlineMillis, timeMillis);
        }
        return nowMillis >= timeMillis;
    }

    void endWait() {
        waitStartMillis = NEVER;
        reportsByNode.clear();
    }

    /** Has the shard evaluated again when any node changes. */
    void waitForNode() {
        waitingForNode = true;
    }

    long getDeadlineMillis() {
        return deadlineMillis;
    }

    boolean isSettled() {
        return !waitingForNode && !metadataLost && deadlineMillis == NEVER && reportsByNode.isEmpty();
    }

    static PendingShard readFrom(WireReader reader) {
        PendingShard pending = new PendingShard();
        pending.waitStartMillis = reader.readLong();
        pending.deadlineMillis = reader.readLong();
        pending.waitingForNode = reader.readBoolean();
        pending.metadataLost = reader.readBoolean();
        reader.readList(CopyReport::readFrom).forEach(pending::addReport);
        return pending;
    }
}
