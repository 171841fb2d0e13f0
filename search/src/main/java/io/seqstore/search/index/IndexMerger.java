package io.seqstore.search.index;

import io.seqstore.common.FaultPoints;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.IndexLeaf;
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

/** Replaces adjacent segments of a shard's index by one. One thread at a time may merge. */
public final class IndexMerger {
    private final IndexDirectory directory;
    private final IndexStateStore store;
    private final OperationSource source;
    private final MergeSelector selector;
    private final RangeIndexer rangeIndexer;
    private final TypeVerifier verifier;

    // The last selection, with the state that it was made for.
    private long selectionVersion;
    private long selectionLimitSeqNo = -1;
    private boolean selectionEager;
    private boolean mergeSelected;
    private long selectionBytes;

    private boolean mergeDeferred;

    IndexMerger(
            IndexDirectory directory,
            IndexStateStore store,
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

    /** Returns whether a merge is worthwhile among the segments that end at or below {@code limitSeqNo}, and fits on the disk.
     * A node that is short of mappings ignores the limit, because the primary's node may not be.
     */
    public boolean needsMerge(long limitSeqNo) {
        return needsMerge(store.peekState(), limitSeqNo);
    }

    synchronized boolean needsMerge(IndexStateStore.State state, long limitSeqNo) {
        boolean eager = directory.getMappingBudget().isScarce();
        if (state.version() != selectionVersion || limitSeqNo != selectionLimitSeqNo || eager != selectionEager) {
            selectionVersion = state.version();
            selectionLimitSeqNo = limitSeqNo;
            selectionEager = eager;
            List<SegmentLeaf> inputs = selectMerge(state, limitSeqNo, eager);
            mergeSelected = !inputs.isEmpty();
            selectionBytes = MergeSelector.estimateReservedBytes(inputs);
        }
        boolean fits = directory.getDiskBudget().hasMergeSpace(selectionBytes, eager);
        mergeDeferred |= !fits;
        return mergeSelected && fits;
    }

    /** Returns whether {@link #needsMerge} was false for lack of disk space since the previous call. */
    public synchronized boolean pollMergeDeferral() {
        boolean wasDeferred = mergeDeferred;
        mergeDeferred = false;
        return wasDeferred;
    }

    /** Runs one merge, if {@link #needsMerge}. */
    public void mergeSegments(long limitSeqNo) throws IOException {
        try (IndexStateStore.State state = store.acquireState()) {
            boolean eager = directory.getMappingBudget().isScarce();
            List<SegmentLeaf> inputs = selectMerge(state, limitSeqNo, eager);
            long reservedBytes = MergeSelector.estimateReservedBytes(inputs);
            if (directory.getDiskBudget().tryReserveMergeSpace(reservedBytes, eager)) {
                directory.getDiskBudget().beginTemporaryFiles();
                try {
                    runMerge(inputs);
                    store.recordMergedInputs();
                } finally {
                    directory.getDiskBudget().endTemporaryFiles();
                    directory.getDiskBudget().releaseMergeSpace(reservedBytes);
                }
            }
        }
    }

    /** Indexes the live documents of the oldest unsettled segment again, if there is one. See {@link TypeVerifier}. */
    void reindexSegment() throws IOException {
        try (IndexStateStore.State state = store.acquireState();
                SegmentReferences references = new SegmentReferences()) {
            List<IndexLeaf> unsettled = verifier.verifySealedSegments(state.sealed(), source.getCatalog())
                    .unsettledSegments();
            if (unsettled.isEmpty()) {
                return;
            }
            FaultPoints.hit("index.before_reindexing");
            SegmentLeaf input = (SegmentLeaf) unsettled.getFirst();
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
        long lastSeqNo = store.peekState().sealed().maxSeqNo;
        long mergedSeqNo = -1;
        while (mergedSeqNo < lastSeqNo) {
            try (IndexStateStore.State state = store.acquireState()) {
                List<SegmentLeaf> inputs =
                        selector.selectForcedMerge(state.sealed().getSegmentsAbove(mergedSeqNo));
                runMerge(inputs);
                mergedSeqNo = inputs.isEmpty()
                        ? lastSeqNo
                        : inputs.getLast().getInfo().lastSeqNo();
            }
        }
    }

    private List<SegmentLeaf> selectMerge(IndexStateStore.State state, long limitSeqNo, boolean eager) {
        return eager
                ? selector.selectEagerMerge(state.sealed().segments)
                : selector.selectMerge(state.sealed().getSegmentsWithin(0, limitSeqNo));
    }

    private void runMerge(List<SegmentLeaf> inputs) throws IOException {
        if (inputs.isEmpty()) {
            return;
        }
        try (SegmentReferences references = new SegmentReferences()) {
            IndexResources resources = rangeIndexer.getResources();
            // A larger reservation would keep the other threads from building segments.
            long heapBytes = Math.min(resources.bufferBytes(), SegmentMerge.estimateHeapBytes(inputs));
            SegmentLeaf merged;
            try (Closeable _ = resources.buildMemory().reserveBytes(heapBytes)) {
                merged = new SegmentMerge(inputs).writeSegment(directory);
            }
            List<SegmentLeaf> outputs = merged == null ? List.of() : List.of(references.addReference(merged));
            rangeIndexer.counters.mergedDocumentCount.addAndGet(merged == null ? 0 : merged.maxDoc());
            // The inputs may have gained deletions since they were selected.
            replaceSegments(
                    inputs,
                    replaced -> outputs.stream()
                            .map(output -> output.withDeletions(output.findDocumentsMissingFrom(replaced)))
                            .toList());
        }
    }

    /** @param replacer receives the current readers of {@code inputs}, and returns new references */
    private void replaceSegments(List<SegmentLeaf> inputs, UnaryOperator<List<SegmentLeaf>> replacer)
            throws IOException {
        try (SegmentReferences references = new SegmentReferences()) {
            store.replaceSegments(current -> {
                List<SegmentLeaf> replaced = current.getSegmentsWithin(
                        inputs.getFirst().getInfo().firstSeqNo(),
                        inputs.getLast().getInfo().lastSeqNo());
                List<SegmentLeaf> segments = new ArrayList<>(current.segments);
                List<SegmentLeaf> replacements = replacer.apply(replaced);
                replacements.forEach(references::addReference);
                segments.addAll(segments.indexOf(replaced.getFirst()), replacements);
                segments.removeAll(replaced);
                return segments;
            });
        }
        store.deleteUncommittedFiles(
                inputs.stream().map(input -> input.getInfo().fileName()).toList());
    }
}
