package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.SegmentData;
import java.lang.ref.SoftReference;
import org.apache.lucene.util.RefCount;
import org.jspecify.annotations.Nullable;

/** The bytes of a segment, shared by the readers that differ only in their deletions. The last reference frees them. */
final class Segment extends RefCount<Runnable> {

    /** Identifies this object in the {@link SegmentCache}, which must not keep the segment reachable.  */
    final Object cacheKey = new Object();

    final SegmentInfo info;
    final SegmentData data;

    /** Null if the segment is a mapped file. */
    final byte @Nullable [] heapBytes;

    /** Soft, so that idle segments with many fields need no heap. */
    private volatile SoftReference<@Nullable SegmentFields> fields = new SoftReference<>(null);

    Segment(SegmentInfo info, SegmentData data, byte @Nullable [] heapBytes, Runnable releaser) {
        super(releaser);
        this.heapBytes = heapBytes;
        this.info = info;
        this.data = data;
    }

    SegmentFields getFields() {
        SegmentFields loaded = fields.get();
        if (loaded == null) {
            loaded = SegmentFields.create(data.readFields());
            fields = new SoftReference<>(loaded);
        }
        return loaded;
    }

    @Override
    protected void release() {
        get().run();
    }
}
