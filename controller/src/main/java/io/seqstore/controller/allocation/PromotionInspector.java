package io.seqstore.controller.allocation;

import io.seqstore.common.RangeSet;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.PromotionConditions;
import io.seqstore.replication.port.CopyStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides a forced promotion from the statuses of the running copies, which the controllers do not have. Pure. */
public final class PromotionInspector {
    private final ClusterMetadata metadata;
    private final ShardMetadata shard;
    private final Map<String, CopyStatus> statusesByNode;

    /** {@code statusesByNode} must have been read after {@code metadata}. */
    public PromotionInspector(ClusterMetadata metadata, ShardMetadata shard, Map<String, CopyStatus> statusesByNode) {
        this.metadata = metadata;
        this.shard = shard;
        this.statusesByNode = statusesByNode;
    }

    /** Returns the operations above the copy's global checkpoint that a forced promotion keeps, because no rollback of them is recorded. */
    public static RangeSet findKeptUnstableSlots(ShardMetadata shard, CopyStatus status) {
        RangeSet keptSlots = RangeSet.copyOf(status.heldSlots());
        if (shard.historySummary().historyId() == status.historyId()) {
            shard.historySummary().voidedSlots().forEachRange(keptSlots::removeRange);
        }
        return keptSlots;
    }

    /** Returns whether a status that {@link #createCommand} needs is missing, as while a node that has just joined opens its copy. */
    public boolean awaitsStatus(String nodeName, boolean empty, List<String> lostNodes) {
        return (!empty && !statusesByNode.containsKey(nodeName))
                || shard.assignedCopies().stream()
                        .anyMatch(copy -> isUnanswered(copy) && !lostNodes.contains(copy.nodeName()));
    }

    /**
     * Returns whether the node can read its copy, and that holds an operation or is a usable candidate. Any other empty copy may have
     * replaced lost files, which it does not report while an absent primary keeps its role.
     */
    public boolean hasReadableCopy(String nodeName) {
        CopyStatus status = statusesByNode.get(nodeName);
        AssignedCopy copy = shard.findAssignedCopy(nodeName);
        return status != null
                && status.failure() == null
                && copy != null
                && copy.copyId() == status.copyId()
                && (status.maxSeqNo() >= 0 || metadata.isCopyPromotable(shard, copy));
    }

    /**
     * Throws status 400 unless the node has a readable copy exactly if {@code empty} is false, and {@code lostNodes} names every other
     * node whose copy may hold more.
     */
    public Command.PromoteStaleCopy createCommand(String nodeName, boolean empty, List<String> lostNodes) {
        CopyStatus target = statusesByNode.get(nodeName);
        if (target != null && target.recoverable()) {
            throw StoreException.ofIllegalArgument("the copy of " + metadata.describeShard(shard.shardId())
                    + " on node [" + nodeName + "] has failed (" + target.failure()
                    + "), but may be intact; restart that node, or choose another");
        } else if (hasReadableCopy(nodeName) == empty) {
            throw StoreException.ofIllegalArgument("node [" + nodeName + "] has " + (empty ? "a" : "no")
                    + " readable copy of " + metadata.describeShard(shard.shardId())
                    + (target == null || target.failure() == null ? "" : " (" + target.failure() + ")")
                    + (empty
                            ? "; promote it with [allocate_stale_primary]"
                            : "; choose another node, or discard all of the shard's documents with"
                                    + " [allocate_empty_primary] or promote-stale --empty"));
        }
        List<String> advancedNodes = shard.assignedCopies().stream()
                .filter(copy -> !copy.nodeName().equals(nodeName) && !lostNodes.contains(copy.nodeName()))
                .filter(copy -> mayHoldMore(copy, nodeName, empty ? null : target))
                .map(AssignedCopy::nodeName)
                .toList();
        if (!advancedNodes.isEmpty()) {
            throw StoreException.ofIllegalArgument(
                    "the promotion would overwrite the copies of "
                            + metadata.describeShard(shard.shardId()) + " on the running nodes " + advancedNodes
                            + ", which may hold operations that node [" + nodeName
                            + "] lacks; promote one of them, or, to discard those operations, name them in [lost_nodes] or with promote-stale --lost-node");
        }
        if (empty && target != null && target.failure() != null) {
            requireDiscardableCopy(nodeName, target);
        }
        AssignedCopy targetCopy = shard.findAssignedCopy(nodeName);
        var conditions = new PromotionConditions(
                empty,
                metadata.getNode(nodeName).incarnation(),
                target == null ? 0 : target.copyId(),
                targetCopy != null && targetCopy.failed(),
                lostNodes);
        return new Command.PromoteStaleCopy(shard.shardId(), shard.historyId(), nodeName, conditions);
    }

    /**
     * A leader of a release before 0.5.0 assigns no new {@code copyId}, and without one an upgraded node gives up corrupt files only if
     * they are marked failed. Any running controller can lead at the commit.
     */
    private void requireDiscardableCopy(String nodeName, CopyStatus target) {
        AssignedCopy copy = shard.findAssignedCopy(nodeName);
        if (copy == null || copy.copyId() != target.copyId() || copy.failed() || !isUpgraded(nodeName)) {
            return;
        }
        List<String> earlierControllers = metadata.getNodes().stream()
                .filter(node -> node.descriptor().hasControllerRole() && node.isReachable() && !isUpgraded(node.name()))
                .map(NodeMetadata::name)
                .toList();
        if (!earlierControllers.isEmpty()) {
            throw StoreException.ofIllegalArgument(
                    "a controller of a release before 0.5.0 cannot discard the corrupt copy of "
                            + metadata.describeShard(shard.shardId()) + " on node [" + nodeName
                            + "]; choose another node, or first upgrade the controllers " + earlierControllers);
        }
    }

    private boolean isUpgraded(String nodeName) {
        return FeatureLevels.isSupportedByNode(metadata, nodeName, Release.FEATURE_LEVEL_0_5_0);
    }

    /** {@code target} is null for an empty start. The controllers protect the usable candidates and the absent copies. */
    private boolean mayHoldMore(AssignedCopy copy, String targetNode, @Nullable CopyStatus target) {
        CopyStatus other = statusesByNode.get(copy.nodeName());
        boolean conflicting = shard.conflictNode() != null;
        // In a history conflict each side holds what the other lacks, and the operator chooses.
        if (conflicting ? target != null : metadata.isCopyPromotable(shard, copy)) {
            return false;
        } else if (other == null) {
            return isUnanswered(copy);
        } else if ((other.failure() != null && !other.recoverable()) || other.maxSeqNo() < 0) {
            return false;
        } else if (target == null) {
            return true;
        } else if (other.historyId() != target.historyId()) {
            return other.historyId() > target.historyId();
        } else if (new PromotionAdvisor(metadata, shard).isCompleteCopy(targetNode)) {
            // Only an old image of a complete copy ends below a stable slot.
            return other.globalCheckpoint() > target.maxSeqNo();
        }
        RangeSet missingSlots = findKeptUnstableSlots(shard, other);
        missingSlots.addRange(0, other.globalCheckpoint());
        missingSlots.removeRange(0, target.globalCheckpoint());
        target.heldSlots().forEachRange(missingSlots::removeRange);
        return !missingSlots.isEmpty();
    }

    /** A running node creates the files of a copy that is no candidate, so it has a status unless that failed. */
    private boolean isUnanswered(AssignedCopy copy) {
        return !statusesByNode.containsKey(copy.nodeName())
                && metadata.getNode(copy.nodeName()).isReachable()
                && shard.findCandidate(copy.nodeName()) == null
                && !copy.failed();
    }
}
