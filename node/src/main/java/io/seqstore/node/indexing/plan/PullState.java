package io.seqstore.node.indexing.plan;

import java.util.OptionalLong;

/** What a replica knows of one primary's segments. It is discarded when the primary changes or the index closes. */
final class PullState {
    static final long NO_LISTING = Long.MIN_VALUE;

    /** The unanswered request, or 0. */
    long requestId;

    long requestDeadlineNanos;
    boolean forSearch;

    /** The end of a listing that is not imported yet. */
    long listedSeqNo = NO_LISTING;

    OptionalLong knownVersion = OptionalLong.empty();
    boolean sourceMerging;

    /** The copy builds up to this number itself, to reach a boundary of the primary's segments. */
    long resumeSeqNo = -1;

    /** The primary's merges up to this number are of no use to the copy. */
    long privateSeqNo = -1;

    /** Until this time, the copy builds for its callers itself because a pull failed. */
    OptionalLong retryNanos = OptionalLong.empty();

    /** Whether it also seals without a caller until then. */
    boolean sourceFailed;

    /** The failures since the last import, other than being too late for a search. */
    int failureCount;

    boolean hasListing() {
        return listedSeqNo != NO_LISTING;
    }

    /** Merges are not urgent, so the copy repeats them only then. */
    boolean keepsFailing() {
        return failureCount > 1;
    }

    void recordFailure(long newRetryNanos, boolean failed) {
        sourceFailed = failed;
        requestId = 0;
        listedSeqNo = NO_LISTING;
        knownVersion = OptionalLong.empty();
        failureCount += failed ? 1 : 0;
        // The lost response may have had a merge.
        sourceMerging = !keepsFailing();
        retryNanos = OptionalLong.of(newRetryNanos);
    }
}
