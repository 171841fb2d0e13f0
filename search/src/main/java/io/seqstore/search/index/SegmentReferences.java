package io.seqstore.search.index;

import io.seqstore.search.index.segment.SegmentLeaf;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.lucene.util.IOUtils;

/** The segment references that one change creates, which it releases whether it succeeds or fails. Thread-safe. */
final class SegmentReferences implements Closeable {
    private final Queue<SegmentLeaf> references = new ConcurrentLinkedQueue<>();

    SegmentLeaf addReference(SegmentLeaf segment) {
        references.add(segment);
        return segment;
    }

    List<SegmentLeaf> getSegments() {
        return List.copyOf(references);
    }

    @Override
    public void close() throws IOException {
        IOUtils.applyToAll(references, SegmentLeaf::decRef);
    }
}
