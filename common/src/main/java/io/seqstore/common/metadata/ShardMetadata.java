package io.seqstore.common.metadata;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The controller's state of one shard.
 *
 * <p>A new shard has {@code primaryTerm} 0, no primary and no in-sync copy. Its assigned nodes create empty copies
 * durably and send a {@link CopyReport}; the controller then starts term 1 with those copies in sync. An in-sync copy
 * that is missing from a disk has therefore always been lost.
 *
 * @param primaryNode null while the controller waits for copy reports. A node is the primary only in the incarnation
 *     that its in-sync entry names; promoting a restarted copy updates that entry.
 * @param inSyncVersion incremented by every change of term, primary or in-sync set, by every committed {@link
 *     InSyncRequest}, and when a copy is marked failed or is unassigned
 * @param historyId 1 at creation; raised by the forced promotion of a stale copy
 * @param eligibleCopies copies that left the in-sync set and still hold every acknowledged write. While there is one,
 *     the primary stamps and acknowledges nothing, and its global checkpoint does not advance.
 * @param assignedCopies a superset of {@code inSyncCopies} and {@code eligibleCopies}
 * @param handoffNode asks the primary to finish its pending writes, then name this node as its successor. Without a
 *     primary, it asks this node to fetch the operations that only other candidates hold.
 * @param conflictNode a node whose stable history contradicts that of the candidates. The shard then has no primary until an
 *     operator forces a promotion.
 */
public record ShardMetadata(
        ShardId shardId,
        long primaryTerm,
        @Nullable String primaryNode,
        long inSyncVersion,
        long historyId,
        List<InSyncCopy> inSyncCopies,
        List<InSyncCopy> eligibleCopies,
        List<AssignedCopy> assignedCopies,
        @Nullable String handoffNode,
        @Nullable String conflictNode,
        HistorySummary historySummary) {
    public ShardMetadata {
        inSyncCopies = List.copyOf(inSyncCopies);
        eligibleCopies = List.copyOf(eligibleCopies);
        assignedCopies = List.copyOf(assignedCopies);
        // Without eligible copies, the primary can acknowledge further writes.
        historySummary = eligibleCopies.isEmpty() ? historySummary.withoutFrozenCheckpoint() : historySummary;
    }

    public static ShardMetadata createUnassigned(ShardId shardId) {
        return new ShardMetadata(
                shardId, 0, null, 0, 1, List.of(), List.of(), List.of(), null, null, HistorySummary.NONE);
    }

    public @Nullable InSyncCopy findPrimary() {
        return primaryNode == null ? null : findInSyncCopy(primaryNode);
    }

    public @Nullable InSyncCopy findInSyncCopy(String nodeName) {
        return findCopy(inSyncCopies, nodeName);
    }

    public @Nullable InSyncCopy findEligibleCopy(String nodeName) {
        return findCopy(eligibleCopies, nodeName);
    }

    /** Returns the node's in-sync or eligible copy. Such a copy keeps its assignment and its files. */
    public @Nullable InSyncCopy findCandidate(String nodeName) {
        InSyncCopy member = findInSyncCopy(nodeName);
        return member != null ? member : findEligibleCopy(nodeName);
    }

    /** Returns whether the in-sync and eligible sets let a primary stamp and acknowledge writes. */
    public boolean permitsWrites(int minInSyncCopies) {
        return inSyncCopies.size() >= minInSyncCopies && eligibleCopies.isEmpty();
    }

    public @Nullable AssignedCopy findAssignedCopy(String nodeName) {
        for (AssignedCopy copy : assignedCopies) {
            if (copy.nodeName().equals(nodeName)) {
                return copy;
            }
        }
        return null;
    }

    public boolean isInSync(String nodeName, long incarnation) {
        InSyncCopy copy = findInSyncCopy(nodeName);
        return copy != null && copy.incarnation() == incarnation;
    }

    public boolean isPrimary(String nodeName, long incarnation) {
        return nodeName.equals(primaryNode) && isInSync(nodeName, incarnation);
    }

    /** Returns whether the node is to fetch the operations that only other candidates hold, and then be promoted. */
    public boolean isMergeTarget(String nodeName) {
        return primaryNode == null && nodeName.equals(handoffNode);
    }

    /** Starts the next term on {@code nodeName}, or leaves the shard without a primary if it is null. */
    public ShardMetadata withPrimary(@Nullable String nodeName) {
        long term = nodeName == null ? primaryTerm : primaryTerm + 1;
        return new ShardMetadata(
                shardId,
                term,
                nodeName,
                inSyncVersion + 1,
                historyId,
                inSyncCopies,
                eligibleCopies,
                assignedCopies,
                null,
                conflictNode,
                historySummary);
    }

    /** Returns the state of an archived shard. Its term is never 0, which would mark a shard that has no data yet. */
    public ShardMetadata withoutCopies() {
        return new ShardMetadata(
                shardId,
                Math.max(1, primaryTerm),
                null,
                inSyncVersion + (assignedCopies.isEmpty() ? 0 : 1),
                historyId,
                List.of(),
                List.of(),
                List.of(),
                null,
                null,
                HistorySummary.NONE);
    }

    public ShardMetadata withInSyncVersion(long version) {
        return new ShardMetadata(
                shardId,
                primaryTerm,
                primaryNode,
                version,
                historyId,
                inSyncCopies,
                eligibleCopies,
                assignedCopies,
                handoffNode,
                conflictNode,
                historySummary);
    }

    public ShardMetadata withPrimaryTerm(long term) {
        return new ShardMetadata(
                shardId,
                term,
                primaryNode,
                inSyncVersion,
                historyId,
                inSyncCopies,
                eligibleCopies,
                assignedCopies,
                handoffNode,
                conflictNode,
                historySummary);
    }

    /** Increments {@code inSyncVersion}, also if {@code copies} is unchanged. */
    public ShardMetadata withInSyncCopies(List<InSyncCopy> copies) {
        return new ShardMetadata(
                shardId,
                primaryTerm,
                primaryNode,
                inSyncVersion + 1,
                historyId,
                copies,
                eligibleCopies,
                assignedCopies,
                handoffNode,
                conflictNode,
                historySummary);
    }

    /** Replaces both sets, and increments {@code inSyncVersion}. */
    public ShardMetadata withCandidates(List<InSyncCopy> newInSyncCopies, List<InSyncCopy> newEligibleCopies) {
        return new ShardMetadata(
                shardId,
                primaryTerm,
                primaryNode,
                inSyncVersion + 1,
                historyId,
                newInSyncCopies,
                newEligibleCopies,
                assignedCopies,
                handoffNode,
                conflictNode,
                historySummary);
    }

    public ShardMetadata withConflictNode(@Nullable String nodeName) {
        return new ShardMetadata(
                shardId,
                primaryTerm,
                primaryNode,
                inSyncVersion,
                historyId,
                inSyncCopies,
                eligibleCopies,
                assignedCopies,
                handoffNode,
                nodeName,
                historySummary);
    }

    public ShardMetadata withAssignedCopies(List<AssignedCopy> copies) {
        return new ShardMetadata(
                shardId,
                primaryTerm,
                primaryNode,
                inSyncVersion,
                historyId,
                inSyncCopies,
                eligibleCopies,
                copies,
                handoffNode,
                conflictNode,
                historySummary);
    }

    /** Adds {@code copy}, or replaces the assignment that has its copy id. */
    public ShardMetadata withAssignedCopy(AssignedCopy copy) {
        List<AssignedCopy> copies = new ArrayList<>(assignedCopies);
        copies.replaceAll(existing -> existing.copyId() == copy.copyId() ? copy : existing);
        if (!copies.contains(copy)) {
            copies.add(copy);
        }
        return withAssignedCopies(copies);
    }

    public ShardMetadata withHandoffNode(@Nullable String nodeName) {
        return new ShardMetadata(
                shardId,
                primaryTerm,
                primaryNode,
                inSyncVersion,
                historyId,
                inSyncCopies,
                eligibleCopies,
                assignedCopies,
                nodeName,
                conflictNode,
                historySummary);
    }

    public ShardMetadata withHistoryId(long newHistoryId) {
        return new ShardMetadata(
                shardId,
                primaryTerm,
                primaryNode,
                inSyncVersion,
                newHistoryId,
                inSyncCopies,
                eligibleCopies,
                assignedCopies,
                handoffNode,
                conflictNode,
                historySummary);
    }

    public ShardMetadata withHistorySummary(HistorySummary summary) {
        return new ShardMetadata(
                shardId,
                primaryTerm,
                primaryNode,
                inSyncVersion,
                historyId,
                inSyncCopies,
                eligibleCopies,
                assignedCopies,
                handoffNode,
                conflictNode,
                summary);
    }

    public static ShardMetadata readFrom(WireReader reader) {
        return reader.readRecord(ShardMetadata::readFields);
    }

    private static ShardMetadata readFields(WireReader reader) {
        return new ShardMetadata(
                reader.readShardId(),
                reader.readVarLong(),
                reader.readOptionalString(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readList(InSyncCopy::readFrom),
                reader.readList(InSyncCopy::readFrom),
                reader.readList(AssignedCopy::readFrom),
                reader.readOptionalString(),
                reader.readOptionalString(),
                reader.hasRemaining() ? HistorySummary.readFrom(reader) : HistorySummary.NONE);
    }

    public void writeTo(WireWriter writer) {
        writer.writeRecord(this::writeFields);
    }

    private void writeFields(WireWriter writer) {
        writer.writeShardId(shardId).writeVarLong(primaryTerm).writeOptionalString(primaryNode);
        writer.writeVarLong(inSyncVersion).writeVarLong(historyId);
        writer.writeCollection(inSyncCopies, InSyncCopy::writeTo).writeCollection(eligibleCopies, InSyncCopy::writeTo);
        writer.writeCollection(assignedCopies, AssignedCopy::writeTo).writeOptionalString(handoffNode);
        writer.writeOptionalString(conflictNode);
        if (!historySummary.equals(HistorySummary.NONE)) {
            historySummary.writeTo(writer);
        }
    }

    private static @Nullable InSyncCopy findCopy(List<InSyncCopy> copies, String nodeName) {
        for (InSyncCopy copy : copies) {
            if (copy.nodeName().equals(nodeName)) {
                return copy;
            }
        }
        return null;
    }
}
