package io.seqstore.migration.v1;

import io.seqstore.common.ShardId;
import io.seqstore.common.wire.WireReader;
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
 * @param historyId 1 at creation; incremented by the forced promotion of a stale copy
 * @param assignedCopies a superset of {@code inSyncCopies}
 * @param handoffNode asks the primary to finish its pending writes, then name this node as its successor
 */
public record ShardMetadata(
        ShardId shardId,
        long primaryTerm,
        @Nullable String primaryNode,
        long inSyncVersion,
        long historyId,
        List<InSyncCopy> inSyncCopies,
        List<AssignedCopy> assignedCopies,
        @Nullable String handoffNode) {
    public ShardMetadata {
        inSyncCopies = List.copyOf(inSyncCopies);
        assignedCopies = List.copyOf(assignedCopies);
    }

    public static ShardMetadata createUnassigned(ShardId shardId) {
        return new ShardMetadata(shardId, 0, null, 0, 1, List.of(), List.of(), null);
    }

    public @Nullable InSyncCopy findPrimary() {
        return primaryNode == null ? null : findInSyncCopy(primaryNode);
    }

    public @Nullable InSyncCopy findInSyncCopy(String nodeName) {
        for (InSyncCopy copy : inSyncCopies) {
            if (copy.nodeName().equals(nodeName)) {
                return copy;
            }
        }
        return null;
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

    /** Starts the next term on {@code nodeName}, or leaves the shard without a primary if it is null. */
    public ShardMetadata withPrimary(@Nullable String nodeName) {
        long term = nodeName == null ? primaryTerm : primaryTerm + 1;
        return new ShardMetadata(
                shardId, term, nodeName, inSyncVersion + 1, historyId, inSyncCopies, assignedCopies, null);
    }

    public ShardMetadata withInSyncVersion(long version) {
        return new ShardMetadata(
                shardId, primaryTerm, primaryNode, version, historyId, inSyncCopies, assignedCopies, handoffNode);
    }

    public ShardMetadata withPrimaryTerm(long term) {
        return new ShardMetadata(
                shardId, term, primaryNode, inSyncVersion, historyId, inSyncCopies, assignedCopies, handoffNode);
    }

    /** Increments {@code inSyncVersion}, also if {@code copies} is unchanged. */
    public ShardMetadata withInSyncCopies(List<InSyncCopy> copies) {
        return new ShardMetadata(
                shardId, primaryTerm, primaryNode, inSyncVersion + 1, historyId, copies, assignedCopies, handoffNode);
    }

    public ShardMetadata withAssignedCopies(List<AssignedCopy> copies) {
        return new ShardMetadata(
                shardId, primaryTerm, primaryNode, inSyncVersion, historyId, inSyncCopies, copies, handoffNode);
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
                shardId, primaryTerm, primaryNode, inSyncVersion, historyId, inSyncCopies, assignedCopies, nodeName);
    }

    public ShardMetadata withNextHistoryId() {
        return new ShardMetadata(
                shardId,
                primaryTerm,
                primaryNode,
                inSyncVersion,
                historyId + 1,
                inSyncCopies,
                assignedCopies,
                handoffNode);
    }

    public static ShardMetadata readFrom(WireReader reader) {
        return new ShardMetadata(
                reader.readShardId(),
                reader.readVarLong(),
                reader.readOptionalString(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readList(InSyncCopy::readFrom),
                reader.readList(AssignedCopy::readFrom),
                reader.readOptionalString());
    }
}
