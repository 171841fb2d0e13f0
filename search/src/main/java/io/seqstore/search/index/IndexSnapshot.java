package io.seqstore.search.index;

import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.lucene.index.MultiReader;

/** One immutable state of a shard's index. While it is referenced, history keeps the sources of its documents. */
final class IndexSnapshot extends MultiReader {
    final List<SegmentLeaf> segments;
    final long maxSeqNo;

    private final Closeable historyLease;

    /** Adds its own reference to each of {@code segments}. */
    IndexSnapshot(List<SegmentLeaf> segments, long maxSeqNo, OperationSource source) throws IOException {
        super(segments.toArray(SegmentLeaf[]::new), false);
        this.segments = List.copyOf(segments);
        this.maxSeqNo = maxSeqNo;
        historyLease = source.retainHistory(maxSeqNo);
        // Lucene creates the context lazily, without synchronization, and compares it by identity.
        getContext();
    }

    /** Returns the last segments, whose ranges end above {@code seqNo}. */
    List<SegmentLeaf> getSegmentsAbove(long seqNo) {
        return segments.stream()
                .dropWhile(segment -> segment.getInfo().lastSeqNo() <= seqNo)
                .toList();
    }

    /** Returns the segments whose ranges lie within the inclusive range. */
    List<SegmentLeaf> getSegmentsWithin(long firstSeqNo, long lastSeqNo) {
        return segments.stream()
                .filter(segment -> segment.getInfo().firstSeqNo() >= firstSeqNo
                        && segment.getInfo().lastSeqNo() <= lastSeqNo)
                .toList();
    }

    Set<String> getFileNames() {
        return segments.stream().map(segment -> segment.getInfo().fileName()).collect(Collectors.toSet());
    }

    @Override
    protected synchronized void doClose() throws IOException {
        try (historyLease) {
            super.doClose();
        }
    }
}
