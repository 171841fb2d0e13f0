package io.seqstore.replication.primary;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.RangeSet;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.metadata.AssignedCopy;
import io.seqstore.replication.copy.CopyContext;
import io.seqstore.replication.copy.HostContext;
import io.seqstore.replication.copy.ResendTimer;
import io.seqstore.replication.copy.RoundTripEstimate;
import io.seqstore.replication.copy.Timeouts;
import io.seqstore.replication.health.NodeProgress;
import io.seqstore.replication.health.PeerHealth;
import io.seqstore.replication.health.SyncHistory.Comparison;
import io.seqstore.replication.log.CopyLog;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One reconciliation of a copy, and the replication that follows it. The copy reports, takes a file copy if the history
 * that it needs is gone, streams stored batches, and joins the live stream. Probes find and repair lost messages.
 */
final class PeerSession implements HistoryStream.Target {
    private static final Logger LOG = LoggerFactory.getLogger(PeerSession.class);

    /** A copy that is not required leaves the live stream when it lags by this many of its windows. */
    private static final long MAX_LIVE_BACKLOG_WINDOWS = 2;

    private final CopyContext copy;
    private final CopyLog log;
    private final Peer peer;
    private final long promotionSeqNo;
    private final LongSupplier idAllocator;
    private final String reason;
    private final PeerHealth health;
    private final NodeProgress nodeProgress;
    private final RangeSet durableSlots = new RangeSet();
    private final LiveBacklog liveBacklog = new LiveBacklog();
    private final ResendTimer resendTimer = new ResendTimer();
    private final ResendTimer confirmationTimer = new ResendTimer();
    private @Nullable FileCopySender fileCopySender;
    private @Nullable HistoryStream stream;
    private long id;
    private boolean reported;
    private boolean conflicting;
    private boolean reconciled;
    private boolean admissionDeferred;
    private int windowBytes;

    /** The primary's {@code maxSeqNo} when the copy joined the live stream. */
    private long liveAfterSeqNo = Long.MAX_VALUE;

    /** No copy can have compacted beyond this before the report lowered the retention floor. */
    private long compactableSeqNo;

    private boolean catchUpInTransit;

    /** The copy is required and live, and neither the stream nor the backlog has anything, so a flush does not load them. */
    private boolean isLiveOnly;

    private long announcedGlobalCheckpoint = -1;

    /** The highest slot that a read on the copy may wait for. Checkpoints are announced at once until they cover it. */
    private long readSeqNo = -1;

    private long reportedRetentionFloor = -1;
    private long sentRound;
    private long confirmedRound;
    private long quietSinceMillis;
    private long probeStartMillis;
    private long roundStartMillis;
    private long lastBatchMillis = -Timeouts.LAZY_SEND_MILLIS;
    private long batchIntervalMillis = Long.MAX_VALUE;

    private long probeId;

    /** What had been sent when the unanswered probe was first sent, or null if there is no such probe. */
    private @Nullable RangeSet probedSlots;

    PeerSession(CopyContext copy, Peer peer, long promotionSeqNo, LongSupplier idAllocator, String reason) {
        this.copy = copy;
        this.log = copy.getLog();
        this.peer = peer;
        this.promotionSeqNo = promotionSeqNo;
        this.idAllocator = idAllocator;
        id = idAllocator.getAsLong();
        this.reason = reason;
        health = new PeerHealth(copy.getNowMillis());
        nodeProgress = copy.getHost().getNodeProgress(peer.identity.nodeName());
    }

    long getId() {
        return id;
    }

    PeerHealth getHealth() {
        return health;
    }

    RangeSet getDurableSlots() {
        return durableSlots;
    }

    /** Returns the copy's local checkpoint. It passes the promotion's voids only once the copy has recorded that. */
    long getLocalCheckpoint() {
        return reconciled ? durableSlots.getCheckpoint() : Math.min(durableSlots.getCheckpoint(), promotionSeqNo - 1);
    }

    /** Returns whether the copy has reported a stable history that contradicts the primary's. */
    boolean isConflicting() {
        return conflicting;
    }

    boolean isAdmissionDeferred() {
        return admissionDeferred;
    }

    long getConfirmedRound() {
        return confirmedRound;
    }

    /** Returns whether the copy has reported a state from which operations can be replayed. */
    boolean isStreaming() {
        return stream != null;
    }

    boolean isCopyingFiles() {
        return fileCopySender != null;
    }

    boolean hasReported() {
        return reported;
    }

    /** Returns whether the copy is catching up. A replay or file copy without progress counts as an absence. */
    boolean retainsHistory() {
        if (fileCopySender != null && peer.fileCopyStalled && !fileCopySender.hasProgressed()) {
            return false;
        }
        AssignedCopy assigned = copy.getShard().findAssignedCopy(peer.identity.nodeName());
        long stallMillis =
                stream == null || assigned == null ? 0 : copy.getAbsenceTimer().getAbsenceMillis(assigned);
        return reported && stallMillis < getMaxStallMillis();
    }

    private long getMaxStallMillis() {
        return Math.max(Timeouts.SESSION_MILLIS, copy.getIndex().settings().getRetentionPeriodMillis());
    }

    boolean isLive() {
        return liveAfterSeqNo != Long.MAX_VALUE;
    }

    /** Returns whether the copy has fsynced everything from before it joined the live stream, and could replay after a crash. */
    boolean isCaughtUp() {
        return getLocalCheckpoint() >= liveAfterSeqNo && peer.retainedSeqNo >= compactableSeqNo;
    }

    void onMessage(ToPrimary payload) {
        health.onMessage(copy.getNowMillis());
        switch (payload) {
            case ToPrimary.Report report -> onReport(report);
            case ToPrimary.Acknowledgment acknowledgment -> onAcknowledgment(acknowledgment);
            case ToPrimary.GapReport report -> onGapReport(report);
            case ToPrimary.TermConfirmed confirmed -> onTermConfirmed(confirmed.round());
            case ToPrimary.ChunkRequest request -> {
                if (fileCopySender != null) {
                    fileCopySender.onChunkRequest(request.offset());
                }
            }
            case ToPrimary.CopyFailed failed -> {
                peer.needsRebuild |= failed.corrupt() && peer.isCandidate(copy.getShard());
                health.markFailed("the copy failed: " + failed.reason());
            }
            case ToPrimary.BarrierRequest _, ToPrimary.CheckpointRequest _, ToPrimary.TailResponse _ -> {}
        }
    }

    /** Notes that reads on the copy pass their barrier now, and may select any slot that it has been sent. */
    void onBarrierPassed() {
        readSeqNo = log.getMaxSeqNo();
        announceCheckpoint();
    }

    boolean isConfirmingTerm() {
        return confirmedRound < sentRound;
    }

    void confirmTerm(long round) {
        sentRound = round;
        roundStartMillis = copy.getNowMillis();
        confirmationTimer.restart(roundStartMillis, getRoundTrip());
        sendMessage(new ToReplica.ConfirmTerm(round));
    }

    private void onTermConfirmed(long round) {
        if (isConfirmingTerm() && round == sentRound) {
            getRoundTrip().recordAnswer(roundStartMillis, copy.getNowMillis());
        }
        confirmedRound = Math.max(confirmedRound, round);
    }

    private RoundTripEstimate getRoundTrip() {
        return copy.getHost().getRoundTrip();
    }

    void replicateBatch(ToReplica.Replicate replicate) {
        isLiveOnly &= peer.isRequired();
        batchIntervalMillis = copy.getNowMillis() - lastBatchMillis;
        lastBatchMillis = copy.getNowMillis();
        if (durableSlots.getCheckpoint() + 1 == replicate.fromSeqNo()) {
            quietSinceMillis = copy.getNowMillis();
        }
        if (!peer.isRequired() && isLiveBacklogFull()) {
            liveAfterSeqNo = Long.MAX_VALUE;
        }
        if (isLive()) {
            announcedGlobalCheckpoint = Math.max(announcedGlobalCheckpoint, replicate.globalCheckpoint());
            if (!peer.isRequired()) {
                liveBacklog.addBatch(replicate.toSeqNo(), HistoryStream.countBytes(replicate.batches()));
            }
            if (!FaultPoints.shouldDrop("replication.live_batch", peer.identity.nodeName())) {
                sendMessage(replicate);
            }
        } else if (stream != null) {
            stream.addUnsentRange(replicate.fromSeqNo(), replicate.toSeqNo());
        }
    }

    void flush() {
        if (isLiveOnly) {
            announceCheckpoint();
            return;
        }
        if (stream == null) {
            if (fileCopySender != null) {
                fileCopySender.sendOfferIfDue();
            } else if (resendTimer.tryFire(copy.getNowMillis())) {
                sendMessage(new ToReplica.Reconcile(
                        peer.identity.copyId(),
                        log.getHistoryId(),
                        promotionSeqNo,
                        log.getMaxSeqNo(),
                        peer.isRequired(),
                        peer.isCandidate(copy.getShard()),
                        reason));
            }
            return;
        }
        if (health.getFailure() == null && peer.isRequired()) {
            stream.sendWithinWindow(durableSlots, windowBytes);
        } else if (health.getFailure() == null) {
            // A copy on the live stream holds its batches in the heap until the rest has arrived.
            boolean urgent = isLive() || !copy.permitsWrites();
            stream.sendWithinSharedWindow(durableSlots, peer.identity.nodeName(), windowBytes, urgent);
        }
        catchUpInTransit &= stream.hasUnacknowledgedRanges();
        liveBacklog.applyCheckpoints(log.getGlobalCheckpoint(), durableSlots.getCheckpoint());
        // A live batch stays in the copy's heap until every earlier slot has arrived.
        if (!isLive() && (peer.isRequired() || (!stream.hasUnsentStableSlots() && !isLiveBacklogFull()))) {
            liveAfterSeqNo = log.getMaxSeqNo();
            FaultPoints.hit(peer.isRequired() ? "reconciliation.report_received" : "catch_up.joined_live_stream");
        }
        isLiveOnly = peer.isRequired() && stream.isIdle() && liveBacklog.isEmpty();
        announceCheckpoint();
    }

    /** Returns whether the copy only follows the live stream, and gives no reason for a removal. */
    boolean isSteady() {
        return isLiveOnly
                && health.getFailure() == null
                && !health.isDisconnected()
                && !health.isOverdue()
                && health.getStallMillis() < Timeouts.ABSENT_STALL_MILLIS;
    }

    boolean hasRunningTimeout() {
        return probedSlots != null || isConfirmingTerm() || health.isBehind();
    }

    /** While batches follow each other closely, the next one carries the checkpoint, or else the probe does. */
    private void announceCheckpoint() {
        if (!isLive() || announcedGlobalCheckpoint >= log.getGlobalCheckpoint()) {
            return;
        }
        boolean lazy = peer.isInSync() && announcedGlobalCheckpoint >= Math.max(readSeqNo, promotionSeqNo);
        if (!lazy || batchIntervalMillis >= Timeouts.LAZY_SEND_MILLIS) {
            announcedGlobalCheckpoint = log.getGlobalCheckpoint();
            ToReplica announcement = new ToReplica.Checkpoint(announcedGlobalCheckpoint, log.getRetentionFloor());
            copy.sendMessage(peer.identity.nodeName(), peer.identity.incarnation(), id, announcement, lazy);
        }
    }

    private boolean isLiveBacklogFull() {
        return liveBacklog.getStableBytes() > MAX_LIVE_BACKLOG_WINDOWS * windowBytes;
    }

    /** Samples progress, and sends the repetitions and the probe that are due. */
    void tick() {
        long nowMillis = copy.getNowMillis();
        // The target is what the primary's own disk has finished, so load that slows all copies counts against none.
        long checkpoint = stream == null ? -2 : getLocalCheckpoint();
        HostContext host = copy.getHost();
        Comparison disk = host.getSyncHistory()
                .comparePeerDisk(
                        peer.identity.nodeName(), nodeProgress.getStallMillis(nowMillis), host.getHealthVerdict());
        health.setDiskComparison(disk, nowMillis);
        health.setConfirmationTolerance(
                host.getHealthVerdict().explainsLag(peer.identity.nodeName()) ? disk.toleranceMillis() : 0);
        health.addSample(
                checkpoint,
                peer.isRequired() || isLive() ? log.getLocalCheckpoint() : checkpoint,
                confirmedRound,
                sentRound,
                nowMillis);
        if (health.getSilenceMillis(nowMillis) >= Timeouts.STALL_MILLIS / 2
                && (!reported || health.getStallMillis() >= Timeouts.STALL_MILLIS / 2)) {
            nodeProgress.recordSilence(nowMillis);
        }
        if (health.isLagging() || (!reported && health.getSilenceMillis(nowMillis) > Timeouts.STALL_MILLIS)) {
            host.addLaggingNode(peer.identity.nodeName());
            if (peer.isInSync()) {
                RemovalPolicy.streamReplicaNodes(copy).forEach(host::addLaggingNode);
            }
        }
        if (fileCopySender != null && fileCopySender.getStallMillis() >= getMaxStallMillis()) {
            peer.fileCopyStalled = true;
            health.markFailed("the file copy made no progress");
        }
        // Probes queue behind the catch-up, so on a slow link only this answer shows that the session is alive.
        boolean silent = catchUpInTransit && health.getSilenceMillis(nowMillis) > Timeouts.SESSION_MILLIS / 2;
        if ((isConfirmingTerm() || silent) && confirmationTimer.tryFire(nowMillis)) {
            sendMessage(new ToReplica.ConfirmTerm(sentRound));
        }
        if (stream == null || isSettled()) {
            return;
        }
        if (probedSlots == null) {
            if (nowMillis < computeProbeMillis(checkpoint)) {
                return;
            }
            probeId++;
            probedSlots = stream.getSentSlots();
            probeStartMillis = nowMillis;
            resendTimer.restart(nowMillis, getRoundTrip());
        } else if (!resendTimer.tryFire(nowMillis)) {
            return;
        }
        sendMessage(new ToReplica.Probe(probeId, log.getGlobalCheckpoint(), log.getRetentionFloor(), catchUpInTransit));
    }

    private long computeProbeMillis(long checkpoint) {
        if (stream != null && stream.isWaitingForTurn()) {
            return quietSinceMillis
                    + Timeouts.STALL_MILLIS; // Nothing can be lost, but the session must not fall silent.
        }
        if (checkpoint < log.getMaxSeqNo()) {
            return quietSinceMillis
                    + getRoundTrip().computeTimeoutMillis(Timeouts.GAP_PROBE_MILLIS, copy.getNowMillis());
        }
        if (!peer.isInSync() || health.isDisconnected()) {
            return quietSinceMillis + Timeouts.LAZY_PERSIST_MILLIS; // An admission or a removal waits for the answer.
        }
        return Math.ceilDiv(quietSinceMillis + Timeouts.QUIET_MILLIS, Timeouts.PROBE_INTERVAL_MILLIS)
                * Timeouts.PROBE_INTERVAL_MILLIS;
    }

    /** Returns whether the copy is known to have persisted everything, so that there is nothing to send. */
    boolean isSettled() {
        return hasNothingOutstanding()
                && peer.retainedSeqNo >= log.getGlobalCheckpoint()
                && reportedRetentionFloor == log.getRetentionFloor();
    }

    /** Returns whether at most the probe of a quiet copy remains to be sent. */
    boolean isQuiet() {
        return peer.isInSync() && hasNothingOutstanding() && !health.isBehind();
    }

    private boolean hasNothingOutstanding() {
        return stream != null
                && probedSlots == null
                && !isConfirmingTerm()
                && !health.isDisconnected()
                && !admissionDeferred
                && getLocalCheckpoint() >= log.getMaxSeqNo();
    }

    void sendMessage(ToReplica payload) {
        copy.sendMessage(peer.identity.nodeName(), peer.identity.incarnation(), id, payload);
    }

    void close() {
        if (stream != null) {
            stream.close();
        }
        if (fileCopySender != null) {
            fileCopySender.close();
            fileCopySender = null;
        }
    }

    @Override
    public void sendRange(long fromSeqNo, long toSeqNo, RangeSet keptRanges, List<Batch> batches) {
        catchUpInTransit |= !peer.isRequired();
        ToReplica.Delivery delivery = peer.isRequired() ? ToReplica.Delivery.RESEND : ToReplica.Delivery.CATCH_UP;
        sendMessage(new ToReplica.Replicate(
                delivery, log.getGlobalCheckpoint(), log.getRetentionFloor(), fromSeqNo, toSeqNo, keptRanges, batches));
    }

    @Override
    public void onHistoryGone(long seqNo) {
        health.markFailed("history at seqNo=" + seqNo + " was compacted");
    }

    @Override
    public void onReadFailure(Exception failure) {
        if (failure instanceof CorruptDataException corruption) {
            throw corruption;
        }
        LOG.warn("shard {} cannot read history for {}", copy.getShardId(), peer.identity.nodeName(), failure);
        health.markFailed("the primary cannot read its history: " + failure);
    }

    private void onReport(ToPrimary.Report report) {
        if (stream != null || report.copyId() != peer.identity.copyId()) {
            return;
        }
        reported = true;
        long unreplayableSeqNo = log.getStore().getUnreplayableSeqNo();
        if (report.historyId() != log.getHistoryId()) {
            startFileCopy("historyId=" + report.historyId() + " differs from the primary's " + log.getHistoryId());
        } else if (report.globalCheckpoint() > log.getMaxSeqNo()
                || report.historyDigest() != log.computeHistoryDigest(report.globalCheckpoint())
                || holdsReusedSlot(report)) {
            // Either side may hold the only copy of acknowledged writes, so a file copy must not overwrite them.
            conflicting = true;
        } else if (report.globalCheckpoint() < unreplayableSeqNo) {
            startFileCopy("globalCheckpoint=" + report.globalCheckpoint()
                    + " is below compacted history, which ends at seqNo=" + unreplayableSeqNo);
        } else if (fileCopySender != null) {
            // The installation discarded the copy's tail. A new id invalidates delayed acknowledgments of that tail.
            close();
            id = idAllocator.getAsLong();
            resendTimer.restart(copy.getNowMillis());
        } else {
            startReplay(report);
        }
    }

    /** A primary whose disk lost a term assigns that term's slots again, and a replay would keep the replica's operations in them. */
    private boolean holdsReusedSlot(ToPrimary.Report report) {
        return report.heldTermRanges().hasEarlierTermAbove(log.getTerm(), promotionSeqNo)
                || report.heldTermRanges().contradicts(log.computeTermRanges());
    }

    private void startFileCopy(String fileCopyReason) {
        if (peer.isCandidate(copy.getShard())) {
            // A file copy discards the tail, which a candidate for promotion must never do.
            peer.needsRebuild = true;
            health.markFailed(fileCopyReason);
        } else if (fileCopySender == null) {
            peer.retainedSeqNo = -1;
            fileCopySender = new FileCopySender(copy, fileCopyReason, this::sendMessage, this::onReadFailure);
            quietSinceMillis = copy.getNowMillis();
        } else if (copy.getNowMillis() - quietSinceMillis > Timeouts.STALL_MILLIS) {
            // Too late for a duplicate of the first report: a compaction that was already running overtook the
            // file copy.
            health.markFailed(fileCopyReason);
        }
    }

    private void startReplay(ToPrimary.Report report) {
        long checkpoint = report.globalCheckpoint();
        peer.fileCopyStalled = false;
        stream = new HistoryStream(copy, this, checkpoint + 1, RangeSet.copyOf(report.heldRanges()));
        durableSlots.addRange(0, checkpoint);
        compactableSeqNo = log.getGlobalCheckpoint();
        peer.retainedSeqNo = report.persistedGlobalCheckpoint();
        windowBytes = report.windowBytes();
        quietSinceMillis = copy.getNowMillis();
        recordCatchUp();
    }

    private void onAcknowledgment(ToPrimary.Acknowledgment acknowledgment) {
        if (stream == null) {
            return;
        }
        long previousCheckpoint = durableSlots.getCheckpoint();
        acknowledgment.durableRanges().forEachRange(durableSlots::addRange);
        peer.retainedSeqNo = Math.max(peer.retainedSeqNo, acknowledgment.persistedGlobalCheckpoint());
        reconciled |= acknowledgment.reconciled();
        admissionDeferred = acknowledgment.admissionDeferred();
        windowBytes = acknowledgment.windowBytes();
        copy.getHost().getSyncHistory().setSyncTimes(peer.identity.nodeName(), acknowledgment.syncTimes());
        if (durableSlots.getCheckpoint() > previousCheckpoint) {
            quietSinceMillis = copy.getNowMillis();
            nodeProgress.recordProgress(quietSinceMillis);
        }
        recordCatchUp();
    }

    private void recordCatchUp() {
        AssignedCopy assigned = peer.isInSync() ? null : copy.getShard().findAssignedCopy(peer.identity.nodeName());
        if (assigned != null) {
            if (!retainsHistory()) {
                compactableSeqNo = log.getGlobalCheckpoint();
            }
            copy.getAbsenceTimer().recordCatchUp(assigned, peer.retainedSeqNo);
        }
    }

    private void onGapReport(ToPrimary.GapReport report) {
        RangeSet lostSlots = probedSlots;
        if (stream == null || lostSlots == null || report.probeId() != probeId) {
            return;
        }
        probedSlots = null;
        quietSinceMillis = copy.getNowMillis();
        if (peer.isInSync()) { // Other probes queue behind a catch-up.
            getRoundTrip().recordAnswer(probeStartMillis, quietSinceMillis);
        }
        reportedRetentionFloor = report.retentionFloor();
        report.confirmedRanges().forEachRange(lostSlots::removeRange);
        durableSlots.forEachRange(lostSlots::removeRange);
        lostSlots.forEachRange(stream::resendRange);
        isLiveOnly &= lostSlots.isEmpty();
    }
}
