package io.seqstore.search.fetch;

import io.seqstore.search.query.QueryContext;

/** Charges what one hit allocates while it is rendered, which can be far more than its source. Not thread-safe. */
final class HitBudget {
    private static final int VALUE_BYTES = 96;
    /** The string, and its encoding in an output buffer that doubles. */
    private static final int BYTES_PER_CHARACTER = 4;

    private final QueryContext context;
    private long reservedBytes;

    HitBudget(QueryContext context) {
        this.context = context;
    }

    void reserveValue(int characterCount) {
        long byteCount = VALUE_BYTES + (long) BYTES_PER_CHARACTER * characterCount;
        reservedBytes += byteCount;
        context.reserveBytes(byteCount);
    }

    /** Throws if the search was cancelled or has timed out. */
    void checkActive() {
        context.getTask().checkActive();
    }

    void releaseAll() {
        context.reserveBytes(-reservedBytes);
        reservedBytes = 0;
    }
}
