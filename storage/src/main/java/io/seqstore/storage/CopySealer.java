package io.seqstore.storage;

import io.seqstore.common.CorruptDataException;
import io.seqstore.storage.SealingScheduler.Outlook;
import io.seqstore.storage.history.StableHistory;
import io.seqstore.storage.sealed.RangeHeader;
import io.seqstore.storage.sealed.SealingPolicy;
import io.seqstore.storage.sealed.SealingPolicy.Job;
import io.seqstore.storage.sealed.SealingPolicy.Mode;
import io.seqstore.storage.sealed.SharedRange;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Applies the {@link SealingPolicy} to one copy as time passes, and flushes the copy once it is idle. Thread-safe. */
final class CopySealer {
    /** After one period without writes the encoder seals its last rows, after two any copy does, and after three it flushes. */
    private static final long IDLE_PERIOD_MILLIS = 10_000;

    /** On a node that is still being written, a pause of one shard is more likely to end, and a period is this much longer. */
    private static final int BUSY_NODE_FACTOR = 10;

    /** A copy encodes a range itself when it has waited this many sealing delays for an encoder that may be overloaded. */
    private static final int OFFER_TIMEOUT_FACTOR = 10;

    /** Sealing resumes this many delays after an absent copy has caught up, so that the catch-up has the processors. */
    private static final int RETURN_PAUSE_FACTOR = 5;

    /** Other copies then take their turn, so that the ranges that they are offered do not pile up. */
    private static final int MAX_RANGES_PER_TURN = 4;

    private final StorageContext context;
    private final SealingPolicy policy;

    /** Its ranges are up to 30% smaller, by shard, so that evenly loaded shards are not all sealed at the same moment. */
    private final SealingPolicy staggeredPolicy;

    private final CopyGuard guard;
    private final LoggedState log;
    private final StableHistory history;
    private final CopyWriter writer;
    private final RangeWriter rangeWriter;
    private final ReentrantLock segmentLock;
    private final Queue<SharedRange> offeredRanges = new ConcurrentLinkedQueue<>();
    private volatile RangeSharing sharing = RangeSharing.NONE;
    private volatile Outlook outlook = Outlook.WAITING;
    private volatile boolean postponed;
    private volatile boolean pending;
    private volatile long finalCheckpoint = Long.MAX_VALUE;
    private volatile long evaluatedCheckpoint = -1;

    // Guarded by segmentLock.
    private long checkpoint = Long.MIN_VALUE;
    private long lastRecordPosition;
    private long changeMillis;
    private long sampleMillis;
    private long sampledCheckpoint = -1;
    private long agedCheckpoint = -1;
    private long offerWaitStartMillis;
    private long lastOfferMillis = Long.MIN_VALUE / 2;
    private long lastCompleteMillis;
    private long lastAbsenceMillis = Long.MIN_VALUE / 2;
    private boolean flushedIdle;

    CopySealer(
            StorageContext context,
            CopyGuard guard,
            LoggedState log,
            StableHistory history,
            CopyWriter writer,
            RangeWriter rangeWriter,
            ReentrantLock segmentLock) {
        this.context = context;
        this.guard = guard;
        this.log = log;
        this.history = history;
        this.writer = writer;
        this.rangeWriter = rangeWriter;
        this.segmentLock = segmentLock;
        policy = context.sealingPolicy;
        double share = new SplittableRandom(log.getShardId().hashCode()).nextDouble(0.7, 1);
        staggeredPolicy = new SealingPolicy((int) (share * policy.rangeBytes()));
    }

    void setSharing(RangeSharing newSharing) {
        sharing = newSharing;
    }

    void offerRange(SharedRange offer) {
        if (context.sealing.offeredBytes.get() < context.config.heapBytes() / 4) {
            context.sealing.offeredBytes.addAndGet(offer.range().length);
            offeredRanges.add(offer);
            if (!guard.isUsable()) {
                discardOffers();
            }
            context.sealing.signalActivity();
            context.sealing.wakeThreads();
        }
    }

    /** Skips the first idle period, unless the checkpoint advances. */
    void expectNoWrites() {
        finalCheckpoint = log.getGlobalCheckpoint();
        context.sealing.wakeThreads();
    }

    void discardOffers() {
        while (pollOffer() != null) {}
    }

    Outlook getOutlook() {
        return outlook;
    }

    /** Returns whether the newest rows will not be sealed soon, because they are overwritten or another copy lacks them. */
    boolean isPostponed() {
        return postponed;
    }

    /** See {@link SealingStatistics#pendingCopyCount}. */
    boolean isPending() {
        return pending || evaluatedCheckpoint != log.getGlobalCheckpoint() || writer.getReplacedBytes() > 0;
    }

    /** Does nothing while another thread works on the copy's segments. */
    void runDueWork(long nowMillis) {
        if (segmentLock.hasQueuedThreads() || !segmentLock.tryLock()) {
            outlook = Outlook.WAITING;
            return;
        }
        try {
            observeChanges(nowMillis);
            if (outlook != Outlook.SETTLED || !offeredRanges.isEmpty()) {
                outlook = Outlook.WAITING;
                sealAndFlush(nowMillis);
            }
        } finally {
            segmentLock.unlock();
        }
    }

    /** Seals every stable operation for which the disk has space, and flushes. */
    void sealAll() {
        segmentLock.lock();
        try {
            long limitSeqNo = log.getGlobalCheckpoint();
            while (callGuarded(() -> sealRange(selectJob(policy, limitSeqNo, Mode.FORCED), false))) {
                var _ = deleteLargeSegments();
            }
            writer.flush();
            outlook = Outlook.WAITING;
        } finally {
            segmentLock.unlock();
        }
        context.sealing.signalActivity();
    }

    private void observeChanges(long nowMillis) {
        long recordPosition = log.getUnflushedRange().endPosition();
        if (checkpoint != log.getGlobalCheckpoint() || lastRecordPosition != recordPosition) {
            if (outlook == Outlook.SETTLED || checkpoint == Long.MIN_VALUE) {
                offerWaitStartMillis = nowMillis;
            }
            checkpoint = log.getGlobalCheckpoint();
            lastRecordPosition = recordPosition;
            changeMillis = nowMillis;
            flushedIdle = false;
            context.sealing.lastChangeMillis = nowMillis;
            outlook = Outlook.WAITING;
        }
        if (Math.abs(nowMillis - sampleMillis) >= context.config.sealingDelay().toMillis()) {
            agedCheckpoint = sampledCheckpoint;
            sampledCheckpoint = checkpoint;
            sampleMillis = nowMillis;
        }
        if (!isHeldByAbsentCopy()) {
            lastCompleteMillis = nowMillis;
        } else if (nowMillis - lastCompleteMillis >= IDLE_PERIOD_MILLIS) {
            lastAbsenceMillis = nowMillis;
        }
        postponed = history.isOverwriting() || isHeldByAbsentCopy();
    }

    private boolean isHeldByAbsentCopy() {
        return log.getRetentionFloor() < agedCheckpoint;
    }

    private void sealAndFlush(long nowMillis) {
        long idleMillis =
                Math.max(nowMillis - context.sealing.lastChangeMillis, (nowMillis - changeMillis) / BUSY_NODE_FACTOR);
        long idlePeriodCount = Math.max(
                idleMillis / IDLE_PERIOD_MILLIS,
                checkpoint == finalCheckpoint && getRetainedLimit() == checkpoint ? 1 : 0);
        boolean sealedAny = false;
        // Each range is guarded separately, so that replaced files are deleted in between.
        for (int encodedCount = 0; ; ) {
            if (!callGuarded(() -> adoptOffer(nowMillis))) {
                Job job = callGuarded(() -> Optional.ofNullable(selectDueJob(nowMillis, idlePeriodCount)))
                        .orElse(null);
                if (job == null || !callGuarded(() -> sealRange(job, sharing.isEncoder()))) {
                    break;
                }
                // An older segment is finished in one turn, because it takes extra space until then.
                encodedCount += job.newest() ? 1 : 0;
            }
            sealedAny = true;
            flushedIdle = false;
            if (deleteLargeSegments() || segmentLock.hasQueuedThreads() || encodedCount == MAX_RANGES_PER_TURN) {
                pending = true;
                outlook = Outlook.BEHIND;
                return;
            }
        }
        long expectedLimit = isHeldByAbsentCopy() ? getRetainedLimit() : checkpoint;
        pending = callGuarded(() -> selectJob(policy, expectedLimit, Mode.IDLE) != null);
        evaluatedCheckpoint = checkpoint;
        if (idlePeriodCount >= 3) {
            if (!flushedIdle) {
                writer.flushIdle();
                flushedIdle = true;
            }
            // Without space, sealing is due again once files are deleted.
            boolean due = callGuarded(() -> selectJob(policy, getRetainedLimit(), Mode.IDLE) != null);
            outlook = due ? Outlook.WAITING : Outlook.SETTLED;
        } else if ((idlePeriodCount > 0 || checkpoint == finalCheckpoint) && writer.getReplacedBytes() > 0) {
            writer.flush();
        } else if (sealedAny && isLogOlderThan(0.5) && policy.isSmall(history.getUnwrittenRawBytes())) {
            // The flush is inevitable, and now has the fewest rows to write.
            writer.flush();
        }
    }

    /** Bounds the extra space that a backlog takes. */
    private boolean deleteLargeSegments() {
        boolean due = writer.getReplacedBytes() >= context.config.segmentBytes() / 4;
        if (due) {
            writer.flush();
        }
        return due;
    }

    private @Nullable Job selectDueJob(long nowMillis, long idlePeriodCount) throws IOException {
        if (idlePeriodCount == 0
                && Math.abs(nowMillis - lastAbsenceMillis)
                        < RETURN_PAUSE_FACTOR * context.config.sealingDelay().toMillis()) {
            return null;
        }
        Mode mode = history.isOverwriting() ? Mode.OVERWRITING : Mode.NORMAL;
        long agedLimit = Math.min(agedCheckpoint, getRetainedLimit());
        if (sharing.isEncoder()) {
            if (idlePeriodCount >= 1) {
                return selectJob(policy, getRetainedLimit(), Mode.IDLE);
            }
            return mode == Mode.NORMAL && (context.isHeapShort() || isLogOlderThan(0.75))
                    ? selectJob(policy, getRetainedLimit(), Mode.URGENT)
                    : selectJob(staggeredPolicy, agedLimit, mode);
        }
        Job job = selectJob(policy, agedLimit, mode);
        if (job != null && !job.newest()) {
            // Only the newest rows are shared.
            return job;
        }
        long timeoutMillis =
                OFFER_TIMEOUT_FACTOR * context.config.sealingDelay().toMillis();
        // The encoder's estimate of the same rows can be a little lower.
        if (job == null || selectJob(new SealingPolicy(policy.rangeBytes() / 4 * 5), agedLimit, mode) == null) {
            offerWaitStartMillis = nowMillis;
        }
        long silentMillis = Math.abs(nowMillis - lastOfferMillis);
        if (idlePeriodCount >= 2 && silentMillis >= IDLE_PERIOD_MILLIS) {
            return selectJob(policy, getRetainedLimit(), Mode.IDLE);
        }
        return Math.min(silentMillis, Math.abs(nowMillis - offerWaitStartMillis)) < timeoutMillis ? null : job;
    }

    /** A copy that returns needs only operations above the retention floor, and receives rows without any decoding. */
    private long getRetainedLimit() {
        return Math.min(checkpoint, log.getRetentionFloor());
    }

    private @Nullable Job selectJob(SealingPolicy selector, long limitSeqNo, Mode mode) throws IOException {
        return selector.selectJob(history.listExtents(limitSeqNo), mode);
    }

    /** Returns whether it stored anything. */
    private boolean sealRange(@Nullable Job job, boolean shared) throws IOException {
        if (job == null || !rangeWriter.hasSpaceFor(job)) {
            return false;
        }
        SharedRange range = rangeWriter.encodeRange(job).range();
        // Each copy has its own boundaries between older segments, and would have to encode parts of these ranges
        // again.
        if (range != null && shared && job.newest()) {
            sharing.sendRange(range);
        }
        return true;
    }

    /** Returns whether there was an offer. Rows are encoded locally until the next one starts where this copy's rows do. */
    private boolean adoptOffer(long nowMillis) throws IOException {
        SharedRange offer = pollOffer();
        if (offer == null) {
            return false;
        }
        lastOfferMillis = nowMillis;
        RangeHeader header;
        try {
            header = RangeHeader.decodeHeader(offer.range(), 0);
        } catch (CorruptDataException e) {
            return true;
        }
        List<SealingPolicy.Extent> extents = history.listExtents(Long.MAX_VALUE);
        Job job = policy.selectJobFor(extents, header.firstSeqNo(), header.lastSeqNo());
        if (job == null || !rangeWriter.hasSpaceFor(job)) {
            return true;
        }
        long fromSeqNo = encodeRanges(job.fromSeqNo(), header.firstSeqNo() - 1, false);
        // The range of a copy that has compacted can span more rows than fit the heap. Rows larger than it cannot
        // match.
        Job adoption = new Job(fromSeqNo, job.maxSeqNo(), header.rawBytes(), true);
        if (fromSeqNo <= header.firstSeqNo() && rangeWriter.adoptRange(adoption, offer)) {
            context.sealing.adoptedCount.increment();
        } else {
            var _ = encodeRanges(fromSeqNo, job.maxSeqNo(), true);
        }
        return true;
    }

    /** Seals an inclusive range, and returns the slot that follows the last sealed one. */
    private long encodeRanges(long fromSeqNo, long toSeqNo, boolean newest) throws IOException {
        long nextSeqNo = fromSeqNo;
        while (nextSeqNo <= toSeqNo) {
            checkNotCancelled();
            Job job = new Job(nextSeqNo, toSeqNo, 2L * policy.rangeBytes(), newest);
            long lastSeqNo = rangeWriter.encodeRange(job).lastSeqNo();
            if (lastSeqNo < nextSeqNo) {
                break;
            }
            nextSeqNo = lastSeqNo + 1;
        }
        return nextSeqNo;
    }

    private @Nullable SharedRange pollOffer() {
        SharedRange offer = offeredRanges.poll();
        context.sealing.offeredBytes.addAndGet(offer == null ? 0 : -offer.range().length);
        return offer;
    }

    private boolean isLogOlderThan(double walShare) {
        return log.getPinnedPosition()
                < context.wal.getDurablePosition() - (long) (walShare * context.config.walBytes());
    }

    private <T> T callGuarded(CopyGuard.IoSupplier<T> step) {
        checkNotCancelled();
        return guard.callMutation(step);
    }

    private void checkNotCancelled() {
        if (context.stopping || !guard.isUsable()) {
            throw new CancellationException("the copy of shard " + log.getShardId() + " is closing");
        }
    }
}
