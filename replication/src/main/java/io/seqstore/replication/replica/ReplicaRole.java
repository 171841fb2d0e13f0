package io.seqstore.replication.replica;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.Batch;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.ReplayTracker;
import io.seqstore.replication.copy.Role;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.log.BatchSlices;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.message.SyncTimes;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import org.jspecify.annotations.Nullable;

/** A copy that follows the primary of one term: it applies ranges in any order and acknowledges what it has fsynced. */
public final class ReplicaRole implements Role {
    private final CopyContext copy;
    private final CopyLog log;
    private final ReplayTracker replays;
    private final FloodStageRetention floodStageRetention;
    private final GapBacklog gapBacklog;
    private @Nullable Session session;
    private long announcedGlobalCheckpoint = -1;

    /** One reconciliation, opened by the primary. */
    private static final class Session {
        final long id;
        final String primaryNode;
        final ToReplica.Reconcile request;

        @Nullable
        FileCopyReceiver fileCopyReceiver;

        boolean reportDue;
        boolean admissionDeferred;
        long admissionDeadlineMillis;
        long replayEndSeqNo = Long.MAX_VALUE;
        long lastProbeId;
        RangeSet acknowledgedSlots = new RangeSet();
        long acknowledgedPersistedCheckpoint = -1;
        boolean acknowledgedReconciled;

        /** The copy began the session without all of the primary's slots. */
        boolean startedBehind;

        Session(long id, String primaryNode, ToReplica.Reconcile request) {
            this.id = id;
            this.primaryNode = primaryNode;
            this.request = request;
        }
    }

    public ReplicaRole(CopyContext copy) {
        this.copy = copy;
        this.log = copy.getLog();
        replays = copy.getHost().getReplayTracker();
        floodStageRetention = new FloodStageRetention(copy);
        gapBacklog = new GapBacklog(copy.getHost());
    }

    /** Returns the highest session id seen in this term, or 0. */
    public long getSessionId() {
        return session == null ? 0 : session.id;
    }

    /** Returns whether a file copy is replacing the store, which must not be used meanwhile. */
    public boolean isInstalling() {
        return session != null && session.fileCopyReceiver != null && session.fileCopyReceiver.isInstalling();
    }

    public boolean isReceivingFiles() {
        return session != null && session.fileCopyReceiver != null && session.fileCopyReceiver.isIncomplete();
    }

    public boolean isFileCopyProgressing() {
        return session != null && session.fileCopyReceiver != null && session.fileCopyReceiver.isProgressing();
    }

    @Override
    public void onMessage(String senderNode, ShardMessage message) {
        switch (message.payload()) {
            case ToReplica.BarrierPassed passed ->
                copy.getReads().onBarrierPassed(passed.barrierId(), passed.highestAcknowledgedSeqNo());
            case ToReplica.BarrierDenied denied -> copy.getReads().onBarrierDenied(denied.barrierId());
            case ToReplica payload -> {
                if (payload instanceof ToReplica.Reconcile request
                        && message.sessionId() > getSessionId()
                        && request.copyId() == copy.getCopyId()) {
                    openSession(new Session(message.sessionId(), senderNode, request));
                }
                if (session != null && session.id == message.sessionId()) {
                    onSessionMessage(session, payload);
                }
            }
            case ToPrimary _ -> {}
        }
    }

    @Override
    public void requestBarrier(long barrierId) {
        String primaryNode =
                session != null ? session.primaryNode : copy.getShard().primaryNode();
        if (primaryNode != null && !primaryNode.equals(copy.getNodeName())) {
            copy.sendMessage(
                    primaryNode, copy.getIncarnation(), getSessionId(), new ToPrimary.BarrierRequest(barrierId));
        }
    }

    @Override
    public void requestCheckpoint() {
        if (session != null && copy.hasEligibleCopies()) {
            sendToPrimary(session, new ToPrimary.CheckpointRequest());
        }
    }

    @Override
    public void flush() {
        log.advanceGlobalCheckpoint(announcedGlobalCheckpoint);
        floodStageRetention.releaseHistoryIfDue();
        gapBacklog.releaseThrough(log.getConfirmedCheckpoint());
        if (session == null || !log.isTermPersisted()) {
            return;
        }
        if (session.reportDue) {
            session.reportDue = false;
            FaultPoints.hit("reconciliation.term_persisted");
            sendToPrimary(
                    session,
                    new ToPrimary.Report(
                            copy.getCopyId(),
                            log.getHistoryId(),
                            log.getGlobalCheckpoint(),
                            log.computeHistoryDigest(log.getGlobalCheckpoint()),
                            log.getPersistedGlobalCheckpoint(),
                            log.getHeldSlots(),
                            getWindowBytes(),
                            log.computeHeldTermRanges()));
        }
        if (log.getHistoryId() != session.request.historyId()) {
            return;
        }
        log.recordReconciliation(session.request.promotionSeqNo());
        if (!copy.isInSync()) {
            log.persistState(); // Admission waits for the persisted checkpoint.
        }
        if (log.getLocalCheckpoint() >= session.replayEndSeqNo) {
            session.replayEndSeqNo = Long.MAX_VALUE;
            replays.finishReplay(copy.getShardId());
        }

        acknowledgeDurableSlots(session);
        if (copy.getRecovery().isRunning()
                && copy.isInSync()
                && log.getLocalCheckpoint() >= session.request.maxSeqNo()) {
            FaultPoints.hit("reconciliation.finished");
            copy.getRecovery().finishRecovery();
        }
    }

    @Override
    public void tick() {
        if (session != null && session.fileCopyReceiver != null) {
            session.fileCopyReceiver.requestChunkIfDue();
        }
    }

    @Override
    public boolean isIdle() {
        return session == null
                || (!session.admissionDeferred
                        && (session.fileCopyReceiver == null || session.fileCopyReceiver.isFinished()));
    }

    @Override
    public void close(String reason) {
        gapBacklog.releaseThrough(Long.MAX_VALUE);
        closeSession();
    }

    private void closeSession() {
        replays.removeCopy(copy.getShardId());
        if (session != null && session.fileCopyReceiver != null) {
            session.fileCopyReceiver.close();
        }
    }

    private void openSession(Session newSession) {
        closeSession();
        session = newSession;
        newSession.admissionDeadlineMillis = copy.getNowMillis() + Timeouts.ADMISSION_DEFERRAL_MILLIS;
        // Storage discards the chunks of a file copy when the checkpoint moves.
        announcedGlobalCheckpoint = -1;
        ToReplica.Reconcile request = newSession.request;
        newSession.startedBehind = log.getGlobalCheckpoint() < request.maxSeqNo();
        copy.getRecovery().beginRecovery(newSession.primaryNode, request.reason(), request.required());
    }

    private void onSessionMessage(Session current, ToReplica payload) {
        switch (payload) {
            case ToReplica.Reconcile _ -> current.reportDue = true;

            case ToReplica.Replicate replicate -> {
                applyAnnouncement(replicate.globalCheckpoint(), replicate.retentionFloor());
                // The catch-up budget limits what a copy holds while it is out of sync.
                if (copy.isInSync() && !gapBacklog.tryAddRange(replicate, log.getConfirmedCheckpoint())) {
                    return;
                }
                applyRange(replicate);
                if (replicate.delivery() == ToReplica.Delivery.CATCH_UP) {
                    current.replayEndSeqNo = Math.max(current.request.maxSeqNo(), replicate.globalCheckpoint());
                    replays.recordRange(copy.getShardId(), copy.getNowMillis());
                }
            }
            case ToReplica.Checkpoint checkpoint ->
                applyAnnouncement(checkpoint.globalCheckpoint(), checkpoint.retentionFloor());
            case ToReplica.Probe probe -> {
                applyAnnouncement(probe.globalCheckpoint(), probe.retentionFloor());
                if (probe.probeId() > current.lastProbeId) {
                    current.lastProbeId = probe.probeId();
                    log.setRetentionFloor(probe.retentionFloor());
                }
                // Earlier acknowledgments may have been lost, so the next one repeats everything.
                current.acknowledgedSlots = new RangeSet();
                current.acknowledgedReconciled = false;
                sendToPrimary(
                        current,
                        new ToPrimary.GapReport(probe.probeId(), log.getConfirmedSlots(), log.getRetentionFloor()));
            }
            case ToReplica.ConfirmTerm confirm -> sendToPrimary(current, new ToPrimary.TermConfirmed(confirm.round()));
            case ToReplica.FileCopyOffer offer -> {
                if (current.fileCopyReceiver == null) {
                    if (copy.getExecutor().hasRunningTasks()) {
                        return; // A superseded file copy may still delete received chunks. The offer is repeated.
                    }
                    current.fileCopyReceiver = new FileCopyReceiver(
                            copy,
                            offer,
                            current.request.historyId(),
                            request -> sendToPrimary(current, request),
                            () -> {
                                current.reportDue = true;
                                current.acknowledgedSlots = new RangeSet();
                                current.acknowledgedReconciled = false;
                            });
                }
                current.fileCopyReceiver.reportOutcome();
            }
            case ToReplica.FileCopyChunk chunk -> {
                if (current.fileCopyReceiver != null) {
                    current.fileCopyReceiver.onChunk(chunk);
                }
            }
            case ToReplica.BarrierPassed _, ToReplica.BarrierDenied _, ToReplica.TailRequest _ -> {}
        }
    }

    private void applyAnnouncement(long globalCheckpoint, long retentionFloor) {
        // The floor can fall as well as rise, so only a higher checkpoint or probe id shows that it is not outdated.
        if (globalCheckpoint > announcedGlobalCheckpoint) {
            announcedGlobalCheckpoint = globalCheckpoint;
            log.setRetentionFloor(retentionFloor);
        }
        log.advanceGlobalCheckpoint(announcedGlobalCheckpoint);
    }

    /** Makes a range equal to the primary's: resend, keep, then roll back the rest. */
    private void applyRange(ToReplica.Replicate replicate) {
        if (replicate.delivery() == ToReplica.Delivery.LIVE) {
            for (Batch batch : replicate.batches()) {
                BatchSlices.sliceBatch(batch, replicate.fromSeqNo(), replicate.toSeqNo())
                        .forEach(log::applyBatch);
            }
            return;
        }
        RangeSet voids = replicate.keptRanges().findGaps(replicate.fromSeqNo(), replicate.toSeqNo());
        long receivedCount = 0;
        long receivedBytes = 0;
        for (Batch batch : replicate.batches()) {
            for (Batch slice : BatchSlices.sliceBatch(batch, replicate.fromSeqNo(), replicate.toSeqNo())) {
                long storedCount = log.applyBatch(slice);
                receivedCount += storedCount;
                receivedBytes += storedCount > 0 ? slice.getEncodedLength() : 0;
                voids.removeRange(slice.getFirstSeqNo(), slice.getLastSeqNo());
            }
        }
        long keptCount = replicate.keptRanges().sumOverRanges(log::keepOperations);
        long rolledBackCount = voids.sumOverRanges(log::voidSlots);
        copy.getRecovery().countOperations(keptCount, rolledBackCount, receivedCount, receivedBytes);
        if (rolledBackCount > 0) {
            FaultPoints.hit("reconciliation.rolled_back");
        }
        FaultPoints.hit(
                replicate.delivery() == ToReplica.Delivery.CATCH_UP
                        ? "catch_up.range_applied"
                        : "reconciliation.range_applied");
    }

    /**
     * Writes wait for an admitted copy, and on this host they would queue behind the replays of the other copies. See
     * journal/240-latency-during-catch-up.md.
     */
    private boolean shouldDeferAdmission(Session current) {
        long nowMillis = copy.getNowMillis();
        return current.startedBehind
                && nowMillis < current.admissionDeadlineMillis
                && replays.isAnyReplayActive(nowMillis)
                && !copy.isInSync()
                && copy.permitsWrites();
    }

    private void acknowledgeDurableSlots(Session current) {
        RangeSet newSlots = new RangeSet();
        RangeSet durableSlots = log.getDurableSlots();
        for (int index = 0; index < durableSlots.getRangeCount(); index++) {
            if (!current.acknowledgedSlots.containsRange(durableSlots.getFrom(index), durableSlots.getTo(index))) {
                newSlots.addRange(durableSlots.getFrom(index), durableSlots.getTo(index));
            }
        }
        long persistedCheckpoint = log.getPersistedGlobalCheckpoint();
        boolean admissionDeferred = shouldDeferAdmission(current);
        boolean urgent = !newSlots.isEmpty()
                || log.isReconciled() != current.acknowledgedReconciled
                || admissionDeferred != current.admissionDeferred;
        if (urgent || (persistedCheckpoint > current.acknowledgedPersistedCheckpoint && !log.hasPendingSync())) {
            newSlots.forEachRange(current.acknowledgedSlots::addRange);
            current.acknowledgedPersistedCheckpoint = persistedCheckpoint;
            current.acknowledgedReconciled = log.isReconciled();
            current.admissionDeferred = admissionDeferred;
            SyncTimes syncTimes = copy.getHost().getSyncHistory().getSyncTimes(copy.getNodeName());
            ToPrimary acknowledgment = new ToPrimary.Acknowledgment(
                    newSlots, persistedCheckpoint, log.isReconciled(), admissionDeferred, getWindowBytes(), syncTimes);
            boolean lazy = !urgent && copy.isInSync();
            copy.sendMessage(current.primaryNode, copy.getIncarnation(), current.id, acknowledgment, lazy);
        }
    }

    private int getWindowBytes() {
        return copy.getHost().getCatchUpWindowBytes(copy.getCatchUpWeight());
    }

    private void sendToPrimary(Session current, ToPrimary payload) {
        copy.sendMessage(current.primaryNode, copy.getIncarnation(), current.id, payload);
    }
}
