package io.seqstore.search.index;

import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.IOUtils;

/** An {@link IndexedRange} whose files stay readable, also after a merge, until it is closed. Thread-safe. */
public final class SealedRange implements Closeable {
    private final IndexedRange range;
    private final List<SegmentLeaf> segments;

    /** Covers the segments of {@code snapshot} from {@code firstSeqNo}. It sorts {@code deletedSeqNos}. */
    SealedRange(IndexSnapshot snapshot, long firstSeqNo, long[] deletedSeqNos) {
        segments = List.copyOf(snapshot.getSegmentsAbove(firstSeqNo - 1));
        segments.forEach(SegmentLeaf::incRef);
        Arrays.sort(deletedSeqNos);
        List<IndexedRange.SegmentFile> files = segments.stream()
                .map(segment -> new IndexedRange.SegmentFile(segment.getInfo(), (int) segment.getSizeBytes()))
                .toList();
        range = new IndexedRange(firstSeqNo, snapshot.maxSeqNo, files, deletedSeqNos, snapshot.dynamicFields);
    }

    public IndexedRange getRange() {
        return range;
    }

    /** Appends verified bytes of a file to {@code target}. Returns false if the range has no such file, or no longer. */
    public boolean readBytes(String fileName, int offset, int length, WireWriter target) throws IOException {
        for (SegmentLeaf segment : segments) {
            if (segment.getInfo().fileName().equals(fileName) && segment.tryIncRef()) {
                try (Closeable _ = segment::decRef) {
                    segment.copyBytes(offset, length, target);
                }
                return true;
            }
        }
        return false;
    }

    @Override
    public void close() throws IOException {
        IOUtils.applyToAll(segments, SegmentLeaf::decRef);
    }
}
