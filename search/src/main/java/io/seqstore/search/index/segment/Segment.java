package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.SegmentData;
import java.lang.ref.SoftReference;
import java.util.function.Consumer;
import org.apache.lucene.util.RefCount;
import org.jspecify.annotations.Nullable;

/** The bytes of a segment, shared by the readers that differ only in their deletions. The last reference frees them. */
final class Segment extends RefCount<Runnable> {

    /** Identifies this object in the {@link SegmentCache}, which must not keep the segment reachable.  */
    final Object cacheKey = new Object();

    final SegmentInfo info;
    final SegmentData data;
    final IndexDirectory directory;
    final RestoredFields restoredFields;

    /** Soft, so that idle segments with many fields need no heap. */
    private volatile SoftReference<@Nullable SegmentFields> fields = new SoftReference<>(null);

    Segment(IndexDirectory directory, SegmentInfo info, SegmentData data, Runnable releaser) {
        super(releaser);
        this.info = info;
        this.data = data;
        this.directory = directory;
        restoredFields = new RestoredFields(directory.getDiskBudget());
    }

    SegmentFields getFields() {
        SegmentFields loaded = fields.get();
        if (loaded == null) {
            loaded = SegmentFields.create(data.readFields());
            fields = new SoftReference<>(loaded);
        }
        return loaded;
    }

    /** Visits the segment's file and those of its restored keywords. */
    void forEachFile(Consumer<SegmentData> action) {
        action.accept(data);
        restoredFields.forEachFile(action);
    }

    @Override
    protected void release() {
        restoredFields.close();
        get().run();
    }
}
