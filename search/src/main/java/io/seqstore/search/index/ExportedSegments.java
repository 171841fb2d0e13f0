package io.seqstore.search.index;

import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.segment.MappedReads;
import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.IOUtils;

/** Segments that stay readable for other copies, also after a merge, until this object is closed. Thread-safe. */
public final class ExportedSegments<T> implements Closeable {
    private final T description;
    private final List<SegmentLeaf> segments;

    ExportedSegments(T description, List<SegmentLeaf> segments) {
        this.description = description;
        this.segments = segments;
        segments.forEach(SegmentLeaf::incRef);
    }

    public T getDescription() {
        return description;
    }

    /** Appends verified bytes of a file to {@code target}. Returns false if there is no such file, or no longer. */
    public boolean readBytes(String fileName, int offset, int length, WireWriter target) throws IOException {
        for (SegmentLeaf segment : segments) {
            if (segment.getInfo().fileName().equals(fileName) && segment.tryIncRef()) {
                try (Closeable _ = segment::decRef) {
                    MappedReads.runGuarded(List.of(segment), () -> segment.copyBytes(offset, length, target));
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
