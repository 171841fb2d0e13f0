package io.seqstore.search.index;

import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.IndexLeaf;
import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.IOException;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Adds operations to a shard's index, in its tail or in segments. What a view covers never decreases. The monitor is held
 * throughout each change, and is acquired before the locks of the {@link SnapshotStore}.
 */
final class IndexExtender {
    private final IndexDirectory directory;
    private final SnapshotStore store;
    private final OperationSource source;
    private final RangeIndexer rangeIndexer;
    private final TypeVerifier verifier;
    private final StagedFiles stagedFiles;

    /** The builder of the published tail. It is null after a failure too, and is then rebuilt from history. */
    private @Nullable OpenTail tail;

    IndexExtender(
            IndexDirectory directory,
            SnapshotStore store,
            OperationSource source,
            RangeIndexer rangeIndexer,
            TypeVerifier verifier,
            StagedFiles stagedFiles) {
        this.stagedFiles = stagedFiles;
        this.verifier = verifier;
        this.rangeIndexer = rangeIndexer;
        this.source = source;
        this.store = store;
        this.directory = directory;
    }

    synchronized void appendOperations(long toSeqNo, LongPredicate mayKeepBytes) throws IOException {
        if (toSeqNo > getVisibleSeqNo()) {
            OpenTail filled = fillTail(takeTail(), getSealedSeqNo() + 1, toSeqNo);
            if (filled.getVersion().lastSeqNo() == toSeqNo
                    && mayKeepBytes.test(filled.getVersion().heapBytes())) {
                publishTail(filled);
            } else {
                sealTail(filled);
            }
        }
        // The tail has reached its memory limit.
        if (toSeqNo > getVisibleSeqNo()) {
            sealOperations(toSeqNo, 1, List.of());
        }
    }

    synchronized void sealOperations(long toSeqNo, int threadCount, List<RemoteBuilder> remotes) throws IOException {
        long visibleSeqNo = getVisibleSeqNo();
        if (tail != null && toSeqNo >= visibleSeqNo) {
            // A remainder that is worth dividing among threads becomes segments of its own.
            long lastSeqNo =
                    toSeqNo - visibleSeqNo < 2L * rangeIndexer.getMinPartOperationCount() ? toSeqNo : visibleSeqNo;
            sealTail(fillTail(takeTail(), getSealedSeqNo() + 1, lastSeqNo));
        }
        if (toSeqNo > getSealedSeqNo()) {
            RangeRequest range = new RangeRequest(getSealedSeqNo() + 1, toSeqNo);
            try (SegmentReferences references = new SegmentReferences()) {
                addSegments(
                        rangeIndexer.buildSegments(
                                references, () -> rangeIndexer.indexRange(range, threadCount, remotes, references)),
                        toSeqNo);
            }
        }
    }

    /** Indexes the tail again if it is unsettled, as {@link TypeVerifier} defines that. */
    synchronized void reindexTail() throws IOException {
        try (SnapshotStore.State state = store.acquireState()) {
            List<IndexLeaf> unsettled = verifier.verifySegments(state.visible(), source.getCatalog())
                    .unsettledSegments();
            if (state.tail() != null && unsettled.contains(state.tail().leaf())) {
                IOUtils.close(takeTail());
                publishTail(fillTail(null, getSealedSeqNo() + 1, getVisibleSeqNo()));
            }
        }
    }

    /** Publishes segments that reach {@code maxSeqNo}. The operations of the tail beyond them become a new tail. */
    synchronized void extendSegments(
            IOFunction<IndexSnapshot, List<SegmentLeaf>> change, long maxSeqNo, long lastSupersedingSeqNo)
            throws IOException {
        if (maxSeqNo == getSealedSeqNo()) {
            store.replaceSegments(change);
        } else {
            IOUtils.close(takeTail());
            OpenTail remainder = getVisibleSeqNo() > maxSeqNo ? fillTail(null, maxSeqNo + 1, getVisibleSeqNo()) : null;
            store.extendSegments(
                    change, maxSeqNo, lastSupersedingSeqNo, remainder == null ? null : remainder.getVersion());
            tail = remainder;
        }
        stagedFiles.removeCoveredSegments(store.peekState().sealed());
    }

    private void sealTail(OpenTail filled) throws IOException {
        try (filled;
                SegmentReferences references = new SegmentReferences()) {
            addSegments(
                    filled.writeSegment(directory, rangeIndexer, references),
                    filled.getVersion().lastSeqNo());
        }
    }

    private void addSegments(RangeIndexer.Result added, long maxSeqNo) throws IOException {
        try (SegmentReferences references = new SegmentReferences()) {
            extendSegments(
                    current -> SnapshotStore.deleteDocuments(
                            Stream.concat(current.segments.stream(), added.segments().stream())
                                    .toList(),
                            added.deletedSeqNos().toArray(),
                            references),
                    maxSeqNo,
                    added.deletedSeqNos().isEmpty() ? -1 : maxSeqNo);
        }
        verifier.verifyUntypedValues(added.segments(), source.getCatalog());
    }

    private @Nullable OpenTail takeTail() {
        OpenTail taken = tail;
        tail = null;
        return taken;
    }

    /**
     * Extends {@code previous}, or a new tail, to at least the visible operations. Every repetition either follows a new
     * field of the index or is the last, because a tail without proposals is valid.
     */
    private OpenTail fillTail(@Nullable OpenTail previous, long firstSeqNo, long toSeqNo) throws IOException {
        OpenTail filled = previous;
        while (filled == null || !filled.appendOperations(getVisibleSeqNo(), toSeqNo)) {
            IOUtils.close(filled);
            filled = new OpenTail(firstSeqNo, source, verifier, rangeIndexer.getResources());
        }
        return filled;
    }

    private void publishTail(OpenTail filled) throws IOException {
        store.publishTail(filled.getVersion());
        tail = filled;
        verifier.verifyUntypedValues(
                Stream.ofNullable(filled.getVersion().leaf()).toList(), source.getCatalog());
    }

    private long getSealedSeqNo() {
        return store.peekState().sealed().maxSeqNo;
    }

    private long getVisibleSeqNo() {
        return store.peekState().visible().maxSeqNo;
    }
}
