package io.seqstore.search.index;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.MappedReads;
import io.seqstore.search.index.segment.SegmentInfo;
import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of sharing segments between copies of one history: one copy lists and reads its files, and the other imports
 * them in place of indexing and merging. Thread-safe, but an import must not run concurrently with another or with a merge.
 */
public final class SegmentSharing {
    private final IndexDirectory directory;
    private final IndexStateStore store;
    private final OperationSource source;
    private final RangeIndexer rangeIndexer;
    private final IndexExtender extender;
    private final IndexMerger merger;
    private final StagedFiles stagedFiles;
    private final TypeVerifier verifier;

    SegmentSharing(
            IndexDirectory directory,
            IndexStateStore store,
            OperationSource source,
            RangeIndexer rangeIndexer,
            IndexExtender extender,
            IndexMerger merger,
            StagedFiles stagedFiles,
            TypeVerifier verifier) {
        this.verifier = verifier;
        this.merger = merger;
        this.directory = directory;
        this.store = store;
        this.source = source;
        this.rangeIndexer = rangeIndexer;
        this.extender = extender;
        this.stagedFiles = stagedFiles;
    }

    /** Returns the {@link SegmentListing#version} of the present segments. */
    public long getVersion() {
        return store.peekState().version();
    }

    public Set<String> getFileNames() {
        return store.peekState().sealed().getFileNames();
    }

    /**
     * Lists the segments for a copy that has {@code knownFileNames}. It reads no file.
     *
     * @param compactedSeqNo up to it, this index may have been built without the operations that supersede a version
     */
    public SegmentListing listSegments(Set<String> knownFileNames, long compactedSeqNo) {
        IndexStateStore.State state = store.peekState();
        return new SegmentListing(
                state.version(),
                state.sealed().maxSeqNo,
                Math.max(state.lastSupersedingSeqNo(), compactedSeqNo),
                merger.needsMerge(state, Long.MAX_VALUE),
                rangeIndexer.getBatchOperationCount(),
                state.sealed().segments.stream()
                        .filter(segment ->
                                !knownFileNames.contains(segment.getInfo().fileName()))
                        .map(segment -> new SegmentListing.Entry(
                                SegmentFile.of(segment), segment.hasDeletions() ? segment.copyLiveDocuments() : null))
                        .toList());
    }

    /**
     * Builds segments for another copy. This index does not change. The caller holds a lease on the range. Throws a status 503 error if
     * history is compacted in it.
     */
    public IndexedRange buildRange(RangeRequest request) throws IOException {
        if (!rangeIndexer.isShareable(request)) {
            throw StoreException.ofUnavailableShard("firstSeqNo=" + request.firstSeqNo()
                    + " is not above compactedSeqNo=" + source.getCompactedSeqNo());
        }
        try (SegmentReferences references = new SegmentReferences()) {
            RangeIndexer.Result result =
                    rangeIndexer.buildSegments(references, () -> rangeIndexer.indexPart(request, references));
            result.segments().forEach(verifier::forgetSegment);
            result.segments().forEach(stagedFiles::addSegment);
            return new IndexedRange(
                    result.segments().stream().map(SegmentFile::of).toList(),
                    result.deletedSeqNos().toArray(),
                    result.proposals());
        }
    }

    /** Appends verified bytes of a listed or built file to {@code target}. Returns false if a merge has replaced it. */
    public boolean readFile(String fileName, int offset, int length, WireWriter target) throws IOException {
        // An import publishes a staged file before it stops being staged.
        SegmentLeaf staged = stagedFiles.acquireSegment(fileName);
        try (Closeable _ = staged == null ? null : staged::decRef;
                IndexStateStore.State state = store.acquireState()) {
            SegmentLeaf segment = staged != null ? staged : findSegment(state.sealed(), fileName);
            if (segment != null) {
                MappedReads.runGuarded(List.of(segment), () -> segment.copyBytes(offset, length, target));
            }
            return segment != null;
        }
    }

    /**
     * Fetches the useful files of a listing that was made for this index, and publishes them together. History must be
     * stable at the end of the listing. If {@code files} fails, the index is unchanged, and the next
     * import reuses what was fetched. The index is also unchanged if it has moved past the listing.
     */
    public ImportPlan importSegments(SegmentListing listing, SegmentBytesSource files) throws IOException {
        rangeIndexer.setBatchOperationCount(listing.batchOperationCount());
        ShardIndexState planned = store.peekState().sealed();
        if (listing.maxSeqNo() < planned.maxSeqNo) {
            return new ImportPlan(List.of(), -1, -1);
        }
        // History lacks the deletes that the listed segments would need next.
        if (listing.maxSeqNo() < source.getCompactedSeqNo()) {
            return new ImportPlan(List.of(), source.getCompactedSeqNo(), -1);
        }
        // The file of a segment that was merged away stays mapped and retained until the next commit.
        Set<String> existingFileNames = new HashSet<>(directory.listFiles());
        existingFileNames.removeIf(stagedFiles::hasFile);
        ImportPlan plan = ImportPlan.create(
                planned.segments.stream().map(SegmentLeaf::getInfo).toList(),
                planned.maxSeqNo,
                listing,
                info -> !existingFileNames.contains(info.fileName()));
        if (plan.resumeSeqNo() >= 0 || (plan.steps().isEmpty() && listing.maxSeqNo() == planned.maxSeqNo)) {
            return plan;
        }
        for (ImportPlan.Step step : plan.steps()) {
            stageFile(step.entry().file(), files);
        }
        long[] deletedSeqNos = planned.segments.isEmpty()
                ? new long[0]
                : readSupersededSeqNos(planned.maxSeqNo + 1, listing.lastSupersedingSeqNo());
        synchronized (extender) {
            extender.awaitFrozenTail();
            if (planned.equals(store.peekState().sealed())) {
                publishImport(listing, plan, deletedSeqNos, planned);
            }
        }
        return plan;
    }

    private void stageFile(SegmentFile file, SegmentBytesSource files) throws IOException {
        if (!stagedFiles.hasFile(file.info().fileName())) {
            try (SegmentReferences references = new SegmentReferences()) {
                stagedFiles.addSegment(references.addReference(
                        directory.addSegment(file.info(), target -> files.copyFile(file, target))));
            }
        }
    }

    private void publishImport(SegmentListing listing, ImportPlan plan, long[] deletedSeqNos, ShardIndexState current)
            throws IOException {
        List<SegmentLeaf> keptSegments = new ArrayList<>();
        List<String> replacedFileNames = new ArrayList<>();
        for (SegmentLeaf segment : current.segments) {
            if (plan.replacesSegment(segment.getInfo())) {
                replacedFileNames.add(segment.getInfo().fileName());
            } else {
                keptSegments.add(segment);
            }
        }
        try (SegmentReferences references = new SegmentReferences()) {
            extender.extendSegments(
                    _ -> {
                        List<SegmentLeaf> segments = new ArrayList<>(
                                IndexStateStore.deleteDocuments(keptSegments, deletedSeqNos, references));
                        for (ImportPlan.Step step : plan.steps()) {
                            segments.add(openSegment(step, references));
                        }
                        segments.sort(Comparator.comparingLong(
                                segment -> segment.getInfo().firstSeqNo()));
                        return segments;
                    },
                    listing.maxSeqNo(),
                    listing.lastSupersedingSeqNo());
        }
        store.deleteUncommittedFiles(replacedFileNames);
    }

    /** Marks the documents outside the narrowed range as deleted, because local segments have them. */
    private SegmentLeaf openSegment(ImportPlan.Step step, SegmentReferences references) throws IOException {
        SegmentInfo narrowed = step.narrowed();
        SegmentLeaf listed = references.addReference(openStagedFile(step.entry()));
        if (narrowed.equals(listed.getInfo())) {
            return listed;
        }
        long[] excessSeqNos = Arrays.stream(listed.readLiveSeqNos())
                .filter(seqNo -> seqNo < narrowed.firstSeqNo() || seqNo > narrowed.lastSeqNo())
                .toArray();
        SegmentLeaf reduced = references.addReference(listed.withDeletions(listed.findDocuments(excessSeqNos)));
        return references.addReference(
                directory.openSegment(narrowed, reduced.hasDeletions() ? reduced.copyLiveDocuments() : null));
    }

    /** Keeps the mapping of the staged file, because closing one interrupts every thread of the process. */
    private SegmentLeaf openStagedFile(SegmentListing.Entry entry) throws IOException {
        SegmentInfo info = entry.file().info();
        SegmentLeaf staged = stagedFiles.acquireSegment(info.fileName());
        try (Closeable _ = staged == null ? null : staged::decRef) {
            // The other copy may have narrowed the range since the file was staged.
            return staged != null && staged.getInfo().equals(info)
                    ? staged.withLiveDocuments(entry.liveDocuments())
                    : directory.openSegment(info, entry.liveDocuments());
        }
    }

    /** Returns the versions that the operations in the inclusive range superseded. It decodes no source. */
    private long[] readSupersededSeqNos(long firstSeqNo, long lastSeqNo) {
        LongStream.Builder seqNos = LongStream.builder();
        long nextSeqNo = firstSeqNo;
        while (nextSeqNo <= lastSeqNo) {
            List<Batch> batches = source.readBatches(nextSeqNo, lastSeqNo);
            for (Batch batch : batches) {
                int endIndex = batch.isAppendOnly() ? 0 : batch.findCeilingIndex(lastSeqNo + 1);
                for (int index = batch.findCeilingIndex(nextSeqNo); index < endIndex; index++) {
                    seqNos.add(batch.getPreviousSeqNo(index));
                }
            }
            nextSeqNo = 1 + (batches.isEmpty() ? lastSeqNo : batches.getLast().getLastSeqNo());
        }
        return seqNos.build().filter(seqNo -> seqNo >= 0).toArray();
    }

    private static @Nullable SegmentLeaf findSegment(ShardIndexState snapshot, String fileName) {
        return snapshot.segments.stream()
                .filter(segment -> segment.getInfo().fileName().equals(fileName))
                .findFirst()
                .orElse(null);
    }
}
