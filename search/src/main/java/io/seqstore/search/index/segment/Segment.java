package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.SegmentData;
import java.lang.foreign.Arena;
import java.lang.ref.SoftReference;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.RefCount;
import org.jspecify.annotations.Nullable;

/** A mapped segment file, shared by the readers that differ only in their deletions. The last reference unmaps it. */
final class Segment extends RefCount<Arena> {
    private static final long VERIFICATION_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(60);

    final SegmentInfo info;
    final SegmentData data;

    /** Soft, so that idle segments with many fields need no heap. */
    private volatile SoftReference<@Nullable SegmentFields> fields = new SoftReference<>(null);

    private volatile long verificationStartNanos = System.nanoTime();

    Segment(SegmentInfo info, SegmentData data, Arena arena) {
        super(arena);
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

    void expireOldVerification(long nowNanos) {
        if (nowNanos - verificationStartNanos > VERIFICATION_LIFETIME_NANOS) {
            verificationStartNanos = nowNanos;
            data.expireVerification();
        }
    }

    @Override
    protected void release() {
        get().close();
    }
}
