package io.seqstore.controller.state;

import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Replicated state of a shard that waits for reports, a timeout or a node. It is not published to nodes. */
final class PendingShard {
    static final long NEVER = Long.MAX_VALUE;

    private final Map<String, CopyReport> reportsByNode = new TreeMap<>();
    private long waitStartMillis = NEVER;
    private long deadlineMillis = NEVER;
    private boolean waitingForNode;
    private boolean metadataLost;
    private boolean copyUncompared;

    /** Notes that the shard may have had later terms and in-sync sets than the metadata shows. */
    void markMetadataLost() {
        metadataLost = true;
        endWait();
    }

    boolean isMetadataLost() {
        return metadataLost;
    }

    /** Notes that an operator has declared the node of an assigned copy lost. */
    void markCopyUncompared() {
        copyUncompared = metadataLost;
    }

    /** Returns whether, since the loss of metadata, a copy was unassigned that may have been the most advanced. */
    boolean hasUncomparedCopy() {
        return copyUncompared;
    }

    void clearMetadataLost() {
        metadataLost = false;
        copyUncompared = false;
    }

    void addReport(CopyReport report) {
        reportsByNode.merge(
                report.nodeName(),
                report,
                BinaryOperator.maxBy(
                        Comparator.comparingLong(CopyReport::incarnation).thenComparingLong(CopyReport::reportNumber)));
    }

    /** Returns the report from the present incarnation of {@code node}. */
    @Nullable
    CopyReport findReport(NodeMetadata node) {
        CopyReport report = reportsByNode.get(node.name());
        return report != null && report.incarnation() == node.incarnation() ? report : null;
    }

    /** Clears what each evaluation of the shard computes again, and the reports that a new copy on the same node must not inherit. */
    void beginEvaluation(ShardMetadata shard) {
        reportsByNode.keySet().removeIf(nodeName -> shard.findAssignedCopy(nodeName) == null);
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
        pending.copyUncompared = reader.readBoolean();
        reader.readList(CopyReport::readFrom).forEach(pending::addReport);
        return pending;
    }

    void writeTo(WireWriter writer) {
        writer.writeLong(waitStartMillis)
                .writeLong(deadlineMillis)
                .writeBoolean(waitingForNode)
                .writeBoolean(metadataLost)
                .writeBoolean(copyUncompared);
        writer.writeCollection(reportsByNode.values(), CopyReport::writeTo);
    }
}
