package io.seqstore.search.index;

/** One thread of another copy of the same history, which builds segments on request. */
public interface RemoteBuilder extends SegmentBytesSource {
    /** Blocks for {@link SegmentSharing#buildRange} on that copy. Throws a status 503 error if it declines or fails. */
    IndexedRange buildRange(RangeRequest request);
}
