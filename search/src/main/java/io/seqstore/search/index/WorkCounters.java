package io.seqstore.search.index;

import java.util.concurrent.atomic.AtomicLong;

/** The work of one index since it was last polled, including work that was repeated or discarded. Thread-safe. */
public final class WorkCounters {
    /** {@code writtenSegmentCount} excludes merges and imports. */
    public record Work(long parsedDocumentCount, long writtenSegmentCount, long mergedDocumentCount) {}

    final AtomicLong parsedDocumentCount = new AtomicLong();
    final AtomicLong writtenSegmentCount = new AtomicLong();
    final AtomicLong mergedDocumentCount = new AtomicLong();

    WorkCounters() {}

    Work pollWork() {
        return new Work(
                parsedDocumentCount.getAndSet(0), writtenSegmentCount.getAndSet(0), mergedDocumentCount.getAndSet(0));
    }
}
