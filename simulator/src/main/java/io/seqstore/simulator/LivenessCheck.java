package io.seqstore.simulator;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.controller.allocation.PromotionAdvisor;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.check.ShardModel;
import io.seqstore.simulator.cluster.Reply;
import io.seqstore.simulator.cluster.Scheduler;
import io.seqstore.simulator.cluster.SimulatedClient;
import io.seqstore.simulator.cluster.SimulatedCluster;
import io.seqstore.simulator.cluster.SimulatedNode;
import java.util.List;

/** What a cluster must achieve once the faults have ended. */
final class LivenessCheck {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedClient client;

    LivenessCheck(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.getScheduler();
        client = cluster.getClient();
    }

    void checkRecovery() {
        if (cluster.hasIndex()) {
            if (cluster.getSpec().nodeCount() > cluster.getSpec().minInSyncCopies() && scheduler.drawBoolean(0.2)) {
                checkWritesWithoutNode(scheduler.drawElement(cluster.getNodes()));
            }
            scheduler.scheduleRepeatedly(2_000, () -> {
                cluster.getShardIds().forEach(this::repairShardWithoutPrimary);
                return true;
            });
        }
        cluster.runUntil("all requests are answered", () -> !client.hasPendingRequests());
        if (cluster.hasIndex()) {
            cluster.runUntilConverged();
            cluster.getShardIds().forEach(this::checkRequestsSucceed);
            cluster.runUntil(
                    "every in-sync copy is search-ready",
                    () -> cluster.getShardIds().stream()
                            .map(cluster::getShard)
                            .allMatch(shard -> shard.assignedCopies().stream()
                                    .noneMatch(copy ->
                                            copy.indexBehind() && shard.findInSyncCopy(copy.nodeName()) != null)));
            cluster.runUntil(
                    "all history is released",
                    () -> cluster.getShardIds().stream().allMatch(this::isHistoryReleased));
        }
        for (SimulatedNode node : cluster.getNodes()) {
            cluster.runUntil("unassigned files are deleted", () -> hasAssignedCopy(node) || !node.hasCopyFiles());
        }
        cluster.runUntil("idle shards send nothing", this::isSilentForOneSecond);
    }

    private void checkWritesWithoutNode(SimulatedNode node) {
        node.cutPower();
        ShardId shardId = scheduler.drawElement(cluster.getShardIds());
        cluster.runUntil("a write succeeds without " + node.getName(), () -> {
            if (!cluster.getChecker().hasSurvivingCopy(cluster.getShard(shardId)) || mustWaitFor(node, shardId)) {
                return true;
            }
            repairShardWithoutPrimary(shardId);
            boolean succeeded =
                    awaitReply(client.sendWrite(shardId, client.createRequest(shardId, List.of(WriteItem.GENERATED))))
                                    .getFailure()
                            == null;
            if (succeeded) {
                cluster.getCoverage().countState(Coverage.State.WRITE_WITH_A_NODE_DOWN);
            }
            return succeeded;
        });
        node.startProcess();
    }

    /** Returns whether {@code node} holds a candidate, and no other candidate's disk is proven to be current or should be. */
    private boolean mustWaitFor(SimulatedNode node, ShardId shardId) {
        ShardMetadata shard = cluster.getShard(shardId);
        return shard.findCandidate(node.getName()) != null
                && shard.assignedCopies().stream()
                        .noneMatch(copy -> !copy.nodeName().equals(node.getName())
                                && (cluster.getController().getMetadata().isCopyProven(shard, copy)
                                        || cluster.getChecker().hasDiskEvidence(shard, copy)));
    }

    private void checkRequestsSucceed(ShardId shardId) {
        WriteRequest request = client.createRequest(shardId, List.of(WriteItem.GENERATED));
        StoreException failure = awaitReply(client.sendWrite(shardId, request)).getFailure();
        checkRule(failure == null, "P6: a repaired shard refuses writes", failure);
        // A delayed message from the time of the faults can still remove a copy for a moment.
        cluster.runUntil(
                "every copy answers a get",
                () -> cluster.getShard(shardId).assignedCopies().stream().allMatch(copy -> {
                    Reply<?> reply = client.sendGet(cluster.getNode(copy.nodeName()), shardId, request.getId(0));
                    return scheduler.runUntil(reply::isDone, 1_000) && reply.getFailure() == null;
                }));
    }

    private Reply<?> awaitReply(Reply<?> reply) {
        cluster.runUntil("a write is answered", reply::isDone);
        return reply;
    }

    private boolean isHistoryReleased(ShardId shardId) {
        ShardModel model = cluster.getModel(shardId);
        return cluster.getNodes().stream()
                .map(node -> cluster.findStatus(node.getName(), shardId))
                .allMatch(status -> status == null
                        || status.retentionFloor()
                                == (model.isAbandoned() ? status.globalCheckpoint() : model.getCommittedCheckpoint()));
    }

    private boolean hasAssignedCopy(SimulatedNode node) {
        return cluster.getController().getMetadata().getShards().stream()
                .anyMatch(shard -> shard.findAssignedCopy(node.getName()) != null);
    }

    private boolean isSilentForOneSecond() {
        long messageCount = cluster.getNetwork().getShardMessageCount();
        scheduler.runFor(1_000);
        return cluster.getNetwork().getShardMessageCount() == messageCount;
    }

    /** Acts as the operator: restarts the failed copies, and forces a promotion if every in-sync disk is gone, or all but one that has rebooted. */
    private void repairShardWithoutPrimary(ShardId shardId) {
        ShardMetadata shard = cluster.getShard(shardId);
        if (shard.primaryTerm() == 0 || cluster.getController().getMetadata().hasStartedPrimary(shard)) {
            return;
        }
        for (SimulatedNode node : cluster.getNodes()) {
            CopyStatus status = cluster.findStatus(node.getName(), shardId);
            if (status != null && status.failure() != null) {
                node.killProcess();
                node.startProcess();
            }
        }
        if (!cluster.getChecker().hasSurvivingCopy(shard)) {
            cluster.forcePromotion(shardId, selectPromotionTarget(shard));
        } else {
            cluster.getChecker()
                    .findUnprovableSurvivor(shard)
                    .ifPresent(nodeName -> acceptUnprovenCopy(shard, nodeName));
        }
    }

    /** Returns a random node, unless one runs an unproven last copy: the controller then refuses all others. */
    private String selectPromotionTarget(ShardMetadata shard) {
        String randomNodeName = scheduler.drawElement(cluster.getNodes()).getName();
        PromotionAdvisor advisor = new PromotionAdvisor(cluster.getController().getMetadata(), shard);
        return cluster.getNodes().stream()
                .map(SimulatedNode::getName)
                .filter(advisor::isUnprovenLastCopy)
                .findAny()
                .orElse(randomNodeName);
    }

    /** The new history is compared with no earlier write, so the copy is checked first. */
    private void acceptUnprovenCopy(ShardMetadata shard, String nodeName) {
        cluster.getChecker().checkHoldsAcknowledged(shard.shardId(), nodeName);
        // This operator never starts the shard empty, so a copy that stays unreadable fails the liveness check.
        if (!cluster.inspectCopies(shard.shardId()).hasReadableCopy(nodeName)) {
            return;
        }
        cluster.forcePromotion(shard.shardId(), nodeName)
                .ifPresent(_ -> cluster.getCoverage().countState(Coverage.State.UNPROVEN_COPY_ACCEPTED));
    }
}
