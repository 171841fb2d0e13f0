package io.seqstore.storage;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchParity;
import io.seqstore.common.batch.BatchSealer;
import io.seqstore.storage.SealedBatchSource.Offer;
import io.seqstore.storage.SealedBatchSource.Request;
import io.seqstore.storage.history.BatchRanges;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.history.RewriteBudget;
import io.seqstore.storage.history.SealingPolicy;
import io.seqstore.storage.history.SealingPolicy.Action;
import io.seqstore.storage.history.SealingPolicy.Group;
import io.seqstore.storage.history.StableHistory;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.segment.HistorySegment;
import io.seqstore.storage.segment.HistorySegmentAppender;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the batches above {@link FileSet#sealedSeqNo} with sealed batches, oldest first, as the {@link SealingPolicy} says.
 * The inputs may be in the heap, or in segments of any release. Appends and flushes continue meanwhile.
 */
final class CopySealer {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopySealer.class);
    private static final long NOT_WAITING = Long.MIN_VALUE;
    private static final long NOT_SETTLED = Long.MIN_VALUE;
    private static final long NOT_MARKED = Long.MIN_VALUE;
    private static final long NOT_COMPACTED = Long.MIN_VALUE;

    private final CopyDirectory directory;
    private final StorageContext context;
    private final SealingPolicy policy;
    private final CopyGuard guard;
    private final LoggedState log;
    private final StableHistory history;
    private final CopyWriter writer;

    /** Held by whatever replaces segments. It is fair, so that a long conversion lets a compaction run between its steps. */
    private final ReentrantLock segmentLock = new ReentrantLock(true);

    /** While the checkpoint has this value, no step is due. */
    private volatile long settledCheckpoint = NOT_SETTLED;

    /** While the checkpoint has this value, the copy is idle without waiting for {@link SealingPolicy#idleMillis}. */
    private volatile long markedCheckpoint = NOT_MARKED;

    /** Whether the last step found work that it can do, or that it awaits from the encoder. */
    private volatile boolean hasDueGroup;

    // Guarded by segmentLock.
    /** The oldest unsealed batches, as far as they have been scanned. */
    private @Nullable Group group;

    private long observedCheckpoint = Long.MIN_VALUE;
    private long activeMillis;
    private long waitStartMillis = NOT_WAITING;
    private long compactionMillis = NOT_COMPACTED;

    /** The next step sets {@link #compactionMillis}, because compactions use another clock. */
    private boolean hasNewCompaction;

    CopySealer(
            CopyDirectory directory,
            StorageContext context,
            CopyGuard guard,
            LoggedState log,
            StableHistory history,
            CopyWriter writer) {
        this.directory = directory;
        this.context = context;
        this.guard = guard;
        this.log = log;
        this.history = history;
        this.writer = writer;
        policy = context.config.sealingPolicy();
    }

    /** Runs {@code action}, which may replace any segment, between two steps. */
    void runExclusively(CopyGuard.IoAction action) throws IOException {
        segmentLock.lock();
        try {
            action.run();
        } finally {
            group = null;
            settledCheckpoint = NOT_SETTLED;
            segmentLock.unlock();
        }
    }

    /** Starts the {@link SealingPolicy#compactionPauseMillis}. The caller is in {@link #runExclusively}. */
    void recordCompaction() {
        hasNewCompaction = true;
    }

    /** Makes the copy idle until its next write. It does not wait for the step that this can make due. Thread-safe. */
    void markIdle() {
        if (context.canWriteColumnFormat()) {
            markedCheckpoint = log.getGlobalCheckpoint();
        }
    }

    /** Returns whether a step is running or due, other than by the passage of time. Thread-safe. */
    boolean isSealing() {
        long checkpoint = log.getGlobalCheckpoint();
        return guard.isUsable()
                && settledCheckpoint != checkpoint
                && (hasDueGroup || (markedCheckpoint == checkpoint && log.getRetentionFloor() >= checkpoint));
    }

    /** Runs one step if one is due, and returns whether it changed the copy. */
    boolean sealIfDue(long nowMillis) {
        if (settledCheckpoint == log.getGlobalCheckpoint()
                || segmentLock.hasQueuedThreads()
                || !segmentLock.tryLock()) {
            return false;
        }
        try {
            if (observedCheckpoint != log.getGlobalCheckpoint()) {
                observedCheckpoint = log.getGlobalCheckpoint();
                activeMillis = nowMillis;
            }
            if (hasNewCompaction) {
                hasNewCompaction = false;
                compactionMillis = nowMillis;
            }
            return runGuardedStep(nowMillis, /* isForced= */ false);
        } finally {
            segmentLock.unlock();
        }
    }

    /** Seals or merges everything that is stable now, as far as the free space allows, without waiting for the encoder. */
    void sealAll() throws IOException {
        long checkpoint = log.getGlobalCheckpoint();
        runExclusively(() -> {
            long previousSeqNo;
            do {
                previousSeqNo = history.getFiles().sealedSeqNo();
                runGuardedStep(activeMillis, /* isForced= */ true);
            } while (previousSeqNo < history.getFiles().sealedSeqNo()
                    && history.getFiles().sealedSeqNo() < checkpoint);
            writer.flush();
        });
    }

    /** Answers another copy's request. Thread-safe. */
    Offer createOffer(Request request) {
        return guard.callGuarded(() -> {
            if (request.isMerge()) {
                return createMergeOffer(request);
            }
            long sealedSeqNo = history.getFiles().sealedSeqNo();
            Batch batch = request.fromSeqNo() > sealedSeqNo ? null : history.findCeilingBatch(request.fromSeqNo());
            if (batch == null || batch.getLastSeqNo() > Math.min(sealedSeqNo, request.checkpoint())) {
                return Offer.PENDING;
            }
            if (batch.getFirstSeqNo() < request.fromSeqNo() || batch.getEncodedLength() > request.maxBytes()) {
                return new Offer(batch.getLastSeqNo(), null);
            }
            return readOffer(request, batch.getLastSeqNo());
        });
    }

    /** A copy that has settled without that batch will not produce it, so the requester does not wait. */
    private Offer createMergeOffer(Request request) throws IOException {
        // Read first: a copy settles after it has published its merge.
        boolean isSettled = settledCheckpoint >= request.checkpoint();
        Batch batch = history.findCeilingBatch(request.fromSeqNo());
        if (batch != null
                && batch.isSealed()
                && batch.getFirstSeqNo() == request.fromSeqNo()
                && batch.getLastSeqNo() == request.checkpoint()
                && batch.getEncodedLength() <= request.maxBytes()) {
            return readOffer(request, request.checkpoint());
        }
        return isSettled ? Offer.NONE : Offer.PENDING;
    }

    /** A compaction may have replaced the batch since it was found. */
    private Offer readOffer(Request request, long toSeqNo) throws IOException {
        List<Batch> batches = history.readBatches(request.fromSeqNo(), toSeqNo, 1);
        if (batches.isEmpty()) {
            return Offer.PENDING;
        }
        Batch batch = batches.getFirst();
        return request.mayShareInputs()
                ? new Offer(batch.getLastSeqNo(), context.sharedRanges.createDelta(batch))
                : Offer.ofWholeBatch(batch);
    }

    private boolean runGuardedStep(long nowMillis, boolean isForced) {
        if (!context.canWriteColumnFormat()) {
            return false;
        }
        Step step = new Step(nowMillis, isForced);
        // The reservation outlasts the mutation, whose end deletes the replaced files.
        try (var reservation = context.diskReservations.createReservation()) {
            guard.runMutation(() -> step.runIfDue(reservation));
        }
        return step.isPublished;
    }

    /** Stops reporting a step that cannot proceed. */
    private void postponeStep() {
        markedCheckpoint = NOT_MARKED;
        hasDueGroup = false;
    }

    /** Extends {@link #group}, which follows {@code precedingSeqNo}, over the batches that are new since the last call. */
    private @Nullable Group scanGroup(long precedingSeqNo) throws IOException {
        if (group == null || !group.isClosed()) {
            long sparseSeqNo = history.getFiles().unreplayableSeqNo() + 1;
            history.visitMetadata((group == null ? precedingSeqNo : group.lastSeqNo()) + 1, batch -> {
                group = policy.extendGroup(group, batch, sparseSeqNo);
                return !group.isClosed();
            });
        }
        return group;
    }

    private enum Adoption {
        ADOPTED,
        REFUSED,
        /** This copy lacks bytes that the offer omits. */
        INCOMPLETE
    }

    /** Writes sealed batches until less than one group remains of the segment that it reads, and publishes them together. */
    private final class Step {
        private final long nowMillis;
        private final boolean isForced;
        private long lastSeqNo;
        private boolean isPublished;

        Step(long nowMillis, boolean isForced) {
            this.nowMillis = nowMillis;
            this.isForced = isForced;
        }

        void runIfDue(DiskReservations.Reservation reservation) throws IOException {
            FileSet files = history.getFiles();
            lastSeqNo = files.sealedSeqNo();
            Group first = scanGroup(lastSeqNo);
            boolean isQuiet = Math.abs(nowMillis - activeMillis) >= policy.idleMillis();
            boolean isHeldByAllCopies = log.getRetentionFloor() >= observedCheckpoint;
            if (isQuiet && !isHeldByAllCopies) {
                // Otherwise all shards of an absent node would be due in the moment of its return.
                activeMillis = nowMillis;
            }
            boolean isIdle = (isQuiet || markedCheckpoint == observedCheckpoint) && isHeldByAllCopies;
            long compactionAgeMillis =
                    compactionMillis == NOT_COMPACTED ? Long.MAX_VALUE : Math.abs(nowMillis - compactionMillis);
            Action action =
                    first == null ? Action.WAIT : policy.selectAction(first, isIdle, isForced, compactionAgeMillis);
            if (first == null || action == Action.WAIT) {
                hasDueGroup = false;
                waitStartMillis = NOT_WAITING;
                settledCheckpoint = !isForced && (first == null || isIdle) ? observedCheckpoint : NOT_SETTLED;
                return;
            }
            HistorySegment input = history.getFiles().findCeilingSegment(first.lastSeqNo());
            long maxOutputBytes = first.size().encodedBytes() + (input == null ? 0 : input.getSizeBytes());
            // A full disk would fail the log of every copy.
            long freeBytes = directory.disk().getUsableBytes(directory.path()) - context.config.walBytes();
            if (maxOutputBytes > freeBytes || !reservation.tryReserve(maxOutputBytes, freeBytes)) {
                postponeStep();
                return;
            }
            hasDueGroup = true;
            OutputFiles output = new OutputFiles(directory);
            int sealedCount = files.countSealedSegments();
            // Sealed batches extend the last sealed segment. A merged one starts a segment, which a later step deletes.
            int startIndex = action == Action.SEAL ? Math.max(0, sealedCount - 1) : sealedCount;
            try (HistorySegmentAppender appender = new HistorySegmentAppender(
                    output.getDirectory(),
                    files.segments().subList(startIndex, sealedCount),
                    context.config.segmentBytes(),
                    -1)) {
                writeGroups(first, action, input == null ? -1 : input.getInfo().lastSeqNo(), appender);
                if (lastSeqNo == files.sealedSeqNo()) {
                    return;
                }
                appender.sealSegment();
                FaultPoints.hit("sealing.segment_synced");
                writer.publishSealing(
                        startIndex,
                        appender.publishSegments(),
                        lastSeqNo,
                        action == Action.SEAL,
                        output.getDirectory());
                guard.getReclaimer().retireFiles(appender.drainReplacedViews(), false);
            } catch (IOException | UncheckedIOException failure) {
                output.deleteFiles(failure);
                throw failure;
            }
            isPublished = true;
            FaultPoints.hit("sealing.published");
            writer.flushIfReleasingSpace();
        }

        private void writeGroups(Group first, Action action, long inputEndSeqNo, HistorySegmentAppender appender)
                throws IOException {
            Group current = first;
            while (writeGroup(current, action, appender)) {
                group = null;
                current = action == Action.SEAL && lastSeqNo < inputEndSeqNo ? scanGroup(lastSeqNo) : null;
                if (current == null || !current.isClosed() || current.lastSeqNo() > inputEndSeqNo) {
                    return;
                }
            }
        }

        /** Advances {@link #lastSeqNo}, to the end of the group or of the encoder's batch. Returns false to wait for that batch. */
        private boolean writeGroup(Group current, Action action, HistorySegmentAppender appender) throws IOException {
            guard.checkNotCancelled();
            boolean isFinished = current.state() == SealingPolicy.State.FINISHED;
            long offeredSeqNo;
            try (var _ = reserveHeap(policy.estimateAdoptionBytes(current))) {
                Offer offer = isFinished ? Offer.NONE : fetchOffer(current, action, context.canShareInputs());
                Adoption adoption = adoptOffer(offer, action, appender);
                if (adoption == Adoption.INCOMPLETE) {
                    offer = fetchOffer(current, action, /* mayShareInputs= */ false);
                    adoption = adoptOffer(offer, action, appender);
                }
                if (adoption == Adoption.ADOPTED) {
                    return true;
                }
                offeredSeqNo = offer.lastSeqNo();
            }
            if (offeredSeqNo < 0 && !isForced && !hasEncoderTimedOut()) {
                return false;
            }
            // Ending where the encoder's batch ends lets this copy adopt the next one.
            long endSeqNo = offeredSeqNo > lastSeqNo && offeredSeqNo < current.lastSeqNo()
                    ? findRequestEnd(offeredSeqNo)
                    : current.lastSeqNo();
            try (var _ = reserveHeap(isFinished ? current.size().encodedBytes() : current.estimateEncodingBytes())) {
                return writeOwnBatches(endSeqNo, isFinished, action, appender);
            }
        }

        private RewriteBudget.Reservation reserveHeap(long bytes) {
            return context.rewriteBudget.reserveBytes(bytes, guard::checkNotCancelled);
        }

        private boolean writeOwnBatches(
                long endSeqNo, boolean isFinished, Action action, HistorySegmentAppender appender) throws IOException {
            List<Batch> inputs = readInputs(endSeqNo, Integer.MAX_VALUE);
            List<Batch> outputs = isFinished || inputs.isEmpty() ? inputs : encodeInputs(inputs);
            if (action == Action.MERGE && !outputs.getFirst().isSealed()) {
                activeMillis = nowMillis; // The encoder failed, and is tried again after the next idle period.
                postponeStep();
                return false;
            }
            for (Batch batch : outputs) {
                appender.appendUnchanged(batch);
            }
            lastSeqNo = endSeqNo;
            return true;
        }

        private Offer fetchOffer(Group current, Action action, boolean mayShareInputs) {
            boolean isMerge = action == Action.MERGE;
            Request request = new Request(
                    lastSeqNo + 1,
                    isMerge ? current.lastSeqNo() : log.getGlobalCheckpoint(),
                    (int) policy.limit().encodedBytes(),
                    isMerge,
                    mayShareInputs);
            Offer offer = context.sealedBatchSource.fetchOffer(log.getShardId(), request, guard::checkNotCancelled);
            if (offer.lastSeqNo() >= 0) {
                waitStartMillis = NOT_WAITING;
            }
            return offer;
        }

        /** After a timeout, the copy waits again only once the encoder has had an answer, or no group is due. */
        private boolean hasEncoderTimedOut() {
            if (waitStartMillis == NOT_WAITING) {
                waitStartMillis = nowMillis;
            }
            return Math.abs(nowMillis - waitStartMillis) >= policy.encoderTimeoutMillis();
        }

        private Adoption adoptOffer(Offer offer, Action action, HistorySegmentAppender appender) throws IOException {
            long endSeqNo = offer.lastSeqNo();
            if (offer.delta() == null
                    || endSeqNo <= lastSeqNo
                    || endSeqNo > log.getGlobalCheckpoint()
                    || findRequestEnd(endSeqNo) != endSeqNo) {
                return Adoption.REFUSED;
            }
            // The range of a compacted batch can span any number of operations on a copy that has not compacted.
            List<Batch> inputs = readInputs(endSeqNo, (int) (2 * policy.limit().encodedBytes()));
            if (inputs.isEmpty()) {
                return Adoption.REFUSED;
            }
            Batch sealed = offer.delta().restoreBatch(inputs);
            if (sealed == null) {
                return Adoption.INCOMPLETE;
            }
            // A merge that resulted in an unsealed batch would be due again at once.
            if ((action != Action.SEAL && !sealed.isSealed())
                    || sealed.getLastSeqNo() != endSeqNo
                    || !holdsSameOperations(sealed, inputs)) {
                return Adoption.REFUSED;
            }
            appender.appendUnchanged(sealed);
            lastSeqNo = endSeqNo;
            context.adoptedOperationCount.add(sealed.getOperationCount());
            return Adoption.ADOPTED;
        }

        private boolean holdsSameOperations(Batch sealed, List<Batch> inputs) {
            try {
                return sealed.getOperationCount() > 0
                        && sealed.getFirstSeqNo() > lastSeqNo
                        && BatchSealer.hasSameOperations(sealed, inputs);
            } catch (RuntimeException e) {
                LOGGER.warn("shard {} cannot compare {} with its own operations", log.getShardId(), sealed, e);
                return false;
            }
        }

        /** Returns the operations after {@link #lastSeqNo} through {@code endSeqNo}, or none if they take {@code maxBytes}. */
        private List<Batch> readInputs(long endSeqNo, int maxBytes) throws IOException {
            List<Batch> inputs = new ArrayList<>();
            long byteCount = 0;
            for (Batch batch : history.readBatches(lastSeqNo + 1, endSeqNo, maxBytes)) {
                byteCount += batch.getEncodedLength();
                Batch slice = BatchRanges.findSlice(batch, lastSeqNo + 1, endSeqNo);
                if (slice != null) {
                    inputs.add(slice);
                }
            }
            return byteCount < maxBytes ? inputs : List.of();
        }

        private long findRequestEnd(long seqNo) throws IOException {
            Batch batch = history.findCeilingBatch(seqNo);
            return batch == null ? seqNo : BatchRanges.findRequestEnd(batch, seqNo);
        }

        /** A defect of the encoder would recur on every copy, so it keeps the inputs, whose checksums were verified. */
        private List<Batch> encodeInputs(List<Batch> inputs) {
            try {
                Batch sealed = BatchSealer.sealBatches(inputs);
                if (context.hasFeatureLevel(BatchParity.FEATURE_LEVEL)) {
                    sealed = BatchParity.addParity(sealed);
                }
                if (context.canShareInputs()) {
                    context.sharedRanges.recordBatch(sealed, inputs);
                }
                context.encodedOperationCount.add(sealed.getOperationCount());
                return List.of(sealed);
            } catch (RuntimeException e) {
                LOGGER.error("shard {} keeps the batches from {} unsealed", log.getShardId(), inputs.getFirst(), e);
                return inputs;
            }
        }
    }
}
