package io.seqstore.search.index;

import io.seqstore.common.CorruptDataException;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.MappedReads;
import io.seqstore.search.index.segment.MergeSelector;
import io.seqstore.search.index.segment.SegmentInfo;
import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The search index of one shard copy. Thread-safe: indexing, merging and committing may run concurrently, but each on
 * one thread at a time. After an {@link IOException}, close the index and open it again. After a {@link
 * CorruptDataException}, also delete its directory.
 */
public final class ShardIndex implements Closeable {
    private final IndexDirectory directory;
    private final OperationSource source;
    private final RangeIndexer rangeIndexer;
    private final SnapshotStore store;
    private final IndexMerger merger;
    private final TypeVerifier verifier = new TypeVerifier();

    /** Opens the last commit in {@code path}, or an empty index. The directory is created when it is first needed. */
    public ShardIndex(Path path, OperationSource source, IndexResources resources) throws IOException {
        this.source = source;
        directory = new IndexDirectory(path, resources.heapBudget());
        rangeIndexer = new RangeIndexer(directory, source, resources, verifier);
        store = new SnapshotStore(directory, source, verifier);
        merger = new IndexMerger(
                directory, store, source, new MergeSelector(resources.getMaxSegmentBytes()), rangeIndexer, verifier);
    }

    public IndexMerger getMerger() {
        return merger;
    }

    public long getIndexedSeqNo() {
        return store.peekSnapshot().maxSeqNo;
    }

    public long getCommittedSeqNo() {
        return store.getCommittedSeqNo();
    }

    public boolean hasUncommittedChanges() {
        return store.hasUncommittedChanges();
    }

    /** Returns the number of operations that is efficient to index at once. It adapts to the size of the documents. */
    public int getBatchOperationCount() {
        return rangeIndexer.getBatchOperationCount();
    }

    public long getSizeBytes() {
        return store.peekSnapshot().segments.stream()
                .mapToLong(SegmentLeaf::getSizeBytes)
                .sum();
    }

    /** Returns the defect that a search or a merge found, if any. */
    public @Nullable CorruptDataException getCorruption() {
        return directory.getCorruption();
    }

    /** Returns a view of the indexed operations, which the caller must close. */
    public SearchView acquireView() {
        IndexSnapshot acquired = store.acquireSnapshot();
        try (Closeable _ = acquired::decRef) {

            // The catalog is read after the snapshot, so it has every field that this copy has indexed.
            AtomicReference<ViewFields> fields = new AtomicReference<>();
            MappedReads.runGuarded(
                    acquired.segments, () -> fields.set(verifier.verifySegments(acquired, source.getCatalog())));
            acquired.incRef();
            return new SearchView(
                    acquired,
                    Objects.requireNonNull(fields.get()),
                    acquired.maxSeqNo,
                    ids -> source.findSeqNos(ids, acquired.maxSeqNo));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Indexes the operations up to {@code toSeqNo} and makes them visible to later views. */
    public void indexOperations(long toSeqNo) throws IOException {
        indexOperations(toSeqNo, 1, List.of());
    }

    /** As {@link #indexOperations(long)}, but accepts smaller segments in order to use {@code threadCount} local threads and {@code remotes}. */
    public void indexOperations(long toSeqNo, int threadCount, List<RemoteBuilder> remotes) throws IOException {
        if (toSeqNo <= getIndexedSeqNo()) {
            return;
        }
        RangeRequest range = new RangeRequest(getIndexedSeqNo() + 1, toSeqNo);
        try (SegmentReferences references = new SegmentReferences()) {
            RangeIndexer.Result result = rangeIndexer.buildSegments(
                    references, () -> rangeIndexer.indexRange(range, threadCount, remotes, references));
            appendSegments(result, toSeqNo, references);
            verifier.verifyUntypedValues(result.segments(), source.getCatalog());
        }
    }

    /** Builds segments for another copy, from history that is not compacted in the range. This index does not change. */
    public ExportedSegments<IndexedRange> buildRange(RangeRequest request) throws IOException {
        try (SegmentReferences references = new SegmentReferences()) {
            RangeIndexer.Result result =
                    rangeIndexer.buildSegments(references, () -> rangeIndexer.indexPart(request, references));
            rangeIndexer.deleteFiles(result.segments());
            result.segments().forEach(verifier::forgetSegment);
            IndexedRange range = new IndexedRange(
                    request.firstSeqNo(),
                    request.lastSeqNo(),
                    result.segments().stream().map(SegmentFile::of).toList(),
                    result.deletedSeqNos().toArray(),
                    result.proposals());
            return new ExportedSegments<>(range, result.segments());
        }
    }

    /**
     * Takes the place of {@link #indexOperations} for a range that another copy of the same history sealed. Returns false
     * if the range does not continue this index. A failure of {@code files} leaves the index unchanged.
     */
    public boolean importRange(IndexedRange range, SegmentBytesSource files) throws IOException {
        long indexedSeqNo = getIndexedSeqNo();
        if (indexedSeqNo >= range.lastSeqNo() || range.findResumeSeqNo(indexedSeqNo) != indexedSeqNo) {
            return false;
        }
        try (SegmentReferences references = new SegmentReferences()) {
            appendSegments(
                    rangeIndexer.fetchRange(range.resumeAfter(indexedSeqNo), files, references),
                    range.lastSeqNo(),
                    references);
        }
        return true;
    }

    public long getUnsealedOperationCount() {
        return getIndexedSeqNo() - store.getSealedSeqNo();
    }

    /**
     * Returns what was indexed since the previous call, which the caller must close. Returns null if that is nothing, or if
     * a forced merge has mixed it with earlier operations. Its segments can merge with earlier ones only after this call.
     */
    public @Nullable ExportedSegments<IndexedRange> sealRange() {
        return store.sealRange();
    }

    /**
     * Makes the indexed operations durable, which moves their segments off the heap, and deletes the segments that only
     * the previous commit needed.
     */
    public void commit() throws IOException {
        store.commit();
    }

    /**
     * Verifies every checksum. It holds one segment at a time and no history, because it can take hours.
     *
     * @param progressListener receives the byte count of each read
     */
    public void scrubFiles(LongConsumer progressListener) throws IOException {
        var _ = CommitFile.readVerifiedContent(directory);
        for (SegmentInfo info :
                store.peekSnapshot().segments.stream().map(SegmentLeaf::getInfo).toList()) {
            // A deletion replaces the reader, so it is looked up just before its use.
            for (SegmentLeaf segment : store.peekSnapshot().getSegmentsWithin(info.firstSeqNo(), info.lastSeqNo())) {
                if (segment.tryIncRef()) {
                    try (Closeable _ = segment::decRef) {
                        segment.verifyAllPages(progressListener);
                    }
                }
            }
        }
    }

    /** Returns without waiting for running work, which then fails with status 503. Open views stay usable. */
    @Override
    public void close() throws IOException {
        store.close();
    }

    private void appendSegments(RangeIndexer.Result added, long maxSeqNo, SegmentReferences references)
            throws IOException {
        long[] deletedSeqNos = added.deletedSeqNos().toArray();
        Arrays.sort(deletedSeqNos);
        store.replaceSnapshot(deletedSeqNos, current -> {
            List<SegmentLeaf> segments = new ArrayList<>(current.segments);
            segments.addAll(added.segments());
            segments.replaceAll(
                    segment -> references.addReference(segment.withDeletions(segment.findDocuments(deletedSeqNos))));
            return new IndexSnapshot(segments, maxSeqNo, source);
        });
    }
}
