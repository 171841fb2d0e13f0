package io.seqstore.replication.primary;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.common.metadata.InSyncCopy;
import io.seqstore.common.metadata.InSyncRequest;
import io.seqstore.common.metadata.NodeMetadata;
import io.seqstore.common.metadata.NodeState;
import io.seqstore.common.metadata.ShardMetadata;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.health.PeerHealth;
import io.seqstore.replication.health.ProgressMonitor;
import io.seqstore.replication.health.SyncHistory.Comparison;
import io.seqstore.replication.log.CopyLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes the in-sync and eligible sets by compare-and-set, one request at a time: removal, admission, handoff and resignation. */
final class InSyncManager {
    private static final Logger LOG = LoggerFactory.getLogger(InSyncManager.class);
    private static final long NO_HANDOFF = -1;

    private final CopyContext copy;
    private final CopyLog log;
    private final ReplicationGroup group;
    private final TermConfirmation confirmation;
    private final HistorySummarizer summarizer;
    private final ProgressMonitor ownDiskProgress = new ProgressMonitor();
    private long inSyncVersion = -1;
    private boolean requestPending;
    private boolean releasingEligibleCopies;
    private long handoffStartMillis = NO_HANDOFF;
    private long nextResignationMillis;

    InSyncManager(
            CopyContext copy, ReplicationGroup group, TermConfirmation confirmation, HistorySummarizer summarizer) {
        this.copy = copy;
        this.log = copy.getLog();
        this.group = group;
        this.confirmation = confirmation;
        this.summarizer = summarizer;
    }

    void applyMetadata() {
        ShardMetadata shard = copy.getShard();
        boolean versionChanged = shard.inSyncVersion() != inSyncVersion;
        inSyncVersion = shard.inSyncVersion();
        requestPending &= !versionChanged;
        releasingEligibleCopies &= copy.hasEligibleCopies();
        group.applyMetadata(versionChanged);
        if (shard.handoffNode() == null) {
            handoffStartMillis = NO_HANDOFF;
        } else if (handoffStartMillis == NO_HANDOFF) {
            handoffStartMillis = copy.getNowMillis();
        }
    }

    /** Returns whether new writes wait for a handoff. The wait is bounded, since the controller may have no quorum. */
    boolean isPausingWrites() {
        return handoffStartMillis != NO_HANDOFF
                && copy.getNowMillis() - handoffStartMillis < Timeouts.HANDOFF_PAUSE_MILLIS;
    }

    /** Gives up the eligible copies, so that the global checkpoint can advance. */
    void releaseEligibleCopies() {
        releasingEligibleCopies = copy.hasEligibleCopies();
    }

    boolean isIdle() {
        for (Peer peer : group.getPeers()) {
            if (peer.membership == Peer.Membership.ADMITTING) {
                return false;
            }
        }
        return handoffStartMillis == NO_HANDOFF && !ownDiskProgress.isBehind();
    }

    /** Returns whether no handoff is running, and the primary's disk gives no reason for one. */
    boolean isSteady() {
        return handoffStartMillis == NO_HANDOFF && !ownDiskProgress.isOverdue();
    }

    /** Compares the primary's disk with that of its fastest replica; it must also finish the promotion's voids. */
    void sampleOwnDisk(long promotionSeqNo) {
        long expectedCheckpoint = promotionSeqNo;
        Comparison disk = Comparison.NONE;
        for (Peer peer : group.getPeers()) {
            if (peer.getLocalCheckpoint() > expectedCheckpoint) {
                expectedCheckpoint = peer.getLocalCheckpoint();
                disk = copy.getHost()
                        .getSyncHistory()
                        .compareLocalDisk(
                                peer.identity.nodeName(), copy.getHost().getHealthVerdict());
            }
        }
        ownDiskProgress.setDiskComparison(disk);
        long checkpoint =
                log.isReconciled() ? log.getLocalCheckpoint() : Math.min(log.getLocalCheckpoint(), promotionSeqNo - 1);
        ownDiskProgress.addSample(checkpoint, expectedCheckpoint, copy.getNowMillis());
    }

    void flush() {
        group.getPeers().forEach(this::advanceAdmission);
        if (!requestPending && !tryResign()) {
            requestMembershipChanges();
        }
    }

    private void advanceAdmission(Peer peer) {
        PeerSession session = peer.session;
        if (session == null || peer.isInSync() || peer.membership == Peer.Membership.ADMISSION_REQUESTED) {
            return;
        }
        PeerHealth health = session.getHealth();
        boolean unresponsive = health.isDisconnected()
                || (peer.isRequired() && health.isOverdue())
                || health.getSilenceMillis(copy.getNowMillis()) > Timeouts.SESSION_MILLIS;
        boolean stillSlow = copy.permitsWrites()
                && (peer.removedAsSlow
                        ? health.getMillisWithoutLag(copy.getNowMillis()) < Timeouts.READMISSION_MILLIS
                                || RemovalPolicy.hasImpairedLink(copy, peer)
                        : health.shouldDelayAdmission(copy.getNowMillis()) || RemovalPolicy.hasOutlierLink(copy, peer));
        if (!group.mayContinueSession(peer, session)
                || health.getFailure() != null
                || (session.hasReported() && unresponsive)) {
            peer.endSession(copy.getNowMillis());
        } else if (!peer.isRequired() && session.isCaughtUp() && !stillSlow && !session.isAdmissionDeferred()) {
            health.resetCheckpointProgress(copy.getNowMillis());
            peer.membership = Peer.Membership.ADMITTING;
            peer.admissionSeqNo = log.getMaxSeqNo();
            peer.admissionRound = confirmation.getNextRound();
            FaultPoints.hit("catch_up.admission_started");
        }
    }

    private void requestMembershipChanges() {
        Map<Peer, RemovalPolicy.Cause> removals = selectRemovals();
        List<InSyncCopy> admissions = new ArrayList<>();
        for (Peer peer : group.getPeers()) {
            // A request cannot be withdrawn, so without a quorum the copy would stay required even after it failed.
            if (peer.membership == Peer.Membership.ADMITTING
                    && peer.hasReached(peer.admissionSeqNo)
                    && confirmation.pollController(peer.admissionRound)) {
                peer.membership = Peer.Membership.ADMISSION_REQUESTED;
                admissions.add(peer.identity);
            }
        }
        boolean unchanged = removals.isEmpty()
                && admissions.isEmpty()
                && listInterruptedNodes().isEmpty()
                && !summarizer.hasUnrecordedChange();
        if (unchanged && !copy.hasEligibleCopies()) {
            return;
        }
        List<InSyncCopy> eligibleCopies = selectEligibleCopies(removals.keySet());
        if (unchanged && eligibleCopies.equals(copy.getShard().eligibleCopies())) {
            return;
        }
        List<InSyncCopy> members = new ArrayList<>(copy.getShard().inSyncCopies());
        members.addAll(admissions);
        removals.forEach((peer, cause) -> {
            members.remove(peer.identity);
            peer.removedAsSlow = RemovalPolicy.hasImpairedLink(copy, peer)
                    || (peer.session != null && peer.session.getHealth().isOverdue());
            LOG.info(
                    "shard {} removes {} from the in-sync set in term {} ({}): localCheckpoint={}, maxSeqNo={}",
                    copy.getShardId(),
                    peer.identity.nodeName(),
                    log.getTerm(),
                    cause.description(),
                    peer.getLocalCheckpoint(),
                    log.getMaxSeqNo());
        });
        if (!eligibleCopies.equals(copy.getShard().eligibleCopies())) {
            LOG.info(
                    "shard {} has eligibleCopies={} in term {}{}",
                    copy.getShardId(),
                    eligibleCopies.stream().map(InSyncCopy::nodeName).toList(),
                    log.getTerm(),
                    releasingEligibleCopies ? " (a read waits for the global checkpoint)" : "");
        }
        submitRequest(members, eligibleCopies, null);
        if (!admissions.isEmpty()) {
            FaultPoints.hit("catch_up.admission_requested");
        }
    }

    /** Returns the nodes whose catch-up cannot continue. Their new retention windows must survive a failover. */
    private List<String> listInterruptedNodes() {
        List<String> nodeNames = new ArrayList<>();
        for (Peer peer : group.getPeers()) {
            AssignedCopy assigned = peer.session == null && !peer.isRequired()
                    ? copy.getShard().findAssignedCopy(peer.identity.nodeName())
                    : null;
            if (assigned != null
                    && copy.getAbsenceTimer().hasUnpublishedRestart(assigned)
                    && !group.isAdmissible(peer)
                    && copy.getAbsenceTimer().getAbsenceMillis(assigned)
                            < copy.getIndex().settings().getRetentionPeriodMillis()) {
                nodeNames.add(assigned.nodeName());
            }
        }
        return nodeNames;
    }

    /** Returns the eligible set after {@code removedPeers} have left and the requested admissions have joined. */
    private List<InSyncCopy> selectEligibleCopies(Set<Peer> removedPeers) {
        List<InSyncCopy> eligibleCopies = new ArrayList<>(copy.getShard().eligibleCopies());
        int writableCount = 1;
        for (Peer peer : group.getPeers()) {
            boolean admitted = peer.membership == Peer.Membership.ADMISSION_REQUESTED;
            if (removedPeers.contains(peer)) {
                eligibleCopies.add(peer.identity);
            } else if (admitted || (peer.isInSync() && canAcknowledge(peer))) {
                writableCount++;
            }
            if (admitted || peer.needsRebuild) {
                eligibleCopies.removeIf(eligible -> eligible.nodeName().equals(peer.identity.nodeName()));
            }
        }
        return releasingEligibleCopies || writableCount >= copy.getMinInSyncCopies() ? List.of() : eligibleCopies;
    }

    /** A dead copy that is not removed yet blocks every write, so it does not count toward the minimum. */
    private boolean canAcknowledge(Peer peer) {
        PeerSession session = peer.session;
        return session != null
                && (RemovalPolicy.findRemovalCause(copy, group, peer, session.getHealth()) == null
                        || (group.isReconciled(peer) && !session.getHealth().isDisconnected()));
    }

    private Map<Peer, RemovalPolicy.Cause> selectRemovals() {
        Map<Peer, RemovalPolicy.Cause> removals = new LinkedHashMap<>();
        int responsiveCount = 1;
        for (Peer peer : group.getPeers()) {
            if (peer.isInSync() && peer.session != null) {
                RemovalPolicy.Cause cause = RemovalPolicy.findRemovalCause(copy, group, peer, peer.session.getHealth());
                if (cause != null) {
                    removals.put(peer, cause);
                } else if (peer.session.getHealth().isResponsive(copy.getNowMillis())) {
                    responsiveCount++;
                }
            }
        }
        if (responsiveCount < copy.getMinInSyncCopies()) {
            // When the whole cluster stops, every copy should remain able to bring the shard back.
            boolean stopping = isOwnNodeStopping();
            removals.values().removeIf(cause -> stopping || !cause.permanent());
        }
        return removals;
    }

    private boolean tryResign() {
        long nowMillis = copy.getNowMillis();
        if (nowMillis < nextResignationMillis) {
            return false;
        }
        String handoffNode = copy.getShard().handoffNode();
        if (handoffNode != null) {
            boolean drained = log.getGlobalCheckpoint() == log.getMaxSeqNo();
            if (drained || nowMillis - handoffStartMillis >= Timeouts.HANDOFF_DRAIN_MILLIS) {
                resignTo(handoffNode, false, "handoff");
            }
        } else if (copy.getHost().isAtFloodStage(copy.getNodeName())
                && countAdmissibleReplicas() >= copy.getMinInSyncCopies()) {
            resignToFastestReplica(false, "its disk is at the flood stage");
        } else if (ownDiskProgress.isOverdue() || isCutOff()) {
            resignToFastestReplica(
                    true, ownDiskProgress.isOverdue() ? "its disk is slow" : "it is cut off from its replicas");
        } else if (copy.getHost().getHealthVerdict().networkAtFault()) {
            group.getPeers().stream()
                    .filter(peer ->
                            peer.isInSync() && group.isAdmissible(peer) && RemovalPolicy.hasBetterLinks(copy, peer))
                    .findFirst()
                    .ifPresent(successor -> resignTo(successor.identity.nodeName(), false, "its links are impaired"));
        }
        return requestPending;
    }

    private void resignToFastestReplica(boolean leaveSet, String reason) {
        group.getPeers().stream()
                .filter(peer -> peer.isInSync() && group.isAdmissible(peer))
                .max(Comparator.comparingLong(Peer::getLocalCheckpoint))
                .ifPresent(successor -> resignTo(successor.identity.nodeName(), leaveSet, reason));
    }

    /**
     * Returns whether every in-sync replica is silent, and a successor may do better. A single replica that has never answered in
     * this term has usually resigned for the same reason, and would only resign again.
     */
    private boolean isCutOff() {
        int silentCount = 0;
        for (Peer peer : group.getPeers()) {
            if (peer.isInSync()) {
                PeerHealth health = peer.session == null ? null : peer.session.getHealth();
                if (health == null
                        || !health.isStalled(Timeouts.STALL_MILLIS)
                        || health.getSilenceMillis(copy.getNowMillis()) < Timeouts.STALL_MILLIS / 2) {
                    return false;
                }
                silentCount++;
            }
        }
        return silentCount > 1
                || (silentCount == 1
                        && (copy.getHost().getHealthVerdict().isolated()
                                || copy.getHost().isCutOffFromAllCopies()
                                || (copy.getMinInSyncCopies() > 1 && hasAnyReplicaReported())));
    }

    private boolean hasAnyReplicaReported() {
        return group.getPeers().stream()
                .anyMatch(peer -> peer.isInSync() && peer.session != null && peer.session.hasReported());
    }

    /**
     * This copy stays a candidate, because the successor may be dead. With {@code leaveSet}, for a fault that the metadata does
     * not show, it becomes eligible if enough copies remain, so the successor need not wait for it. It also does if it has reached no replica in its term, so that copies without links to each other stop resigning.
     */
    private void resignTo(String successorNode, boolean leaveSet, String reason) {
        List<InSyncCopy> members = new ArrayList<>(copy.getShard().inSyncCopies());
        List<InSyncCopy> eligibleCopies = new ArrayList<>(copy.getShard().eligibleCopies());
        if (leaveSet && (countAdmissibleReplicas() >= copy.getMinInSyncCopies() || !hasAnyReplicaReported())) {
            InSyncCopy ownCopy = requireNonNull(copy.getShard().findPrimary());
            members.remove(ownCopy);
            eligibleCopies.add(ownCopy);
        }
        nextResignationMillis = copy.getNowMillis() + Timeouts.MAX_RESEND_MILLIS;
        LOG.info("shard {} resigns term {} to {} ({})", copy.getShardId(), log.getTerm(), successorNode, reason);
        submitRequest(members, eligibleCopies, successorNode);
    }

    private long countAdmissibleReplicas() {
        return group.getPeers().stream()
                .filter(peer -> peer.isInSync() && group.isAdmissible(peer))
                .count();
    }

    private boolean isOwnNodeStopping() {
        NodeMetadata node = copy.getHost().getMetadata().findNode(copy.getNodeName());
        return node != null && node.state() == NodeState.STOPPING;
    }

    private void submitRequest(
            List<InSyncCopy> members, List<InSyncCopy> eligibleCopies, @Nullable String successorNode) {
        requestPending = true;
        copy.getHost()
                .getPorts()
                .controller()
                .submitInSyncRequest(new InSyncRequest(
                        copy.getShardId(),
                        log.getTerm(),
                        inSyncVersion,
                        members,
                        eligibleCopies,
                        successorNode,
                        null,
                        listInterruptedNodes(),
                        summarizer.computeSummary()));
    }
}
