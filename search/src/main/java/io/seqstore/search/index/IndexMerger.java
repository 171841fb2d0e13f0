package io.seqstore.search.index;

import io.seqstore.common.FaultPoints;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.MergeSelector;
import io.seqstore.search.index.segment.SegmentInfo;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.index.segment.SegmentMerge;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Replaces adjacent segments of a shard's index by one. One thread at a time may merge or import. */
public final class IndexMerger {
    private final IndexDirectory directory;
    private final SnapshotStore store;
    private final OperationSource source;
    private final MergeSelector selector;
    private final RangeIndexer rangeIndexer;
    private final TypeVerifier verifier;

    // The last selection, with the state that it was made for.
    private @Nullable IndexSnapshot selectionSnapshot;
    private long selectionSealedSeqNo;
    private List<SegmentLeaf> selection = List.of();

    IndexMerger(
            IndexDirectory directory,
            SnapshotStore store,
            OperationSource source,
            MergeSelector selector,
            RangeIndexer rangeIndexer,
            TypeVerifier verifier) {
        this.rangeIndexer = rangeIndexer;
        this.verifier = verifier;
        this.directory = directory;
        this.store = store;
        this.source = source;
        this.selector = selector;
    }

    public boolean needsMerge() {
        return !selectMerge(store.peekSnapshot()).isEmpty();
    }

    /** Runs one merge, if any is worthwhile. */
    public void mergeSegments() throws IOException {
        mergeSegments(ExportedSegments::close);
    }

    /** As {@link #mergeSegments()}. If the inputs are sealed, {@code exporter} receives the result and must close it. */
    public void mergeSegments(IOConsumer<ExportedSegments<MergedSegment>> exporter) throws IOException {
        IndexSnapshot acquired = store.acquireSnapshot();
        try (Closeable _ = acquired::decRef) {
            runMerge(selectMerge(acquired), acquired.maxSeqNo, exporter);
        }
    }

    public boolean hasSmallTail() {
        return !selectSmallTail(store.peekSnapshot()).isEmpty();
    }

    /** Combines the newest small segments that are not sealed, so that a commit writes and shares one file for them. */
    public void mergeSmallTail() throws IOException {
        IndexSnapshot acquired = store.acquireSnapshot();
        try (Closeable _ = acquired::decRef) {
            runMerge(selectSmallTail(acquired), acquired.maxSeqNo, ExportedSegments::close);
        }
    }

    /** Returns whether {@link #reindexSegment} may find work. */
    public boolean needsReindexing() {
        return verifier.hasFoundUnsettledSegment() && source.canDecideFields();
    }

    /** Indexes the live documents of the oldest unsettled segment again, if there is one. See {@link TypeVerifier}. */
    public void reindexSegment() throws IOException {
        IndexSnapshot acquired = store.acquireSnapshot();
        try (Closeable _ = acquired::decRef;
                SegmentReferences references = new SegmentReferences()) {
            List<SegmentLeaf> unsettled =
                    verifier.verifySegments(acquired, source.getCatalog()).unsettledSegments();
            if (unsettled.isEmpty()) {
                return;
            }
            FaultPoints.hit("index.before_reindexing");
            SegmentLeaf input = unsettled.getFirst();
            SegmentInfo info = input.getInfo();
            long[] seqNos = input.readLiveSeqNos();
            List<SegmentLeaf> outputs = rangeIndexer.buildSegments(
                    references,
                    () -> rangeIndexer.indexDocuments(
                            new RangeRequest(info.firstSeqNo(), info.lastSeqNo()), seqNos, references));
            if (outputs.stream().mapToInt(SegmentLeaf::numDocs).sum() != seqNos.length) {
                throw directory.reportCorruption(info.fileName(), "history lacks some of its live documents");
            }
            replaceSegments(List.of(input), replaced -> {
                long[] liveSeqNos = replaced.getFirst().readLiveSeqNos();
                long[] deletedSeqNos = Arrays.stream(seqNos)
                        .filter(seqNo -> Arrays.binarySearch(liveSeqNos, seqNo) < 0)
                        .toArray();
                return outputs.stream()
                        .map(output -> output.withDeletions(output.findDocuments(deletedSeqNos)))
                        .toList();
            });
        }
    }

    /** Removes the deleted documents from the present segments, and combines them up to the size limit. */
    public void forceMerge() throws IOException {
        long lastSeqNo = store.peekSnapshot().maxSeqNo;
        long mergedSeqNo = -1;
        while (mergedSeqNo < lastSeqNo) {
            IndexSnapshot acquired = store.acquireSnapshot();
            try (Closeable _ = acquired::decRef) {
                List<SegmentLeaf> inputs = selector.selectForcedMerge(acquired.getSegmentsAbove(mergedSeqNo));
                runMerge(inputs, acquired.maxSeqNo, ExportedSegments::close);
                mergedSeqNo = inputs.isEmpty()
                        ? lastSeqNo
                        : inputs.getLast().getInfo().lastSeqNo();
            }
        }
    }

    /**
     * Replaces the segments that lie within another copy's merged segment. Where the copies' segment boundaries differ,
     * the excess documents are marked as deleted. Returns false if the index is behind, or if they would be too many.
     */
    public boolean importMerge(MergedSegment merged, SegmentBytesSource files) throws IOException {
        SegmentInfo offered = merged.file().info();
        IndexSnapshot current = store.peekSnapshot();
        List<SegmentLeaf> inputs = current.getSegmentsWithin(offered.firstSeqNo(), offered.lastSeqNo());
        if (current.maxSeqNo < merged.minimumSeqNo()
                || 2 * inputs.stream().mapToLong(SegmentLeaf::numDocs).sum() < offered.documentCount()
                || current.getFileNames().contains(offered.fileName())
                || directory.hasFile(offered.fileName())) {
            return false;
        }
        SegmentInfo info = new SegmentInfo(
                offered.fileName(),
                offered.documentCount(),
                inputs.getFirst().getInfo().firstSeqNo(),
                inputs.getLast().getInfo().lastSeqNo());
        // A range does not describe the excess documents, so this segment must never become part of one.
        IOUtils.close(store.sealRange());
        try (SegmentLeaf imported = directory.addSegment(info, target -> files.copyFile(merged.file(), target))) {
            replaceSegments(inputs, imported);
        }
        return true;
    }

    /** No merge spans the end of the sealed range, so the next range consists of whole segments. */
    private synchronized List<SegmentLeaf> selectMerge(IndexSnapshot snapshot) {
        long sealedSeqNo = store.getSealedSeqNo();
        if (!snapshot.equals(selectionSnapshot) || sealedSeqNo != selectionSealedSeqNo) {
            selectionSnapshot = snapshot;
            selectionSealedSeqNo = sealedSeqNo;
            selection = selector.selectMerge(snapshot.getSegmentsAbove(sealedSeqNo));
            if (selection.isEmpty()) {
                selection = selector.selectMerge(snapshot.getSegmentsWithin(0, sealedSeqNo));
            }
        }
        return selection;
    }

    private List<SegmentLeaf> selectSmallTail(IndexSnapshot snapshot) {
        return selector.selectSmallTail(snapshot.getSegmentsAbove(store.getSealedSeqNo()));
    }

    private void runMerge(List<SegmentLeaf> inputs, long maxSeqNo, IOConsumer<ExportedSegments<MergedSegment>> exporter)
            throws IOException {
        if (inputs.isEmpty()) {
            return;
        }
        try (SegmentLeaf merged = new SegmentMerge(inputs).writeSegment(directory)) {
            replaceSegments(inputs, merged);
            if (merged != null && merged.getInfo().lastSeqNo() <= store.getSealedSeqNo()) {
                // Without a gap, the segment lacks no document, whatever happened later.
                SegmentInfo info = merged.getInfo();
                long minimumSeqNo =
                        info.documentCount() > info.lastSeqNo() - info.firstSeqNo() ? info.lastSeqNo() : maxSeqNo;
                exporter.accept(new ExportedSegments<>(
                        new MergedSegment(SegmentFile.of(merged), minimumSeqNo), List.of(merged)));
            }
        }
    }

    /** The inputs may have gained deletions since they were selected. Those carry over to {@code merged}. */
    private void replaceSegments(List<SegmentLeaf> inputs, @Nullable SegmentLeaf merged) throws IOException {
        replaceSegments(
                inputs,
                replaced -> merged == null
                        ? List.of()
                        : List.of(merged.withDeletions(merged.findDocumentsMissingFrom(replaced))));
    }

    /** @param replacer receives the current readers of {@code inputs}, and returns new references */
    private void replaceSegments(List<SegmentLeaf> inputs, UnaryOperator<List<SegmentLeaf>> replacer)
            throws IOException {
        try (SegmentReferences references = new SegmentReferences()) {
            store.replaceSnapshot(new long[0], current -> {
                List<SegmentLeaf> replaced = current.getSegmentsWithin(
                        inputs.getFirst().getInfo().firstSeqNo(),
                        inputs.getLast().getInfo().lastSeqNo());
                List<SegmentLeaf> segments = new ArrayList<>(current.segments);
                List<SegmentLeaf> replacements = replacer.apply(replaced);
                replacements.forEach(references::addReference);
                segments.addAll(segments.indexOf(replaced.getFirst()), replacements);
                segments.removeAll(replaced);
                return new IndexSnapshot(segments, current.maxSeqNo, source);
            });
        }
        store.deleteUncommittedFiles(inputs.stream()
                .filter(input -> !input.isOnHeap())
                .map(input -> input.getInfo().fileName())
                .toList());
    }
}
