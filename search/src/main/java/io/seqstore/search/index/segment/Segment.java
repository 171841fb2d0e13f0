package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.SegmentData;
import java.lang.ref.SoftReference;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.RefCount;
import org.jspecify.annotations.Nullable;

/** The bytes of a segment, shared by the readers that differ only in their deletions. The last reference frees them. */
final class Segment extends RefCount<Runnable> {
    private static final long VERIFICATION_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Identifies this object in the {@link SegmentCache}, which must not keep the segment reachable. It expires with the verification. */
    volatile Object cacheKey = new Object();

    final SegmentInfo info;
    final SegmentData data;

    /** Null if the segment is a mapped file. */
    final byte @Nullable [] heapBytes;

    /** Soft, so that idle segments with many fields need no heap. */
    private volatile SoftReference<@Nullable SegmentFields> fields = new SoftReference<>(null);

    private volatile long verificationStartNanos = System.nanoTime();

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

    void expireOldVerification(long nowNanos) {
        if (nowNanos - verificationStartNanos > VERIFICATION_LIFETIME_NANOS) {
            verificationStartNanos = nowNanos;
            data.expireVerification();
            cacheKey = new Object();
        }
    }

    @Override
    protected void release() {
        get().run();
    }
}
