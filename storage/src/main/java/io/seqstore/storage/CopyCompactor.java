package io.seqstore.storage;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.Release;
import io.seqstore.common.batch.BatchParity;
import io.seqstore.storage.history.Compaction;
import io.seqstore.storage.history.CompactionPlan;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.history.StableHistory;
import io.seqstore.storage.idindex.IdEntry;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.idindex.IdRunMerger;
import io.seqstore.storage.io.CopyDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Merges a copy's id runs, and compacts it when its {@link CompactionTrigger} decides so, while appends and flushes continue. */
final class CopyCompactor {

    private static final long RESERVATION_POLL_NANOS = 20_000_000;

    private final CopyDirectory directory;
    private final StorageContext context;
    private final CopyGuard guard;
    private final LoggedState log;
    private final StableHistory history;
    private final CopyWriter writer;
    private final CopySealer sealer;
    private final DiskReservations.Reservation reservation;

    /** Its monitor makes the check of the leases atomic with the publication of a compaction. */
    private final Set<AtomicLong> leases = new HashSet<>();

    /** Held by whatever replaces existing files: a merge, a compaction, an installation or closing. */
    private final ReentrantLock rewriteLock = new ReentrantLock();

    private volatile @Nullable DerivedData derivedData;

    private volatile long expiredTombstoneSeqNo = -1;
    private volatile long measuredObsoleteBytes;

    /** Guarded by {@link #rewriteLock}. */
    private final CompactionTrigger trigger;

    CopyCompactor(
            CopyDirectory directory,
            StorageContext context,
            CopyGuard guard,
            LoggedState log,
            StableHistory history,
            CopyWriter writer,
            CopySealer sealer) {
        this.directory = directory;
        this.context = context;
        this.guard = guard;
        this.log = log;
        this.history = history;
        this.writer = writer;
        this.sealer = sealer;
        reservation = context.diskReservations.createReservation();
        trigger = new CompactionTrigger(context.config.segmentBytes(), context.config.minCompactionOperationCount());
    }

    HistoryLease acquireLease(long seqNo) {
        AtomicLong leasedSeqNo = new AtomicLong(seqNo);
        synchronized (leases) {
            leases.add(leasedSeqNo);
        }
        return new HistoryLease() {
            @Override
            public void advanceTo(long newSeqNo) {
                leasedSeqNo.accumulateAndGet(newSeqNo, Math::max);
            }

            @Override
            public void close() {
                synchronized (leases) {
                    leases.remove(leasedSeqNo);
                }
            }
        };
    }

    long getLowestLeasedSeqNo() {
        synchronized (leases) {
            return leases.stream().mapToLong(AtomicLong::get).reduce(Long.MAX_VALUE, Math::min);
        }
    }

    void setDerivedData(@Nullable DerivedData newDerivedData) {
        synchronized (leases) {
            derivedData = newDerivedData;
        }
    }

    @Nullable
    DerivedData getDerivedData() {
        return derivedData;
    }

    void expireTombstones(long seqNo) {
        expiredTombstoneSeqNo = seqNo;
    }

    /** Returns an estimate of the bytes of superseded versions, as of the last plan since the last compaction. */
    long getMeasuredObsoleteBytes() {
        return measuredObsoleteBytes;
    }

    /** Runs {@code action}, which may replace any file, once no merge, compaction or sealing is running. */
    void runExclusively(CopyGuard.IoAction action) throws IOException {
        rewriteLock.lock();
        try {
            trigger.discardMeasurements();
            sealer.runExclusively(action);
        } finally {
            rewriteLock.unlock();
        }
    }

    void compact(long nowMillis) throws IOException {
        runExclusively(() -> {
            // The replaced files of a step are deleted only once its mutation has ended.
            long previousBytes;
            do {
                previousBytes = history.getFiles().getSizeBytes();
                runMutation(() -> runCompaction(nowMillis, /* isForced= */ true));
            } while (history.getFiles().hasUnfinishedCompaction()
                    && history.getFiles().getSizeBytes() < previousBytes);
            if (!trigger.lacksSpace() && !history.getFiles().hasUnfinishedCompaction()) {
                runMutation(this::dropExpiredTombstones);
            }
            if (trigger.lacksSpace() || history.getFiles().hasUnfinishedCompaction()) {
                throw new IOException("the disk lacks the free space to compact " + directory.path());
            }
        });
    }

    /** Drops the id entries of tombstones that expired after the compaction that dropped their operations. */
    private void dropExpiredTombstones() throws IOException {
        FileSet files = history.getFiles();
        long maxSeqNo = Math.min(files.compactedSeqNo(), expiredTombstoneSeqNo);
        if (maxSeqNo < 0) {
            return;
        }
        AtomicBoolean hasExpiredEntry = new AtomicBoolean();
        for (IdRun run : files.runs()) {
            run.forEachEntry(entry -> {
                guard.checkNotCancelled();
                if (entry.isTombstoneThrough(maxSeqNo)) {
                    hasExpiredEntry.set(true);
                }
            });
        }
        long outputBytes = files.runs().stream().mapToLong(IdRun::getSizeBytes).sum();
        if (hasExpiredEntry.get() && reserveSpace(outputBytes, /* isForced= */ true) && checkFreeSpace(outputBytes)) {
            mergeRuns(files.runs(), entry -> !entry.isTombstoneThrough(maxSeqNo));
            writer.flush();
        }
    }

    void mergeRunsIfDue() {
        runIfUnlocked(() -> {
            List<IdRun> runs = IdRunMerger.selectRuns(history.getFiles().runs());
            if (!runs.isEmpty()) {
                mergeRuns(runs, _ -> true);
            }
        });
    }

    private void mergeRuns(List<IdRun> runs, Predicate<IdEntry> entryFilter) throws IOException {
        IdRun mergedRun = IdRunMerger.mergeRuns(directory, runs, entry -> {
            guard.checkNotCancelled();
            return entryFilter.test(entry);
        });
        FaultPoints.hit("compaction.runs_merged");
        writer.publishMerge(runs, mergedRun);
    }

    void compactIfDue(long nowMillis) {
        runIfUnlocked(() -> {
            FileSet files = history.getFiles();
            if (!files.segments().isEmpty()
                    && !hasNothingToDrop()
                    && trigger.isDue(summarizeHistory(files), new FileProbe(files), nowMillis)) {
                sealer.runExclusively(() -> runCompaction(nowMillis, /* isForced= */ false));
            }
        });
    }

    private CompactionTrigger.HistorySummary summarizeHistory(FileSet files) {
        long limitSeqNo = getLimitSeqNo();
        return new CompactionTrigger.HistorySummary(
                files.segments().size(),
                files.getSizeBytes(),
                files.getOperationCount(),
                history.getObsoleteOperationCount(),
                files.compactedSeqNo(),
                files.segments().getLast().getInfo().lastSeqNo(),
                limitSeqNo,
                files.hasUnfinishedCompaction() && limitSeqNo >= files.unreplayableSeqNo());
    }

    private final class FileProbe implements CompactionTrigger.Probe {
        private final FileSet files;

        FileProbe(FileSet files) {
            this.files = files;
        }

        @Override
        public long countDroppableOperations(long fromSeqNo, long toSeqNo) throws IOException {
            long[] count = {0};
            Compaction.findDroppable(files, fromSeqNo, toSeqNo, _ -> count[0]++);
            return count[0];
        }

        @Override
        public long estimateObsoleteBytes(long limitSeqNo) throws IOException {
            long obsoleteBytes = createPlan(files, limitSeqNo).estimateObsoleteBytes();
            measuredObsoleteBytes = Math.max(measuredObsoleteBytes, obsoleteBytes);
            return obsoleteBytes;
        }

        @Override
        public long getMaxOutputBytes() throws IOException {
            return CopyCompactor.this.getMaxOutputBytes();
        }
    }

    private CompactionPlan createPlan(FileSet files, long limitSeqNo) throws IOException {
        return new CompactionPlan(
                files,
                limitSeqNo,
                context.config.segmentBytes(),
                context.canWriteColumnFormat() ? context.config.sealingPolicy() : null,
                context.hasFeatureLevel(BatchParity.FEATURE_LEVEL),
                context.rewriteBudget,
                guard::checkNotCancelled);
    }

    /** Records and returns whether {@code outputBytes} fit. A full disk would fail the log of every copy. */
    private boolean checkFreeSpace(long outputBytes) throws IOException {
        return trigger.checkOutputFits(outputBytes, getMaxOutputBytes());
    }

    private long getMaxOutputBytes() throws IOException {
        return directory.disk().getUsableBytes(directory.path()) - context.config.walBytes();
    }

    private void runCompaction(long nowMillis, boolean isForced) throws IOException {
        trigger.recordAttempt(nowMillis);
        if (hasNothingToDrop() || getLimitSeqNo() <= history.getFiles().compactedSeqNo()) {
            writer.flush();
            return;
        }
        long maxOutputBytes = history.getFiles().getSizeBytes() + history.getHeapBytes();
        if (!reserveSpace(maxOutputBytes, isForced) || !checkFreeSpace(history.getHeapBytes())) {
            return;
        }
        Manifest input = writer.flushAndSeal();
        long limitSeqNo;
        synchronized (leases) {
            limitSeqNo = Math.min(getLimitSeqNo(), input.state().globalCheckpoint());
        }
        if (limitSeqNo < input.files().unreplayableSeqNo()) {
            return;
        }
        CompactionPlan plan = createPlan(input.files(), limitSeqNo);
        if (!checkFreeSpace(plan.getOutputBytes())) {
            plan.measureOutput(getMaxOutputBytes());
        }
        if (!checkFreeSpace(plan.getOutputBytes())) {
            // Release 0.2.0 misreads the state between two steps.
            if (!context.hasFeatureLevel(Release.FEATURE_LEVEL_0_3_0) || !plan.restrictOutput(getMaxOutputBytes())) {
                return;
            }
            trigger.clearLackOfSpace();
        }
        Compaction compaction =
                new Compaction(input.files(), plan, limitSeqNo, expiredTombstoneSeqNo, guard::checkNotCancelled);
        if (!writeOutput(compaction, nowMillis)) {
            return;
        }
        FaultPoints.hit("compaction.before_manifest");
        if (!publishIfAllowed(compaction, input.files(), limitSeqNo)) {
            guard.getReclaimer().retireFiles(compaction.getCreatedFiles(), true);
            return;
        }
        measuredObsoleteBytes = 0;
        writer.flush();
        FaultPoints.hit("compaction.after_manifest");
        guard.getReclaimer().retireFiles(compaction.getReplacedFiles(), true);
        if (!plan.isPartial()) {
            trigger.recordCompletion(nowMillis);
            context.compactionCount.increment();
            if (!isForced) {
                sealer.recordCompaction();
            }
        }
    }

    /** A forced task waits for the reservations of the others. */
    private boolean reserveSpace(long maxOutputBytes, boolean isForced) throws IOException {
        while (!reservation.tryReserve(maxOutputBytes, getMaxOutputBytes())) {
            if (!isForced) {
                return false;
            }
            guard.checkNotCancelled();
            LockSupport.parkNanos(RESERVATION_POLL_NANOS);
        }
        return true;
    }

    private boolean writeOutput(Compaction compaction, long nowMillis) throws IOException {
        OutputFiles output = new OutputFiles(directory);
        try {
            return compaction.writeFiles(
                    output.getDirectory(), context.config.segmentBytes(), nowMillis, context.earliestClock);
        } catch (IOException | UncheckedIOException failure) {
            output.deleteFiles(failure);
            throw failure;
        }
    }

    private boolean hasNothingToDrop() {
        return history.getObsoleteOperationCount() == 0 && !history.getFiles().hasUnfinishedCompaction();
    }

    /** Returns false if a new lease or a lower floor arrived during the compaction. */
    private boolean publishIfAllowed(Compaction compaction, FileSet input, long limitSeqNo) {
        synchronized (writer) {
            synchronized (leases) {
                boolean allowed = getLimitSeqNo() >= limitSeqNo;
                if (allowed) {
                    writer.publishCompaction(compaction, input.segments().size());
                }
                return allowed;
            }
        }
    }

    private long getLimitSeqNo() {
        synchronized (leases) {
            if (derivedData == null && context.config.requiresDerivedData()) {
                return -1;
            }
            return Math.min(log.getRetentionFloor(), getLowestLeasedSeqNo());
        }
    }

    private void runIfUnlocked(CopyGuard.IoAction action) {
        if (rewriteLock.tryLock()) {
            try {
                runMutation(action);
            } finally {
                rewriteLock.unlock();
            }
        }
    }

    /** Keeps a reservation until the mutation has ended, which deletes the replaced files. */
    private void runMutation(CopyGuard.IoAction action) {
        try {
            guard.runMutation(action);
        } finally {
            reservation.close();
        }
    }
}
