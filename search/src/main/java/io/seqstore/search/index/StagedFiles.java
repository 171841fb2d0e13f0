package io.seqstore.search.index;

import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Segment files that are not part of the index yet: those that an unfinished import fetched, and those that were built for
 * another copy, which will list them. An import fetches neither again. Thread-safe.
 */
final class StagedFiles implements Closeable {
    private final IndexDirectory directory;
    private final Map<String, SegmentLeaf> segmentsByName = new HashMap<>();

    StagedFiles(IndexDirectory directory) {
        this.directory = directory;
    }

    /** Adds its own reference. */
    synchronized void addSegment(SegmentLeaf segment) {
        directory.ensureOpen();
        segment.incRef();
        segmentsByName.put(segment.getInfo().fileName(), segment);
    }

    synchronized boolean hasFile(String fileName) {
        return segmentsByName.containsKey(fileName);
    }

    /** Returns a new reference, or null. */
    synchronized @Nullable SegmentLeaf acquireSegment(String fileName) {
        SegmentLeaf segment = segmentsByName.get(fileName);
        if (segment != null) {
            segment.incRef();
        }
        return segment;
    }

    /** Forgets the segments that {@code sealed} covers, and deletes the files of those that it does not have. */
    void removeCoveredSegments(ShardIndexState sealed) throws IOException {
        for (String fileName : removeSegments(segment -> segment.getInfo().lastSeqNo() <= sealed.maxSeqNo)) {
            if (!sealed.getFileNames().contains(fileName)) {
                directory.deleteFile(fileName);
            }
        }
    }

    /** Leaves the files, which the next opening deletes. */
    @Override
    public void close() throws IOException {
        var _ = removeSegments(_ -> true);
    }

    private synchronized List<String> removeSegments(Predicate<SegmentLeaf> condition) throws IOException {
        List<SegmentLeaf> removed = new ArrayList<>(segmentsByName.values());
        removed.removeIf(condition.negate());
        List<String> fileNames =
                removed.stream().map(segment -> segment.getInfo().fileName()).toList();
        fileNames.forEach(segmentsByName::remove);
        IOUtils.applyToAll(removed, SegmentLeaf::decRef);
        return fileNames;
    }
}
