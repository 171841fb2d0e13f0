package io.seqstore.search.index;

import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.IndexLeaf;
import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** The current state of a shard's index, and how much of it is committed. Thread-safe. */
final class IndexStateStore {
    /**
     * @param sealed the segments alone, without the deletions of the tail: what is merged, committed and shared
     * @param visible what searches see
     * @param frozenTail the operations between the segments and {@code tail} while they are being written as a segment. {@code tail}
     *     supersedes none of them.
     * @param version changes with {@code sealed}
     * @param lastSupersedingSeqNo no later sealed operation supersedes a version
     */
    record State(
            ShardIndexState sealed,
            ShardIndexState visible,
            OpenTail.@Nullable Version frozenTail,
            OpenTail.@Nullable Version tail,
            long version,
            long lastSupersedingSeqNo)
            implements Closeable {
        /** Releases one reference to each snapshot. */
        @Override
        public void close() throws IOException {
            try (Closeable _ = visible::decRef) {
                sealed.decRef();
            }
        }
    }

    private final IndexDirectory directory;
    private final OperationSource source;
    private final TypeVerifier verifier;

    /** Held while a state is derived from the current one. It is acquired before this object's monitor. */
    private final Object updateLock = new Object();

    /** The segments of the last commit and of a running one. */
    private final Set<String> retainedFiles;

    private volatile State state;
    private volatile long committedSeqNo;
    private volatile long committedVersion;
    private boolean closed;

    /** The version whose commit deletes the inputs of the latest merge, or null once they are deleted. */
    private @Nullable Long mergedVersion;

    /** Opens the last commit and deletes every other file. */
    IndexStateStore(IndexDirectory directory, OperationSource source, TypeVerifier verifier) throws IOException {
        this.source = source;
        this.verifier = verifier;
        this.directory = directory;
        ShardIndexState snapshot = CommitFile.readSnapshot(directory, source, verifier);
        snapshot.incRef();
        committedSeqNo = snapshot.maxSeqNo;
        committedVersion = ThreadLocalRandom.current().nextLong();
        state = new State(snapshot, snapshot, null, null, committedVersion, snapshot.maxSeqNo);
        retainedFiles = new HashSet<>(snapshot.getFileNames());
        try {
            deleteUncommittedFiles(directory.listFiles());
        } catch (IOException e) {
            state.close();
            throw e;
        }
    }

    /** Returns the current state without a reference, so the contents of its segments must not be read. */
    State peekState() {
        return state;
    }

    long getCommittedSeqNo() {
        return committedSeqNo;
    }

    boolean hasUncommittedChanges() {
        return state.version != committedVersion;
    }

    /** The caller must close the result. */
    synchronized State acquireState() {
        directory.ensureOpen();
        state.sealed.incRef();
        state.visible.incRef();
        return state;
    }

    /** Publishes a version of the tail, which covers the operations of the previous version in the same order. */
    void publishTail(OpenTail.Version tail) throws IOException {
        replaceState(current -> {
            int appliedCount = current.tail == null ? 0 : current.tail.deletedSeqNos().length;
            ShardIndexState visible = createVisibleState(
                    current.visible.segments,
                    Arrays.copyOfRange(tail.deletedSeqNos(), appliedCount, tail.deletedSeqNos().length),
                    listTails(current.frozenTail, tail));
            current.sealed.incRef();
            return new State(
                    current.sealed, visible, current.frozenTail, tail, current.version, current.lastSupersedingSeqNo);
        });
    }

    /** Makes the published tail the frozen one, of which there must be none. */
    void freezeTail() throws IOException {
        replaceState(current -> {
            current.sealed.incRef();
            current.visible.incRef();
            return new State(
                    current.sealed, current.visible, current.tail, null, current.version, current.lastSupersedingSeqNo);
        });
    }

    /** Publishes segments that reach {@code maxSeqNo}, which is the end of the frozen tail, in its stead. */
    void replaceFrozenTail(
            IOFunction<ShardIndexState, List<SegmentLeaf>> change, long maxSeqNo, long lastSupersedingSeqNo)
            throws IOException {
        replaceState(current ->
                createState(current, change.apply(current.sealed), maxSeqNo, lastSupersedingSeqNo, null, current.tail));
    }

    /** Publishes other segments with the same documents. */
    void replaceSegments(IOFunction<ShardIndexState, List<SegmentLeaf>> change) throws IOException {
        replaceState(current -> createState(
                current, change.apply(current.sealed), current.sealed.maxSeqNo, -1, current.frozenTail, current.tail));
    }

    /** Publishes segments that reach {@code maxSeqNo}, and the tail that follows them. There must be no frozen tail. */
    void extendSegments(
            IOFunction<ShardIndexState, List<SegmentLeaf>> change,
            long maxSeqNo,
            long lastSupersedingSeqNo,
            OpenTail.@Nullable Version tail)
            throws IOException {
        replaceState(current ->
                createState(current, change.apply(current.sealed), maxSeqNo, lastSupersedingSeqNo, null, tail));
    }

    /** Returns new references to readers in which {@code seqNos} are deleted too. It sorts {@code seqNos}. */
    static List<SegmentLeaf> deleteDocuments(List<SegmentLeaf> segments, long[] seqNos, SegmentReferences references) {
        Arrays.sort(seqNos);
        return segments.stream()
                .map(segment -> references.addReference(segment.withDeletions(segment.findDocuments(seqNos))))
                .toList();
    }

    void commit() throws IOException {
        State acquired;
        Set<String> previousFiles;
        synchronized (this) {
            acquired = acquireState();
            previousFiles = new HashSet<>(retainedFiles);
            retainedFiles.addAll(acquired.sealed.getFileNames());
        }
        try (acquired) {
            for (SegmentLeaf segment : acquired.sealed.segments) {
                if (!previousFiles.remove(segment.getInfo().fileName())) {
                    directory.syncFile(segment.getInfo().fileName());
                }
            }
            CommitFile.writeSnapshot(directory, acquired.sealed, source.getCatalog(), verifier);
        }
        synchronized (this) {
            retainedFiles.removeAll(previousFiles);
        }
        deleteUncommittedFiles(List.copyOf(previousFiles));
        synchronized (this) {
            committedSeqNo = acquired.sealed.maxSeqNo;
            committedVersion = acquired.version;
            if (mergedVersion != null && committedVersion - mergedVersion >= 0) {
                endMergedInputs();
            }
        }
    }

    /** Reports temporary files to the disk budget until the present segments are committed. */
    synchronized void recordMergedInputs() {
        if (!closed && hasUncommittedChanges()) {
            if (mergedVersion == null) {
                directory.getDiskBudget().beginTemporaryFiles();
            }
            mergedVersion = state.version;
        }
    }

    private void endMergedInputs() {
        if (mergedVersion != null) {
            mergedVersion = null;
            directory.getDiskBudget().endTemporaryFiles();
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
            endMergedInputs();
            listTails(state.frozenTail, state.tail).forEach(OpenTail.Version::releasePostings);
            state.close();
        }
    }

    private State createState(
            State previous,
            List<SegmentLeaf> segments,
            long maxSeqNo,
            long lastSupersedingSeqNo,
            OpenTail.@Nullable Version frozenTail,
            OpenTail.@Nullable Version tail)
            throws IOException {
        List<OpenTail.Version> tails = listTails(frozenTail, tail);
        long[] deletedSeqNos = tails.stream()
                .flatMapToLong(version -> Arrays.stream(version.deletedSeqNos()))
                .toArray();
        ShardIndexState sealed = new ShardIndexState(segments, maxSeqNo, source);
        try (Closeable _ = sealed::decRef) {
            ShardIndexState visible = tails.isEmpty() ? sealed : createVisibleState(segments, deletedSeqNos, tails);
            sealed.incRef();
            if (tails.isEmpty()) {
                sealed.incRef();
            }
            return new State(
                    sealed,
                    visible,
                    frozenTail,
                    tail,
                    previous.version + 1,
                    Math.max(previous.lastSupersedingSeqNo, lastSupersedingSeqNo));
        }
    }

    private static List<OpenTail.Version> listTails(
            OpenTail.@Nullable Version frozenTail, OpenTail.@Nullable Version tail) {
        return Stream.concat(Stream.ofNullable(frozenTail), Stream.ofNullable(tail))
                .toList();
    }

    /** @param deletedSeqNos the deletions of {@code tails} that {@code segments} lack */
    private ShardIndexState createVisibleState(
            List<SegmentLeaf> segments, long[] deletedSeqNos, List<OpenTail.Version> tails) throws IOException {
        try (SegmentReferences references = new SegmentReferences()) {
            return new ShardIndexState(
                    deleteDocuments(segments, deletedSeqNos, references),
                    tails.stream()
                            .<IndexLeaf>flatMap(tail -> Stream.ofNullable(tail.leaf()))
                            .toList(),
                    tails.getLast().lastSeqNo(),
                    source);
        }
    }

    private void replaceState(IOFunction<State, State> change) throws IOException {
        synchronized (updateLock) {
            try (State current = acquireState()) {
                swapState(change.apply(current)).close();
            }
        }
        directory.ensureOpen();
    }

    /** Returns the state that is no longer current, so that it is released outside the monitor. */
    private synchronized State swapState(State next) {
        if (closed) {
            return next;
        }
        State previous = state;
        state = next;
        return previous;
    }

    private synchronized boolean isRetained(String fileName) {
        return fileName.equals(CommitFile.NAME) || retainedFiles.contains(fileName);
    }
}
