package io.seqstore.storage;

import io.seqstore.common.FaultPoints;
import io.seqstore.storage.history.Compaction;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.history.SegmentRewriter;
import io.seqstore.storage.history.StableHistory;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.idindex.IdRunMerger;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.sealed.RangeSealer;
import io.seqstore.storage.view.Decoder;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Decides when to merge a copy's id runs or compact it, and does so while appends and flushes continue. */
final class CopyCompactor {
    private static final long RECENT_COMPACTION_MILLIS = 60_000;

    private final CopyDirectory directory;
    private final StorageContext context;
    private final CopyGuard guard;
    private final LoggedState log;
    private final StableHistory history;
    private final CopyWriter writer;

    /** Its monitor makes the check of the leases atomic with the publication of a compaction. */
    private final Set<AtomicLong> leases = new HashSet<>();

    /** Held by whatever replaces existing files: a merge, a compaction, an installation or closing. */
    private final ReentrantLock rewriteLock = new ReentrantLock();

    /** Excludes sealing, which may run during a merge. It is taken after {@link #rewriteLock}. */
    private final ReentrantLock segmentLock;

    private volatile @Nullable DerivedData derivedData;

    private volatile long expiredTombstoneSeqNo = -1;

    // Guarded by rewriteLock.
    private long scannedSeqNo = -1;
    private long droppableCount;
    private long lastCompactionMillis = -RECENT_COMPACTION_MILLIS;

    CopyCompactor(
            CopyDirectory directory,
            StorageContext context,
            CopyGuard guard,
            LoggedState log,
            StableHistory history,
            CopyWriter writer,
            ReentrantLock segmentLock) {
        this.segmentLock = segmentLock;
        this.directory = directory;
        this.context = context;
        this.guard = guard;
        this.log = log;
        this.history = history;
        this.writer = writer;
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

    /** Runs {@code action}, which may replace any file, once no merge, compaction or sealing is running. */
    void runExclusively(CopyGuard.IoAction action) throws IOException {
        rewriteLock.lock();
        segmentLock.lock();
        try {
            resetScan();
            action.run();
        } finally {
            segmentLock.unlock();
            rewriteLock.unlock();
        }
    }

    void compact(long nowMillis) throws IOException {
        if (history.getObsoleteOperationCount() > 0 && !hasSpaceFor(history.getSizeBytes())) {
            throw new IOException("the disk lacks the free space to compact " + directory.path());
        }
        runExclusively(() -> guard.runMutation(() -> runCompaction(nowMillis)));
    }

    void mergeRunsIfDue() {
        runIfUnlocked(() -> {
            List<IdRun> runs = IdRunMerger.selectRuns(history.getFiles().runs());
            if (runs.isEmpty()) {
                runs = history.getFiles().runs().stream()
                        .filter(run -> !run.getInfo().hasShortHashes() && isWorthReferences(List.of(run)))
                        .limit(1)
                        .toList();
            }
            mergeRuns(runs, isWorthReferences(runs));
        });
    }

    /** Merges the flushed id entries into one run of references. */
    void mergeAllRuns() throws IOException {
        runExclusively(
                () -> guard.runMutation(() -> mergeRuns(history.getFiles().runs(), true)));
    }

    /** A lookup that finds a reference reads its operation, so only large runs of rarely overwritten documents have them. */
    private boolean isWorthReferences(List<IdRun> runs) {
        return runs.stream().mapToLong(run -> run.getInfo().entryCount()).sum() >= context.config.rangeBytes() / 32
                && 16 * history.getObsoleteOperationCount() <= history.getLiveDocumentCount();
    }

    void mergeRuns(List<IdRun> runs, boolean writesReferences) throws IOException {
        if (!runs.isEmpty()
                && hasSpaceFor(runs.stream().mapToLong(IdRun::getSizeBytes).sum())) {
            long unreplayableSeqNo = history.getFiles().unreplayableSeqNo();
            IdRun mergedRun = IdRunMerger.mergeRuns(directory, runs, entry -> {
                checkNotCancelled();
                // Compaction may have dropped the first operation of a request.
                return writesReferences
                                && (!entry.isRequest() || entry.decodeValue().seqNo() > unreplayableSeqNo)
                        ? entry.toReference()
                        : entry;
            });
            FaultPoints.hit("compaction.runs_merged");
            writer.commitMerge(runs, mergedRun);
        }
    }

    /**
     * Compacts once a third of the operations can be dropped, so that each dropped operation costs at most two rewrites.
     * Soon after another compaction it waits for two thirds, which cost half a rewrite each.
     */
    void compactIfDue(long nowMillis) {
        runIfUnlocked(() -> {
            FileSet files = history.getFiles();
            boolean small = files.getSizeBytes() < context.config.segmentBytes() / 4;
            boolean recentlyCompacted = Math.abs(nowMillis - lastCompactionMillis) < RECENT_COMPACTION_MILLIS;
            long threshold = Math.max(
                    small ? context.config.minCompactionOperationCount() : 1,
                    files.getOperationCount() * (recentlyCompacted ? 2 : 1) / 3);
            if (files.segments().isEmpty() || history.getObsoleteOperationCount() < threshold) {
                return;
            }
            long limitSeqNo = Math.min(
                    getLimitSeqNo(), files.segments().getLast().getInfo().lastSeqNo());
            scannedSeqNo = Math.max(scannedSeqNo, files.compactedSeqNo());
            if (limitSeqNo > scannedSeqNo) {
                try (Decoder decoder = history.acquireDecoder()) {
                    Compaction.findDroppable(files, scannedSeqNo + 1, limitSeqNo, decoder, seqNo -> droppableCount++);
                }
                scannedSeqNo = limitSeqNo;
            }
            if (droppableCount >= threshold && limitSeqNo == scannedSeqNo && hasSpaceFor(history.getSizeBytes())) {
                runExclusively(() -> runCompaction(nowMillis));
            }
        });
    }

    /** The output can be nearly as large as the input, and a full disk would fail the log of every copy. */
    private boolean hasSpaceFor(long inputBytes) throws IOException {
        return directory.disk().getUsableBytes(directory.path()) >= inputBytes + context.config.walBytes();
    }

    private void runCompaction(long nowMillis) throws IOException {
        resetScan();
        if (history.getObsoleteOperationCount() == 0
                || getLimitSeqNo() <= history.getFiles().compactedSeqNo()) {
            writer.flush();
            return;
        }
        Manifest input = writer.flushAndFinishSegment();
        long limitSeqNo;
        synchronized (leases) {
            limitSeqNo = Math.min(getLimitSeqNo(), input.state().globalCheckpoint());
        }
        Compaction compaction =
                new Compaction(input.files(), limitSeqNo, expiredTombstoneSeqNo, this::checkNotCancelled);
        try (Decoder decoder = history.acquireDecoder();
                RangeSealer sealer = context.sealers.acquireSealer()) {
            SegmentRewriter rewriter =
                    new SegmentRewriter(context.config.segmentBytes(), context.sealingPolicy, sealer, decoder);
            if (!compaction.writeFiles(directory, rewriter, nowMillis)) {
                return;
            }
        }
        FaultPoints.hit("compaction.before_manifest");
        if (!publishIfAllowed(compaction, input.files(), limitSeqNo)) {
            guard.getReclaimer().retireFiles(compaction.getCreatedFiles(), true);
            return;
        }
        writer.flush();
        FaultPoints.hit("compaction.after_manifest");
        guard.getReclaimer().retireFiles(compaction.getReplacedFiles(), true);
        lastCompactionMillis = nowMillis;
        context.compactionCount.increment();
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
            return leases.stream().mapToLong(AtomicLong::get).reduce(log.getRetentionFloor(), Math::min);
        }
    }

    private void runIfUnlocked(CopyGuard.IoAction action) {
        if (rewriteLock.tryLock()) {
            try {
                guard.runMutation(action);
            } finally {
                rewriteLock.unlock();
            }
        }
    }

    private void resetScan() {
        scannedSeqNo = -1;
        droppableCount = 0;
    }

    private void checkNotCancelled() {
        if (context.stopping || !guard.isUsable()) {
            throw new CancellationException(directory.path() + " is closing");
        }
    }
}
