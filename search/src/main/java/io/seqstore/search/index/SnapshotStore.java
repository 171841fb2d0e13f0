package io.seqstore.search.index;

import com.carrotsearch.hppc.LongArrayList;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** The current snapshot of a shard's index, with how much of it is committed and how much is sealed. Thread-safe. */
final class SnapshotStore {
    private final IndexDirectory directory;
    private final OperationSource source;
    private final TypeVerifier verifier;

    /** Held while a snapshot is derived from the current one. It is acquired before this object's monitor. */
    private final Object updateLock = new Object();

    /** The segments of the last commit and of a running one. */
    private final Set<String> retainedFiles;

    private final LongArrayList unsealedDeletions = new LongArrayList();
    private volatile IndexSnapshot snapshot;
    private volatile long committedSeqNo;
    private volatile long sealedSeqNo;
    private volatile boolean changedSinceCommit;
    private boolean closed;

    /** Opens the last commit and deletes every other file. */
    SnapshotStore(IndexDirectory directory, OperationSource source, TypeVerifier verifier) throws IOException {
        this.source = source;
        this.verifier = verifier;
        this.directory = directory;
        snapshot = CommitFile.readSnapshot(directory, source, verifier);
        committedSeqNo = snapshot.maxSeqNo;
        sealedSeqNo = snapshot.maxSeqNo;
        retainedFiles = new HashSet<>(snapshot.getFileNames());
        try {
            deleteUncommittedFiles(directory.listFiles());
        } catch (IOException e) {
            snapshot.decRef();
            throw e;
        }
    }

    /** Returns the current snapshot without a reference, so the contents of its segments must not be read. */
    IndexSnapshot peekSnapshot() {
        return snapshot;
    }

    long getCommittedSeqNo() {
        return committedSeqNo;
    }

    long getSealedSeqNo() {
        return sealedSeqNo;
    }

    boolean hasUncommittedChanges() {
        return changedSinceCommit;
    }

    synchronized IndexSnapshot acquireSnapshot() {
        directory.ensureOpen();
        snapshot.incRef();
        return snapshot;
    }

    /** Publishes the result of {@code change}, in which {@code deletedSeqNos} are newly superseded. */
    void replaceSnapshot(long[] deletedSeqNos, IOFunction<IndexSnapshot, IndexSnapshot> change) throws IOException {
        synchronized (updateLock) {
            IndexSnapshot current = acquireSnapshot();
            try (Closeable _ = current::decRef) {
                publishSnapshot(change.apply(current), deletedSeqNos).decRef();
            }
        }
        directory.ensureOpen();
    }

    synchronized @Nullable ExportedSegments<IndexedRange> sealRange() {
        directory.ensureOpen();
        long firstSeqNo = sealedSeqNo + 1;
        List<SegmentLeaf> segments = snapshot.getSegmentsAbove(sealedSeqNo);
        long[] deletedSeqNos = unsealedDeletions.toArray();
        sealedSeqNo = snapshot.maxSeqNo;
        unsealedDeletions.release();
        if (firstSeqNo > sealedSeqNo
                || segments.stream().anyMatch(segment -> segment.getInfo().firstSeqNo() < firstSeqNo)) {
            return null;
        }
        List<SegmentFile> files = segments.stream().map(SegmentFile::of).toList();
        return new ExportedSegments<>(
                new IndexedRange(firstSeqNo, sealedSeqNo, files, deletedSeqNos, List.of()), segments);
    }

    void commit() throws IOException {
        IndexSnapshot acquired;
        Set<String> previousFiles;
        synchronized (this) {
            acquired = acquireSnapshot();
            previousFiles = new HashSet<>(retainedFiles);
            retainedFiles.addAll(acquired.getFileNames());
            changedSinceCommit = false;
        }
        try (Closeable _ = acquired::decRef) {
            for (SegmentLeaf segment : acquired.segments) {
                if (!previousFiles.remove(segment.getInfo().fileName())) {
                    directory.syncSegment(segment);
                }
            }
            CommitFile.writeSnapshot(directory, acquired, source.getCatalog(), verifier);
        }
        synchronized (this) {
            retainedFiles.removeAll(previousFiles);
        }
        deleteUncommittedFiles(List.copyOf(previousFiles));
        mapCommittedSegments();
        committedSeqNo = acquired.maxSeqNo;
    }

    /** Replaces the committed segments on the heap by their files. The contents of the index do not change. */
    private void mapCommittedSegments() throws IOException {
        synchronized (updateLock) {
            IndexSnapshot current = acquireSnapshot();
            try (Closeable _ = current::decRef;
                    SegmentReferences references = new SegmentReferences()) {
                List<SegmentLeaf> segments = new ArrayList<>();
                for (SegmentLeaf segment : current.segments) {
                    segments.add(
                            segment.isOnHeap() && isRetained(segment.getInfo().fileName())
                                    ? references.addReference(directory.mapSegment(segment))
                                    : segment);
                }
                if (!segments.equals(current.segments)) {
                    swapSnapshot(new IndexSnapshot(segments, current.maxSeqNo, source))
                            .decRef();
                }
            }
        }
    }

    /** Deletes those of the obsolete {@code fileNames} that no commit needs. The next commit deletes the others. */
    void deleteUncommittedFiles(List<String> fileNames) throws IOException {
        for (String fileName : fileNames) {
            if (!isRetained(fileName)) {
                directory.deleteFile(fileName);
            }
        }
    }

    synchronized void close() throws IOException {
        if (!closed) {
            closed = true;
            directory.close();
            snapshot.decRef();
        }
    }

    private synchronized IndexSnapshot publishSnapshot(IndexSnapshot next, long[] deletedSeqNos) {
        changedSinceCommit = true;
        unsealedDeletions.add(deletedSeqNos);
        return swapSnapshot(next);
    }

    /** Returns the snapshot that is no longer current, so that it is released outside the monitor. */
    private synchronized IndexSnapshot swapSnapshot(IndexSnapshot next) {
        if (closed) {
            return next;
        }
        IndexSnapshot previous = snapshot;
        snapshot = next;
        return previous;
    }

    private synchronized boolean isRetained(String fileName) {
        return fileName.equals(CommitFile.NAME) || retainedFiles.contains(fileName);
    }
}
