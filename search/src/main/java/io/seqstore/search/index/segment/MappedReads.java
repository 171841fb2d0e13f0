package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.RangeLoader;
import io.seqstore.search.index.format.SegmentData;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.IORunnable;

/** Turns a failed read of a mapped segment into corruption of its index. */
public final class MappedReads {
    private MappedReads() {}

    /**
     * Runs {@code action}, which reads {@code segments} of one index. If a page was unreadable or a file truncated, the
     * index is marked for a rebuild and {@code CorruptDataException} is thrown, so the action's output must be discarded.
     * The restored fields of the segments can be evicted once it returns.
     */
    public static void runGuarded(List<SegmentLeaf> segments, IORunnable action) throws IOException {
        RangeLoader loader =
                segments.isEmpty() ? null : segments.getFirst().segment.data.findLoader();
        segments.forEach(leaf -> leaf.segment.restoredFields.pinFields());
        try {
            if (loader == null) {
                runVerified(segments, action);
            } else {
                loader.runPinned(() -> runVerified(segments, action));
            }
        } finally {
            segments.forEach(leaf -> leaf.segment.restoredFields.unpinFields());
        }
    }

    private static void runVerified(List<SegmentLeaf> segments, IORunnable action) throws IOException {
        for (SegmentLeaf leaf : segments) {
            // Each action reads its pages from the file again, so that damage starts a rebuild early.
            leaf.segment.forEachFile(SegmentData::expireVerification);
        }
        try {
            verifyLengths(segments);
            try {
                SourceNumbers.runWithSharedReaders(action);
            } finally {
                verifyLengths(segments);
            }
        } catch (InternalError e) {
            if (segments.isEmpty()) {
                throw e;
            }
            throw segments.getFirst()
                    .segment
                    .data
                    .reportCorruption("a page of this or another segment is unreadable: " + e.getMessage());
        }
    }

    private static void verifyLengths(List<SegmentLeaf> segments) {
        for (SegmentLeaf leaf : segments) {
            leaf.segment.forEachFile(SegmentData::verifyLength);
        }
    }
}
