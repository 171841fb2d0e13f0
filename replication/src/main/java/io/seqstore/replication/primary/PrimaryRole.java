package io.seqstore.replication.primary;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.metadata.HistorySummary;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.ReadQueue;
import io.seqstore.replication.copy.Role;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.health.HealthVerdict;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import io.seqstore.replication.retry.AttemptResult;
import io.seqstore.replication.retry.WriteAttempt;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The primary of one term. Creating it is the promotion. */
public final class PrimaryRole implements Role {
    private static final Logger LOG = LoggerFactory.getLogger(PrimaryRole.class);

    /** While writes flow steadily, membership is reviewed this often, and after any other event. */
    private static final long STEADY_REVIEW_MILLIS = 250;

    private final CopyContext copy;
    private final CopyLog log;
    private final long promotionSeqNo;
    private final long promotionMillis;
    private final long keptOperationCount;
    private final String promotionReason;
    private final ReplicationGroup group;
    private final InSyncManager inSyncManager;
    private final TermConfirmation confirmation;
    private final WritePipeline writes;
    private final HistorySummarizer summarizer;

    /** The latest barriers of each reading node, this one included, in order of arrival. */
    private final List<PendingBarrier> barriers = new ArrayList<>();

    private Stage stage = Stage.PERSISTING_TERM;
    private @Nullable String conflictNode;

    /** The last review found every copy steady, and so has every sample since. Only writes, acknowledgments and reads have arrived. */
    private boolean isSteady;

    private long reviewMillis;
    private @Nullable HealthVerdict reviewedVerdict;
    private long sampleMillis;
    private long checkpointAtLastTick = -1;

    private enum Stage {
        PERSISTING_TERM,
        RECONCILING,
        ACTIVE
    }

    private record PendingBarrier(String nodeName, long incarnation, long sessionId, long barrierId, long round) {}

    /** Adopts the metadata's term and history, keeps every operation, and voids what an earlier primary may have assigned. */
    public PrimaryRole(CopyContext copy, String promotionReason) {
        this.copy = copy;
        this.log = copy.getLog();
        this.promotionReason = promotionReason;
        promotionMillis = copy.getNowMillis();
        FaultPoints.hit("promotion.started");
        HistorySummary summary = copy.getShard().historySummary();
        if (summary.historyId() == log.getHistoryId() && copy.getShard().historyId() > log.getHistoryId()) {
            // These voids precede the new history in the log, so a crash cannot leave it with a rolled-back operation.
            summary.voidedSlots()
                    .forEachRange((from, to) ->
                            log.getHeldSlots().findOverlap(from, to).forEachRange(log::voidSlots));
        }
        log.raiseTerm(copy.getShard().primaryTerm(), copy.getShard().historyId());
        RangeSet heldSlots = log.getHeldSlots();
        log.findRetriedSlots().forEachRange(heldSlots::removeRange);
        promotionSeqNo =
                log.getMaxSeqNo() + (log.getTerm() == 1 ? 0 : copy.getLimits().window());
        keptOperationCount = heldSlots.sumOverRanges(log::keepOperations);
        heldSlots.findGaps(log.getGlobalCheckpoint() + 1, promotionSeqNo).forEachRange(log::voidSlots);
        log.recordReconciliation(promotionSeqNo);
        copy.getRecovery().finishRecovery();
        group = new ReplicationGroup(copy, promotionSeqNo);
        confirmation = new TermConfirmation(copy, group);
        writes = new WritePipeline(copy, group, confirmation);
        summarizer = new HistorySummarizer(copy, writes);
        inSyncManager = new InSyncManager(copy, group, confirmation, summarizer);
        inSyncManager.applyMetadata();
    }

    public void enqueueWrite(WriteRequest request, WriteAttempt attempt, Consumer<AttemptResult> callback) {
        writes.enqueueWrite(request, attempt, callback);
    }

    /** Returns a node whose stable history contradicts this primary's, which must then be closed before its next flush. */
    public @Nullable String findConflictNode() {
        return conflictNode;
    }

    /** Asks every required copy, so that a primary that is cut off finds all of them overdue at once. */
    public void onPeerSilent(String nodeName) {
        Peer peer = group.findPeer(nodeName);
        if (stage == Stage.ACTIVE && peer != null && peer.isInSync()) {
            confirmation.pollRound(confirmation.getNextRound(), null);
        }
    }

    public void onPeerDisconnected(String nodeName) {
        Peer peer = group.findPeer(nodeName);
        if (peer != null && peer.session != null) {
            peer.session.getHealth().markDisconnected();
            isSteady = false;
        }
    }

    @Override
    public void onMessage(String senderNode, ShardMessage message) {
        if (!(message.payload() instanceof ToPrimary payload)) {
            return;
        }
        isSteady &= payload instanceof ToPrimary.Acknowledgment
                || payload instanceof ToPrimary.BarrierRequest
                || payload instanceof ToPrimary.TermConfirmed;
        Peer peer = findPeerInSession(senderNode, message.replicaIncarnation(), message.sessionId());
        if (peer != null) {
            PeerSession session = requireNonNull(peer.session);
            session.onMessage(payload);
            if (session.isConflicting()) {
                conflictNode = senderNode;
            } else if (payload instanceof ToPrimary.CheckpointRequest) {
                requestCheckpoint();
            }
        }
        if (payload instanceof ToPrimary.BarrierRequest request) {
            addBarrier(senderNode, message.replicaIncarnation(), message.sessionId(), request.barrierId());
        }
    }

    @Override
    public void onMetadataChanged() {
        isSteady = false;
        inSyncManager.applyMetadata();
    }

    @Override
    public void requestBarrier(long barrierId) {
        addBarrier(copy.getNodeName(), copy.getIncarnation(), 0, barrierId);
    }

    @Override
    public void requestCheckpoint() {
        isSteady = false;
        inSyncManager.releaseEligibleCopies();
    }

    @Override
    public void flush() {
        advanceStage();
        copy.getReads().setCheckpointFrozen(copy.hasEligibleCopies());
        if (stage != Stage.PERSISTING_TERM) {
            // A slot becomes stable only in a term that every candidate has recorded as reconciled.
            if (stage == Stage.ACTIVE && !copy.hasEligibleCopies()) {
                log.advanceGlobalCheckpoint(group.computeGlobalCheckpoint());
            }
            // An earlier primary has already made these slots stable.
            long frozenCheckpoint =
                    copy.hasEligibleCopies() ? copy.getShard().historySummary().frozenCheckpoint() : -1;
            if (stage == Stage.ACTIVE && frozenCheckpoint > log.getGlobalCheckpoint()) {
                log.advanceGlobalCheckpoint(Math.min(frozenCheckpoint, group.computeGlobalCheckpoint()));
            }
            log.setRetentionFloor(group.computeRetentionFloor());
            if (stage == Stage.ACTIVE && (isSteady || !inSyncManager.isPausingWrites())) {
                writes.executeQueuedWrites();
            }
            group.flushSessions();

            if (!writes.isIdle()) {
                writes.completeWrites();
            }
            if (!barriers.isEmpty()) {
                barriers.removeIf(this::tryAnswerBarrier);
            }
        }
        reviewMembershipIfDue();
    }

    @SuppressWarnings("ReferenceEquality") // Each sample of the node's health is a new verdict.
    private void reviewMembershipIfDue() {
        HealthVerdict verdict = copy.getHost().getHealthVerdict();
        if (isSteady && verdict == reviewedVerdict && copy.getNowMillis() - reviewMillis < STEADY_REVIEW_MILLIS) {
            return;
        }
        inSyncManager.flush();
        reviewMillis = copy.getNowMillis();
        reviewedVerdict = verdict;
        isSteady = stage == Stage.ACTIVE && copy.permitsWrites() && inSyncManager.isSteady() && group.isSteady();
    }

    @Override
    public void tick() {
        long nowMillis = copy.getNowMillis();
        boolean hasProgressed = log.getGlobalCheckpoint() > checkpointAtLastTick;
        checkpointAtLastTick = log.getGlobalCheckpoint();
        // No copy can lag or need a probe then. A stall is sampled from the next tick on.
        if (isSteady
                && hasProgressed
                && nowMillis - sampleMillis < Timeouts.PROBE_INTERVAL_MILLIS
                && writes.hasOnlyWritesAfter(nowMillis - Timeouts.GAP_PROBE_MILLIS)
                && !group.hasRunningTimeout()
                && inSyncManager.isIdle()) {
            return;
        }
        sampleMillis = nowMillis;
        for (Peer peer : group.getPeers()) {
            if (peer.session != null) {
                peer.session.tick();
            }
        }
        inSyncManager.sampleOwnDisk(promotionSeqNo);
        isSteady = isSteady && inSyncManager.isSteady() && group.isSteady();

        writes.failWritesDueBy(nowMillis, "no answer from all required copies within " + Timeouts.WRITE_MILLIS + " ms");
    }

    @Override
    public boolean isIdle() {
        return stage == Stage.ACTIVE
                && !log.hasUnloggedState()
                && writes.isIdle()
                && inSyncManager.isIdle()
                && group.isIdle();
    }

    @Override
    public boolean isQuiet() {
        return stage == Stage.ACTIVE
                && log.getGlobalCheckpoint() == log.getMaxSeqNo()
                && writes.isIdle()
                && inSyncManager.isIdle()
                && group.isQuiet();
    }

    @Override
    public void close(String reason) {
        writes.failWritesDueBy(Long.MAX_VALUE, reason);
        copy.getReads().setCheckpointFrozen(false);
        group.getPeers().forEach(Peer::closeSession);
    }

    private void advanceStage() {
        if (stage == Stage.PERSISTING_TERM && log.isReconciled()) {
            stage = Stage.RECONCILING;
            FaultPoints.hit("promotion.term_persisted");
        }
        // Once a void is stable, only the controllers can tell a stale copy that its operation was rolled back.
        if (stage == Stage.RECONCILING && group.areInSyncCopiesReconciled() && !summarizer.hasUnrecordedVoids()) {
            stage = Stage.ACTIVE;
            FaultPoints.hit("promotion.reconciled");
            LOG.info(
                    "shard {} is primary in term {} after {} ms ({}): kept={}, voidedThrough={}, inSyncCopies={}",
                    copy.getShardId(),
                    log.getTerm(),
                    copy.getNowMillis() - promotionMillis,
                    promotionReason,
                    keptOperationCount,
                    promotionSeqNo,
                    copy.getShard().inSyncCopies().size());
        }
    }

    /** Answers count only from the incarnation that was admitted or is being admitted, in its present session. */
    private @Nullable Peer findPeerInSession(String nodeName, long incarnation, long sessionId) {
        Peer peer = group.findPeer(nodeName);
        return peer != null
                        && peer.identity.incarnation() == incarnation
                        && peer.session != null
                        && peer.session.getId() == sessionId
                ? peer
                : null;
    }

    private void addBarrier(String nodeName, long incarnation, long sessionId, long barrierId) {
        long round = confirmation.getNextRound();
        int keptCount = 0;
        for (int index = barriers.size() - 1; index >= 0; index--) {
            PendingBarrier pending = barriers.get(index);
            if (!pending.nodeName().equals(nodeName)) {
                continue;
            }
            boolean repeated = pending.incarnation() == incarnation && pending.barrierId() == barrierId;
            round = repeated ? pending.round() : round;
            boolean superseded = repeated || pending.incarnation() != incarnation || pending.sessionId() != sessionId;
            if (superseded || ++keptCount >= ReadQueue.MAX_BARRIERS_IN_FLIGHT) {
                barriers.remove(index);
            }
        }
        barriers.add(new PendingBarrier(nodeName, incarnation, sessionId, barrierId, round));
    }

    /** Returns whether the barrier is finished. A replica that gets no answer asks again. */
    private boolean tryAnswerBarrier(PendingBarrier barrier) {
        Peer reader = findPeerInSession(barrier.nodeName(), barrier.incarnation(), barrier.sessionId());
        if (!confirmation.pollRound(barrier.round(), reader)) {
            return false;
        }
        if (barrier.nodeName().equals(copy.getNodeName())) {
            copy.getReads().onBarrierPassed(barrier.barrierId(), writes.getHighestAcknowledgedSeqNo());
            return true;
        }

        ToReplica answer;
        if (reader != null && reader.isInSync() && group.isReconciled(reader)) {
            requireNonNull(reader.session).onBarrierPassed();
            answer = new ToReplica.BarrierPassed(barrier.barrierId(), writes.getHighestAcknowledgedSeqNo());
        } else if ((reader != null && reader.isRequired())
                || copy.getShard().isInSync(barrier.nodeName(), barrier.incarnation())) {
            return false;
        } else {
            answer = new ToReplica.BarrierDenied(barrier.barrierId());
        }
        copy.sendMessage(barrier.nodeName(), barrier.incarnation(), barrier.sessionId(), answer);
        return true;
    }
}
