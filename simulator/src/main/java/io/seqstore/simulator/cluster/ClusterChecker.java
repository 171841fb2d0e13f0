package io.seqstore.simulator.cluster;

import static io.seqstore.simulator.check.InvariantViolation.checkRule;
import static java.util.Objects.requireNonNull;

import io.seqstore.common.ShardId;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.port.CopyStatus;
import io.seqstore.replication.port.DocumentVersion;
import io.seqstore.simulator.check.CheckedStore;
import io.seqstore.simulator.check.Coverage;
import io.seqstore.simulator.check.ShardModel;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The invariants that compare several copies with the controller's metadata. */
public final class ClusterChecker {
    private final SimulatedCluster cluster;

    /** Copies whose present files have been in sync. */
    private final Set<CopyKey> intactCopies = new HashSet<>();

    /** The highest incarnation of each node that may have run on a disk that is now gone. */
    private final Map<String, Long> lostIncarnationsByNode = new HashMap<>();

    /** The committed checkpoint when each copy last lost its disk in the present history. */
    private final Map<CopyKey, Long> checkpointsAtDiskLoss = new HashMap<>();

    /** The last incarnation in which each copy reported an injected corruption. */
    private final Map<CopyKey, Long> corruptIncarnations = new HashMap<>();

    /** The highest incarnation of each node whose record in {@code path.runtime} may have been lost. */
    private final Map<String, Long> rebootedIncarnationsByNode = new HashMap<>();

    /** The last incarnation of each node that an operator has declared lost. */
    private final Map<String, Long> declaredLostIncarnationsByNode = new HashMap<>();

    /** Every request of a primary for a change of its in-sync set, committed or not. */
    private final Set<InSyncRequest> inSyncRequests = new HashSet<>();

    private record CopyKey(ShardId shardId, String nodeName) {}

    ClusterChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns whether an in-sync or eligible copy on a running node still has the disk with which it was admitted. */
    public boolean hasSurvivingCopy(ShardMetadata shard) {
        return !isForcedPromotionPending(shard)
                && !(shard.conflictNode() != null
                        && cluster.getModel(shard.shardId()).isAbandoned())
                && streamCandidates(shard)
                        .anyMatch(member -> hasSurvived(member)
                                && !isCorruptInConflict(shard, member)
                                && cluster.getNode(member.nodeName()).findProcess() != null);
    }

    /** Returns whether a candidate's node has kept its disk and its memory since the admission, whatever the controller concludes. */
    public boolean hasDiskEvidence(ShardMetadata shard, AssignedCopy copy) {
        InSyncCopy member = shard.findCandidate(copy.nodeName());
        return member != null
                && !copy.failed()
                && hasSurvived(member)
                && !cluster.getNode(copy.nodeName()).isMediaDamaged()
                && member.incarnation() > rebootedIncarnationsByNode.getOrDefault(copy.nodeName(), 0L);
    }

    /**
     * Returns the node of the only candidate that has survived, if the controllers cannot know that its disk is current. It has rebooted,
     * and either the other candidates are lost, or there are none and a controller never confirmed the start.
     */
    public Optional<String> findUnprovableSurvivor(ShardMetadata shard) {
        List<InSyncCopy> survivors = streamCandidates(shard)
                .filter(member -> hasSurvived(member)
                        && !(cluster.getNode(member.nodeName()).isMediaDamaged()
                                && requireNonNull(shard.findAssignedCopy(member.nodeName()))
                                        .failed()))
                .toList();
        return survivors.stream()
                .filter(member -> survivors.size() == 1
                        && !hasDiskEvidence(shard, requireNonNull(shard.findAssignedCopy(member.nodeName())))
                        && (streamCandidates(shard).count() > 1
                                || cluster.getController()
                                        .getMetadata()
                                        .getNode(member.nodeName())
                                        .diskConfirmation()
                                        .isRefusedFor(member)))
                .map(InSyncCopy::nodeName)
                .findAny();
    }

    /** Returns whether a shard has all its copies in sync, with every checkpoint at the primary's highest slot. */
    public boolean hasConverged(ShardMetadata shard) {
        int copyCount = cluster.getSpec().replicaCount() + 1;
        if (shard.primaryNode() == null
                || shard.handoffNode() != null
                || !shard.eligibleCopies().isEmpty()
                || shard.inSyncCopies().size() != copyCount
                || shard.assignedCopies().size() != copyCount) {
            return false;
        }
        CopyStatus primary = cluster.findStatus(shard.primaryNode(), shard.shardId());
        for (InSyncCopy member : shard.inSyncCopies()) {
            CopyStatus status = cluster.findStatus(member.nodeName(), shard.shardId());
            if (primary == null
                    || status == null
                    || !status.inSync()
                    || status.term() != shard.primaryTerm()
                    || status.globalCheckpoint() != primary.maxSeqNo()
                    || !cluster.getController()
                            .getMetadata()
                            .getNode(member.nodeName())
                            .isLive()) {
                return false;
            }
        }
        return true;
    }

    /** Checks the whole history and every document of each copy of a converged shard. */
    public void checkCopiesAgree(ShardMetadata shard) {
        ShardModel model = cluster.getModel(shard.shardId());
        checkRule(
                model.isAbandoned() || model.getHighestAcknowledgedSeqNo() <= model.getCommittedCheckpoint(),
                "P6: an acknowledged write never became stable",
                shard);
        model.checkPreservedWrites();
        List<CheckedStore> stores = List.copyOf(findRunningInSyncCopies(shard).values());
        stores.forEach(CheckedStore::checkStableHistory);
        Set<String> ids = new LinkedHashSet<>(model.getCommittedIds());
        if (model.isAbandoned()) {
            // An abandoned model lacks the ids of later writes.
            stores.forEach(store -> ids.addAll(store.listStableIds()));
        }
        for (String id : ids) {
            List<Optional<DocumentVersion>> versions = stores.stream()
                    .map(store -> Optional.ofNullable(store.findVersion(id)).filter(version -> !version.deleted()))
                    .distinct()
                    .toList();
            checkRule(versions.size() == 1, "P2: copies have different versions of a document", id, versions);
        }
    }

    /** Checks that the node's copy, if it is open, has fsynced every acknowledged write. */
    public void checkHoldsAcknowledged(ShardId shardId, String nodeName) {
        NodeProcess process = cluster.getNode(nodeName).findProcess();
        CheckedStore store = process == null ? null : process.findStore(shardId);
        if (process != null && store != null) {
            store.checkHoldsAcknowledged(process.getDurablePosition());
        }
    }

    void checkInSyncCopies(ShardMetadata shard) {
        findRunningInSyncCopies(shard)
                .forEach((process, store) -> store.checkHoldsAcknowledged(process.getDurablePosition()));
    }

    /** An old image can hold every operation and be put in sync by a promotion, with a checkpoint below compacted history. */
    void checkFileCopy(ShardId shardId, String nodeName, long globalCheckpoint) {
        cluster.getCoverage().countState(Coverage.State.FILE_COPY);
        boolean justified =
                cluster.getSpec().retentionMillis() <= cluster.getScheduler().getNowMillis()
                        || !cluster.hasIndex()
                        || isForcedPromotionPending(cluster.getShard(shardId))
                        || globalCheckpoint < checkpointsAtDiskLoss.getOrDefault(new CopyKey(shardId, nodeName), -1L)
                        || !intactCopies.contains(new CopyKey(shardId, nodeName));
        checkRule(justified, "P5: a copy took a file copy within the retention window", shardId, nodeName);
    }

    void recordDiskLoss(String nodeName) {
        for (ShardMetadata shard : cluster.getController().getMetadata().getShards()) {
            checkpointsAtDiskLoss.put(
                    new CopyKey(shard.shardId(), nodeName),
                    cluster.getModel(shard.shardId()).getCommittedCheckpoint());
        }
        intactCopies.removeIf(key -> key.nodeName().equals(nodeName));
        lostIncarnationsByNode.put(nodeName, cluster.getController().getIncarnation(nodeName));
    }

    void recordReboot(String nodeName) {
        rebootedIncarnationsByNode.put(nodeName, cluster.getController().getIncarnation(nodeName));
    }

    void recordRemovalRequest(String nodeName) {
        declaredLostIncarnationsByNode.put(nodeName, cluster.getController().getIncarnation(nodeName));
    }

    void recordCorruptionReport(ShardId shardId, String nodeName, long incarnation) {
        corruptIncarnations.put(new CopyKey(shardId, nodeName), incarnation);
    }

    void recordInSyncRequest(InSyncRequest request) {
        inSyncRequests.add(request);
    }

    void recordFilesDeleted(ShardId shardId, String nodeName) {
        ShardMetadata shard = cluster.getController().getMetadata().findShard(shardId);
        boolean wasIntact = intactCopies.remove(new CopyKey(shardId, nodeName));
        InSyncCopy member = shard == null ? null : shard.findCandidate(nodeName);
        SimulatedNode node = cluster.getNode(nodeName);
        // The admission of an earlier incarnation can commit while files that failed recovery are being replaced.
        boolean failedRecovery = member != null
                && node.isMediaDamaged()
                && member.incarnation() < node.getProcess().getIncarnation();
        checkRule(
                !wasIntact || member == null || failedRecovery || isForcedPromotionPending(requireNonNull(shard)),
                "P1: the files of an in-sync or eligible copy were deleted",
                nodeName,
                shard);
    }

    void onShardChanged(ShardMetadata previous, ShardMetadata shard) {
        if (shard.primaryTerm() == previous.primaryTerm()) {
            carryDiskLosses(previous.inSyncCopies(), shard.inSyncCopies());
            carryDiskLosses(previous.eligibleCopies(), shard.eligibleCopies());
        }
        if (shard.historyId() != previous.historyId()) {
            cluster.getCoverage().countState(Coverage.State.FORCED_PROMOTION);
            ShardModel previousModel = cluster.getModel(shard.shardId(), previous.historyId());
            if (!previousModel.isAbandoned() && isIntactCandidate(previous, shard.primaryNode())) {
                cluster.getModel(shard.shardId(), shard.historyId()).preserveHistory(previousModel);
            }
            previousModel.abandonHistory();
            intactCopies.removeIf(key -> key.shardId().equals(shard.shardId()));
            checkpointsAtDiskLoss.keySet().removeIf(key -> key.shardId().equals(shard.shardId()));
        } else if (shard.primaryNode() != null && shard.primaryTerm() > previous.primaryTerm()) {
            checkRule(
                    previous.primaryNode() == null
                            || shard.findCandidate(previous.primaryNode()) != null
                            || isRemovedByOperator(shard, requireNonNull(previous.findPrimary())),
                    "P1: a primary stopped being a candidate before its successor had acted",
                    previous,
                    shard);
            requireIntactCandidate(previous, shard);
        }
        countStateIf(shard.primaryNode() == null && shard.handoffNode() != null, Coverage.State.MERGE_BEFORE_PROMOTION);
        countStateIf(
                !previous.eligibleCopies().isEmpty()
                        && shard.eligibleCopies().isEmpty()
                        && shard.inSyncCopies().equals(previous.inSyncCopies()),
                Coverage.State.ELIGIBLE_COPY_RELEASED);
        checkInSyncCopies(shard);
        for (InSyncCopy member : shard.inSyncCopies()) {
            // A delayed admission can name an incarnation whose files have been replaced since.
            if (hasSurvived(member)
                    && member.incarnation() == cluster.getController().getIncarnation(member.nodeName())) {
                intactCopies.add(new CopyKey(shard.shardId(), member.nodeName()));
            }
            countStateIf(
                    previous.primaryTerm() > 0 && previous.findInSyncCopy(member.nodeName()) == null,
                    Coverage.State.ADMISSION);
        }
        previous.inSyncCopies()
                .forEach(member ->
                        countStateIf(shard.findInSyncCopy(member.nodeName()) == null, Coverage.State.REMOVAL));
        if (previous.primaryTerm() > 0 && shard.primaryTerm() > previous.primaryTerm()) {
            countPromotion(previous, shard);
        }
    }

    private boolean isIntactCandidate(ShardMetadata shard, @Nullable String nodeName) {
        return streamCandidates(shard)
                .anyMatch(member -> member.nodeName().equals(nodeName)
                        && hasSurvived(member)
                        && member.incarnation()
                                > corruptIncarnations.getOrDefault(new CopyKey(shard.shardId(), member.nodeName()), 0L)
                        && !cluster.getNode(member.nodeName()).isMediaDamaged());
    }

    /** One log entry can hold a primary's resignation, its absence and the removal of its node. */
    private boolean isRemovedByOperator(ShardMetadata shard, InSyncCopy member) {
        String nodeName = member.nodeName();
        NodeMetadata node = cluster.getController().getMetadata().findNode(nodeName);
        return member.incarnation() <= declaredLostIncarnationsByNode.getOrDefault(nodeName, 0L)
                && shard.findAssignedCopy(nodeName) == null
                && (node == null || !node.isReachable());
    }

    /**
     * Ends the checks of the history if a restored disk is promoted although no intact candidate was left. That is excused only for a sole
     * candidate, or for an image that was compared with another undetected image.
     */
    private void requireIntactCandidate(ShardMetadata previous, ShardMetadata shard) {
        ClusterMetadata metadata = cluster.getController().getMetadata();
        List<InSyncCopy> usableCandidates = streamCandidates(previous)
                .filter(member -> {
                    AssignedCopy copy = shard.findAssignedCopy(member.nodeName());
                    // The controller's distrust of an intact disk excuses no loss.
                    boolean intact = hasSurvived(member)
                            && !cluster.getNode(member.nodeName()).isMediaDamaged();
                    return copy != null && !copy.failed() && (intact || metadata.isDiskTrusted(previous, copy));
                })
                .toList();
        boolean anyRestored = !usableCandidates.stream().allMatch(this::hasSurvived);
        boolean proven = metadata.isCopyProven(
                previous, requireNonNull(shard.findAssignedCopy(requireNonNull(shard.primaryNode()))));
        // One log entry can hold the previous primary's admission of a copy, and that copy's promotion.
        InSyncCopy promoted = requireNonNull(shard.findPrimary());
        boolean admitted =
                previous.primaryNode() != null && (hasSurvived(promoted) || isDelayedAdmission(previous, promoted));
        if (anyRestored
                && !proven
                && !admitted
                && usableCandidates.stream().noneMatch(this::hasSurvived)
                && !cluster.getModel(shard.shardId()).isAbandoned()) {
            long comparedCount = previous.assignedCopies().stream()
                    .filter(copy ->
                            shard.findAssignedCopy(copy.nodeName()) != null && metadata.isDiskTrusted(previous, copy))
                    .count();
            checkRule(
                    comparedCount > 1 || streamCandidates(previous).count() == 1,
                    "P1: an old image was promoted without a comparison",
                    previous,
                    shard);
            cluster.getModel(shard.shardId()).abandonHistory();
            cluster.getCoverage().countState(Coverage.State.EVERY_CANDIDATE_LOST);
        }
        countStateIf(anyRestored && previous.primaryNode() == null, Coverage.State.UNDETECTED_IMAGE_COMPARED);
        countStateIf(
                previous.findEligibleCopy(requireNonNull(shard.primaryNode())) != null,
                Coverage.State.ELIGIBLE_COPY_PROMOTED);
    }

    /** Returns whether the primary of {@code previous} asked to admit {@code member}, whose process has ended since and so cannot serve an image. */
    private boolean isDelayedAdmission(ShardMetadata previous, InSyncCopy member) {
        NodeProcess process = cluster.getNode(member.nodeName()).findProcess();
        return (process == null || process.getIncarnation() != member.incarnation())
                && !previous.inSyncCopies().contains(member)
                && inSyncRequests.stream()
                        .anyMatch(request -> request.shardId().equals(previous.shardId())
                                && request.primaryTerm() == previous.primaryTerm()
                                && request.inSyncVersion() >= previous.inSyncVersion()
                                && request.inSyncCopies().contains(member));
    }

    private void countPromotion(ShardMetadata previous, ShardMetadata shard) {
        long committedCheckpoint = cluster.getModel(shard.shardId()).getCommittedCheckpoint();
        Collection<CheckedStore> stores = findRunningInSyncCopies(shard).values();
        List<Set<Long>> tails = stores.stream()
                .map(store -> store.getTailSeqNosAbove(committedCheckpoint))
                .toList();
        cluster.getCoverage().countState(Coverage.State.PROMOTION);
        countStateIf(
                tails.stream()
                        .anyMatch(left ->
                                tails.stream().anyMatch(right -> !left.containsAll(right) && !right.containsAll(left))),
                Coverage.State.DIFFERENT_HOLES_AT_PROMOTION);
        countStateIf(
                stores.stream().anyMatch(store -> store.hasVoidAbove(committedCheckpoint)),
                Coverage.State.FAILOVER_DURING_RECONCILIATION);
        countStateIf(
                shard.findPrimary() != null && !previous.inSyncCopies().contains(shard.findPrimary()),
                Coverage.State.RESTARTED_COPY_PROMOTED);
    }

    private void countStateIf(boolean condition, Coverage.State state) {
        if (condition) {
            cluster.getCoverage().countState(state);
        }
    }

    /** If the promoted node crashes in this state, the operator has to repeat the command. */
    private boolean isForcedPromotionPending(ShardMetadata shard) {
        return shard.historyId() > 1 && !cluster.getModel(shard.shardId()).hasStarted();
    }

    private static Stream<InSyncCopy> streamCandidates(ShardMetadata shard) {
        return Stream.concat(shard.inSyncCopies().stream(), shard.eligibleCopies().stream());
    }

    /** A restart undoes an injected corruption, but not the history conflict that the copy's absence caused. */
    private boolean isCorruptInConflict(ShardMetadata shard, InSyncCopy member) {
        return shard.conflictNode() != null
                && corruptIncarnations.getOrDefault(new CopyKey(shard.shardId(), member.nodeName()), -1L)
                        >= member.incarnation();
    }

    /** The candidates of a former disk get a new incarnation when it returns. Here only an image of it can return. */
    private void carryDiskLosses(List<InSyncCopy> previousMembers, List<InSyncCopy> members) {
        for (InSyncCopy member : members) {
            if (previousMembers.stream()
                    .anyMatch(previous -> previous.copyId() == member.copyId() && !hasSurvived(previous))) {
                lostIncarnationsByNode.merge(member.nodeName(), member.incarnation(), Math::max);
            }
        }
    }

    private boolean hasSurvived(InSyncCopy member) {
        return member.incarnation() > lostIncarnationsByNode.getOrDefault(member.nodeName(), 0L);
    }

    private Map<NodeProcess, CheckedStore> findRunningInSyncCopies(ShardMetadata shard) {
        Map<NodeProcess, CheckedStore> stores = new LinkedHashMap<>();
        for (InSyncCopy member : shard.inSyncCopies()) {
            NodeProcess process = cluster.getNode(member.nodeName()).findProcess();
            CheckedStore store = process == null || process.getIncarnation() != member.incarnation()
                    ? null
                    : process.findStore(shard.shardId());
            if (store != null) {
                stores.put(process, store);
            }
        }
        return stores;
    }
}
