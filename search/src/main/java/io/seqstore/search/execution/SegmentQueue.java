package io.seqstore.search.execution;

import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** The segments of one shard, which its slices take in order. Thread-safe. */
final class SegmentQueue {
    private final List<LeafReaderContext> segments;
    private int nextIndex;
    private long remainingDocumentCount;

    SegmentQueue(List<LeafReaderContext> segments) {
        this.segments = segments;
        for (LeafReaderContext segment : segments) {
            remainingDocumentCount += segment.reader().maxDoc();
        }
    }

    synchronized @Nullable LeafReaderContext pollSegment() {
        if (nextIndex == segments.size()) {
            return null;
        }
        LeafReaderContext segment = segments.get(nextIndex++);
        remainingDocumentCount -= segment.reader().maxDoc();
        return segment;
    }

    synchronized long getRemainingDocumentCount() {
        return remainingDocumentCount;
    }

    synchronized void discardSegments() {
        nextIndex = segments.size();
        remainingDocumentCount = 0;
    }
}
