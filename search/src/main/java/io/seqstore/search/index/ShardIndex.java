package io.seqstore.search.index;

import io.seqstore.common.CorruptDataException;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.MappedReads;
import io.seqstore.search.index.segment.MergeSelector;
import io.seqstore.search.index.segment.SegmentInfo;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.mapping.MappedFields;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The search index of one shard copy: segments for the <em>sealed</em> operations, and an open tail in memory for later
 * ones. Thread-safe: extending, {@link #sealTail}, merging and committing may run concurrently, but each on one thread at a time. After an
 * {@link IOException}, close the index and open it again. After a {@link CorruptDataException}, also delete its directory.
 */
public final class ShardIndex implements Closeable {
    private final IndexDirectory directory;
    private final OperationSource source;
    private final RangeIndexer rangeIndexer;
    private final IndexStateStore store;
    private final StagedFiles stagedFiles;
    private final IndexExtender extender;
    private final IndexMerger merger;
    private final SegmentSharing sharing;
    private final TypeVerifier verifier = new TypeVerifier();

    /** Opens the last commit in {@code path}, or an empty index. The directory is created when it is first needed. */
    public ShardIndex(Path path, OperationSource source, IndexResources resources) throws IOException {
        this.source = source;
        directory = new IndexDirectory(
                path, resources.dataDirectory(), source, resources.diskBudget(), resources.mappingBudget());
        rangeIndexer = new RangeIndexer(directory, source, resources, verifier);
        store = new IndexStateStore(directory, source, verifier);
        stagedFiles = new StagedFiles(directory);
        extender = new IndexExtender(directory, store, source, rangeIndexer, verifier, stagedFiles);
        merger = new IndexMerger(
                directory, store, source, new MergeSelector(resources.getMaxSegmentBytes()), rangeIndexer, verifier);
        sharing = new SegmentSharing(directory, store, source, rangeIndexer, extender, merger, stagedFiles, verifier);
    }

    public IndexMerger getMerger() {
        return merger;
    }

    public SegmentSharing getSharing() {
        return sharing;
    }

    /** Returns the last operation that a view covers. */
    public long getIndexedSeqNo() {
        return store.peekState().visible().maxSeqNo;
    }

    /** Returns the last operation that the segments cover. */
    public long getSealedSeqNo() {
        return store.peekState().sealed().maxSeqNo;
    }

    public long getCommittedSeqNo() {
        return store.getCommittedSeqNo();
    }

    /** Returns whether the segments differ from the last commit. The tail is never committed. */
    public boolean hasUncommittedChanges() {
        return store.hasUncommittedChanges();
    }

    /** Returns the number of operations that is efficient to index at once. It adapts to the size of the documents. */
    public int getBatchOperationCount() {
        return rangeIndexer.getBatchOperationCount();
    }

    public long getSizeBytes() {
        return store.peekState().sealed().sizeBytes;
    }

    /** Returns an estimate of the heap that the tail takes. One that is being written takes the buffer of its thread instead. */
    public long getTailBytes() {
        OpenTail.Version tail = store.peekState().tail();
        return tail == null ? 0 : tail.heapBytes();
    }

    /** Returns the work since the previous call. */
    public WorkCounters.Work pollWork() {
        return rangeIndexer.counters.pollWork();
    }

    /** Returns the defect that a search or a merge found, if any. */
    public @Nullable CorruptDataException getCorruption() {
        return directory.getCorruption();
    }

    /** Returns a view of the indexed operations, which the caller must close. */
    public SearchView acquireView() {
        try (IndexStateStore.State state = store.acquireState()) {
            ShardIndexState acquired = state.visible();
            // The catalog is read after the snapshot, so it has every field that this copy has indexed.
            MappedFields catalog = source.getCatalog();
            AtomicReference<@Nullable ViewFields> fields =
                    new AtomicReference<>(verifier.findTypedFields(acquired, catalog));
            if (fields.get() == null) {
                MappedReads.runGuarded(acquired.segments, () -> fields.set(verifier.verifySegments(acquired, catalog)));
            }
            acquired.incRef();
            return new SearchView(
                    acquired.getSearcher(),
                    Objects.requireNonNull(fields.get()),
                    acquired.maxSeqNo,
                    ids -> source.findSeqNos(ids, acquired.maxSeqNo));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Makes the operations up to {@code toSeqNo} visible in the tail. They are sealed if it reaches its memory limit. */
    public void appendOperations(long toSeqNo) throws IOException {
        appendOperations(toSeqNo, _ -> true);
    }

    /** As {@link #appendOperations(long)}, but seals the tail at once unless {@code mayKeepBytes} accepts its {@link #getTailBytes}. */
    public void appendOperations(long toSeqNo, LongPredicate mayKeepBytes) throws IOException {
        extender.appendOperations(toSeqNo, mayKeepBytes);
    }

    /** Extends the tail towards {@code toSeqNo} and writes it as a segment, if there is a tail. Appends meanwhile go to a new one. */
    public void sealTail(long toSeqNo) throws IOException {
        extender.freezeAndSealTail(toSeqNo);
    }

    /** Makes the operations up to {@code toSeqNo} visible in segments. Those in the tail are not parsed again. */
    public void indexOperations(long toSeqNo) throws IOException {
        indexOperations(toSeqNo, 1, List.of());
    }

    /** As {@link #indexOperations(long)}, but accepts smaller segments in order to use {@code threadCount} local threads and {@code remotes}. */
    public void indexOperations(long toSeqNo, int threadCount, List<RemoteBuilder> remotes) throws IOException {
        extender.sealOperations(toSeqNo, threadCount, remotes);
    }

    /** Builds a tail and a segment from the inclusive range, or as much of it as one tail holds, and changes neither the index nor a file. */
    public void indexAndDiscard(long fromSeqNo, long toSeqNo) throws IOException {
        try (OpenTail tail = new OpenTail(fromSeqNo, source, new TypeVerifier(), rangeIndexer.getResources())) {
            if (tail.appendOperations(-1, (fromSeqNo + toSeqNo) / 2) && tail.appendOperations(-1, toSeqNo)) {
                tail.discardSegment();
            }
        }
    }

    /** Returns whether a view or a new segment has shown work for {@link #reindexDocuments}. */
    public boolean hasUnsettledDocuments() {
        return verifier.hasFoundUnsettledSegment();
    }

    /** Indexes the oldest unsettled segment again, and the tail if it is unsettled. It counts as a merge. See {@link TypeVerifier}. */
    public void reindexDocuments() throws IOException {
        merger.reindexSegment();
        extender.reindexTail();
    }

    /** Makes the segments durable, and deletes those that only the previous commit needed. */
    public void commit() throws IOException {
        store.commit();
    }

    /** Durably creates an empty file in the directory, unless it exists. The next opening deletes it. */
    public void writeMarker(String fileName) throws IOException {
        if (directory.readFile(fileName) == null) {
            directory.replaceFile(fileName, new byte[0]);
        }
    }

    /**
     * Verifies every checksum. It holds one segment at a time and no history, because it can take hours.
     *
     * @param progressListener receives the byte count of each read
     */
    public void scrubFiles(LongConsumer progressListener) throws IOException {
        var _ = CommitFile.readVerifiedContent(directory);
        for (SegmentInfo info : store.peekState().sealed().segments.stream()
                .map(SegmentLeaf::getInfo)
                .toList()) {
            // A deletion replaces the reader, so it is looked up just before its use.
            for (SegmentLeaf segment :
                    store.peekState().sealed().getSegmentsWithin(info.firstSeqNo(), info.lastSeqNo())) {
                if (segment.tryIncRef()) {
                    try (Closeable _ = segment::decRef) {
                        segment.verifyAllPages(progressListener);
                    }
                }
            }
        }
    }

    /** As {@link #close()}, but unmaps the files on {@code unmapExecutor}: each takes a handshake with every thread of the JVM. */
    public void close(Executor unmapExecutor) throws IOException {
        directory.setUnmapExecutor(unmapExecutor);
        close();
    }

    /** Returns without waiting for running work, which then fails with status 503. Open views stay usable. */
    @Override
    public void close() throws IOException {
        try (stagedFiles) {
            store.close();
        }
    }
}
