package io.seqstore.migration.v1;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Applies the commands that concern one shard, and evaluates the shards that a log entry affected. */
final class ShardController {
    private final MetadataEditor editor;
    private final PrimarySelector primarySelector;
    final CopyPlanner copyPlanner;
    final Map<ShardId, PendingShard> pendingShards = new TreeMap<>();
    private final Set<ShardId> reportedShards = new TreeSet<>();

    ShardController(MetadataEditor editor) {
        this.editor = editor;
        primarySelector = new PrimarySelector(editor);
        copyPlanner = new CopyPlanner(editor);
    }

    void changeInSyncSet(InSyncRequest request) {
        ShardMetadata shard = editor.getMetadata().findShard(request.shardId());
        if (shard == null
                || shard.primaryNode() == null
                || shard.primaryTerm() != request.primaryTerm()
                || shard.inSyncVersion() != request.inSyncVersion()) {
            return;
        }
        ShardMetadata updated = shard.withInSyncCopies(request.inSyncCopies().stream()
                .filter(copy -> shard.findAssignedCopy(copy.nodeName()) != null)
                .toList());
        String successor = request.successorNode() == null
                ? null
                : primarySelector.selectSuccessor(updated, request.successorNode());
        if (successor != null) {
            updated = updated.withPrimary(successor);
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
        if (report.usable() && shard.primaryNode() == null) {
            getPendingShard(shard.shardId()).addReport(report);
            reportedShards.add(shard.shardId());
        } else if (!report.usable() && shard.primaryTerm() == 0 && report.term() == 0) {
            // The copy holds nothing, and there is no primary to rebuild it. The planner assigns a new one.
            editor.putShard(CopyPlanner.unassignCopy(shard, copy.nodeName()));
            getPendingShard(shard.shardId()).endWait();
        } else if (!report.usable() && !copy.failed() && shard.findInSyncCopy(copy.nodeName()) != null) {
            editor.putShard(shard.withInSyncCopies(shard.inSyncCopies()).withAssignedCopy(copy.withFailed(true)));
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
        editor.putShard(copyPlanner.assignCopy(
                shard, getLiveDataNode(command.targetNode()).name(), source.copyId()));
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
        if (shard.historyId() == command.historyId() + 1 && command.nodeName().equals(shard.primaryNode())) {
            return;
        }
        requireCondition(
                shard.historyId() == command.historyId(), shard, "no longer has historyId=" + command.historyId());
        for (AssignedCopy copy : shard.assignedCopies()) {
            requireCondition(
                    !(metadata.isCopyPromotable(shard, copy)
                            && metadata.getNode(copy.nodeName()).isReachable()),
                    shard,
                    "has an in-sync copy on the running node [" + copy.nodeName() + "]");
        }
        NodeMetadata node = getLiveDataNode(command.nodeName());
        AssignedCopy copy = shard.findAssignedCopy(node.name());
        ShardMetadata updated = copy == null
                ? copyPlanner.assignCopy(shard, node.name(), 0)
                : shard.withAssignedCopy(AssignedCopy.of(copy.copyId(), node.name()));
        if (getPendingShard(shard.shardId()).clearMetadataLost()) {
            updated = PrimarySelector.skipLostTerms(updated);
        }
        InSyncCopy primary = PrimarySelector.createInSyncCopy(updated, node.name(), node.incarnation());
        editor.putShard(
                updated.withInSyncCopies(List.of(primary)).withNextHistoryId().withPrimary(node.name()));
    }

    /** After a loss of metadata, only the copies' reports show which of them is the most advanced. */
    void revokeAllPrimaries() {
        copyPlanner.skipCopyIds();
        for (ShardMetadata shard : editor.getMetadata().getShards()) {
            getPendingShard(shard.shardId()).markMetadataLost();
            // A running copy reports only once per inSyncVersion, which it may have done for a lost one.
            editor.putShard(shard.withInSyncVersion(shard.inSyncVersion() + Command.AcceptMetadataLoss.SKIPPED_COUNT)
                    .withPrimary(null));
        }
    }

    /** Promotes and allocates for every shard whose inputs changed in this log entry or whose deadline has passed. */
    void evaluateShards(long nowMillis, boolean clockMovedBack) {
        Set<ShardId> shardIds = editor.collectAffectedShards();
        shardIds.addAll(reportedShards);
        reportedShards.clear();
        pendingShards.forEach((shardId, pending) -> {
            if (clockMovedBack || editor.hasEditedNodes() || pending.getDeadlineMillis() <= nowMillis) {
                shardIds.add(shardId);
            }
        });
        for (ShardId shardId : shardIds) {
            ShardMetadata shard = editor.getMetadata().findShard(shardId);
            PendingShard pending = getPendingShard(shardId);
            if (shard != null) {
                pending.beginEvaluation();
                editor.putShard(copyPlanner.updateCopies(
                        primarySelector.updatePrimary(shard, pending, nowMillis), pending, nowMillis));
                // Retiring the primary's copy starts a handoff.
                editor.putShard(
                        primarySelector.updatePrimary(editor.getMetadata().getShard(shardId), pending, nowMillis));
            }
            if (shard == null || pending.isSettled()) {
                pendingShards.remove(shardId);
            }
        }
    }

    void readState(WireReader reader) {
        copyPlanner.readState(reader);
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
            pendingShards.put(reader.readShardId(), PendingShard.readFrom(reader));
        }
    }

    private PendingShard getPendingShard(ShardId shardId) {
        return pendingShards.computeIfAbsent(shardId, ignored -> new PendingShard());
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
