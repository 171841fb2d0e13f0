package io.seqstore.storage;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.ReceivedCounts;
import io.seqstore.replication.port.CopyState;
import io.seqstore.storage.history.BatchRanges;
import io.seqstore.storage.history.Compaction;
import io.seqstore.storage.history.FileSet;
import io.seqstore.storage.history.StableHistory;
import io.seqstore.storage.idindex.IdRun;
import io.seqstore.storage.idindex.IdRunMerger;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.DataFile;
import io.seqstore.storage.segment.HistorySegment;
import io.seqstore.storage.segment.HistorySegmentAppender;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Moves a copy's stable history from the heap to its files, and commits manifests. The monitor serializes these steps. */
final class CopyWriter implements Closeable {
    private final CopyDirectory directory;
    private final StorageContext context;
    private final CopyGuard guard;
    private final AtomicLong forgottenRequestMillis = new AtomicLong(-1);
    private final LoggedState log;
    private final StableHistory history;

    /** Files that a sealing or a merge has replaced, and that the last manifest may still list. */
    private final List<DataFile> replacedFiles = new ArrayList<>();

    private HistorySegmentAppender appender;
    private Manifest manifest;
    private volatile ContentRetention retention = new ContentRetention();

    CopyWriter(
            CopyDirectory directory,
            StorageContext context,
            CopyGuard guard,
            LoggedState log,
            StableHistory history,
            Manifest manifest) {
        this.directory = directory;
        this.context = context;
        this.guard = guard;
        this.log = log;
        this.history = history;
        this.manifest = dropTail(manifest);
        appender = createAppender(manifest.files());
    }

    /** Writes the stable batches to the last segment, without syncing. */
    synchronized void writeBatches() {
        guard.runMutation(() -> writeBatchesThrough(Long.MAX_VALUE));
    }

    /** Commits everything appended so far, after which the copy needs no earlier log record. Returns the manifest without its tail. */
    synchronized Manifest flush() {
        guard.runMutation(() -> {
            if (hasUncommittedChange()) {
                commitManifest(appender::sync);
            }
        });
        return manifest;
    }

    private boolean hasUncommittedChange() {
        return log.getPinnedPosition() != LoggedState.NO_POSITION
                || !log.getState().equals(manifest.state())
                || !history.getFiles().equals(manifest.files());
    }

    /** Flushes, and releases the descriptor and heap of the last segment. */
    synchronized void flushIdle() {
        guard.runMutation(() -> {
            if (hasUncommittedChange()) {
                commitManifest(appender::releaseWriter);
                return;
            }
            // Only the view of the last segment changes, so the stored manifest remains valid.
            appender.releaseWriter();
            publishSegments(0);
            manifest = new Manifest(
                    manifest.state(),
                    manifest.walPosition(),
                    manifest.liveDocumentCount(),
                    manifest.received(),
                    history.getFiles(),
                    List.of());
        });
    }

    /** Flushes, and directs later batches to a new segment, so that the files of the result no longer change. */
    synchronized Manifest flushAndSeal() {
        guard.runMutation(() -> commitManifest(appender::sealSegment));
        return manifest;
    }

    /** The merge of small runs is committed by the next flush, if the copy has log records that need one. */
    synchronized void publishMerge(List<IdRun> oldRuns, IdRun mergedRun) {
        guard.checkUsable();
        history.publishFiles(history.getFiles().withRun(oldRuns, mergedRun));
        replacedFiles.addAll(oldRuns);
        // A flush here would add a run, and so hasten the next merge.
        if (log.getPinnedPosition() == LoggedState.NO_POSITION || !IdRunMerger.isInLowestTier(mergedRun)) {
            flush();
        }
    }

    /** Makes a compaction of the first {@code segmentCount} segments visible. The next flush commits it. */
    synchronized void publishCompaction(Compaction compaction, int segmentCount) {
        guard.checkUsable();
        appender.replaceSegments(0, segmentCount, compaction.getOutputSegments());
        forgottenRequestMillis.accumulateAndGet(compaction.getForgottenRequestMillis(), Math::max);
        history.publishFiles(compaction.applyTo(history.getFiles()));
    }

    /**
     * Replaces the operations through {@code lastSeqNo}, from the segment at {@code startIndex} on, with the synced {@code output}.
     * The next flush commits that.
     *
     * @param isSealed false if a later sealing replaces the output again
     * @param outputDirectory allocates the file for the rest of a segment that spans {@code lastSeqNo}
     */
    synchronized void publishSealing(
            int startIndex,
            List<HistorySegment> output,
            long lastSeqNo,
            boolean isSealed,
            CopyDirectory outputDirectory)
            throws IOException {
        guard.checkUsable();
        FileSet files = history.getFiles();
        int endIndex = Math.max(
                files.countSealedSegments(),
                Math.min(files.findCeilingIndex(lastSeqNo) + 1, files.segments().size()));
        if (endIndex == files.segments().size()) {
            appender.sealSegment();
            publishSegments(0);
            files = history.getFiles();
        }
        List<HistorySegment> inputs = files.segments().subList(files.countSealedSegments(), endIndex);
        List<HistorySegment> replacements = new ArrayList<>(output);
        replacements.addAll(copyRemainder(files.withSegments(inputs), lastSeqNo + 1, outputDirectory));
        Batch unwrittenRemainder = history.getUnwrittenBatches(lastSeqNo, lastSeqNo, 1).stream()
                .findFirst()
                .map(batch -> BatchRanges.findSlice(batch, lastSeqNo + 1, Long.MAX_VALUE))
                .orElse(null);
        appender.replaceSegments(startIndex, endIndex, replacements);
        files = files.withSegments(appender.publishSegments());
        history.publishSealing(isSealed ? files.withSealedSeqNo(lastSeqNo) : files, lastSeqNo, unwrittenRemainder);
        replacedFiles.addAll(inputs);
    }

    /** Deletes the replaced files, unless that flush would write a comparable amount of unsealed batches. */
    synchronized void flushIfReleasingSpace() {
        if (replacedFiles.stream().mapToLong(DataFile::getSizeBytes).sum() > 4 * history.getUnwrittenHeapBytes()) {
            flush();
        }
    }

    private List<HistorySegment> copyRemainder(FileSet inputs, long fromSeqNo, CopyDirectory outputDirectory)
            throws IOException {
        try (var target = new HistorySegmentAppender(outputDirectory, List.of(), context.config.segmentBytes(), -1)) {
            inputs.visitBatches(fromSeqNo, Long.MAX_VALUE, (segment, location) -> {
                Batch slice = BatchRanges.findSlice(segment.readBatch(location), fromSeqNo, Long.MAX_VALUE);
                if (slice != null) {
                    target.appendUnchanged(slice);
                }
                return true;
            });
            target.sealSegment();
            return target.publishSegments();
        }
    }

    /** Returns the highest request timestamp that a compaction published here has dropped, or -1. */
    long getForgottenRequestMillis() {
        return forgottenRequestMillis.get();
    }

    /** Atomically replaces the content of the copy with {@code files}, which are synced. */
    synchronized void installFiles(FileSet files, FileCopyDescriptor descriptor, long historyId) {
        guard.runMutation(() -> {
            CopyState old = log.getState();
            if (old.historyId() != historyId && old.maxSeqNo() >= 0) {
                keepReplacedHistory();
            }
            CopyState state = new CopyState(
                    old.copyId(),
                    old.creationIncarnation(),
                    historyId,
                    old.term(),
                    0,
                    Math.max(old.maxSeqNo(), descriptor.checkpoint()),
                    descriptor.checkpoint(),
                    -1,
                    descriptor.termRanges());
            FaultPoints.hit("file_copy.before_manifest");
            long walPosition = BaseRecord.allocatePosition(context.wal, log.getShardId());
            writeManifest(new Manifest(
                    state, walPosition, descriptor.liveDocumentCount(), descriptor.received(), files, List.of()));
            FaultPoints.hit("file_copy.after_manifest");
            List<DataFile> oldFiles = history.getFiles().getFiles();
            appender.close();
            appender = createAppender(files);
            retention.replacedHistoryId = old.historyId();
            // The operations of another history may have been rolled back, so no reader keeps them.
            retention.endContent(old.historyId() == historyId ? history : null);
            retention = new ContentRetention();
            log.loadManifest(manifest);
            guard.getReclaimer().retireFiles(oldFiles, true);
            context.wal.commitThrough(log.appendBaseRecord());
        });
    }

    /** Identifies the present content. A file copy replaces it before the new content is readable. */
    ContentRetention getRetention() {
        return retention;
    }

    /** The old history can hold acknowledged writes that the new one lacks. */
    private void keepReplacedHistory() throws IOException {
        Manifest flushed = flush();
        List<String> fileNames = new ArrayList<>(List.of(Manifest.FILE_NAME));
        for (DataFile file : flushed.files().getFiles()) {
            file.getParts().forEach(part -> fileNames.add(file.getFileNumber() + part.extension()));
        }
        context.detachedCopies.addCopy(directory, fileNames, flushed.state().historyId(), log.getUnflushedRange());
    }

    private void commitManifest(CopyGuard.IoAction segmentSync) throws IOException {
        LoggedState.FlushPoint point = log.beginFlush();
        writeBatchesThrough(point.state().globalCheckpoint());
        segmentSync.run();
        publishSegments(0);
        FaultPoints.hit("flush.segment_synced");
        if (!point.idTable().isEmpty()) {
            history.publishFrozenTable(point.idTable().writeRun(directory));
        }
        FaultPoints.hit("flush.before_manifest");
        writeManifest(new Manifest(
                point.state(),
                point.walPosition(),
                point.liveDocumentCount(),
                point.received(),
                history.getFiles(),
                point.tailBatches()));
        FaultPoints.hit("flush.after_manifest");
        log.completeFlush();
        context.flushCount.increment();
    }

    private void writeManifest(Manifest newManifest) throws IOException {
        // If the log ended before walPosition after a crash, recovery would later skip new records at reused positions.
        context.wal.commitThrough(newManifest.walPosition());
        directory.disk().syncDirectory(directory.path());
        newManifest.writeFile(directory);
        context.wal.recordFlush(log.getShardId(), newManifest.walPosition());
        manifest = dropTail(newManifest);
        retireReplacedFiles(true);
    }

    private void retireReplacedFiles(boolean obsolete) {
        guard.getReclaimer().retireFiles(List.copyOf(replacedFiles), obsolete);
        replacedFiles.clear();
    }

    private static Manifest dropTail(Manifest full) {
        return new Manifest(
                full.state(), full.walPosition(), full.liveDocumentCount(), full.received(), full.files(), List.of());
    }

    private void writeBatchesThrough(long checkpoint) throws IOException {
        List<Batch> batches = history.getUnwrittenBatches(0, checkpoint, Long.MAX_VALUE);
        if (context.canWriteColumnFormat()) {
            appender.prepareForSealing((int) Math.min(
                    context.config.segmentBytes(),
                    context.config.sealingPolicy().limit().encodedBytes()));
        }
        for (Batch batch : batches) {
            appender.appendBatch(batch);
        }
        publishSegments(batches.size());
    }

    private void publishSegments(int writtenBatchCount) throws IOException {
        history.publishSegments(appender.publishSegments(), writtenBatchCount);
        guard.getReclaimer().retireFiles(appender.drainReplacedViews(), false);
    }

    private HistorySegmentAppender createAppender(FileSet files) {
        var created = new HistorySegmentAppender(directory, files.segments(), context.config.segmentBytes(), -1);
        if (files.countSealedSegments() == files.segments().size()) {
            created.startNewSegment();
        }
        return created;
    }

    @Override
    public synchronized void close() throws IOException {
        retention.endContent(guard.hasFailed() ? null : history);
        FileSet files = history.getFiles();
        FileSet noFiles = files.withFiles(List.of(), List.of());
        log.loadManifest(new Manifest(log.getState(), 0, 0, ReceivedCounts.UNKNOWN, noFiles, List.of()));
        guard.getReclaimer().retireFiles(files.getFiles(), false);
        retireReplacedFiles(false);
        guard.getReclaimer().stopDeletion();
        appender.close();
    }
}
