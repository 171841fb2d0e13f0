package io.seqstore.search.index;

import io.seqstore.common.FaultPoints;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.IndexLeaf;
import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Adds operations to a shard's index, in its tail or in segments. What a view covers never decreases. The monitor is held
 * throughout each change, and is acquired before the locks of the {@link IndexStateStore}. The exception is the writing of a
 * <em>frozen</em> tail, during which a new tail takes appends. Every other change of the sealed operations waits for its end.
 */
final class IndexExtender {
    private final IndexDirectory directory;
    private final IndexStateStore store;
    private final OperationSource source;
    private final RangeIndexer rangeIndexer;
    private final TypeVerifier verifier;
    private final StagedFiles stagedFiles;

    /** The builder of the published tail. It is null after a failure too, and is then rebuilt from history. */
    private @Nullable OpenTail tail;

    /** Completes once the last frozen tail is a published segment. Its writer does not need the monitor for that. */
    private CompletableFuture<?> frozenTailWrite = CompletableFuture.allOf();

    IndexExtender(
            IndexDirectory directory,
            IndexStateStore store,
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
            OpenTail filled = fillTail(takeTail(), getTailStartSeqNo(), toSeqNo);
            if (filled.getVersion().lastSeqNo() == toSeqNo
                    && mayKeepBytes.test(filled.getVersion().heapBytes())) {
                publishTail(filled);
            } else {
                sealTail(filled);
            }
        }
        // The tail has reached its memory limit, or a large document.
        if (toSeqNo > getVisibleSeqNo()) {
            sealOperations(toSeqNo, 1, List.of());
        }
    }

    /** Extends the tail to {@code toSeqNo}, as far as its memory limit allows, and writes it as a segment. It does nothing without a tail. */
    void freezeAndSealTail(long toSeqNo) throws IOException {
        CompletableFuture<Boolean> write = new CompletableFuture<>();
        OpenTail frozen;
        synchronized (this) {
            awaitFrozenTail();
            if (getVisibleSeqNo() == getSealedSeqNo()) {
                return;
            }
            frozen = fillTail(takeTail(), getSealedSeqNo() + 1, Math.max(toSeqNo, getVisibleSeqNo()));
            publishTail(frozen);
            store.freezeTail();
            tail = null;
            frozenTailWrite = write;
        }
        try (frozen;
                SegmentReferences references = new SegmentReferences()) {
            RangeIndexer.Result added = frozen.writeSegment(directory, rangeIndexer, references);
            FaultPoints.hit("index.frozen_tail_written");
            long maxSeqNo = frozen.getVersion().lastSeqNo();
            store.replaceFrozenTail(
                    current -> listExtendedSegments(current, added, references),
                    maxSeqNo,
                    added.deletedSeqNos().isEmpty() ? -1 : maxSeqNo);
            write.complete(true);
            stagedFiles.removeCoveredSegments(store.peekState().sealed());
            verifier.verifyUntypedValues(added.segments(), source.getCatalog());
        } catch (IOException | RuntimeException | Error e) {
            write.completeExceptionally(e);
            throw e;
        }
    }

    /** Returns once there is no frozen tail. If its write has failed, the index must be opened again. */
    synchronized void awaitFrozenTail() throws IOException {
        try {
            frozenTailWrite.join();
        } catch (CompletionException e) {
            directory.ensureOpen();
            throw new IOException("the frozen tail after seqNo=" + getSealedSeqNo() + " was not written", e.getCause());
        }
    }

    synchronized void sealOperations(long toSeqNo, int threadCount, List<RemoteBuilder> remotes) throws IOException {
        awaitFrozenTail();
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
        awaitFrozenTail();
        try (IndexStateStore.State state = store.acquireState()) {
            List<IndexLeaf> unsettled = verifier.verifySegments(state.visible(), source.getCatalog())
                    .unsettledSegments();
            if (state.tail() != null && unsettled.contains(state.tail().leaf())) {
                IOUtils.close(takeTail());
                publishTail(fillTail(null, getSealedSeqNo() + 1, getVisibleSeqNo()));
            }
        }
    }

    /** Publishes segments that reach {@code maxSeqNo}. The operations of the tail beyond them become a new tail. There must be no frozen one. */
    synchronized void extendSegments(
            IOFunction<ShardIndexState, List<SegmentLeaf>> change, long maxSeqNo, long lastSupersedingSeqNo)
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
            awaitFrozenTail();
            addSegments(
                    filled.writeSegment(directory, rangeIndexer, references),
                    filled.getVersion().lastSeqNo());
        }
    }

    private void addSegments(RangeIndexer.Result added, long maxSeqNo) throws IOException {
        try (SegmentReferences references = new SegmentReferences()) {
            extendSegments(
                    current -> listExtendedSegments(current, added, references),
                    maxSeqNo,
                    added.deletedSeqNos().isEmpty() ? -1 : maxSeqNo);
        }
        verifier.verifyUntypedValues(added.segments(), source.getCatalog());
    }

    private static List<SegmentLeaf> listExtendedSegments(
            ShardIndexState current, RangeIndexer.Result added, SegmentReferences references) {
        return IndexStateStore.deleteDocuments(
                Stream.concat(current.segments.stream(), added.segments().stream())
                        .toList(),
                added.deletedSeqNos().toArray(),
                references);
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
        while (filled == null || !extendTail(filled, toSeqNo)) {
            IOUtils.close(filled);
            filled = new OpenTail(firstSeqNo, source, verifier, rangeIndexer.getResources());
        }
        return filled;
    }

    private boolean extendTail(OpenTail extended, long toSeqNo) throws IOException {
        int previousCount = extended.getDocumentCount();
        boolean isValid = extended.appendOperations(getVisibleSeqNo(), toSeqNo);
        rangeIndexer.counters.parsedDocumentCount.addAndGet(extended.getDocumentCount() - previousCount);
        return isValid;
    }

    private void publishTail(OpenTail filled) throws IOException {
        IndexStateStore.State state = store.peekState();
        OpenTail.Version frozen = state.frozenTail();
        // Only a segment takes deletions from a later tail.
        if (frozen != null
                && Arrays.stream(filled.getVersion().deletedSeqNos())
                        .anyMatch(seqNo -> seqNo > state.sealed().maxSeqNo && seqNo <= frozen.lastSeqNo())) {
            awaitFrozenTail();
        }
        store.publishTail(filled.getVersion());
        tail = filled;
        verifier.verifyUntypedValues(
                Stream.ofNullable(filled.getVersion().leaf()).toList(), source.getCatalog());
    }

    private long getTailStartSeqNo() {
        IndexStateStore.State state = store.peekState();
        OpenTail.Version frozen = state.frozenTail();
        return 1 + (frozen == null ? state.sealed().maxSeqNo : frozen.lastSeqNo());
    }

    private long getSealedSeqNo() {
        return store.peekState().sealed().maxSeqNo;
    }

    private long getVisibleSeqNo() {
        return store.peekState().visible().maxSeqNo;
    }
}
