package io.seqstore.controller.state;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.CopyReport;
import io.seqstore.common.metadata.HistorySummary;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.IndexArchive;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.allocation.PlacementRule;
import io.seqstore.controller.allocation.PromotionAdvisor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Applies the commands that concern one shard, and evaluates the shards that a log entry affected. */
final class ShardController {
    private final MetadataEditor editor;
    private final PrimarySelector primarySelector;
    private final CopyPlanner copyPlanner;
    private final StateTable<ShardId, PendingShard> pendingShards;
    private final Set<ShardId> reportedShards = new TreeSet<>();

    ShardController(MetadataEditor editor, PlacementRule placementRule) {
        this.editor = editor;
        primarySelector = new PrimarySelector(editor);
        copyPlanner = new CopyPlanner(editor, placementRule);
        pendingShards =
                editor.createTable("pending_shard", ShardId::parse, PendingShard::readFrom, PendingShard::writeTo);
    }

    void changeInSyncSet(InSyncRequest request) {
        ShardMetadata shard = editor.getMetadata().findShard(request.shardId());
        if (shard == null
                || shard.primaryNode() == null
                || shard.primaryTerm() != request.primaryTerm()
                || shard.inSyncVersion() != request.inSyncVersion()) {
            return;
        }
        if (request.conflictNode() != null) {
            // The primary may have voided acknowledged writes, which a forced promotion of the other copy must keep.
            editor.putShard(shard.withPrimary(null)
                    .withConflictNode(request.conflictNode())
                    .withHistorySummary(HistorySummary.NONE));
            return;
        }
        ShardMetadata updated = shard.withCandidates(
                        filterAssigned(shard, request.inSyncCopies()), filterAssigned(shard, request.eligibleCopies()))
                .withHistorySummary(request.historySummary());
        for (InSyncCopy member : updated.inSyncCopies()) {
            if (shard.findInSyncCopy(member.nodeName()) == null) {
                // An eligible copy that had failed has been rebuilt.
                updated = updated.withAssignedCopy(requireNonNull(shard.findAssignedCopy(member.nodeName()))
                        .withFailed(false));
            }
        }
        for (AssignedCopy copy : updated.assignedCopies()) {
            if (request.interruptedNodes().contains(copy.nodeName())) {
                // The evaluation of the shard sets the present time.
                updated = updated.withAssignedCopy(copy.withSyncState(0, copy.mayHaveMissedWrites()));
            }
        }
        String successor = request.successorNode() == null
                ? null
                : primarySelector.selectSuccessor(updated, request.successorNode());
        if (successor != null) {
            updated = primarySelector.restartRetentionWindows(updated.withPrimary(successor), 0);
            pendingShards.remove(shard.shardId());
        } else if (updated.findPrimary() == null) {
            updated = shard.withInSyncCopies(shard.inSyncCopies());
        }
        editor.putShard(updated);
    }

    void recordCopyReport(CopyReport report) {
        ShardMetadata shard = editor.getMetadata().findShard(report.shardId());
        if (shard == null || shard.inSyncVersion() != report.inSyncVersion()) {
            return;
        }
        AssignedCopy copy = shard.findAssignedCopy(report.nodeName());
        if (copy == null || editor.getMetadata().getNode(copy.nodeName()).incarnation() != report.incarnation()) {
            return;
        }
        if (shard.primaryNode() == null) {
            getPendingShard(shard.shardId()).addReport(report);
            reportedShards.add(shard.shardId());
        }
        if (shard.primaryTerm() == 0 && report.condition() != CopyReport.Condition.LOST) {
            // A copy that its node cannot create stays assigned, so that the next one goes elsewhere.
            CopyReport latest = getPendingShard(shard.shardId())
                    .findReport(editor.getMetadata().getNode(copy.nodeName()));
            editor.putShard(shard.withAssignedCopy(copy.withFailed(latest != null && !latest.usable())));
        } else if (shard.primaryTerm() == 0 && report.term() == 0) {
            // The copy holds nothing, and there is no primary to rebuild it. The planner assigns a new one.
            editor.putShard(CopyPlanner.unassignCopy(shard, copy.nodeName()));
            getPendingShard(shard.shardId()).endWait();
        } else if (!report.usable() && !copy.failed() && shard.findCandidate(copy.nodeName()) != null) {
            editor.putShard(shard.withInSyncCopies(shard.inSyncCopies()).withAssignedCopy(copy.withFailed(true)));
        } else if (shard.primaryNode() != null && report.condition() == CopyReport.Condition.FAILED) {
            editor.putShard(shard.withAssignedCopy(copy.withFailed(true)));
        } else if (shard.primaryTerm() > 0
                && shard.findCandidate(copy.nodeName()) == null
                && report.condition() != CopyReport.Condition.FAILED
                && report.content().maxSeqNo() < 0) {
            // An operator must not take files that were lost after the copy's removal for a complete copy.
            editor.putShard(shard.withAssignedCopy(copy.withMayBeEmpty(true)));
        }
    }

    void markSearchReady(Command.MarkSearchReady command) {
        ShardMetadata shard = editor.getMetadata().findShard(command.shardId());
        AssignedCopy copy = shard == null ? null : shard.findAssignedCopy(command.nodeName());
        if (shard != null && copy != null && shard.isInSync(command.nodeName(), command.incarnation())) {
            editor.putShard(shard.withAssignedCopy(copy.withIndexBehind(false)));
        }
    }

    void moveCopy(Command.MoveCopy command) {
        ShardMetadata shard = editor.getMetadata().getShard(command.shardId());
        AssignedCopy source = getStartedCopy(shard, command.sourceNode());
        AssignedCopy target = shard.findAssignedCopy(command.targetNode());
        if (target != null && target.replacedCopyId() == source.copyId()) {
            return;
        }
        requireCondition(target == null, shard, "already has a copy on node [" + command.targetNode() + "]");
        requireCondition(
                shard.assignedCopies().stream().allMatch(copy -> copy.replacedCopyId() == 0),
                shard,
                "is already relocating");
        ShardMetadata updated = copyPlanner.assignCopy(
                shard, getLiveDataNode(command.targetNode()).name(), source.copyId());
        // The replacement of an extra copy is the first to go too, when an absent one returns.
        editor.putShard(
                updated.withAssignedCopy(updated.assignedCopies().getLast().withExtra(source.extra())));
    }

    void movePrimary(Command.MovePrimary command) {
        ShardMetadata shard = editor.getMetadata().getShard(command.shardId());
        if (!command.targetNode().equals(shard.primaryNode())) {
            editor.putShard(shard.withHandoffNode(
                    getStartedCopy(shard, command.targetNode()).nodeName()));
        }
    }

    void promoteStaleCopy(Command.PromoteStaleCopy command) {
        ClusterMetadata metadata = editor.getMetadata();
        ShardMetadata shard = metadata.getShard(command.shardId());
        requireCondition(IndexArchive.findArchive(metadata, shard.shardId()) == null, shard, "is archived");
        if (shard.historyId() > command.historyId() && command.nodeName().equals(shard.primaryNode())) {
            return;
        }
        requireCondition(
                shard.historyId() == command.historyId(), shard, "no longer has historyId=" + command.historyId());
        PendingShard pending = getPendingShard(shard.shardId());
        PromotionAdvisor advisor = new PromotionAdvisor(metadata, shard, pending.isMetadataLost());
        boolean unproven = advisor.isUnprovenLastCopy(command.nodeName());
        for (AssignedCopy copy : shard.assignedCopies()) {
            requireCondition(
                    shard.conflictNode() != null
                            || unproven
                            || !metadata.isCopyPromotable(shard, copy)
                            || !metadata.getNode(copy.nodeName()).isReachable(),
                    shard,
                    "has an in-sync or eligible copy on the running node [" + copy.nodeName() + "]");
        }
        NodeMetadata node = getLiveDataNode(command.nodeName());
        AssignedCopy copy = shard.findAssignedCopy(node.name());
        PromotionConditions conditions = command.conditions();
        boolean discardsCopy = false;
        if (conditions != null) {
            advisor.requireLostNodes(node.name(), conditions.empty(), conditions.lostNodes());
            boolean inspected = copy != null && copy.copyId() == conditions.copyId();
            requireCondition(
                    node.incarnation() == conditions.incarnation() && (inspected || conditions.empty()),
                    shard,
                    "has changed on node [" + node.name() + "] since its copy was checked; repeat the command");
            // Beside an earlier release, the node would take the promotion of a failed candidate for an empty one.
            requireCondition(
                    conditions.empty()
                            || conditions.markedFailed()
                            || copy == null
                            || !copy.failed()
                            || shard.findCandidate(node.name()) == null,
                    shard,
                    "has failed on node [" + node.name() + "] since its copy was checked");
            discardsCopy = conditions.empty() && inspected;
        }
        // A node gives up its files only for a new copyId, so one that finds them corrupt leaves the shard without a
        // primary.
        ShardMetadata updated = copy == null || discardsCopy
                ? copyPlanner.assignCopy(
                        discardsCopy ? CopyPlanner.unassignCopy(shard, node.name()) : shard, node.name(), 0)
                : shard.withAssignedCopy(AssignedCopy.of(copy.copyId(), node.name()));
        updated = PrimarySelector.startNextHistory(updated, pending);
        pending.clearMetadataLost();
        pending.endWait();
        InSyncCopy primary = PrimarySelector.createInSyncCopy(updated, node.name(), node.incarnation());
        editor.putShard(updated.withCandidates(List.of(primary), List.of())
                .withConflictNode(null)
                .withPrimary(node.name()));
    }

    /** After a loss of metadata, only the copies' reports show which of them is the most advanced. */
    void revokeAllPrimaries() {
        for (ShardMetadata shard : editor.getMetadata().getShards()) {
            if (shard.assignedCopies().isEmpty()) {
                continue;
            }
            getPendingShard(shard.shardId()).markMetadataLost();
            // A running copy reports only once per inSyncVersion, which it may have done for a lost one.
            editor.putShard(shard.withInSyncVersion(shard.inSyncVersion() + Command.AcceptMetadataLoss.SKIPPED_COUNT)
                    .withPrimaryTerm(shard.primaryTerm() + Command.AcceptMetadataLoss.SKIPPED_COUNT)
                    .withHistorySummary(HistorySummary.NONE)
                    .withPrimary(null));
        }
    }

    /**
     * Unassigns the copies of a node that an operator has declared lost, except those that may be the last of their shards.
     * Returns whether none is left.
     */
    boolean unassignLostNode(String nodeName) {
        ClusterMetadata metadata = editor.getMetadata();
        List<ShardMetadata> shards = editor.getPlacement().getShardIds(nodeName).stream()
                .map(metadata::getShard)
                .toList();
        List<ShardMetadata> releasedShards = new ArrayList<>();
        List<ShardMetadata> keptShards = new ArrayList<>();
        shards.forEach(shard -> (canDoWithout(shard, nodeName) ? releasedShards : keptShards).add(shard));
        // A started primary is about to remove the copy, after which the whole node can be removed.
        if (!keptShards.isEmpty()
                && (releasedShards.isEmpty() || shards.stream().allMatch(metadata::hasStartedPrimary))) {
            throw StoreException.ofIllegalArgument("node [" + nodeName + "] may hold the last copy of "
                    + metadata.describeShard(keptShards.getFirst().shardId())
                    + (metadata.hasStartedPrimary(keptShards.getFirst())
                            ? ""
                            : " that is current; see _cluster/allocation/explain, and seqstore promote-stale"));
        }
        for (ShardMetadata shard : releasedShards) {
            getPendingShard(shard.shardId()).markCopyUncompared();
            ShardMetadata unassigned = CopyPlanner.unassignCopy(shard, nodeName);
            editor.putShard(unassigned.withCandidates(
                    filterAssigned(unassigned, shard.inSyncCopies()),
                    filterAssigned(unassigned, shard.eligibleCopies())));
        }
        return keptShards.isEmpty();
    }

    /** Promotes and allocates for every shard whose inputs changed in this log entry or whose deadline has passed. */
    void evaluateShards(long nowMillis, boolean clockMovedBack) {
        Set<ShardId> shardIds = editor.collectAffectedShards();
        shardIds.addAll(reportedShards);
        reportedShards.clear();
        pendingShards.getReadOnlyView().forEach((shardId, pending) -> {
            if (clockMovedBack || editor.hasEditedNodes() || pending.getDeadlineMillis() <= nowMillis) {
                shardIds.add(shardId);
            }
        });
        for (ShardId shardId : shardIds) {
            ShardMetadata shard = editor.getMetadata().findShard(shardId);
            PendingShard pending = getPendingShard(shardId);
            boolean isArchived = IndexArchive.findArchive(editor.getMetadata(), shardId) != null;
            if (shard != null && isArchived) {
                editor.putShard(shard.withoutCopies());
            } else if (shard != null) {
                pending.beginEvaluation(shard);
                editor.putShard(copyPlanner.updateCopies(
                        primarySelector.updatePrimary(shard, pending, nowMillis), pending, nowMillis));
                // Retiring the primary's copy starts a handoff.
                editor.putShard(
                        primarySelector.updatePrimary(editor.getMetadata().getShard(shardId), pending, nowMillis));
            }
            if (shard == null || isArchived || pending.isSettled()) {
                pendingShards.remove(shardId);
            }
        }
    }

    long computeNextDeadlineMillis() {
        return pendingShards.getReadOnlyView().values().stream()
                .mapToLong(PendingShard::getDeadlineMillis)
                .min()
                .orElse(PendingShard.NEVER);
    }

    PendingShard getPendingShard(ShardId shardId) {
        return pendingShards.computeIfAbsent(shardId, ignored -> new PendingShard());
    }

    /**
     * A primary removes an in-sync copy itself. Without a primary, another candidate must be running, and be proven or have a second
     * one to be compared with. It would otherwise pass as a sole candidate.
     */
    private boolean canDoWithout(ShardMetadata shard, String nodeName) {
        ClusterMetadata metadata = editor.getMetadata();
        if (shard.primaryTerm() == 0 || metadata.hasStartedPrimary(shard)) {
            return shard.findInSyncCopy(nodeName) == null;
        }
        List<AssignedCopy> otherCopies = shard.assignedCopies().stream()
                .filter(copy -> !copy.nodeName().equals(nodeName) && metadata.isCopyPromotable(shard, copy))
                .toList();
        boolean needsProof = otherCopies.size() == 1
                && shard.findCandidate(nodeName) != null
                && !getPendingShard(shard.shardId()).isMetadataLost();
        return shard.primaryNode() == null
                && shard.conflictNode() == null
                && otherCopies.stream()
                        .anyMatch(copy -> metadata.getNode(copy.nodeName()).isLive()
                                && (!needsProof || metadata.isCopyProven(shard, copy)));
    }

    private static List<InSyncCopy> filterAssigned(ShardMetadata shard, List<InSyncCopy> copies) {
        return copies.stream()
                .filter(copy -> shard.findAssignedCopy(copy.nodeName()) != null)
                .toList();
    }

    private AssignedCopy getStartedCopy(ShardMetadata shard, String nodeName) {
        AssignedCopy copy = shard.findAssignedCopy(nodeName);
        requireCondition(
                copy != null && !copy.retiring() && editor.getMetadata().isCopyStarted(shard, nodeName),
                shard,
                "has no started copy on node [" + nodeName + "]");
        return requireNonNull(copy);
    }

    private NodeMetadata getLiveDataNode(String nodeName) {
        NodeMetadata node = editor.getMetadata().getNode(nodeName);
        if (!node.isLive() || !node.descriptor().hasDataRole()) {
            throw StoreException.ofIllegalArgument("node [" + nodeName + "] is not a live data node");
        }
        return node;
    }

    private void requireCondition(boolean condition, ShardMetadata shard, String problem) {
        if (!condition) {
            throw StoreException.ofIllegalArgument(editor.getMetadata().describeShard(shard.shardId()) + " " + problem);
        }
    }
}
