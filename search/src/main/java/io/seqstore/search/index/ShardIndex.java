package io.seqstore.search.index;

import com.carrotsearch.hppc.LongArrayList;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.MergeSelector;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.index.segment.SegmentMerge;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.Mapping;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.IOFunction;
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
    private final MergeSelector mergeSelector;

    /** Held while a snapshot is derived from the current one. It is acquired before this object's monitor. */
    private final Object updateLock = new Object();

    /** The segments of the last commit and of a running one. A merge does not delete them. */
    private final Set<String> retainedFiles;

    private volatile IndexSnapshot snapshot;
    private volatile long committedSeqNo;
    private volatile boolean mergeNeeded;
    private volatile boolean changedSinceCommit;
    private FieldCatalog catalog = new FieldCatalog(Mapping.EMPTY, List.of());
    private boolean closed;

    /** The end of the last sealed range. No regular merge spans it, so the next range has whole segments. */
    private long sealedSeqNo;

    private final LongArrayList unsealedDeletions = new LongArrayList();

    /** Opens the last commit in {@code path}, or an empty index. The directory is created when it is first needed. */
    public ShardIndex(Path path, OperationSource source, IndexResources resources) throws IOException {
        this.source = source;
        directory = new IndexDirectory(path);
        rangeIndexer = new RangeIndexer(directory, source, resources);
        mergeSelector = new MergeSelector(resources.getMaxSegmentBytes());
        List<String> fileNames = directory.listFiles();
        snapshot = CommitFile.readSnapshot(directory, source);
        committedSeqNo = snapshot.maxSeqNo;
        sealedSeqNo = snapshot.maxSeqNo;
        mergeNeeded = !selectMerge(snapshot).isEmpty();
        retainedFiles = new HashSet<>(snapshot.getFileNames());
        try {
            for (String fileName : fileNames) {
                if (!fileName.equals(CommitFile.NAME) && !retainedFiles.contains(fileName)) {
                    directory.deleteFile(fileName);
                }
            }
        } catch (IOException e) {
            snapshot.decRef();
            throw e;
        }
    }

    public long getIndexedSeqNo() {
        return snapshot.maxSeqNo;
    }

    public long getCommittedSeqNo() {
        return committedSeqNo;
    }

    public boolean hasUncommittedChanges() {
        return changedSinceCommit;
    }

    /** Returns the number of operations that is efficient to index at once. It adapts to the size of the documents. */
    public int getBatchOperationCount() {
        return rangeIndexer.getBatchOperationCount();
    }

    public long getSizeBytes() {
        return snapshot.segments.stream().mapToLong(SegmentLeaf::getSizeBytes).sum();
    }

    /** Returns the defect that a search or a merge found, if any. */
    public @Nullable CorruptDataException getCorruption() {
        return directory.getCorruption();
    }

    /** Returns a view of the indexed operations, which the caller must close. */
    public synchronized SearchView acquireView() {
        Mapping mapping = source.getLatestMapping();
        IndexSnapshot acquired = acquireSnapshot();
        if (!mapping.equals(catalog.getMapping())
                || acquired.dynamicFields.size() != catalog.getDynamicFields().size()) {
            catalog = new FieldCatalog(mapping, acquired.dynamicFields);
        }
        long nowNanos = System.nanoTime();
        acquired.segments.forEach(segment -> segment.expireOldVerification(nowNanos));
        return new SearchView(acquired, catalog, acquired.maxSeqNo, id -> source.findSeqNo(id, acquired.maxSeqNo));
    }

    /** Indexes the operations up to {@code toSeqNo} and makes them visible to later views. */
    public void indexOperations(long toSeqNo) throws IOException {
        if (toSeqNo <= snapshot.maxSeqNo) {
            return;
        }
        try (SegmentReferences references = new SegmentReferences()) {
            RangeIndexer.Result result = rangeIndexer.indexRange(snapshot, toSeqNo, references);
            long[] deletedSeqNos = result.deletedSeqNos().toArray();
            Arrays.sort(deletedSeqNos);
            appendSegments(result.segments(), deletedSeqNos, toSeqNo, result.dynamicFields(), references);
        }
    }

    /**
     * Takes the place of {@link #indexOperations} for a range that another copy of the same history sealed. Returns false
     * if the range does not continue this index. A failure of {@code files} leaves the index unchanged.
     */
    public boolean importRange(IndexedRange range, SegmentBytesSource files) throws IOException {
        if (range.firstSeqNo() != snapshot.maxSeqNo + 1
                || Collections.indexOfSubList(range.dynamicFields(), snapshot.dynamicFields) != 0) {
            return false;
        }
        List<SegmentLeaf> segments = new ArrayList<>();
        try (SegmentReferences references = new SegmentReferences()) {
            for (IndexedRange.SegmentFile file : range.files()) {
                segments.add(references.addReference(
                        directory.addSegment(file.info(), target -> files.copyFile(file, target))));
            }
            appendSegments(segments, range.deletedSeqNos(), range.lastSeqNo(), range.dynamicFields(), references);
            return true;
        } catch (StoreException e) {
            for (SegmentLeaf segment : segments) {
                directory.deleteFile(segment.getInfo().fileName());
            }
            throw e;
        }
    }

    public synchronized long getUnsealedOperationCount() {
        return snapshot.maxSeqNo - sealedSeqNo;
    }

    /**
     * Returns what was indexed since the previous call, which the caller must close. Returns null if that is nothing, or if
     * a forced merge has mixed it with earlier operations. Its segments can merge with earlier ones only after this call.
     */
    public synchronized @Nullable SealedRange sealRange() {
        directory.ensureOpen();
        boolean separate = snapshot.getSegmentsAbove(sealedSeqNo).stream()
                .allMatch(segment -> segment.getInfo().firstSeqNo() > sealedSeqNo);
        SealedRange range = separate && snapshot.maxSeqNo > sealedSeqNo
                ? new SealedRange(snapshot, sealedSeqNo + 1, unsealedDeletions.toArray())
                : null;
        sealedSeqNo = snapshot.maxSeqNo;
        unsealedDeletions.release();
        mergeNeeded = !selectMerge(snapshot).isEmpty();
        return range;
    }

    public boolean needsMerge() {
        return mergeNeeded;
    }

    /** Runs one merge, if any is worthwhile. */
    public void mergeSegments() throws IOException {
        IndexSnapshot acquired = acquireSnapshot();
        try (Closeable _ = acquired::decRef) {
            runMerge(selectMerge(acquired));
        }
    }

    /** Removes the deleted documents from the present segments, and combines them up to the size limit. */
    public void forceMerge() throws IOException {
        long lastSeqNo = snapshot.maxSeqNo;
        long mergedSeqNo = -1;
        while (mergedSeqNo < lastSeqNo) {
            IndexSnapshot acquired = acquireSnapshot();
            try (Closeable _ = acquired::decRef) {
                long firstSeqNo = mergedSeqNo + 1;
                List<SegmentLeaf> inputs = mergeSelector.selectForcedMerge(acquired.segments.stream()
                        .filter(segment -> segment.getInfo().firstSeqNo() >= firstSeqNo)
                        .toList());
                runMerge(inputs);
                mergedSeqNo = inputs.isEmpty()
                        ? lastSeqNo
                        : inputs.getLast().getInfo().lastSeqNo();
            }
        }
    }

    /** Makes the indexed operations durable, and deletes the segments that only the previous commit needed. */
    public void commit() throws IOException {
        IndexSnapshot acquired;
        Set<String> previousFiles;
        synchronized (this) {
            acquired = acquireSnapshot();
            previousFiles = new HashSet<>(retainedFiles);
            retainedFiles.addAll(acquired.getFileNames());
            changedSinceCommit = false;
        }
        try (Closeable _ = acquired::decRef) {
            for (String fileName : acquired.getFileNames()) {
                if (!previousFiles.remove(fileName)) {
                    directory.syncFile(fileName);
                }
            }
            CommitFile.writeSnapshot(directory, acquired);
        }
        synchronized (this) {
            retainedFiles.removeAll(previousFiles);
        }
        for (String fileName : previousFiles) {
            directory.deleteFile(fileName);
        }
        committedSeqNo = acquired.maxSeqNo;
    }

    /** Returns without waiting for running work, which then fails with status 503. Open views stay usable. */
    @Override
    public synchronized void close() throws IOException {
        if (!closed) {
            closed = true;
            directory.close();
            snapshot.decRef();
        }
    }

    private void appendSegments(
            List<SegmentLeaf> added,
            long[] deletedSeqNos,
            long maxSeqNo,
            List<FieldMapping> dynamicFields,
            SegmentReferences references)
            throws IOException {
        replaceSnapshot(deletedSeqNos, current -> {
            List<SegmentLeaf> segments = new ArrayList<>(current.segments);
            segments.addAll(added);
            segments.replaceAll(
                    segment -> references.addReference(segment.withDeletions(segment.findDocuments(deletedSeqNos))));
            return new IndexSnapshot(segments, maxSeqNo, dynamicFields, source);
        });
    }

    private synchronized List<SegmentLeaf> selectMerge(IndexSnapshot candidates) {
        List<SegmentLeaf> unsealed = candidates.getSegmentsAbove(sealedSeqNo);
        List<SegmentLeaf> inputs = mergeSelector.selectMerge(unsealed);
        return inputs.isEmpty()
                ? mergeSelector.selectMerge(
                        candidates.segments.subList(0, candidates.segments.size() - unsealed.size()))
                : inputs;
    }

    private void runMerge(List<SegmentLeaf> inputs) throws IOException {
        if (inputs.isEmpty()) {
            return;
        }
        SegmentMerge merge = new SegmentMerge(inputs);
        try (SegmentReferences references = new SegmentReferences();
                SegmentLeaf merged = merge.writeSegment(directory)) {
            replaceSnapshot(new long[0], current -> {
                List<SegmentLeaf> segments = new ArrayList<>(current.segments);
                int start = segments.stream()
                        .map(SegmentLeaf::getInfo)
                        .toList()
                        .indexOf(inputs.getFirst().getInfo());
                List<SegmentLeaf> currentInputs = segments.subList(start, start + inputs.size());
                int[] deletions = merge.findNewDeletions(currentInputs);
                currentInputs.clear();
                if (merged != null) {
                    segments.add(start, references.addReference(merged.withDeletions(deletions)));
                }
                return new IndexSnapshot(segments, current.maxSeqNo, current.dynamicFields, source);
            });
        }
        for (SegmentLeaf input : inputs) {
            if (!isRetained(input.getInfo().fileName())) {
                directory.deleteFile(input.getInfo().fileName());
            }
        }
    }

    private void replaceSnapshot(long[] deletedSeqNos, IOFunction<IndexSnapshot, IndexSnapshot> change)
            throws IOException {
        synchronized (updateLock) {
            IndexSnapshot current = acquireSnapshot();
            try (Closeable _ = current::decRef) {
                publishSnapshot(change.apply(current), deletedSeqNos).decRef();
            }
        }
        directory.ensureOpen();
    }

    /** Returns the snapshot that is no longer current, so that it is released outside the monitor. */
    private synchronized IndexSnapshot publishSnapshot(IndexSnapshot next, long[] deletedSeqNos) {
        if (closed) {
            return next;
        }
        IndexSnapshot previous = snapshot;
        mergeNeeded = !selectMerge(next).isEmpty();
        snapshot = next;
        changedSinceCommit = true;
        unsealedDeletions.add(deletedSeqNos);
        return previous;
    }

    private synchronized IndexSnapshot acquireSnapshot() {
        directory.ensureOpen();
        snapshot.incRef();
        return snapshot;
    }

    private synchronized boolean isRetained(String fileName) {
        return retainedFiles.contains(fileName);
    }
}
